//! The patches that clients get for their views. `docs/client-protocol.md` has their grammar.
//!
//! Such a patch says what a [logged one](super) does, and each is translated into the other without
//! the value's type. It differs in being one MessagePack value, which a door can turn into JSON, and in
//! its *tables*, which name the changed fields once for all rows that have changed alike.

mod reader;
mod writer;

use super::{Writer, apply_with};
use crate::codec::{self, Source};
use crate::{Data, Error, Result};

/// The patch that changes nothing.
pub const UNCHANGED: &[u8] = &[0x90];

/// The extension for a column of `f32`.
pub const FLOATS: i8 = 125;

// The number with which each step begins.
const REPLACE: u8 = 0;
const PATCH_MEMBERS: u8 = 1;
const REMOVE_MEMBERS: u8 = 2;
const TABLE_OF_MEMBERS: u8 = 3;
const PATCH_ELEMENTS: u8 = 4;
const SPLICE_ITEMS: u8 = 5;
const TABLE_OF_ELEMENTS: u8 = 6;
const CHANGE_KEYS: u8 = 7;

/// The patch from `old` to `new`, or `None` if they are the same. It fails if the changes come to over
/// `most_bytes` as a logged patch.
pub fn diff<T: Data>(new: &T, old: &T, most_bytes: usize) -> Result<Option<Vec<u8>>> {
    let mut logged = Vec::with_capacity(2048);
    let codec = codec::Writer::new(&mut logged, most_bytes).with_unused_fields();
    new.diff(old, &mut Writer { codec, is_in_form: false })?;
    Ok((!logged.is_empty()).then(|| writer::translate(&logged)))
}

/// Applies a patch, and skips the fields that `T` lacks. After an error the value may be partly changed.
pub fn apply<T: Data>(value: &mut T, patch: &[u8]) -> Result {
    apply_with(value, &logged(patch)?, Source::Game).map(drop)
}

/// The value that a client has after a whole view and these patches, all of which were made from a `T`.
pub fn load<T: Data>(whole: &[u8], patches: &[&[u8]]) -> Result<T> {
    let mut value = codec::load(whole)?;
    patches.iter().try_for_each(|patch| super::apply(&mut value, &logged(patch)?))?;
    Ok(value)
}

fn logged(patch: &[u8]) -> Result<Vec<u8>> {
    reader::translate(patch).ok_or_else(|| Error::new("the patch is malformed"))
}
