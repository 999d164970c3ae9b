//! The game's messages and states as Rust types, shared by its actors and its Rust clients.
//!
//! They travel and rest as MessagePack. What the game will read again is written by [`keep`], which
//! reads it back at once, so that nothing is acknowledged that can't be loaded.

mod bulk;
mod checker;
mod data;
mod labels;
mod orders;
mod reader;
mod variants;
mod writer;

use std::{fmt::Display, marker::PhantomData};

use bytes::Bytes;
use memchr::memmem;
use serde::de::{self, DeserializeOwned, DeserializeSeed};
use serde::{Serialize, ser};

pub use self::checker::{Checker, Digest, Summary, digest};
pub use self::labels::{Label, Labels, Sort};
pub use self::orders::Orders;
use self::reader::Reader;
use self::writer::Writer;
pub use self::writer::hash_in_any_order;

/// How many levels of lists, maps, structs and variants a state or a message may have. Each takes
/// stack to read. A client's body has far fewer, so a game has room to keep one or pass it on.
pub const MAX_LEVELS: usize = 2048;

/// The stack that a thread needs to read whatever [`keep`] lets through. Half of it is to spare, since
/// another build may take more for each level.
pub const STACK_BYTES: usize = 32 << 20;

/// What the links of a chain may take in memory. Reading them takes several times as much stack, and
/// inside a type with `tag`, `untagged` or `flatten` the reader can't measure that.
const MAX_CHAIN_BYTES: usize = STACK_BYTES / 16;

/// To `serde_json::Value`, a map whose first key begins with this is no map.
pub(crate) const RESERVED_KEY: &str = "$serde_json::private::";

/// An extension that no type reads. It can only be skipped.
pub const UNREADABLE: &[u8] = &[0xd4, 126, 0];

/// A type that can be sent to an actor, or by an actor to its clients.
///
/// [`message!`](crate::message) implements it in one line.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a message",
    note = "derive `Serialize` and `Deserialize` for it, and name it: `message!({Self}, \"name\")`"
)]
pub trait Message: Serialize + DeserializeOwned + 'static {
    /// Its name on the wire and in the log. The type can be renamed, but this must stay.
    const NAME: &'static str;

    /// What an ask of it is answered with.
    type Reply: Serialize + DeserializeOwned + 'static;
}

/// Implements [`Message`](crate::typed::Message): the type, its name, and its reply if it has one.
///
/// ```
/// # use decant_wire::message;
/// # use serde::{Deserialize, Serialize};
/// #[derive(Serialize, Deserialize)]
/// struct Add { amount: u64 }
/// message!(Add, "add" => u64);
///
/// #[derive(Serialize, Deserialize)]
/// struct Reset {}
/// message!(Reset, "reset");
/// ```
#[macro_export]
macro_rules! message {
    ($type:ty, $name:literal) => {
        $crate::message!($type, $name => ());
    };
    ($type:ty, $name:literal => $reply:ty) => {
        impl $crate::typed::Message for $type {
            const NAME: &'static str = $name;
            type Reply = $reply;
        }
    };
}

/// A value can't be written as MessagePack, or a body is not the value that was expected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BodyError(Box<str>);

impl ser::Error for BodyError {
    #[cold]
    fn custom<T: Display>(why: T) -> Self {
        Self(why.to_string().into())
    }
}

impl de::Error for BodyError {
    #[cold]
    fn custom<T: Display>(why: T) -> Self {
        ser::Error::custom(why)
    }
}

fn too_deep() -> BodyError {
    BodyError(
        format!("it nests over {MAX_LEVELS} levels deep; keep a long chain in a `Vec`").into(),
    )
}

const NULL: &[u8] = &[0xc0];
const EMPTY_MAP: &[u8] = &[0x80];
/// How a map begins whose only key is `Err`.
const ERR: &[u8] = b"\x81\xa3Err";
/// This is how a unit struct is written.
const EMPTY_LIST: &[u8] = &[0x90];

/// The message as it travels: its name and its body.
pub fn pack<M: Message>(message: &M) -> Result<crate::Message, BodyError> {
    Ok(crate::Message { name: M::NAME.into(), body: encode(message)? })
}

/// Writes a body from or for a client: MessagePack, with named fields.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Result<Bytes, BodyError> {
    let mut body = Vec::with_capacity(128);
    write(&mut body, value)?;
    Ok(body.into())
}

