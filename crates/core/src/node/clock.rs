//! The directory's writes that choose [the cluster's time](crate::cluster::clock), or step it by an operator's order.

use std::time::Duration;

use crate::api::backup::Manifest;
use crate::api::directory::{RESTORED, Txn};
use crate::api::operator::{Refusal, Reply, Ticket};
use crate::cluster::records::{self, CLOCK, ClockRecord};
use crate::cluster::writes::{Verdict, Write};
use crate::context::Context;
use crate::driver::Action;
use crate::time::Now;

#[derive(Debug, Default)]
pub(super) struct ClockWrites {
    open: Option<Setting>,
    /// The count of the view's updates when a choice last lost. The next one waits for a newer view.
    lost_at: Option<u64>,
}

/// A write that is under way.
#[derive(Debug, Clone, Copy)]
struct Setting {
    write: Write,
    /// The time that it sets, as of when it was submitted, and the sum of steps in that time.
    to: Now,
    steps: Duration,
    /// The operator's order, unless it is the choice of the first time.
    order: Option<Ticket>,
}

impl ClockWrites {
    /// Passes the directory's record on. While its own choice is open, its pongs must not claim to know the outcome.
    pub(super) fn follow_record(&self, cx: &mut Context) {
        if self.open.is_none() || cx.clock.is_known() {
            let record = cx.view.value(CLOCK).unwrap_or_default();
            cx.clock.note_record(record);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context, is_member: bool) {
        let Some(Setting { write, to, steps, order }) = self.open else {
            if let Some(time) = cx.clock.proposal()
                && is_member
                && self.lost_at != Some(cx.view.updates)
            {
                self.choose(cx, Now { wall: time, ..cx.now });
            }
            return;
        };
        let Some(verdict) = cx.writes.verdict(write) else { return };
        self.open = None;
        let time = to.wall + cx.now.instant.since(to.instant);
        match (order, verdict) {
            (None, Verdict::Won) => cx.clock.start(time, steps),
            (None, Verdict::Lost(_)) => self.lost_at = Some(cx.view.updates),
            (Some(ticket), Verdict::Won) => {
                cx.clock.witness(time);
                cx.act(Action::Reply(ticket, Ok(Reply::Done)));
            }
            (Some(ticket), Verdict::Lost(_)) => {
                cx.act(Action::Reply(ticket, Err(Refusal::ClockIsBeingSet)));
            }
        }
        self.follow_record(cx);
        cx.wake_now();
    }

    /// A cluster that is restored goes on from the times of its backup.
    fn choose(&mut self, cx: &mut Context, chosen: Now) {
        let mut steps = cx.view.value::<ClockRecord>(CLOCK).unwrap_or_default().steps;
        if let Some(backup) = cx.view.value::<Manifest>(RESTORED).filter(|_| !cx.view.is_founded())
        {
            cx.clock.witness(backup.cluster_time);
            steps = backup.clock_steps;
        }
        self.write(cx, chosen, steps, None);
    }

    /// Obeys `decant set-clock`. Without a reply here, that comes once the directory has the step.
    pub(super) fn set_clock(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
    ) -> Result<Option<Reply>, Refusal> {
        if !(cx.clock.is_set() && cx.clock.has_majority()) {
            return Err(Refusal::NotReady);
        } else if cx.clock.is_overruled() {
            return Err(Refusal::ClockOverruled);
        }
        match cx.clock.steps_to(cx.now.wall) {
            None => Ok(Some(Reply::Done)),
            Some(_) if !cx.view.reachable => Err(Refusal::DirectoryUnreachable),
            Some(_) if self.open.is_some() => Err(Refusal::ClockIsBeingSet),
            Some(steps) => {
                self.write(cx, cx.now, steps, Some(ticket));
                Ok(None)
            }
        }
    }

    fn write(&mut self, cx: &mut Context, to: Now, steps: Duration, order: Option<Ticket>) {
        let serial = cx.view.value::<ClockRecord>(CLOCK).unwrap_or_default().serial + 1;
        let record =
            records::entry(CLOCK.into(), &ClockRecord { serial, by: Some(cx.me.id), steps });
        let txn = Txn { expect: vec![cx.view.entry(CLOCK)], write: vec![record] };
        self.open = Some(Setting { write: cx.submit(txn), to, steps, order });
    }
}
