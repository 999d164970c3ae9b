//! The wait for handshakes that began at a door before it sent new connections to its target.
//!
//! A TCP or TLS handshake can't move, so it must finish where it began. Until it has, a player on a
//! bad link looks just like a stranger who never means to finish. So all share one deadline.

use std::time::{Duration, Instant};

/// Enough to lose any two packets over a round trip of a few hundred milliseconds. The worst two
/// cost 5 s: a lost SYN-ACK costs one, and makes the client take the round trip for so long that it
/// waits four before it repeats a later packet. No stranger can keep a door for longer.
pub(super) const TIME_TO_FINISH: Duration = Duration::from_secs(7);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// What is known of the TCP handshakes, which only the kernel can see.
#[derive(Clone, Copy, PartialEq, Eq)]
enum HalfOpen {
    CheckAt(Instant),
    Checking,
    NoneLeft,
}

pub(super) struct Handshakes {
    deadline: Instant,
    half_open: HalfOpen,
}

impl Handshakes {
    /// No handshake begins here from `now` on.
    pub(super) fn new(now: Instant) -> Self {
        Self { deadline: now + TIME_TO_FINISH, half_open: HalfOpen::CheckAt(now) }
    }

    pub(super) fn are_overdue(&self, now: Instant) -> bool {
        now >= self.deadline
    }

    /// Whether the kernel may yet produce a connection that the door should wait for.
    pub(super) fn may_produce_more(&self, now: Instant) -> bool {
        self.half_open != HalfOpen::NoneLeft && !self.are_overdue(now)
    }

    /// Whether to ask the kernel now. If so, [`checked`](Self::checked) must follow.
    pub(super) fn start_check(&mut self, now: Instant) -> bool {
        let is_due = matches!(self.half_open, HalfOpen::CheckAt(at) if at <= now);
        let starts = is_due && !self.are_overdue(now);
        if starts {
            self.half_open = HalfOpen::Checking;
        }
        starts
    }

    pub(super) fn checked(&mut self, found_some: bool, now: Instant) {
        if self.half_open == HalfOpen::Checking {
            self.half_open = if found_some {
                HalfOpen::CheckAt(now + CHECK_INTERVAL)
            } else {
                HalfOpen::NoneLeft
            };
        }
    }
}
