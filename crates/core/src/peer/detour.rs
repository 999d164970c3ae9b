//! How two nodes try the ways between them.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum DetourMessage {
    /// Asks for an [`Answer`](Self::Answer) by the way that it came. If its sender has taken that way as a
    /// detour, the receiver does so too.
    Knock { has_detour: bool },
    /// Its sender `works` if its log commits, or if it has nothing that needs a log.
    Answer { works: bool },
    /// The first message by a new way. It tells a receiver that expects nothing that mail may have been lost.
    NewWay,
}
