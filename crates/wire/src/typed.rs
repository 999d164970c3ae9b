//! The game's messages as Rust types, shared by its actors and its Rust clients.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::MAX_DEPTH;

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
pub struct BodyError(String);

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

/// Writes a body: MessagePack, with named fields.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Result<Bytes, BodyError> {
    let mut body = Vec::with_capacity(128);
    rmp_serde::encode::write_named(&mut body, value).map_err(|e| BodyError(e.to_string()))?;
    Ok(body.into())
}

/// Reads a body. For a type that needs no fields, `null` and `{}` mean the same.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    read(body)
        .or_else(|error| match body {
            NULL => read(EMPTY_MAP),
            EMPTY_LIST => read(EMPTY_MAP).or_else(|_| read(NULL)).map_err(|_| error),
            EMPTY_MAP => read(NULL).map_err(|_| error),
            _ => Err(error),
        })
        .map_err(|error| BodyError(error.to_string()))
}

/// Reads what an actor wrote. It had the type in hand, so a body that only just fits is of another.
///
/// In particular an `Err` is never read as a struct whose fields all have defaults.
pub fn decode_exactly<T: Serialize + DeserializeOwned>(body: &[u8]) -> Result<T, BodyError> {
    let value = read(body).map_err(|error| BodyError(error.to_string()))?;
    if body.starts_with(ERR) && !encode(&value)?.starts_with(ERR) {
        return Err(BodyError("the body is an `Err`, and the expected type is no `Result`".into()));
    }
    Ok(value)
}

fn read<T: DeserializeOwned>(body: &[u8]) -> Result<T, rmp_serde::decode::Error> {
    let mut reader = rmp_serde::Deserializer::from_read_ref(body);
    reader.set_max_depth(MAX_DEPTH);
    T::deserialize(&mut reader)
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
