//! The types of the C interface.

use std::ffi::c_char;

/// It rises whenever a type or a call of this interface changes.
pub const DECANT_INTERFACE_VERSION: u32 = 2;

/// A client's handle. It is never 0, and never used again.
pub type DecantClient = u64;

/// A channel's number within its client. It is never used again.
pub type DecantChannel = u32;

/// UTF-8, which needn't end in a zero. `data` may be null if `size` is 0.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct DecantText {
    /// The first byte.
    pub data: *const c_char,
    /// The number of bytes.
    pub size: usize,
}

/// One MessagePack value.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct DecantBody {
    /// The first byte.
    pub data: *const u8,
    /// The number of bytes.
    pub size: usize,
}

/// How to reach a cluster. Begin with all zeros.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct DecantConfig {
    /// Set it to `DECANT_INTERFACE_VERSION`.
    pub version: u32,
    /// Some `wss://` or `ws://` URLs. The cluster names more once one of them has answered.
    pub doors: *const DecantText,
    /// How many there are.
    pub door_count: usize,
    /// The signed token.
    pub token: DecantText,
    /// The PEM of the only certificate authorities to trust. If it is empty, the system's are trusted.
    pub authorities: DecantText,
    /// How long the first connection may take, or 0 for 15 s. Later ones are tried for ever.
    pub connect_timeout_ms: u32,
    /// Whether the game answers `DECANT_KIND_TOKEN_WANTED`.
    pub renews_tokens: bool,
}

/// How a call has ended, or why something has failed.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DecantCode {
    /// Nothing has failed.
    Ok,
    /// An argument is wrong, such as a null pointer, a text that isn't UTF-8 or a stale handle.
    Invalid,
    /// The library has a bug, or the system has refused it a thread. Destroy the client.
    Internal,
    /// The client has too much that is not acknowledged. The same message may work later.
    Backlog,
    /// A body can't be read as its type.
    Malformed,
    /// Something is over a limit.
    TooLarge,
    /// The game has no such kind, message or view, or the actor doesn't exist.
    Unknown,
    /// The token is bad or doesn't cover the actor, or the actor has refused.
    Denied,
    /// The handler has panicked.
    Panicked,
    /// The actor or the handler is stopped until an operator looks at it.
    Halted,
    /// The client has left the channel, or was closed.
    Left,
    /// The actor has ended, or has closed the channel.
    Ended,
    /// The client has fallen too far behind with its pushes.
    TooSlow,
    /// The actor no longer knows the channel, or never answered.
    Expired,
    /// The session went on over another connection.
    Superseded,
    /// No door could be reached in time.
    Unavailable,
    /// The player is over one of its limits. The same request may work later.
    Limited,
}

/// What a failure has ended.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DecantScope {
    /// Only one message or call. It has changed nothing, unless it is an ask that fails as ended or expired.
    Message,
    /// The channel. What was not acknowledged never ran, unless the code is expired or halted.
    Channel,
    /// The whole session. What was not acknowledged may have run.
    Session,
}

/// What has happened. Each names the fields of `DecantEvent` that it sets. The others are zero.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DecantKind {
    /// The connection has changed, or a token was accepted: `status`.
    Status,
    /// The token expires soon, has expired, or was denied. Fetch another, and call `decant_set_token`.
    TokenWanted,
    /// A new token was refused, and the last one still counts: `error`.
    RenewalFailed,
    /// The actor has admitted the channel: `channel`.
    Joined,
    /// A push or a broadcast: `channel`, `name`, `body`.
    Push,
    /// The answer to the ask numbered `seq`: `channel`, `seq`, `body`. Each ask gets one answer or one failure.
    Answer,
    /// The tell or ask numbered `seq` has failed: `channel`, `seq`, `error`.
    Failed,
    /// A real-time actor went back to its last save. The messages after `seq` run again by themselves: `channel`, `seq`.
    Rewound,
    /// The whole view: `channel`, `body`.
    View,
    /// A patch to the last view: `channel`, `body`.
    Patch,
    /// The actor can't make the view just now: `channel`, `error`.
    Stale,
    /// The messages up to `seq` are committed, and their tells' failures have come before: `channel`, `seq`.
    Acked,
    /// The channel's last event. The messages up to `seq` have run: `channel`, `seq`, `error`.
    Closed,
    /// The client's last event: `error`.
    Ended,
    /// Not all that was sent has run, so a close has failed. It comes just before the client's last event: `error`, and `seq` if one tell failed.
    Lost,
}

/// A failure.
#[repr(C)]
pub struct DecantError {
    /// Its kind.
    pub code: DecantCode,
    /// What it has ended.
    pub scope: DecantScope,
    /// Its cause, for a programmer.
    pub reason: DecantText,
}

/// The state of a client's connection.
#[repr(C)]
pub struct DecantStatus {
    /// The node that holds the connection. It is empty while there is none.
    pub node: DecantText,
    /// Planned changes of connection so far.
    pub handovers: u64,
    /// Connections made because the last one was lost.
    pub resumes: u64,
    /// New tokens that a door has accepted on an open connection.
    pub renewals: u64,
}

/// Something that has happened. Its `kind` says what the other fields mean.
#[repr(C)]
#[allow(missing_docs, reason = "the fields are described with the kinds")]
pub struct DecantEvent {
    pub kind: DecantKind,
    pub channel: DecantChannel,
    pub seq: u64,
    pub name: DecantText,
    pub body: DecantBody,
    pub error: DecantError,
    pub status: DecantStatus,
}
