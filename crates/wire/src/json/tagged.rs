//! The values that JSON has no form for. Each is an object whose only key is a *tag*.
//!
//! A game's own map can look the same, since players may choose its keys. Such a key gets one
//! more `$` in JSON, and loses that on the way back.

/// `{"$float": "NaN"}`, with one of [`FLOATS`].
pub(super) const FLOAT: &str = "$float";
/// `{"$some": null}` is Rust's `Some` around a nil. It may hold another.
pub(super) const SOME: &str = "$some";

/// The tags that only [`exact`](super::exact) JSON has.
pub(super) const BYTES: &str = "$bytes";
pub(super) const EXTENSION: &str = "$ext";
pub(super) const MAP: &str = "$map";

/// The floats that are no JSON numbers, by their names in JavaScript.
pub(super) const FLOATS: [(&str, f64); 3] =
    [("NaN", f64::NAN), ("Infinity", f64::INFINITY), ("-Infinity", f64::NEG_INFINITY)];

/// Whether a key is a tag, with any number of further `$` in front.
pub(super) fn looks_like_tag(key: &[u8]) -> bool {
    let signs = key.iter().take_while(|byte| **byte == b'$').count();
    signs > 0 && [FLOAT, SOME].iter().any(|tag| tag.as_bytes() == &key[signs - 1..])
}

/// How JSON spells a key that is a nil inside this many `Some`.
pub(super) fn nil_key(somes: u8) -> String {
    if somes == 0 { "$none".into() } else { format!("$none{somes}") }
}

/// How many `Some` that key has.
pub(super) fn somes_in(key: &[u8]) -> Option<u8> {
    match key.strip_prefix(b"$none")? {
        [] => Some(0),
        digits @ [b'1'..=b'9', ..] => str::from_utf8(digits).ok()?.parse().ok(),
        _ => None,
    }
}

/// Whether a key is spelled like that, with any number of further `$` in front.
pub(super) fn looks_like_nil_key(key: &[u8]) -> bool {
    let signs = key.iter().take_while(|byte| **byte == b'$').count();
    signs > 0 && somes_in(&key[signs - 1..]).is_some()
}
