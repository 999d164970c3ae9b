//! Refuses the texts of a configuration that would be taken for something else than they look like.

use toml::{Table, Value};

use super::{ConfigError, check::require};

/// A hook's words are for its program, and a subject's prefix or a claim's value may be any text.
const FREE_TEXTS: [&str; 3] = ["hook", "subject_prefix", "has"];

/// Checks every text in a table, so that a new setting needs no rule of its own. No error quotes a text, which
/// may be a secret.
pub(super) fn check_all(table: &Table, prefix: &str) -> Result<(), ConfigError> {
    let mut settings = table.iter().filter(|(name, _)| !FREE_TEXTS.contains(&name.as_str()));
    settings.try_for_each(|(name, value)| check(value, &format!("{prefix}{name}")))
}

fn check(value: &Value, key: &str) -> Result<(), ConfigError> {
    match value {
        Value::String(text) => check_text(text, key),
        Value::Table(table) => check_all(table, &format!("{key}.")),
        Value::Array(all) => (all.iter().enumerate())
            .try_for_each(|(index, value)| check(value, &format!("{key}[{index}]"))),
        _ => Ok(()),
    }
}

fn check_text(text: &str, key: &str) -> Result<(), ConfigError> {
    require(!text.is_empty(), key, "it is empty; give a value, or leave the key out")?;
    require(text.trim() == text, key, "it begins or ends with white space; remove that")?;
    let is_invisible = |it: char| {
        it.is_control()
            || (it.is_whitespace() && it != ' ')
            || matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
    };
    require(!text.contains(is_invisible), key, "it has an invisible character; type it anew")?;
    let is_quoted = text.starts_with(['"', '\'', '“', '‘']);
    require(!is_quoted, key, "it has a second pair of quotes; remove that")?;
    let begins_name = |it: char| it.is_ascii_alphabetic() || "_{(".contains(it);
    let has_variable = text.starts_with(['~', '%'])
        || text.contains("{{")
        || text.split('$').skip(1).any(|rest| rest.starts_with(begins_name));
    require(
        !has_variable,
        key,
        "`~`, variables and templates are not expanded; write the value out",
    )
}
