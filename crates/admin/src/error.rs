//! What can go wrong, at the start and in a request.

use std::{io, net::SocketAddr};

use decant_core::api::operator::Refusal;
use serde::{Deserialize, Serialize};

/// Why a server or a client could not be made.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The token is too short, or can't go in a header.
    #[error("the admin token must be at least 16 visible ASCII characters")]
    WeakToken,
    /// A server was given one token twice.
    #[error("it is the same as the token {0:?}")]
    SharedToken(String),
    /// The text names no [`Scope`](crate::Scope).
    #[error("a token's scope is read, support, deploy or all")]
    UnknownScope,
    /// A certificate or a key is not valid.
    #[error("the admin API's certificates can't be used: {0}")]
    Tls(String),
    /// The address is taken, or not one of this machine's.
    #[error("the admin API can't listen at {0}: {1}")]
    Listen(SocketAddr, io::Error),
}

/// Why a request failed. This is also the body of an answer that is not a success.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case", tag = "kind", content = "detail")]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ClientError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the admin token is missing or wrong; use the cluster's admin.token")]
    Unauthorized,
    #[error(
        "this token's scope doesn't allow that; use a wider one, such as the cluster's admin.token"
    )]
    ReadOnly,
    #[error("the cluster has no node named {0}")]
    UnknownNode(String),
    #[error("the node's event loop doesn't answer: {0}")]
    Stuck(String),
    /// An order may have been carried out all the same, unless it was `never_sent`.
    #[error("no answer from {address}: {why}")]
    Unreachable {
        address: String,
        why: String,
        #[serde(default)]
        never_sent: bool,
    },
    #[error("bad request: {0}")]
    BadRequest(String),
    #[error("the answer was not understood: {0}")]
    BadAnswer(String),
}

impl ClientError {
    /// A request that `address` may have got.
    pub fn no_answer(address: impl Into<String>, why: impl Into<String>) -> Self {
        Self::Unreachable { address: address.into(), why: why.into(), never_sent: false }
    }

    /// Whether an order that has failed like this may have taken effect, or may yet until it expires.
    pub fn leaves_doubt(&self) -> bool {
        match self {
            Self::Unreachable { never_sent, .. } => !never_sent,
            Self::Stuck(_) | Self::BadAnswer(_) | Self::Refused(Refusal::TimedOut(_)) => true,
            _ => false,
        }
    }

    /// Says what to do, if this leaves doubt about an order that no actor can settle.
    pub(crate) fn with_advice_to_look(mut self) -> Self {
        if let Self::Unreachable { why, .. }
        | Self::Stuck(why)
        | Self::BadAnswer(why)
        | Self::Refused(Refusal::TimedOut(why)) = &mut self
        {
            why.push_str(
                "\nThe order's outcome is unknown. Look at its target once the cluster has \
                 answered for 20 s, and repeat the command if need be.",
            );
        }
        self
    }
}
