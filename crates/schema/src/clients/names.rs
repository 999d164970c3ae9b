//! A game's names reach a generated file only through here, so that none can become code.

use std::collections::BTreeSet;

use decant_data::shape::{Definition, Format};

use super::parts;

/// The global types that a TypeScript module uses, and the class of codecs in C#.
const RESERVED_TYPES: &[&str] =
    &["Map", "Set", "Array", "Object", "Record", "Uint8Array", "Codecs"];

/// The identifiers of one scope.
#[derive(Clone)]
pub(super) struct Scope(BTreeSet<String>);

impl Scope {
    pub(super) fn without<'a>(reserved: impl IntoIterator<Item = &'a str>) -> Self {
        Self(reserved.into_iter().map(str::to_owned).collect())
    }

    /// An identifier for this name, with a number behind it if it is taken.
    pub(super) fn add(&mut self, name: &str) -> String {
        self.add_identifier(identifier(name))
    }

    pub(super) fn add_identifier(&mut self, plain: String) -> String {
        let (mut unique, mut number) = (plain.clone(), 1);
        while !self.0.insert(unique.clone()) {
            number += 1;
            unique = format!("{plain}{number}");
        }
        unique
    }
}

/// ASCII letters and digits, of which the first is a capital. No keyword of these languages is so.
fn identifier(name: &str) -> String {
    let words = name.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    let joined: String = words.map(|it| it[..1].to_ascii_uppercase() + &it[1..]).collect();
    if joined.starts_with(char::is_alphabetic) { joined } else { format!("X{joined}") }
}

/// A string literal of TypeScript and C#.
pub(super) fn quoted(text: &str) -> String {
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte @ b' '..=b'~') if !b"\"\\<".contains(&byte) => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    format!("\"{}\"", text.encode_utf16().map(escape).collect::<String>())
}

/// Types that share a name, as the uses of a generic type do, are named for the parts in which they differ.
pub(super) fn assign(types: &mut [Definition]) {
    let mut labels = Vec::new();
    for definition in &*types {
        let mut format = definition.format.clone();
        labels.push(Vec::from_iter(parts(&mut format).into_iter().map(|it| label(it, types))));
    }
    let given = Vec::from_iter(types.iter().map(|it| it.name.clone()).zip(labels));
    let mut scope = Scope::without(RESERVED_TYPES.iter().copied());
    for (definition, (name, own)) in types.iter_mut().zip(&given) {
        let mut differing = Vec::new();
        for (at, label) in own.iter().enumerate() {
            let differs = given.iter().any(|it| it.0 == *name && it.1.get(at) != Some(label));
            if differs && differing.len() < 2 && !differing.contains(&label.as_str()) {
                differing.push(label.as_str());
            }
        }
        if !name.is_empty() {
            let of = if differing.is_empty() { "" } else { "Of" };
            definition.name = scope.add(&format!("{name}{of}{}", differing.join("And")));
        }
    }
}

fn label(format: &Format, types: &[Definition]) -> String {
    match format {
        Format::Named(index) if types[*index].name.is_empty() => "Array".into(),
        Format::Named(index) => identifier(&types[*index].name),
        Format::Option(inner) => format!("Optional{}", label(inner, types)),
        Format::List(item) => format!("{}List", label(item, types)),
        Format::Set(key) => format!("{}Set", label(key, types)),
        Format::Map(_, value) => format!("{}Map", label(value, types)),
        Format::Tuple(_) => "Tuple".into(),
        _ => scalar(format),
    }
}

/// What the C# library calls a scalar's codec. TypeScript's has the same name in lower case.
pub(super) fn scalar(format: &Format) -> String {
    match format {
        Format::Opaque => "Opaque".into(),
        Format::Unit => "Unit".into(),
        Format::String => "String".into(),
        _ => identifier(&format.to_string()),
    }
}
