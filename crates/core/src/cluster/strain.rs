//! Whether this node is overloaded. Then silence says little, and acting on it adds to the load.

use std::time::Duration;

use crate::time::{Instant, Spell};

/// It is, if no pass has finished its work for this long, or a tick came this late.
const BEHIND: Duration = Duration::from_secs(1);
const LATE: Duration = Duration::from_millis(300);
const REMEMBERED: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Strain {
    behind: Spell,
    until: Instant,
}

impl Strain {
    pub(crate) fn is_felt(&self, now: Instant) -> bool {
        now < self.until
    }

    pub(crate) fn note_pass(&mut self, now: Instant, ran_out_of_time: bool) {
        self.behind.note(now, ran_out_of_time);
        if self.behind.has_lasted(BEHIND, now) {
            self.until = now + REMEMBERED;
        }
    }

    pub(crate) fn note_tick(&mut self, now: Instant, due: Instant) {
        if now.since(due) >= LATE {
            self.until = now + REMEMBERED;
        }
    }
}
