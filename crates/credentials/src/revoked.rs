//! The file `revoked.keys`, which people write in a hurry.

use crate::keys::FINGERPRINT_BYTES;

/// What a file holds that has no keys, on purpose.
const NONE: &str = "none";
const QUOTES: [char; 7] = ['"', '\'', '`', '“', '”', '‘', '’'];

/// What `revoked.keys` says.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Revoked {
    /// The keys that it names, written as [`Genuine::key`](crate::Genuine::key) is.
    pub keys: Vec<String>,
    /// Its first line that names no key. The other lines count all the same.
    pub bad_line: Option<BadLine>,
}

/// A line that names no key. It isn't quoted, since it may be the leaked secret itself.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "line {0} revokes nothing; write one key on each line, as `decant connections` names it: 16 \
     hexadecimal digits, or ISSUER#KID with the issuer of one of [[oidc]]"
)]
pub struct BadLine(pub usize);

impl Revoked {
    /// `issuers` are the providers that the node trusts.
    pub fn parse(text: &str, issuers: &[&str]) -> Self {
        let mut revoked = Self::default();
        for (index, line) in text.replace("\r\n", "\n").split(['\n', '\r']).enumerate() {
            let line = line.trim().trim_start_matches('\u{feff}');
            if hides_a_key(line) {
                revoked.bad_line.get_or_insert(BadLine(index + 1));
            }
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            let key = entry(line).and_then(key_name);
            let issuer = key.as_ref().and_then(|key| Some(key.split_once('#')?.0));
            if key.is_none() || issuer.is_some_and(|issuer| !issuers.contains(&issuer)) {
                revoked.bad_line.get_or_insert(BadLine(index + 1));
            }
            revoked.keys.extend(key);
        }
        revoked
    }
}

/// Whether a key is joined to the last word of a comment, as by `>>` onto a line with no line feed.
fn hides_a_key(line: &str) -> bool {
    let comment = line.split_whitespace().skip_while(|word| !word.starts_with('#'));
    let word = comment.last().unwrap_or_default().trim_start_matches('#').trim_matches(QUOTES);
    let digits = word.bytes().rev().take_while(u8::is_ascii_hexdigit).count();
    let ends_in_a_fingerprint =
        digits >= 2 * FINGERPRINT_BYTES && word.len() > 2 * FINGERPRINT_BYTES;
    ends_in_a_fingerprint
        || word.find("https://").is_some_and(|at| at > 0 && word[at..].contains('#'))
}

/// The line's one word or quotation. Only a comment may follow it.
fn entry(line: &str) -> Option<&str> {
    let (entry, rest) = match line.strip_prefix(QUOTES) {
        Some(quoted) => quoted.split_once(QUOTES)?,
        None => line.split_once(char::is_whitespace).unwrap_or((line, "")),
    };
    let rest = rest.trim_start();
    // A `kid` can be any text, so the commas of a list would become a part of it unnoticed.
    let is_list = !line.starts_with(QUOTES) && entry.contains([',', ';']);
    (!is_list && (rest.is_empty() || rest.starts_with('#'))).then_some(entry)
}

fn key_name(entry: &str) -> Option<String> {
    let (head, kid) = entry.split_once('#').unwrap_or((entry, ""));
    let is_fingerprint =
        head.len() == 2 * FINGERPRINT_BYTES && head.bytes().all(|it| it.is_ascii_hexdigit());
    if is_fingerprint || head.eq_ignore_ascii_case(NONE) {
        return Some(head.to_ascii_lowercase());
    }
    (!kid.is_empty()).then(|| entry.to_owned())
}
