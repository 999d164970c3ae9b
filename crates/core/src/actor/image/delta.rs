//! The difference between two saved states, as format 8 logged it. It is only read.

use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::encoding::take;

/// Adds `new`, and then copies `count` bytes of the old state, starting at `from`.
#[derive(Deserialize)]
struct Step<'a> {
    new: &'a [u8],
    from: usize,
    count: usize,
}

/// A delta is a checksum of the state that it must give, and then steps. It gives nothing if `old` is
/// not what it was made from.
pub(in crate::actor) fn apply(old: &[u8], delta: &[u8]) -> Option<Vec<u8>> {
    let (checksum, mut steps) = delta.split_first_chunk()?;
    let mut out = Vec::with_capacity(old.len());
    while !steps.is_empty() {
        let Step { new, from, count } = take(&mut steps).ok()?;
        out.extend_from_slice(new);
        out.extend_from_slice(old.get(from..)?.get(..count)?);
    }
    (xxh3_64(&out) as u32 == u32::from_le_bytes(*checksum)).then_some(out)
}
