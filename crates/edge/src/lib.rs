//! Client connections for `mio` event loops, built so that they can move.
//!
//! Every layer keeps its state where it can be taken out: TCP in a socket that `TCP_REPAIR` reads,
//! TLS in s2n-tls, which only ever sees whole records, and WebSocket in a plain struct.
//! [`Edge`] is the whole interface.

#![cfg_attr(not(linux), allow(dead_code, reason = "some of the table is only for doors"))]

mod config;
mod connection;
#[cfg_attr(not(linux), path = "portable/doors.rs")]
mod doors;
mod edge;
#[cfg_attr(not(linux), path = "portable/front.rs")]
mod front;
#[cfg(linux)]
mod kernel;
mod listener;
mod origin;
mod partitions;
mod spare;
#[cfg_attr(not(linux), path = "portable/tls.rs")]
mod tls;
mod websocket;

pub use config::{
    Announcing, DoorConfig, DoorsUnavailable, EdgeConfig, FrontConfig, Hook, Limits, StartError,
    TlsIdentity,
};
pub use connection::{Passed, Whereabouts};
pub use edge::{Certificate, Edge, EdgeEvent};
pub use front::Front;
pub use origin::{Forwarding, Proxies};
pub use partitions::Partitions;
pub use websocket::{Kind, call};

/// Whether the machine at the other end of a TCP socket acknowledges what it is sent, as it does even
/// while the process there stands still.
#[cfg(linux)]
pub fn is_acknowledging(socket: &impl std::os::fd::AsRawFd) -> bool {
    kernel::unanswered(socket).is_ok_and(|(retransmits, ..)| retransmits == 0)
}
