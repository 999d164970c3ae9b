//! Client connections, as the protocol sees them: authenticated, and already cut into frames.

use decant_wire::{Address, ClientFrame, DoorFrame};
use serde::{Deserialize, Serialize};

/// What a verified token says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Who the client is.
    pub subject: String,
    /// The actors that it may join: whole addresses, or prefixes that end in `*`.
    pub actors: Vec<String>,
    /// Whether it is one of the game's own servers, which may open many more channels.
    pub backend: bool,
}

impl Grant {
    /// Whether the client may ask to join this actor.
    pub fn covers(&self, actor: &Address) -> bool {
        self.actors.iter().any(|pattern| match pattern.strip_suffix('*') {
            Some(prefix) => actor.as_str().starts_with(prefix),
            None => actor.as_str() == pattern,
        })
    }
}

/// What a client connection did.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum ClientEvent {
    /// It said `Hello` with a good token. This is the first event of a connection.
    Opened { grant: Grant, session: Option<String>, epoch: u32 },
    /// It sent any other frame.
    Frame(ClientFrame),
    /// Its unsent output passed the driver's limit. Deliveries wait at their actors from now on.
    Congested,
    /// Its unsent output is gone again.
    Writable,
    /// It broke or was closed by the client. This is the last event.
    Closed,
}

/// What to do with a client connection.
#[derive(Debug)]
pub enum ClientAction {
    /// Write a frame. The driver never drops one.
    Send(DoorFrame),
    /// Stop reading, because too much is unacknowledged.
    PauseReading,
    /// Read again.
    ResumeReading,
    /// Flush and close. No `Closed` event is needed afterwards.
    Close,
}
