//! The rule for valid object keys.
//!
//! The rule keeps every key inside the prefix, makes it mean the same in a bucket and in a folder,
//! and leaves the names that start with `_` to this crate.

pub(crate) fn is_name(name: &str) -> bool {
    name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

pub(crate) fn is_valid(key: &str) -> bool {
    key.split('/').all(is_name)
}

pub(crate) fn check(key: &str) -> Result<(), String> {
    let rule = "each name between slashes must start with a letter or a digit, and have only \
                those and `-`, `_` and `.`";
    if is_valid(key) { Ok(()) } else { Err(format!("in {key:?}, {rule}")) }
}

/// Checks that some key can start with `prefix`.
pub(crate) fn check_prefix(prefix: &str) -> Result<(), String> {
    if is_valid(&format!("{prefix}0")) { Ok(()) } else { check(prefix) }
}
