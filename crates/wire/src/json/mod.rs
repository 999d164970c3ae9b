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
mod pack;
mod unpack;

use serde::{Deserialize, Serialize};

use crate::{ClientFrame, DecodeError, DoorFrame};

/// An error quotes the input, which may be long.
const MAX_ERROR_CHARS: usize = 300;

/// Writes a client's frame.
pub fn encode_client(frame: &ClientFrame) -> String {
    write(&client::Object::from(frame.clone()))
}

/// Reads a client's frame.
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

/// Any MessagePack value, as a JSON connection would show it.
pub fn from_message_pack(bytes: &[u8]) -> serde_json::Value {
    unpack::unpack(bytes)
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
