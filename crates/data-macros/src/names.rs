//! The rules of `rename_all`. They give the names that serde's do, so that stored data stays readable.

pub(crate) const RULES: [&str; 8] = [
    "lowercase",
    "UPPERCASE",
    "PascalCase",
    "camelCase",
    "snake_case",
    "SCREAMING_SNAKE_CASE",
    "kebab-case",
    "SCREAMING-KEBAB-CASE",
];

/// The stored name of a field, which is in snake case.
pub(crate) fn field(name: &str, rule: &str) -> String {
    let pascal = || name.split('_').map(|word| with_first(word, char::to_ascii_uppercase));
    match rule {
        "PascalCase" | "camelCase" => variant(&pascal().collect::<String>(), rule),
        "UPPERCASE" | "SCREAMING_SNAKE_CASE" => name.to_ascii_uppercase(),
        "kebab-case" => name.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => name.replace('_', "-").to_ascii_uppercase(),
        _ => name.into(),
    }
}

/// The stored name of a variant, which is in Pascal case.
pub(crate) fn variant(name: &str, rule: &str) -> String {
    match rule {
        "" | "PascalCase" => name.into(),
        "camelCase" => with_first(name, char::to_ascii_lowercase),
        "lowercase" => name.to_ascii_lowercase(),
        "UPPERCASE" => name.to_ascii_uppercase(),
        _ => {
            let letters = name.char_indices().flat_map(|(at, letter)| {
                [
                    (at > 0 && letter.is_uppercase()).then_some('_'),
                    Some(letter.to_ascii_lowercase()),
                ]
            });
            field(&letters.flatten().collect::<String>(), rule)
        }
    }
}

fn with_first(word: &str, change: fn(&char) -> char) -> String {
    word.char_indices().map(|(at, letter)| if at == 0 { change(&letter) } else { letter }).collect()
}
