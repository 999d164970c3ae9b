//! How long a lease the writer of a log asks its replicas for.
//!
//! A dead node's actors wait until its lease has run out, so it should be short. But a node starts no
//! turn while a commit suddenly takes longer than the lease, and an idle node commits only to renew it. So a log
//! that is both busy and quick takes half of the configured lease, and any other takes all of it.
//!
//! A replica keeps a lease only in its memory, and counts on a whole one after its start. So it can grant one without
//! its disk, and is asked to while commits are slow.

use crate::api::tuning::log::COMMITS_PER_HALF_LEASE;
use crate::context::Context;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Lease {
    asked_until: Instant,
    renew_at: Instant,
    busy_until: Instant,
    next_apart: Instant,
}

impl Lease {
    /// Returns the end of the lease for a batch that is sent now. That is never before an earlier
    /// batch's, since workers and doors may have been told of that one.
    pub(super) fn ask(&mut self, cx: &Context, is_empty: bool) -> Instant {
        let (whole, half) = (cx.config.lease, cx.config.lease / 2);
        if !is_empty {
            self.busy_until = cx.after(whole);
        }
        let interval = cx.beat().stretch(cx.config.commit_interval);
        let fits = |commit| (commit + interval) * COMMITS_PER_HALF_LEASE <= half;
        let is_short = !cx.is_past(self.busy_until) && cx.pressure.slow_commit().is_some_and(fits);
        let span = if is_short { half } else { whole };
        self.asked_until = self.asked_until.max(cx.after(span));
        self.renew_at = cx.after(span / cx.config.tuning.log.renewals_per_lease);
        self.asked_until
    }

    /// The same for a lease apart from any batch, if one is due. An idle log asks no more often than it sends
    /// empty batches. A busy one asks in each tick, since its turns stop if the lease lapses.
    pub(super) fn ask_apart(&mut self, cx: &Context) -> Option<Instant> {
        (!cx.is_past(self.busy_until) || cx.is_past(self.next_apart)).then(|| {
            let until = self.ask(cx, true);
            self.next_apart = self.renew_at;
            until
        })
    }

    pub(super) fn asked_until(&self) -> Instant {
        self.asked_until
    }

    /// When to send a batch even if it is empty.
    pub(super) fn renew_at(&self) -> Instant {
        self.renew_at
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::ids::NodeId;
    use crate::time::{Now, WallTime};

    #[test]
    fn only_a_log_that_is_busy_and_quick_takes_half_and_no_lease_is_cut_short() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let mut lease = Lease::default();
        let mut ask = |at_ms: u64, commit_ms, is_empty| {
            cx.note_commit(Duration::from_millis(commit_ms));
            cx.facts_mut().now.instant = Instant(at_ms * 1000);
            lease.ask(cx, is_empty).0 / 1000 - at_ms
        };
        assert_eq!(ask(0, 2, true), 1200);
        assert_eq!(ask(100, 2, false), 1100);
        assert_eq!(ask(1000, 2, false), 600);
        assert_eq!(ask(1200, 2, true), 600);
        assert_eq!(ask(3000, 2, true), 1200);
        assert_eq!(ask(5000, 100, false), 1200);
    }

    #[test]
    fn slow_commits_multiply_the_renewals_only_of_a_busy_log() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let mut lease = Lease::default();
        let renewals = [true, false].map(|is_empty| {
            lease.ask(cx, is_empty);
            let is_due = |_: &u32| {
                let is_due = lease.ask_apart(cx).is_some();
                cx.facts_mut().now.instant = cx.after(Duration::from_millis(100));
                is_due
            };
            (0..12).filter(is_due).count()
        });
        assert_eq!(renewals, [3, 12]);
    }
}
