//! A whole cluster stops in order.
//!
//! A node that is told to stop drains, and says in the directory that it was told. Once all nodes have
//! said so, no drain can end. So they finish their recoveries, and then each ends its log with a
//! checkpoint, and names that in the directory. Whichever nodes start next recover its actors from the
//! object store, and need none of the old disks or names.
//!
//! To the rest of the protocol this is a crash just after a checkpoint. So moves that are under way need
//! no care, and a node that is killed at any step loses nothing.
//!
//! Last, the node declares itself dead. No log can choose a dead node as a replica, so the first view
//! that shows its death says for good whether its disk is needed. Only that view lets it exit with success.

use super::membership::Membership;
use crate::api::directory::Txn;
use crate::api::operator::{Notice, Standing};
use crate::api::tuning::recovery::TIME_FOR_LAST_CHECKPOINTS;
use crate::cluster::view::{Member, View};
use crate::cluster::writes::Write;
use crate::context::Context;
use crate::driver::{Action, RestartReason};
use crate::hosts::{HostOrder, Hosts};
use crate::ids::Index;
use crate::log::{Log, Record};
use crate::stop_record::{LastCheckpoint, StopRecord};
use crate::time::Instant;

pub(super) struct Stop {
    step: Step,
    /// When the node may be killed.
    deadline: Instant,
}

enum Step {
    /// It has yet to learn whether it is a member of a cluster that has shards.
    Unsure,
    Telling(Write),
    /// Some other node is to stay.
    Told,
    /// All were told, and a dead node's shards need new owners, whose logs must not have ended.
    Recovering,
    /// Real-time actors are being saved.
    CatchingUp,
    Cutting,
    /// The log has ended with this batch.
    Uploading(Index, LastCheckpoint),
    Naming(Write),
    /// It stays for the logs that have yet to commit their last checkpoints.
    Waiting,
    /// It declares itself dead, so that the next nodes needn't find that out.
    Leaving(Write),
    /// Its view has yet to show that.
    Left,
}

impl Stop {
    pub(super) fn new(deadline: Instant) -> Self {
        Self { step: Step::Unsure, deadline }
    }

    /// Whether all nodes end their logs, so that none should recover another.
    pub(super) fn is_general(&self) -> bool {
        !matches!(self.step, Step::Unsure | Step::Telling(_) | Step::Told | Step::Recovering)
    }

    /// Whether the node must not drain, since somebody has to take a dead node's shards.
    pub(super) fn awaits_recoveries(&self) -> bool {
        matches!(self.step, Step::Recovering)
    }

    /// Takes the steps that depend on all members or all actors.
    pub(super) fn tick(&mut self, cx: &mut Context, hosts: &mut Hosts, may_have_shards: bool) {
        // It can't declare itself dead, but no founding has been committed by its disk.
        if !cx.view.reachable && !cx.view.is_founded() && !may_have_shards {
            return cx.end_run(Action::Exit);
        }
        if self.is_general() && cx.is_past(self.deadline) {
            return cx.end_run(Action::Restart { reason: RestartReason::StopIsLate });
        }
        self.step = match self.step {
            Step::Told | Step::Recovering if cx.view.reachable => {
                // A node whose log has ended can't go back, and its actors wait for this one.
                let has_begun =
                    records(&cx.view).any(|it| matches!(it, Some(StopRecord::Saved(_))));
                let has_time = cx.after(TIME_FOR_LAST_CHECKPOINTS) < self.deadline;
                if !has_begun && records(&cx.view).any(|it| it.is_none()) {
                    Step::Told
                } else if !has_begun && has_time && lacks_a_recovery(&cx.view) {
                    Step::Recovering
                } else {
                    cx.notice(Notice::Info("all nodes stop, so this one saves its actors".into()));
                    hosts.order(cx, HostOrder::SaveAll);
                    self.deadline = self.deadline.max(cx.after(TIME_FOR_LAST_CHECKPOINTS));
                    Step::CatchingUp
                }
            }
            Step::CatchingUp if hosts.summary().has_caught_up => Step::Cutting,
            Step::Waiting if records(&cx.view).all(|it| it != Some(StopRecord::Told)) => leave(cx),
            _ => return,
        };
    }

    /// Whether the log is to end with a checkpoint now.
    pub(super) fn wants_a_cut(&self) -> bool {
        matches!(self.step, Step::Cutting)
    }

    /// Takes the other steps. `has_cut` says that a checkpoint has just begun.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        membership: &Membership,
        log: &mut Log,
        has_cut: bool,
    ) {
        self.step = match &mut self.step {
            // One whose disk has replicas from an earlier run takes no order to stop before it has joined.
            Step::Unsure => match membership {
                Membership::Outside => return cx.end_run(Action::Exit),
                Membership::Joining(_) | Membership::Founding(..) | Membership::Founded => return,
                Membership::Joined => tell(cx),
                _ if cx.view.is_founded() => return,
                _ => leave(cx),
            },
            Step::Telling(write) if cx.writes.verdict(*write).is_some() => Step::Told,
            Step::Cutting => {
                let last = match log.first_open_record().filter(|_| has_cut) {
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
                cx.expects_death = true;
                Step::Waiting
            }
            Step::Leaving(write) if cx.writes.verdict(*write).is_some() => {
                cx.refresh_view();
                Step::Left
            }
            _ => return,
        };
    }

    /// Ends a run that [expects its death](Context::expects_death), once the view shows that.
    pub(super) fn conclude(cx: &mut Context) {
        let may_need_it =
            |it: &Member| it.standing != Standing::Dead && !StopRecord::is_saved(&cx.view, it.id());
        // No founding wins that counts on a dead node's disk.
        let is_needed = cx.view.is_founded()
            && (lacks_a_recovery(&cx.view)
                || cx.view.writers_kept_by(&cx.me.name).any(may_need_it));
        cx.end_run(match is_needed {
            true => Action::Restart { reason: RestartReason::DisksAreNeeded },
            false => Action::Exit,
        });
    }
}

fn tell(cx: &mut Context) -> Step {
    let (expect, write) = ((StopRecord::key(cx.me.id), None), StopRecord::Told.entry(cx.me.id));
    Step::Telling(cx.submit(Txn { expect: vec![expect], write: vec![write] }))
}

fn name(cx: &mut Context, last: &LastCheckpoint) -> Step {
    let expect = vec![StopRecord::Told.entry(cx.me.id)];
    let write = vec![StopRecord::Saved(last.clone()).entry(cx.me.id)];
    Step::Naming(cx.submit(Txn { expect, write }))
}

fn leave(cx: &mut Context) -> Step {
    cx.expects_death = true;
    let write = vec![(cx.guard().0, None)];
    Step::Leaving(cx.submit(Txn { expect: Vec::new(), write }))
}

/// The record of every node that runs and isn't drained.
fn records(view: &View) -> impl Iterator<Item = Option<StopRecord>> {
    let works = |it: &&Member| !matches!(it.standing, Standing::Dead | Standing::Drained);
    view.members().filter(works).map(|it| StopRecord::of(view, it.id()))
}

/// Whether some shard counts on a dead node of which only its log has the last turns.
fn lacks_a_recovery(view: &View) -> bool {
    let mut dead = view.members().filter(|it| it.standing == Standing::Dead).map(Member::id);
    dead.any(|it| view.names(it) && !StopRecord::is_saved(view, it))
}
