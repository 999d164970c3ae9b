//! How deeply a MessagePack body nests.
//!
//! Reading a body into a recursive type takes stack for each level, and a game needs levels of its
//! own to keep a body or to pass it on. So the door measures every body, without recursion, before
//! an actor sees it.

use crate::item::{self, Item};
use crate::{DecodeError, MAX_DEPTH};

/// Refuses a body that nests too deeply. Any other fault is left for its handler to report.
pub fn check(mut body: &[u8]) -> Result<(), DecodeError> {
    if body.len() <= MAX_DEPTH {
        return Ok(());
    }
    // How many values are yet to come in each of the open arrays and maps. Keys count as values.
    let (mut left, mut depth) = ([0; MAX_DEPTH], 0);
    while let Some(item) = item::take(&mut body) {
        if depth > 0 {
            left[depth - 1] -= 1;
        }
        let values = match item {
            Item::List(count) => Some(u64::from(count)),
            Item::Map(count) => Some(2 * u64::from(count)),
            _ => None,
        };
        if let Some(values) = values {
            *left.get_mut(depth).ok_or(DecodeError::TooDeep)? = values;
            depth += 1;
        }
        while depth > 0 && left[depth - 1] == 0 {
            depth -= 1;
        }
    }
    Ok(())
}