/// Appends what the game will read again, and fails unless that gives the same value.
///
/// The same is what says the same to serde, so this can't notice a field with `#[serde(skip)]`. The
/// variants of an untagged enum are compared too, if it is the value, a field or an element. They aren't
/// always if it is in an `Option` or a `Box`, or within a transparent, converted, tagged, untagged or flattened type.
///
/// A list, a text or bytes may come back in another order if it is read, or if its order changes from one read to the next.
///
/// It isn't read back if `out` then has over `most_bytes`, which the caller must refuse.
pub fn keep<T>(out: &mut Vec<u8>, value: &T, most_bytes: usize) -> Result<(), BodyError>
where
    T: Serialize + DeserializeOwned,
{
    let start = out.len();
    let written = Writer::new(Some(out)).whole(value)?;
    if out.len() > most_bytes {
        return Ok(());
    }
    let mut reader = Reader::sparing(&out[start..]);
    let mut copy = reader.part(PhantomData::<T>);
    if !reader.opens_newtypes {
        reader = Reader::sparing(&out[start..]);
        reader.opens_newtypes = false;
        copy = reader.part(PhantomData::<T>);
    }
    let copy = copy.map_err(|why| BodyError(format!("it couldn't be read again: {why}").into()))?;
    let (may_have_skipped, untagged) = (reader.may_have_skipped(), &reader.into_untagged());
    let exactly = |it: &T| Writer::comparing(untagged).part(it);
    let loosely = |it: &T| Writer::loose(untagged).part(it);
    let written = if untagged.is_empty() { written } else { exactly(value)? };
    // A type may make a text or bytes of a hashed collection. That is rare, and slower to compare.
    let is_exact = exactly(&copy)? == written;
    if !is_exact && loosely(&copy)? != loosely(value)? {
        let why = "it would be read again as another value; look for `skip_deserializing`, or for \
                   an earlier variant of an `untagged` enum that fits it too";
        return Err(BodyError(why.into()));
    }
    if may_have_skipped
        && (!is_exact || digest(value)?.order != digest(&copy)?.order)
        && orders::has_lost_an_order(Some(value), &out[start..], &copy, !is_exact)
    {
        let why = "a field that is written but not read would come back in another order; \
                   read it, or give it `#[serde(skip)]` if its order doesn't matter";
        return Err(BodyError(why.into()));
    }
    Ok(())
}

/// Appends the bytes that [`keep`] would, without its check.
pub fn write<T: Serialize + ?Sized>(out: &mut Vec<u8>, value: &T) -> Result<(), BodyError> {
    value.serialize(&mut Writer::new(Some(out))).map(drop)
}

/// The same bytes, and what they leave out.
pub fn write_with_labels<T: Serialize>(value: &T) -> Result<(Vec<u8>, Labels), BodyError> {
    let (mut bytes, mut labels) = Default::default();
    Writer::labelling(&mut bytes, &mut labels).part(value)?;
    match u32::try_from(bytes.len()) {
        Ok(_) => Ok((bytes, labels)),
        Err(_) => Err(BodyError("it is too long".into())),
    }
}

/// Reads a body. For a type that needs no fields, `null` and `{}` mean the same.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    read(body).or_else(|error| match body {
        NULL => read(EMPTY_MAP),
        EMPTY_LIST => read(EMPTY_MAP).or_else(|_| read(NULL)).map_err(|_| error),
        EMPTY_MAP => read(NULL).map_err(|_| error),
        _ => Err(error),
    })
}

/// The same for a client's body, which may have no text that a `serde_json::Value` can't keep.
///
/// A game may make a key of any text. And a kind that isn't saved after each turn would learn only
/// after the acknowledgement that its state can't be loaded.
pub fn decode_from_client<T: DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    if memmem::find(body, RESERVED_KEY.as_bytes()).is_some() {
        return Err(BodyError(format!("the text {RESERVED_KEY:?} is reserved").into()));
    }
    decode(body)
}

/// Reads what an actor wrote. It had the type in hand, so a body that only just fits is of another.
///
/// In particular an `Err` is never read as a struct whose fields all have defaults.
pub fn decode_exactly<T: Serialize + DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    let value = read(body)?;
    if body.starts_with(ERR) && !encode(&value)?.starts_with(ERR) {
        return Err(BodyError("the body is an `Err`, and the expected type is no `Result`".into()));
    }
    Ok(value)
}

/// Reads a value, matching fields by name.
pub fn read<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, BodyError> {
    read_with(bytes, PhantomData)
}

/// Lets `seed` read a value.
pub fn read_with<'de, S: DeserializeSeed<'de>>(
    bytes: &'de [u8],
    seed: S,
) -> Result<S::Value, BodyError> {
    seed.deserialize(&mut Reader::new(bytes))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Unit;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Empty {}

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Add {
        amount: u8,
    }

    #[test]
    fn a_message_without_fields_reads_from_null_and_from_an_empty_map() {
        for body in [NULL, EMPTY_MAP] {
            assert_eq!(decode(body), Ok(Unit));
            assert_eq!(decode(body), Ok(Empty {}));
            assert!(decode::<Add>(body).unwrap_err().to_string().contains("`amount`"));
        }
        assert_eq!(decode(&encode(&Unit).unwrap()), Ok(Unit));
    }

    #[test]
    fn a_message_without_fields_can_gain_an_optional_one() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Later {
            note: Option<u8>,
        }
        assert_eq!(decode(&encode(&Unit).unwrap()), Ok(Later { note: None }));
    }

    #[test]
    fn an_answer_of_another_shape_is_never_read_as_a_default() {
        let refusal = encode(&Err::<u8, _>("poor")).unwrap();
        assert!(decode_exactly::<Empty>(&refusal).is_err());
        assert_eq!(decode_exactly(&refusal), Ok(Err::<u8, String>("poor".into())));
        assert!(decode_exactly::<Empty>(NULL).is_err());
        assert!(decode_exactly::<Option<u8>>(EMPTY_MAP).is_err());
    }

    #[test]
    fn fields_are_named() {
        assert_eq!(encode(&Add { amount: 3 }).unwrap(), b"\x81\xa6amount\x03"[..]);
    }

    #[test]
    fn deep_nesting_in_an_unknown_field_is_an_error() {
        let body = [b"\x81\xa1x".as_slice(), &[0x91; 100_000], NULL].concat();
        assert!(decode::<Empty>(&body).is_err());
    }
}
