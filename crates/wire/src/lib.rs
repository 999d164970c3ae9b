//! The frames that clients and doors exchange. `docs/client-protocol.md` describes them in prose.

mod address;
pub mod binary;
pub mod depth;
mod error;
mod frame;
pub mod json;
mod trace;
pub mod typed;

pub use address::{Address, AddressError};
pub use decant_data::item;
pub use error::DecodeError;
pub use frame::{Binding, Channel, ClientFrame, Code, Delivery, DoorFrame, Failure, Message};
pub use trace::{TraceContext, TraceError};

/// The version of the protocol. A `Hello` with a window names it, and a door refuses any other.
pub const VERSION: u32 = 2;

/// The largest WebSocket message that a door always reads at once. A library cuts what is larger into pieces.
pub const SMALL_MESSAGE_BYTES: usize = 4000;

/// The largest WebSocket message that a client may send.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

/// The longest token that a door takes.
pub const MAX_TOKEN_BYTES: usize = 8 << 10;

/// The most frames that a client may put in one WebSocket message, which is handled in one go.
pub const MAX_FRAMES_PER_MESSAGE: usize = 16_384;

/// How many levels of arrays and objects a body may have. Each takes stack to read.
pub const MAX_DEPTH: usize = 64;

/// The header of the answer to an upgrade that tells a client which address the node took for
/// its own, such as `192.0.2.7; from=proxy` or `192.0.2.7; from=socket`.
pub const ADDRESS_HEADER: &str = "Decant-Client-Address";
