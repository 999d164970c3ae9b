//! The game's messages and states as Rust types, shared by its actors and its Rust clients.

mod data;

use std::sync::LazyLock;

use bytes::Bytes;
pub use decant_data::codec::{MAX_LEVELS, STACK_BYTES, read_every_row as read, write};
use decant_data::{Data, codec};
use memchr::memmem;

use serde::{Serialize, de::DeserializeOwned};

/// A value can't be written as MessagePack, or a body is not the value that was expected.
pub type BodyError = decant_data::Error;

/// To `serde_json::Value`, a map whose first key begins with this is no map.
pub(crate) const RESERVED_KEY: &str = "$serde_json::private::";

/// An extension that no type reads. It can only be skipped.
pub const UNREADABLE: &[u8] = &[0xd4, 126, 0];

/// A type that can be sent to an actor, or by an actor to its clients.
///
/// [`message!`](crate::message) implements it in one line.
#[diagnostic::on_unimplemented(
    message = "`{Self}` is not a message",
    note = "put `#[data]` above it, and name it: `message!({Self}, \"name\")`"
)]
pub trait Message: Data {
    /// Its name on the wire and in the log. The type can be renamed, but this must stay.
    const NAME: &'static str;

    /// What an ask of it is answered with.
    type Reply: Data;
}

/// Implements [`Message`](crate::typed::Message): the type, its name, and its reply if it has one.
///
/// ```
/// # use decant_wire::message;
/// # use decant_data::data;
/// #[data]
/// struct Add { amount: u64 }
/// message!(Add, "add" => u64);
///
/// #[data]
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
    // A body is kept until it is confirmed. To copy a small one costs less than to grow it, and leaves no room unused.
    const SMALL_BYTES: usize = 1024;
    let mut body = Vec::with_capacity(SMALL_BYTES);
    write(&mut body, value)?;
    Ok(if body.len() <= SMALL_BYTES { Bytes::copy_from_slice(&body) } else { body.into() })
}

/// Reads a body in any spelling, and skips the fields that `T` lacks. If it needs no fields, `null` and `{}` mean the same.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    in_any_spelling(body, codec::read_leniently)
}

fn in_any_spelling<T>(
    body: &[u8],
    read: fn(&[u8]) -> Result<T, BodyError>,
) -> Result<T, BodyError> {
    read(body).or_else(|error| match body {
        NULL => read(EMPTY_MAP),
        EMPTY_LIST => read(EMPTY_MAP).or_else(|_| read(NULL)).map_err(|_| error),
        EMPTY_MAP => read(NULL).map_err(|_| error),
        _ => Err(error),
    })
}

/// Reads a body that some build of the game saved. To go on without a field of it would lose that, so this fails.
pub fn decode_whole<T: Data>(body: &[u8]) -> Result<T, BodyError> {
    codec::load(body)
}

/// The same for a letter's or a timer's message. In stored formats up to 11, a job or an imported timer has its operator's
/// spelling, in which `null` may stand for whatever has no contents.
pub fn decode_message<T: Data>(body: &[u8]) -> Result<T, BodyError> {
    in_any_spelling(body, codec::load_with_nils)
}

/// Turns a body that an operator has written into the one that the game would save.
pub fn respell<T: Data>(body: &[u8]) -> Result<Bytes, BodyError> {
    let mut saved = Vec::new();
    codec::save(&mut saved, &in_any_spelling(body, codec::import::<T>)?, usize::MAX)?;
    Ok(saved.into())
}

/// Reads a client's body, which may take only so much memory, and have no text that a `serde_json::Value` can't keep.
///
/// A game may make a key of any text, and each later change to that value could then fail.
pub fn decode_from_client<T: DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    static FINDER: LazyLock<memmem::Finder> = LazyLock::new(|| memmem::Finder::new(RESERVED_KEY));
    if FINDER.find(body).is_some() {
        return Err(BodyError::new(format!("the text {RESERVED_KEY:?} is reserved")));
    }
    in_any_spelling(body, codec::read_untrusted)
}

/// Reads what an actor wrote. It had the type in hand, so a body that only just fits is of another.
///
/// In particular an `Err` is never read as a struct whose fields all have defaults.
pub fn decode_exactly<T: Serialize + DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    let value = read(body)?;
    if body.starts_with(ERR) && !encode(&value)?.starts_with(ERR) {
        return Err(BodyError::new("the body is an `Err`, and the expected type is no `Result`"));
    }
    Ok(value)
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

    #[decant_data::data]
    struct Set {
        speed: f32,
        home: Option<std::net::IpAddr>,
    }

    #[test]
    fn an_operator_may_use_a_clients_spellings_and_no_unknown_field() {
        let respell =
            |text: &str| respell::<Set>(&crate::json::decode_body(text.as_bytes()).unwrap());
        let meant = Set { speed: 0.1, home: "::1".parse().ok() };
        assert_eq!(respell(r#"{"speed": 0.1, "home": "0::1"}"#), encode(&meant));
        for (text, words) in [
            (r#"{"speed": 1, "hme": null}"#, "no field `hme`"),
            (r#"{"speed": 1e300}"#, r#"in "speed""#),
        ] {
            assert!(respell(text).unwrap_err().to_string().contains(words), "{text}");
        }
    }

    #[test]
    fn a_stored_message_without_fields_may_be_null_and_an_answer_may_not() {
        #[decant_data::data]
        struct Tick;
        assert!(decode_message::<Tick>(NULL).is_ok() && decode_whole::<Tick>(NULL).is_err());

        #[decant_data::data]
        enum Prize {
            Chest,
        }
        let body = crate::json::decode_body(br#"[{"Chest": null}, null]"#).unwrap();
        assert!(decode_message::<(Prize, Tick)>(&body).is_ok());
        assert_eq!(decode_message(EMPTY_MAP), Ok(None::<u8>));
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
