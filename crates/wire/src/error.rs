//! Why input is not a frame.

use crate::{AddressError, Code, Failure, MAX_DEPTH, TraceError, VERSION};

/// The input is not a frame. The connection that sent it can't go on.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The WebSocket message ends before the frame does.
    #[error("the frame ends inside its {0}; a WebSocket message must hold whole frames")]
    Truncated(&'static str),
    /// A field holds a value that it may not.
    #[error("the frame's {field} must be {expected}")]
    Invalid {
        /// The field's name in the protocol's description.
        field: &'static str,
        /// What it may hold.
        expected: &'static str,
    },
    /// The first byte names no frame that this side may send.
    #[error("no frame from this side starts with the byte {0:#04x}; send JSON as a text message")]
    UnknownTag(u8),
    /// The client's library is of another release.
    #[error(
        "this client speaks version {0} of Decant's protocol, and the cluster version {VERSION}; \
         use the client library of the cluster's release"
    )]
    Version(u32),
    /// The actor's name is not one.
    #[error(transparent)]
    Address(#[from] AddressError),
    /// The trace's context is not one.
    #[error(transparent)]
    Trace(#[from] TraceError),
    /// The text is not JSON, or not a frame.
    #[error("bad JSON frame: {0}")]
    Json(String),
    /// A body has too many levels of arrays and objects.
    #[error("a body may nest at most {MAX_DEPTH} levels deep")]
    TooDeep,
}

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        let code = if error == DecodeError::TooDeep { Code::TooLarge } else { Code::Malformed };
        Self::new(code, error.to_string())
    }
}
