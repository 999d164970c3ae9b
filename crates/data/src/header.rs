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

/// Takes the headers off the patches to a state of this version, and notes if they start it.
pub fn bare<'a>(patches: &[&'a [u8]], version: u32, started: &mut bool) -> Result<Vec<&'a [u8]>> {
    let bare = patches.iter().filter(|it| !it.is_empty()).map(|patch| {
        let (its_version, is_started, rest) = split(patch)?;
        *started = is_started;
        if its_version == version { Ok(rest) } else { Err(Error::wrong_base()) }
    });
    bare.collect()
}

/// Applies patches to a whole state of any kind and version.
pub fn fold(state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>> {
    let (version, mut started, fields) = split(state)?;
    let mut folded = crate::fold(fields, bare(patches, version, &mut started)?)?;
    folded.splice(..0, header(version, started));
    Ok(folded)
}
