//! Values as MessagePack with named fields.

mod budget;
mod edited;
mod numerals;
mod reader;
mod writer;

use std::collections::HashSet;

use serde::{Serialize, de::DeserializeOwned};

use self::budget::Budget;
pub use self::edited::load_edited;
pub use self::numerals::restore_numbers;
pub(crate) use self::reader::{Reader, Source};
pub(crate) use self::writer::Writer;
use crate::shape::Builder;
use crate::{Data, Error, Result};

/// How many levels of lists, maps, structs and variants a state or a message may have. Each takes
/// stack to read. A client's body has far fewer, so a game has room to keep one or pass it on.
pub const MAX_LEVELS: usize = 2048;

/// The stack that a thread needs to read whatever [`save`] lets through.
pub const STACK_BYTES: usize = 32 << 20;

/// What the links of a chain may take in memory. Reading them takes several times as much stack.
const MAX_CHAIN_BYTES: usize = STACK_BYTES / 16;

/// So few levels make no chain, however large they are.
const SHALLOW_LEVELS: usize = 16;

/// The name of a newtype around bytes that are MessagePack already.
pub(crate) const RAW: &str = "$decant::raw";

/// The levels that such bytes count as, and so the most that they may have.
const RAW_LEVELS: usize = 128;

/// The name of a newtype around the value of an added field that is unused.
pub(crate) const UNUSED: &str = "$decant::unused";

/// Appends what a game will [`load`] again. It fails as soon as `out` has over `most_bytes`.
///
/// Added fields are left out while they are unused, so that an older build can read the rest.
pub fn save<T: Data>(out: &mut Vec<u8>, value: &T, most_bytes: usize) -> Result {
    let start = out.len();
    let mut writer = Writer::new(out, most_bytes);
    value.serialize(&mut writer)?;
    check_limits::<T>(&writer)?;
    if writer.has_displayed { check_bytes(value, &out[start..]) } else { Ok(()) }
}

/// Appends the same bytes as [`save`], for a state that its actor has already. It is too late to hold that to the limits.
pub(crate) fn save_kept<T: Data>(out: &mut Vec<u8>, value: &T, is_logged: bool) -> Result {
    let start = out.len();
    let mut writer = Writer::new(out, usize::MAX);
    value.serialize(&mut writer)?;
    if writer.has_displayed && !is_logged { check_bytes(value, &out[start..]) } else { Ok(()) }
}

fn check_bytes<T: Data>(value: &T, bytes: &[u8]) -> Result {
    check_same(value, &T::deserialize(&mut Reader::new(bytes, 0, Source::Saved))?)
}

/// Fails unless a value is the same as the copy that was read back from its bytes.
pub(crate) fn check_same<T: Data>(value: &T, read_back: &T) -> Result {
    let why =
        "a time would come back as another, as a leap second does that doesn't end its minute";
    if value.same(read_back) { Ok(()) } else { Err(Error::new(why)) }
}

/// Reads what some build has saved. It fails on a field that `T` neither has nor has retired.
pub fn load<T: Data>(bytes: &[u8]) -> Result<T> {
    load_from(Source::Saved, bytes)
}

/// The same, but a nil may stand for a struct or a variant without contents.
pub fn load_with_nils<T: Data>(bytes: &[u8]) -> Result<T> {
    load_from(Source::SavedWithNils, bytes)
}

fn load_from<'a, T: Data>(source: Source<'a>, bytes: &'a [u8]) -> Result<T> {
    let mut reader = Reader::new(bytes, 0, source);
    let value = T::deserialize(&mut reader)?;
    // Only the entries of a collection can merge.
    if reader.entries > 1 {
        check_spelling(&value, bytes, &reader.parsed)?;
    }
    Ok(value)
}

/// Fails if a text that was `parsed` from `bytes` would be written in another way, as when a `String` has become a
/// `Uuid`. Two keys might have become one, and patches, which find a key by its bytes, would miss it.
pub(crate) fn check_spelling<T: Data>(value: &T, bytes: &[u8], parsed: &[&[u8]]) -> Result {
    if parsed.is_empty() {
        return Ok(());
    }
    let mut again = Vec::with_capacity(bytes.len());
    write(&mut again, value)?;
    if again == bytes {
        return Ok(());
    }
    let mut reader = Reader::new(&again, 0, Source::Saved);
    T::deserialize(&mut reader)?;
    let kept: HashSet<_> = HashSet::from_iter(reader.parsed);
    if parsed.iter().all(|it| kept.contains(it)) {
        return Ok(());
    }
    Err(Error::new(
        "a text would be spelled another way, as when a `String` has become a `Uuid` or an address, so \
         keys could merge; convert it in `Actor::migrate`",
    ))
}

/// Loads what was saved from another type. It also fails if two elements or keys would become one.
pub fn convert<T: Data>(bytes: &[u8]) -> Result<T> {
    convert_from(Source::SavedWithNils, bytes)
}

/// The same for what an operator has written, which may have a client's spellings.
pub fn import<T: Data>(bytes: &[u8]) -> Result<T> {
    convert_from(Source::Operator, bytes)
}

