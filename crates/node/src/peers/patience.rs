//! How long a link may hold mail.
//!
//! An actor forgets a finished stream of letters after the session timeout, and a copy that came
//! later would run again. The log may hold a letter for half of that time, and the actor's count of
//! the time may be out by an eighth. The links get the remaining three eighths. If a letter takes a
//! detour, the log gives up as much for the second link.

use std::time::Duration;

use crate::tuning::peers::{LONGEST_BETWEEN_LOOKS, LONGEST_UNACKNOWLEDGED, LONGEST_UNREAD};

#[derive(Debug, Clone, Copy)]
pub(crate) struct Patience {
    /// The link breaks unless what is in its slow lane at one look has left it by the next.
    pub(super) between_looks: Duration,
    /// It also breaks if its packets are lost for this long, or its receiver takes nothing for that long.
    pub(super) unacknowledged: Duration,
    pub(super) unread: Duration,
    /// Its receiver may put mail off for this long.
    pub(super) put_off: Duration,
}

impl Patience {
    pub(crate) fn within(session_timeout: Duration) -> Self {
        let eighth = session_timeout / 8;
        let unacknowledged = eighth.min(LONGEST_UNACKNOWLEDGED);
        let (unread, put_off) = (eighth.min(LONGEST_UNREAD), eighth / 2);
        let between_looks = ((eighth * 3 - unread - put_off) / 2).min(LONGEST_BETWEEN_LOOKS);
        Self { between_looks, unacknowledged, unread, put_off }
    }

    /// How long mail may wait for a connection, which is as long as it can stay in a slow lane.
    pub(super) fn unsent(self) -> Duration {
        self.between_looks * 2
    }
}
