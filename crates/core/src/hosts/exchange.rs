//! What passes between the control loop and a host, and how a host is driven.

use std::collections::VecDeque;
use std::vec::Drain;

use super::backlog::bytes_to_report;
use super::partition::{HostOrder, HostPartition, Input};
use crate::api::operator::MemoryAudit;
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::context::Budget;
use crate::context::host::{Briefing, Deeds};
use crate::driver::{Action, Done, Job};
use crate::host::{Pages, Patients, Summary};
use crate::ids::HostNumber;
use crate::jobs::JobResult;
use crate::log::{ChunkNumber, LogStatus};
use crate::queue::Chunks;
use crate::time::{Instant, Now};

/// What the control loop has for one host after a pass.
pub struct Orders {
    pub(super) briefing: Briefing,
    pub(super) log: LogStatus,
    /// The log has committed the host's chunks up to this one, and their outputs have left.
    pub(super) committed: ChunkNumber,
    pub(super) inputs: Chunks<Input>,
    pub(super) given_at: Instant,
    /// The [count](super::backlog) of all its mail so far, with these inputs.
    pub(super) mail_bytes: u64,
    /// Whether the loop takes it that turns will follow from them.
    pub(super) brings_turns: bool,
    pub(super) is_recalled: bool,
}

/// What a host has for the control loop after a pass. Nothing comes between its parts.
pub struct Batch {
    pub(super) host: HostNumber,
    pub(super) deeds: Deeds,
    pub(super) pages: Pages,
    pub(super) summary: Summary,
    pub(super) patients: Patients,
    /// That of the last orders that it has obeyed.
    pub(super) mail_bytes: u64,
}

/// A host's end of the exchange.
#[derive(Default)]
pub(super) struct Outbox {
    batches: VecDeque<Batch>,
    /// What the loop takes the summary to be, unless it is owed a batch in any case.
    told: Option<Summary>,
    /// How much mail it has taken, and how much of that the loop has been told of.
    mail_bytes: u64,
    told_mail_bytes: u64,
    pub(super) is_recalled: bool,
}

impl HostPartition {
    /// Takes in what the control loop has for it. It must get all such orders, in their order.
    pub fn obey(&mut self, now: Now, orders: Orders) {
        self.obey_and_keep_room(now, orders);
    }

    /// Returns the emptied list of inputs.
    pub(super) fn obey_and_keep_room(&mut self, now: Now, mut orders: Orders) -> Chunks<Input> {
        // Outputs that are made after a commit leave at once, and must not overtake those that waited for it.
        if self.journal.holds_outputs_upto(orders.committed) {
            self.end_batch();
        }
        self.cx.follow(now, orders.briefing, now.instant.since(orders.given_at));
        self.journal.follow(orders.log, orders.committed);
        self.outbox.is_recalled = orders.is_recalled;
        self.outbox.told.iter_mut().for_each(|it| it.expects_turns |= orders.brings_turns);
        orders.inputs.empty_into(|chunk| self.take_all(chunk));
        self.outbox.mail_bytes = orders.mail_bytes;
        orders.inputs
    }

    /// Takes in the results of some of its [jobs](Self::poll_job). Any may go to the node instead, as events.
    pub fn take_results(&mut self, now: Now, results: impl Iterator<Item = Done>) {
        self.cx.read_clocks(now);
        let mut inputs = Vec::from_iter(results.map(|done| Input::Done(done.id, done.result)));
        self.take_all(inputs.drain(..));
    }

    fn take_all(&mut self, mut inputs: Drain<Input>) {
        self.cx.wake_now();
        while let Some(next) = inputs.as_slice().chunks(PREFETCHED_EVENTS).next() {
            self.prefetch(next);
            for input in inputs.by_ref().take(PREFETCHED_EVENTS) {
                let is_cut = matches!(input, Input::Order(HostOrder::Cut(_)));
                self.outbox.told.take_if(|_| matches!(input, Input::Order(_)));
                self.take(input);
                is_cut.then(|| self.end_batch());
            }
        }
    }

    /// [Fetches](crate::cache) the memory that these inputs will need.
    fn prefetch(&self, inputs: &[Input]) {
        if inputs.len() < 2 {
            return;
        }
        self.host.prefetch_reports(inputs.iter().filter_map(|input| match input {
            Input::Done(job, JobResult::Visit(report)) => Some((*job, &**report)),
            _ => None,
        }));
        self.host.prefetch_slots(inputs.iter().filter_map(|input| match input {
            Input::Mail(envelope) => Some(envelope.to),
            _ => None,
        }));
    }

    /// Does the work that is due, as [`Node::advance`](crate::Node::advance) does.
    pub fn advance(&mut self, now: Now, has_time: Budget) {
        self.advance_visits(now, has_time);
        self.advance_upkeep(has_time);
    }

    /// The next job for a worker.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.cx.poll_action().map(|action| match action {
            Action::Work(job) => job,
            other => unreachable!("{other:?} is for the control loop"),
        })
    }

    /// The next batch for [`Node::hear_host`](crate::Node::hear_host), which must get them all in their order.
    pub fn poll_batch(&mut self) -> Option<Batch> {
        if self.outbox.batches.is_empty()
            && (self.journal.has_pages()
                || self.cx.has_deeds()
                || self.outbox.mail_bytes > self.outbox.told_mail_bytes + bytes_to_report(&self.cx)
                || self.outbox.told != Some(self.summarize()))
        {
            self.end_batch();
        }
        self.outbox.batches.pop_front()
    }

    fn end_batch(&mut self) {
        let summary = *self.outbox.told.insert(self.summarize());
        self.outbox.told_mail_bytes = self.outbox.mail_bytes;
        self.outbox.batches.push_back(Batch {
            host: self.cx.host,
            deeds: self.cx.take_deeds(),
            pages: self.journal.take_pages(),
            summary,
            patients: self.host.patients(),
            mail_bytes: self.outbox.mail_bytes,
        });
    }

    /// When to call [`advance`](Self::advance) if nothing happens before.
    pub fn deadline(&self) -> Instant {
        self.cx.deadline()
    }

    /// Whether it has had its last orders, and is to be [taken back](crate::Node::take_back) after its last batch.
    pub fn is_recalled(&self) -> bool {
        self.outbox.is_recalled
    }

    /// Counts anew what its actors take of the budget. That looks at each one, so it is only for tests.
    pub fn audit_memory(&self) -> MemoryAudit {
        self.host.audit_memory()
    }
}