/// The same for a state, which may lack only fields that were added. Serde would take any that is an `Option` for `None`.
pub fn import_whole<T: Data>(bytes: &[u8]) -> Result<T> {
    let absent_from = |bytes| {
        let mut reader = Reader::new(bytes, 0, Source::Operator);
        reader.absent = Some(Default::default());
        T::deserialize(&mut reader).map(|_| reader.absent.unwrap_or_default())
    };
    let (value, mut saved) = (import(bytes)?, Vec::new());
    save(&mut saved, &value, usize::MAX)?;
    match absent_from(bytes)?.difference(&absent_from(&saved)?).next() {
        Some((name, owner, _)) => {
            Err(Error::new(format!("missing field `{name}` of `{}`", type_in(owner))))
        }
        None => Ok(value),
    }
}

fn convert_from<'a, T: Data>(source: Source<'a>, bytes: &'a [u8]) -> Result<T> {
    let mut reader = Reader::new(bytes, 0, source);
    let (value, entries, mut again) = (T::deserialize(&mut reader)?, reader.entries, Vec::new());
    check_spelling(&value, bytes, &reader.parsed)?;
    save(&mut again, &{ value }, usize::MAX)?;
    let mut reader = Reader::new(&again, 0, Source::Saved);
    let value = T::deserialize(&mut reader)?;
    if reader.entries < entries {
        return Err(keys_merge());
    }
    Ok(value)
}

/// Appends any serde value with all of its fields, as a client gets it.
pub fn write<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) -> Result {
    write_at_most(out, value, usize::MAX)
}

/// The same, and it fails soon after `out` has over `most_bytes`.
pub fn write_at_most<T: Serialize + ?Sized>(
    out: &mut Vec<u8>,
    value: &T,
    most_bytes: usize,
) -> Result {
    value.serialize(&mut Writer::new(out, most_bytes).with_unused_fields())
}

/// Reads what a game wrote as any serde type, and skips the fields that this lacks.
pub fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    T::deserialize(&mut Reader::new(bytes, 0, Source::Game))
}

/// The same, but it fails if two keys would so become one.
pub fn read_every_row<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    read_part(bytes, 0).map(|(value, _)| value)
}

/// The same for a value that is `levels` below its root. It also says whether the value may lack something that the bytes have.
pub(crate) fn read_part<T: Serialize + DeserializeOwned>(
    bytes: &[u8],
    levels: usize,
) -> Result<(T, bool)> {
    let mut reader = Reader::new(bytes, levels, Source::Game);
    let (value, mut again) = (T::deserialize(&mut reader)?, Vec::new());
    if !reader.has_skipped && reader.parsed.is_empty() {
        return Ok((value, false));
    }
    write(&mut again, &value)?;
    if again == bytes {
        return Ok((value, false));
    }
    let mut second = Reader::new(&again, levels, Source::Game);
    T::deserialize(&mut second)?;
    if second.entries < reader.entries { Err(keys_merge()) } else { Ok((value, true)) }
}

/// Reads any serde value in any of its spellings, and skips the fields that it lacks.
pub fn read_leniently<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    T::deserialize(&mut Reader::new(bytes, 0, Source::Client))
}

/// The same for bytes that nobody vouches for. It fails as [too large](Error::is_too_large) before the value takes much more memory than they do.
pub fn read_untrusted<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let mut reader = Reader::new(bytes, 0, Source::Client);
    reader.budget = Budget::for_bytes(bytes.len());
    let value = T::deserialize(&mut reader);
    // A type's own code may have reworded that error, or swallowed it.
    reader.budget.check().and(value)
}

/// Writes what will go into a [`RAW`] newtype.
pub(crate) fn write_raw<T: Serialize>(value: &T) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut writer = Writer::new(&mut bytes, usize::MAX).with_unused_fields();
    value.serialize(&mut writer)?;
    if writer.deepest > RAW_LEVELS {
        return Err(Error::new(format!("it nests over {RAW_LEVELS} levels deep")));
    }
    restore_numbers(bytes.into()).map(Vec::from)
}

/// Whether a serializer or a deserializer with this error is the one of this module.
#[inline]
pub(crate) fn is_own<E>() -> bool {
    typeid::of::<E>() == typeid::of::<Error>()
}

/// Fails if what was written of a `T` is too long, or might take too much stack to read.
pub(crate) fn check_limits<T: Data>(writer: &Writer) -> Result {
    let levels = writer.deepest;
    if levels > SHALLOW_LEVELS && levels * Builder::largest_link::<T>() > MAX_CHAIN_BYTES {
        return Err(too_much_stack());
    }
    writer.check_length()
}

#[cold]
fn too_much_stack() -> Error {
    Error::new("it takes too much stack to read; keep a long chain in a `Vec`")
}

#[cold]
pub(crate) fn too_deep() -> Error {
    Error::new(format!("it nests over {MAX_LEVELS} levels deep; keep a long chain in a `Vec`"))
}

#[cold]
pub(crate) fn keys_merge() -> Error {
    Error::new("two elements of a set or two keys of a map would become one")
}

#[cold]
pub(crate) fn cut_short() -> Error {
    Error::new("it is cut short")
}

/// The name of a type, without the retired fields that follow it.
fn type_in(owner: &str) -> &str {
    owner.split('/').next().unwrap_or(owner)
}

#[cold]
pub(crate) fn unknown_field(owner: &str, name: &[u8]) -> Error {
    let (owner, name) = (type_in(owner), name.escape_ascii());
    Error::new(format!("this build's `{owner}` has no field `{name}`"))
}
