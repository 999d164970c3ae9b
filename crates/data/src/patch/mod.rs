//! What has changed between two values of one type.
//!
//! ```text
//! patch = SET value
//!       | MEMBERS  (key (row | REMOVE))* END                           structs, variants and maps
//!       | ELEMENTS (EDIT at row | SPLICE at removed count value*)* END          lists and tuples
//!       | KEYS     ((INSERT | REMOVE) key)* END                                             sets
//!       | BYTES    (at removed bytes)* END
//! row   = patch | FORM patch | LIKE+n value*
//! ```
//!
//! Keys, numbers and values are MessagePack. Steps apply in order, and each `at` counts in what the
//! steps before it have left. No bytes at all mean that nothing has changed.
//!
//! `LIKE+n` stands for the patch after the `n`th `FORM` among the same members or elements, with these values in its `SET`s.
//! So rows that change alike name their fields once. A form has neither tag within it.
//!
//! A patch mirrors the MessagePack of its value, so it can be applied without the value's type. An
//! option, a box and a newtype add no level. A field's key is its name, so a patch applies to the types
//! of a compatible release too. An added field is set when it comes into use, and removed when it is
//! unused again.

mod forms;
mod reader;
pub mod view;
mod writer;

pub use self::forms::Scalars;
pub(crate) use self::reader::Deferred;
pub use self::reader::{Edit, Element, Patch, Sort, Value, Values, read, span};
pub use self::writer::{Elements, Keys, Members, Splices, Writer};
use crate::codec::Source;
use crate::{Data, Result, codec};

const SET: u8 = 0;
const MEMBERS: u8 = 1;
const ELEMENTS: u8 = 2;
const KEYS: u8 = 3;
const BYTES: u8 = 4;
const REMOVE: u8 = 5;
const INSERT: u8 = 6;
const EDIT: u8 = 7;
const SPLICE: u8 = 8;
const FORM: u8 = 9;
const LIKE: u8 = 64;
const MOST_FORMS: u8 = 16;
/// MessagePack never uses this byte, so no key begins with it.
const END: u8 = 0xc1;

/// Appends the patch from `old` to `new`, or nothing if they are the same.
///
/// It fails as soon as `out` has over `most_bytes`, and if `new` nests too deeply to be loaded.
pub fn diff<T: Data>(out: &mut Vec<u8>, new: &T, old: &T, most_bytes: usize) -> Result {
    let start = out.len();
    let mut writer = Writer { codec: codec::Writer::new(out, most_bytes), is_in_form: false };
    new.diff(old, &mut writer)?;
    codec::check_limits::<T>(&writer.codec)?;
    if writer.codec.has_displayed {
        let mut read_back = old.clone();
        apply(&mut read_back, &out[start..])?;
        codec::check_same(new, &read_back)?;
    }
    Ok(())
}

/// Applies a patch. After an error the value may be partly changed.
pub fn apply<T: Data>(value: &mut T, patch: &[u8]) -> Result {
    read(patch, |patch| patch.apply(value))
}

/// The same, with a choice of what becomes of unknown fields. It returns those that it has collected.
pub(crate) fn apply_with<'a, T: Data>(
    value: &mut T,
    patch: &'a [u8],
    source: Source<'a>,
) -> Result<Source<'a>> {
    let mut reader = reader::Reader { rest: patch, values: None, levels: 0, source };
    reader.whole(|patch| patch.apply(value)).map(|()| reader.source)
}

/// The value that a patch sets, if it replaces the old one whole.
pub(crate) fn new_value(patch: &[u8]) -> Option<&[u8]> {
    patch.strip_prefix(&[SET])
}

/// The patch with these members, each as the bytes of its key and its own patch.
pub(crate) fn of_members(members: &[&[u8]]) -> Vec<u8> {
    [&[MEMBERS], &members.concat()[..], &[END]].concat()
}
