//! The direction of a channel from its client to its gateway, beyond the connection's window.

use serde::{Deserialize, Serialize};

/// `bytes` is the cost of the messages up to `upto` that have yet to come.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Upload {
    /// Its messages count in the connection's window.
    #[default]
    InWindow,
    /// Its client has asked for credit. It may still send some of those messages within the window.
    Wanted { upto: u64, bytes: usize },
    /// The pool of input has room for them.
    Granted { upto: u64, bytes: usize },
}

impl Upload {
    /// The credit that is left.
    pub(super) fn granted(self) -> usize {
        if let Self::Granted { bytes, .. } = self { bytes } else { 0 }
    }

    pub(super) fn covers(self, cost: usize) -> bool {
        cost <= self.granted()
    }

    /// Notes that the messages up to `seq` have come or needn't, and what the last of them has cost.
    /// Returns the credit that is used up or has lapsed.
    pub(super) fn advance(&mut self, seq: u64, cost: usize) -> usize {
        let before = self.granted();
        if let Self::Wanted { upto, bytes } | Self::Granted { upto, bytes } = self {
            *bytes = bytes.saturating_sub(cost);
            if seq >= *upto {
                *self = Self::InWindow;
            }
        }
        before - self.granted()
    }
}
