//! Numbers as `serde_json` writes them if anything in a build turns on its feature `arbitrary_precision`.
//!
//! Each is a map of one reserved key and the number's digits. No node is built with that feature, but a client may be, and
//! stored formats up to 11 may have such maps.

use std::{borrow::Cow, sync::LazyLock};

use memchr::memmem::Finder;

use super::{cut_short, write};
use crate::item::{self, Item};
use crate::{Error, Result};

/// The head and the key of such a map.
const NUMERAL: &[u8] = b"\x81\xbc$serde_json::private::Number";

/// Puts the number in place of each such map. It fails if one would be rounded.
pub fn restore_numbers(bytes: Cow<'_, [u8]>) -> Result<Cow<'_, [u8]>> {
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(NUMERAL));
    if FINDER.find(&bytes).is_none() {
        return Ok(bytes);
    }
    let (mut rest, mut out) = (&*bytes, Vec::new());
    while !rest.is_empty() {
        if let Some(mut after) = rest.strip_prefix(NUMERAL)
            && let Some(Item::Text(text @ [b'0'..=b'9' | b'-', ..])) = item::take(&mut after)
            && let Ok(text) = str::from_utf8(text)
            && let Ok(float) = text.parse()
        {
            write_number(&mut out, text, float)?;
            rest = after;
        } else {
            let start = rest;
            item::take(&mut rest).ok_or_else(cut_short)?;
            out.extend_from_slice(&start[..start.len() - rest.len()]);
        }
    }
    Ok(out.into())
}

fn write_number(out: &mut Vec<u8>, text: &str, float: f64) -> Result {
    let given = significant_digits(text);
    let spellings = [format!("{float:e}"), format!("{float:.*e}", given.len().clamp(1, 800) - 1)];
    match (text.parse::<u64>(), text.parse::<i64>()) {
        (Ok(number), _) => write(out, &number),
        (_, Ok(number @ ..0)) => write(out, &number),
        _ if float.is_finite() && spellings.iter().any(|it| significant_digits(it) == given) => {
            write(out, &float)
        }
        _ => Err(Error::new(
            "a number has too many digits for `serde_json` without its feature `arbitrary_precision`",
        )),
    }
}

fn significant_digits(number: &str) -> String {
    let mantissa = number.chars().take_while(|it| !matches!(it, 'e' | 'E'));
    String::from_iter(mantissa.filter(char::is_ascii_digit)).trim_matches('0').into()
}
