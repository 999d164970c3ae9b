//! What can go wrong for a caller, and what then became of the message.

use std::fmt::Display;

use decant_wire::{Code, Failure, typed::BodyError};

/// Why a call failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The configuration can't be used.
    #[error("bad configuration: {0}")]
    Config(String),
    /// No door welcomed the first connection in time. The text is the last failure seen.
    #[error("no door could be reached: {0}")]
    Unreachable(String),
    /// A value can't be written, or a reply or push is not of the expected type.
    #[error("bad body: {0}")]
    Body(#[from] BodyError),
    /// The message was not sent.
    #[error("a message may have {max} bytes, and this one has {0}", max = crate::session::MAX_SEND_BYTES)]
    TooLarge(usize),
    /// The message was not sent.
    #[error("a body may nest at most {} levels deep", decant_wire::MAX_DEPTH)]
    TooDeep,
    /// One message failed, and the channel goes on. It changed nothing, unless it is an ask that was to
    /// be answered in a later turn, or whose channel closed first: that did run, and fails as `Expired` or `Ended`.
    #[error("message {seq} failed: {why}")]
    Failed {
        /// The message's number, as `tell` returned it.
        seq: u64,
        /// The reason.
        why: Failure,
    },
    /// A real-time actor went back to its last save. The channel goes on, and nothing is to be sent again.
    /// What the actor pushed or answered just before this may not be so any more.
    #[error("the actor went back to its last save; the messages after number {ran} run again")]
    Rewound {
        /// The last of this channel's messages that the save has.
        ran: u64,
    },
    /// The actor can't make this client's view: it has none, or the game's code for it has failed. The
    /// channel goes on, and so does a mirror once the view can be made again.
    #[error("the view is stale: {0}")]
    Stale(Failure),
    /// The channel is over. What was unacknowledged never ran, unless the code is `Expired` or
    /// `Halted`, when that is no longer known.
    #[error("the channel is closed: {0}")]
    Closed(Failure),
    /// The whole session is over, as with a bad token. What was unacknowledged may have run.
    #[error("the session is over: {0}")]
    SessionOver(Failure),
}

impl Error {
    /// The failure of an ask that was acknowledged when its channel closed for this reason.
    pub(super) fn unanswered(seq: u64, why: impl Display) -> Self {
        let reason = format!("it has run, but its channel closed before its answer: {why}");
        Self::Failed { seq, why: Failure::new(Code::Ended, reason) }
    }
}
