//! When a drain must be over, and what follows from that.

use std::time::Duration;

use super::Work;
use crate::api::tuning::Tuning;
use crate::api::tuning::drains::{LONGEST_LAST_CALL, TICKS_OF_THE_LAST_CALL};
use crate::api::tuning::liveness::TICK;
use crate::time::Instant;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Deadline {
    at: Instant,
    within: Duration,
    sort: Sort,
}

/// The least binding comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sort {
    /// Nobody ordered the drain. The time only sets its pace.
    None,
    /// Somebody waits for the drain.
    Default,
    /// The node will be killed.
    Firm,
}

impl Deadline {
    pub(crate) fn none(tuning: &Tuning, now: Instant) -> Self {
        Self { sort: Sort::None, ..Self::by_default(tuning, now) }
    }

    /// A sick node's players suffer until they have left, and its pressure never falls. So it plans
    /// with a third of the usual time.
    pub(crate) fn for_sickness(tuning: &Tuning, now: Instant) -> Self {
        Self { sort: Sort::None, ..Self::firm(tuning.drains.drain_within / 3, now) }
    }

    pub(crate) fn by_default(tuning: &Tuning, now: Instant) -> Self {
        Self { sort: Sort::Default, ..Self::firm(tuning.drains.drain_within, now) }
    }

    pub(crate) fn firm(within: Duration, now: Instant) -> Self {
        Self { at: now + within, within, sort: Sort::Firm }
    }

    /// Takes in a further order. A kill that was announced isn't put off by a later one.
    pub(crate) fn tighten(&mut self, other: Self) {
        let is_sooner = other.sort == Sort::Firm && other.at < self.at;
        if other.sort > self.sort || is_sooner {
            *self = other;
        }
    }

    /// Doesn't count a time in which nothing could move, unless the node will be killed regardless.
    pub(crate) fn pause(&mut self, span: Duration) {
        if self.sort != Sort::Firm {
            self.at = self.at + span;
        }
    }

    pub(crate) fn is_firm(&self) -> bool {
        self.sort == Sort::Firm
    }

    /// The time that is left, if anybody has ordered the drain.
    pub(crate) fn time_left(&self, now: Instant) -> Option<Duration> {
        (self.sort != Sort::None).then(|| self.at.since(now))
    }

    /// In how much time the rest of this work should be done. Work that has missed its plan gets a
    /// part of what is left, so its pace rises as the end nears. After that, haste helps nobody.
    pub(crate) fn time_for(&self, tuning: &Tuning, work: Work, now: Instant) -> Option<Duration> {
        let (data, clients) = tuning.drains.planned_percent;
        let planned = if work == Work::Clients { clients } else { data };
        let (left, reserve) = (self.at.since(now), self.within * (100 - planned) / 100);
        (!left.is_zero()).then(|| left.saturating_sub(reserve).max(left / 4))
    }

    /// Whether so much of the time is left that a drain may still choose its targets by their pools.
    pub(crate) fn has_leisure(&self, now: Instant) -> bool {
        self.at.since(now) > self.within * 2 / 3
    }

    /// Whether there is time to wait for a load balancer that takes this long to notice the drain.
    pub(crate) fn allows_notice(&self, tuning: &Tuning, notice: Duration) -> bool {
        self.sort == Sort::None || notice <= self.within * tuning.drains.notice_percent / 100
    }

    /// How long a client that was found silent has to show that it is still there.
    pub(crate) fn grace(&self) -> Option<Duration> {
        (self.sort != Sort::None).then(|| (self.within / 8).max(Duration::from_secs(1)))
    }

    /// Whether the clients that are still here must be closed now.
    pub(crate) fn is_last_call(&self, now: Instant) -> bool {
        self.time_left(now).is_some_and(|left| left <= self.last_call())
    }

    /// Over how many ticks they are closed. Half of the last call is kept for what follows.
    pub(crate) fn ticks_for_closing(&self) -> u64 {
        ((self.last_call() / 2).div_duration_f64(TICK) as u64).clamp(1, TICKS_OF_THE_LAST_CALL)
    }

    fn last_call(&self) -> Duration {
        LONGEST_LAST_CALL.min(self.within / 8)
    }

    /// Whether work that has gone on for `elapsed` won't end in time at its pace so far.
    pub(crate) fn is_out_of_reach(
        &self,
        (done, left): (u64, u64),
        elapsed: Duration,
        now: Instant,
    ) -> bool {
        let Some(time_left) = self.time_left(now).filter(|_| elapsed > self.within / 5) else {
            return false;
        };
        left as f64 * elapsed.as_secs_f64() > done as f64 * time_left.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TUNING: &Tuning = &Tuning::DEFAULT;

    fn at(seconds: u64) -> Instant {
        Instant(seconds * 1_000_000)
    }

    #[test]
    fn data_is_due_before_clients_and_late_work_gets_a_part_of_what_is_left() {
        let deadline = Deadline::firm(Duration::from_secs(100), at(0));
        let time = |work, now| deadline.time_for(TUNING, work, at(now)).map(|it| it.as_secs());
        assert_eq!([time(Work::Bytes, 0), time(Work::Clients, 0)], [Some(50), Some(60)]);
        assert_eq!([60, 92, 100].map(|now| time(Work::Bytes, now)), [Some(10), Some(2), None]);
    }

    #[test]
    fn a_short_last_call_closes_the_clients_in_fewer_ticks() {
        let ticks =
            |seconds| Deadline::firm(Duration::from_secs(seconds), at(0)).ticks_for_closing();
        assert_eq!([0, 2, 3, 4, 5, 7, 90].map(ticks), [1, 1, 1, 2, 3, 4, 4]);
    }

    #[test]
    fn only_an_earlier_kill_changes_a_firm_deadline_and_it_never_pauses() {
        let mut deadline = Deadline::by_default(TUNING, at(0));
        let mut left_after = |order: Deadline| {
            deadline.tighten(order);
            deadline.pause(Duration::from_secs(1));
            deadline.time_left(at(10)).unwrap().as_secs()
        };
        let firm = |seconds| Deadline::firm(Duration::from_secs(seconds), at(10));
        let orders = [Deadline::by_default(TUNING, at(10)), firm(200), firm(15), firm(30)];
        assert_eq!(orders.map(&mut left_after), [81, 200, 15, 15]);
    }
}
