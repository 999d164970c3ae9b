//! A whole cluster stops in order.
//!
//! A node that is told to stop drains, and says in the directory that it was told. Once all nodes have
//! said so, no drain can end. So each ends its log with a checkpoint instead, and names that in the
//! directory. Whichever nodes start next recover its actors from the object store, and need none of the
//! old disks or names.
//!
//! To the rest of the protocol this is a crash just after a checkpoint. So moves that are under way need
//! no care, and a node that is killed at any step loses nothing.

use crate::api::directory::Txn;
use crate::api::operator::{Notice, Standing};
use crate::api::tuning::recovery::{TICKS_TO_CATCH_UP, WAIT_FOR_LAST_CHECKPOINTS};
use crate::cluster::writes::Write;
use crate::context::Context;
use crate::driver::RestartReason;
use crate::host::Host;
use crate::ids::Index;
use crate::log::{Log, Record};
use crate::recovery::{LastCheckpoint, StopRecord};
use crate::time::Instant;

pub(super) struct Stop {
    step: Step,
    /// When the node may be killed.
    deadline: Instant,
}

enum Step {
    Telling(Write),
    /// Some other node is to stay.
    Told,
    /// Real-time actors are being saved, for this many more ticks at most.
    CatchingUp(u32),
    Cutting,
    /// The log has ended with this batch.
    Uploading(Index, LastCheckpoint),
    Naming(Write),
    /// Until this time at most, it stays for the logs that it keeps replicas of.
    Waiting(Instant),
    /// It declares itself dead, so that the next nodes needn't find that out.
    Leaving(Write),
}

impl Stop {
    pub(super) fn new(cx: &mut Context, deadline: Instant) -> Self {
        let (expect, write) = ((StopRecord::key(cx.me.id), None), StopRecord::Told.entry(cx.me.id));
        let write = cx.submit(Txn { expect: vec![expect], write: vec![write] });
        Self { step: Step::Telling(write), deadline }
    }

    /// Whether all nodes stop, so that none should recover another.
    pub(super) fn is_general(&self) -> bool {
        !matches!(self.step, Step::Telling(_) | Step::Told)
    }

    /// Takes the steps that depend on all members or all actors.
    pub(super) fn tick(&mut self, cx: &mut Context, host: &mut Host) {
        if self.is_general() && cx.is_past(self.deadline) {
            return cx.restart(RestartReason::StopIsLate);
        }
        self.step = match self.step {
            Step::Told if cx.view.reachable && all_have(cx, |_| true) => {
                cx.notice(Notice::Info("all nodes stop, so this one saves its actors".into()));
                host.save_all();
                self.deadline = self.deadline.max(cx.after(WAIT_FOR_LAST_CHECKPOINTS));
                Step::CatchingUp(TICKS_TO_CATCH_UP)
            }
            Step::CatchingUp(left) if left == 0 || host.have_all_caught_up() => Step::Cutting,
            Step::CatchingUp(left) => Step::CatchingUp(left - 1),
            Step::Waiting(until)
                if cx.is_past(until) || all_have(cx, |it| *it != StopRecord::Told) =>
            {
                let write = vec![(cx.guard().0, None)];
                Step::Leaving(cx.submit(Txn { expect: Vec::new(), write }))
            }
            _ => return,
        };
    }

    /// Takes the other steps.
    pub(super) fn advance(&mut self, cx: &mut Context, log: &mut Log, host: &mut Host) {
        self.step = match &mut self.step {
            Step::Telling(write) if cx.writes.verdict(*write).is_some() => Step::Told,
            Step::Cutting => {
                let number = log.next_checkpoint();
                host.cut_checkpoint(cx, log, Some(log.open_batch()));
                let last = match log.first_open_record().filter(|_| log.next_checkpoint() > number)
                {
                    _ if !log.is_open() => LastCheckpoint::default(),
                    Some(Record::Checkpoint { index, holds }) => LastCheckpoint { index, holds },
                    _ => return,
                };
                Step::Uploading(log.end(cx), last)
            }
            // A drain closes the log only if no shard refers to the node.
            Step::Uploading(..) if !log.is_open() && !log.has_lease(cx) => {
                name(cx, &LastCheckpoint::default())
            }
            Step::Uploading(batch, last) if log.checkpoint() >= *batch && !log.has_lease(cx) => {
                name(cx, last)
            }
            Step::Naming(write) if cx.writes.verdict(*write).is_some() => {
                cx.is_saved = true;
                Step::Waiting(cx.after(WAIT_FOR_LAST_CHECKPOINTS))
            }
            Step::Leaving(write) if cx.writes.verdict(*write).is_some() => {
                return cx.restart(RestartReason::DeclaredDead);
            }
            _ => return,
        };
    }
}

fn name(cx: &mut Context, last: &LastCheckpoint) -> Step {
    let expect = vec![StopRecord::Told.entry(cx.me.id)];
    let write = vec![StopRecord::Saved(last.clone()).entry(cx.me.id)];
    Step::Naming(cx.submit(Txn { expect, write }))
}

/// Whether every node that runs and isn't drained has such a record.
fn all_have(cx: &Context, fits: impl Fn(&StopRecord) -> bool) -> bool {
    let mut members = cx.view.members();
    members.all(|it| {
        matches!(it.standing, Standing::Dead | Standing::Drained)
            || StopRecord::of(&cx.view, it.id()).is_some_and(|it| fits(&it))
    })
}
