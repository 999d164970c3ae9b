//! Whether the work that players wait for has long been queuing on this node.
//!
//! As in CoDel, only a standing queue counts: a burst, a stall or a recovery is over too soon.

use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::api::tuning::pace::{OVERLOAD_SPAN, OVERLOAD_WAIT};
use crate::ids::NodeId;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct Overload {
    all: StandingQueue,
    /// Without the actors whose visits are long, so that those can't keep logins out.
    modest: StandingQueue,
    /// The mail that the driver has had no time to hand in.
    put_off: StandingQueue,
    /// The gateways that have been told in this tick that the node is behind.
    pub(crate) told: FxHashSet<NodeId>,
}

/// A run of long waits, of which each began before the last had ended. Once it stands, it ends only when there
/// has been none for a whole span.
#[derive(Debug, Default)]
struct StandingQueue {
    first: Instant,
    last: Instant,
    longest: Duration,
}

impl StandingQueue {
    fn note(&mut self, wait: Duration, now: Instant) {
        let is_new_run = now.since(self.last) >= wait || self.longest.is_zero();
        if is_new_run && self.longest_wait(now).is_none() {
            *self = Self { first: now, ..Self::default() };
        }
        (self.last, self.longest) = (now, self.longest.max(wait));
    }

    fn longest_wait(&self, now: Instant) -> Option<Duration> {
        let has_lasted = self.last.since(self.first) >= OVERLOAD_SPAN;
        (has_lasted && self.is_recent(now)).then_some(self.longest)
    }

    fn is_recent(&self, now: Instant) -> bool {
        !self.longest.is_zero() && now.since(self.last) < OVERLOAD_SPAN
    }
}

impl Overload {
    /// Some work has waited this long so far. It `is_modest` unless its actor's visits are long.
    pub(crate) fn note(&mut self, wait: Duration, is_modest: bool, now: Instant) {
        if wait >= OVERLOAD_WAIT {
            self.all.note(wait, now);
            if is_modest {
                self.modest.note(wait, now);
            }
        }
    }

    /// Whether any work has lately waited long, even if that is no standing queue yet.
    pub(crate) fn is_behind(&self, now: Instant) -> bool {
        self.all.is_recent(now)
    }

    pub(crate) fn note_mail_put_off(&mut self, wait: Duration, now: Instant) {
        self.note(wait, true, now);
        if wait >= OVERLOAD_WAIT {
            self.put_off.note(wait, now);
        }
    }

    /// Whether mail has lately piled up in the driver, where no mailbox counts it.
    pub(crate) fn puts_mail_off(&self, now: Instant) -> bool {
        self.put_off.is_recent(now)
    }

    /// If the node refuses new logins, when they may try again.
    pub(crate) fn retry_after(&self, now: Instant) -> Option<Duration> {
        self.modest.longest_wait(now).map(|_| OVERLOAD_SPAN)
    }

    pub(crate) fn problem(&self, now: Instant) -> Option<String> {
        let wait = self.all.longest_wait(now)?;
        let logins = self.retry_after(now).map_or("", |_| ", so it refuses new logins");
        Some(format!(
            "it is overloaded: players' work has waited for up to {wait:.1?}{logins}; add nodes or cores"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn at(tenths: u64) -> Instant {
        Instant(tenths * 100_000)
    }

    #[test]
    fn stalls_are_no_overload_however_long_they_are() {
        let mut overload = Overload::default();
        for end in [100, 200, 300] {
            overload.note(9 * SECOND, true, at(end));
            assert_eq!(overload.problem(at(end)), None);
        }
    }

    #[test]
    fn a_standing_queue_is_named_with_its_longest_wait_until_it_has_gone() {
        let mut overload = Overload::default();
        overload.note(3 * SECOND, true, at(100));
        (100..=120).for_each(|now| overload.note(SECOND, true, at(now)));
        assert!(overload.problem(at(120)).unwrap().contains("3.0s, so it refuses new logins"));
        assert_eq!((overload.problem(at(140)), overload.retry_after(at(140))), (None, None));
    }

    #[test]
    fn a_short_lull_ends_no_overload() {
        let mut overload = Overload::default();
        (100..=120).for_each(|now| overload.note(SECOND, true, at(now)));
        overload.note(SECOND / 2, true, at(130));
        assert!(overload.retry_after(at(149)).is_some());
        assert_eq!(overload.retry_after(at(150)), None);
    }

    #[test]
    fn actors_with_long_visits_keep_no_login_out() {
        let mut overload = Overload::default();
        (100..=120).for_each(|now| overload.note(SECOND, false, at(now)));
        assert!(overload.problem(at(120)).is_some() && overload.retry_after(at(120)).is_none());
    }
}
