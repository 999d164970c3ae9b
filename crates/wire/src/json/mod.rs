//! The JSON encoding, for a browser console and a plain `WebSocket`: one object for each text
//! message, with bodies as plain JSON.
//!
//! ```
//! use decant_wire::{ClientFrame, json};
//!
//! let frame = json::decode_client(r#"{"type": "ask", "name": "say", "body": {"text": "hi"}}"#)?;
//! assert!(matches!(frame, ClientFrame::Send { seq: None, ask: true, .. }));
//! # Ok::<(), decant_wire::DecodeError>(())
//! ```

mod client;
mod door;
pub mod exact;
mod pack;
mod pushes;
mod size;
mod tagged;
mod unpack;

use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::pushes::DoorWriter;
pub use self::size::size_of_body;
use crate::typed::RESERVED_KEY;
use crate::{ClientFrame, DecodeError, DoorFrame};

/// An error quotes the input, which may be long.
const MAX_ERROR_CHARS: usize = 300;

/// Writes a client's frame.
pub fn encode_client(frame: &ClientFrame) -> String {
    write(&client::Object::from(frame.clone()))
}

/// Reads a client's frame. Half of a surrogate pair fails only its own message, join or renewal.
pub fn decode_client(text: &str) -> Result<ClientFrame, DecodeError> {
    read::<client::Fields>(text)?.try_into()
}

/// Writes a door's frame.
pub fn encode_door(frame: &DoorFrame) -> String {
    write(&door::Object::from(frame.clone()))
}

/// Reads a door's frame.
pub fn decode_door(text: &str) -> Result<DoorFrame, DecodeError> {
    read::<door::Object>(text)?.try_into()
}

/// Writes a failure as an object with its `code` and its `reason`.
pub fn encode_failure(why: &crate::Failure) -> String {
    write(why)
}

/// Writes a body as a JSON connection gets it.
pub fn encode_body(body: &[u8]) -> String {
    unpack::write(unpack::Sort::Body, body)
}

/// Reads a body as a JSON connection's is read.
pub fn decode_body(text: &[u8]) -> Result<bytes::Bytes, DecodeError> {
    pack::pack(serde_json::from_slice::<&serde_json::value::RawValue>(text).map_err(bad_json)?)
}

/// Any MessagePack value, as a JSON connection would show it. A key that would keep it from being
/// read again as a `Value` gets a backslash in front.
pub fn from_message_pack(bytes: &[u8]) -> Value {
    escape_keys(unpack::unpack(bytes))
}

fn escape_keys(value: Value) -> Value {
    let escape = |key: String| if key.starts_with(RESERVED_KEY) { format!("\\{key}") } else { key };
    match value {
        Value::Array(items) => items.into_iter().map(escape_keys).collect(),
        Value::Object(fields) => {
            fields.into_iter().map(|(key, value)| (escape(key), escape_keys(value))).collect()
        }
        other => other,
    }
}

fn write(object: &impl Serialize) -> String {
    serde_json::to_string(object).expect("frames have only string keys")
}

fn read<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, DecodeError> {
    serde_json::from_str(text).map_err(bad_json)
}

fn bad_json(error: impl ToString) -> DecodeError {
    DecodeError::Json(error.to_string().chars().take(MAX_ERROR_CHARS).collect())
}
