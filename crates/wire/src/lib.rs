//! The frames that clients and doors exchange. `docs/client-protocol.md` describes them in prose.

mod address;
mod frame;
pub mod typed;

pub use address::{Address, AddressError};
pub use frame::{Binding, Channel, ClientFrame, Code, Delivery, DoorFrame, Failure, Message};
