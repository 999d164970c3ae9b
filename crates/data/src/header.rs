//! What comes before the MessagePack of a saved state or a patch: its version, and whether its actor has started.

use crate::{Error, Result};

/// Its length.
pub const HEADER_BYTES: usize = 5;

/// Writes it.
pub fn header(version: u32, started: bool) -> [u8; HEADER_BYTES] {
    let [a, b, c, d] = version.to_le_bytes();
    [a, b, c, d, started.into()]
}

/// The version, whether it has started, and the rest.
pub fn split(bytes: &[u8]) -> Result<(u32, bool, &[u8])> {
    let (&[a, b, c, d, started], rest) =
        bytes.split_first_chunk().ok_or_else(|| Error::new("it is cut short"))?;
    Ok((u32::from_le_bytes([a, b, c, d]), started != 0, rest))
}
