//! The way to each host, and which host an order is for.

use std::collections::VecDeque;

use super::Hosts;
use super::backlog::Backlog;
use super::exchange::Batch;
use super::outputs::Outputs;
use super::partition::{HostOrder, HostPartition, Input};
use crate::api::actors::ActorName;
use crate::api::objects::RequestId;
use crate::api::work::JobId;
use crate::checkpoints::Cut;
use crate::context::Context;
use crate::context::host::Conditions;
use crate::host::{InUse, Patients, Summary, Survey};
use crate::ids::{ActorId, HostNumber, Range};
use crate::jobs::JobResult;
use crate::load::Load;
use crate::log::{ChunkNumber, LogStatus, Uncommitted};
use crate::mail::Envelope;
use crate::queue::Chunks;

/// One host, and what the node knows of it.
#[derive(Default)]
pub(super) struct Member {
    pub(super) place: Place,
    /// What it gets with its next orders, and what it got with the last.
    pub(super) inbox: Chunks<Input>,
    pub(super) told: Option<Conditions>,
    pub(super) told_log: LogStatus,
    pub(super) told_committed: ChunkNumber,
    pub(super) backlog: Backlog,
    /// Those that have yet to be taken in.
    pub(super) batches: VecDeque<Batch>,
    /// Whether it has cut, and the log lacks the record of that checkpoint.
    pub(super) is_at_its_cut: bool,
    /// The reads that are made for it, each by the node's id and by its own.
    pub(super) reads: Vec<(RequestId, RequestId)>,
    pub(super) uncommitted: Uncommitted,
    pub(super) outputs: Outputs,
    pub(super) reported: Reported,
}

#[derive(Default)]
pub(super) enum Place {
    Home(Box<HostPartition>),
    #[default]
    Lent,
    /// Its next orders are the last that its thread gets.
    Recalled,
    Returning,
}

#[derive(Default)]
pub(super) struct Reported {
    pub(super) summary: Summary,
    pub(super) patients: Patients,
    /// What its last sweep has found.
    pub(super) swept: Load,
    pub(super) heavy: Vec<(ActorId, Load)>,
    pub(super) loads: Vec<(Range, Load)>,
    // Its answers to questions that all hosts were asked, until all have answered.
    pub(super) cuts: VecDeque<Cut>,
    pub(super) in_use: VecDeque<InUse>,
    pub(super) surveys: VecDeque<Survey>,
}

impl Member {
    pub(super) fn at_home(&self) -> Option<&HostPartition> {
        if let Place::Home(partition) = &self.place { Some(partition) } else { None }
    }
}

impl Hosts {
    pub(crate) fn receive(&mut self, cx: &mut Context, envelope: Envelope) {
        let host = self.host_of(envelope.to);
        let member = &mut self.members[host.index()];
        if member.at_home().is_some() || member.backlog.admits(cx, &envelope) {
            self.give(cx, host, Input::Mail(envelope));
        }
    }

    pub(crate) fn take_result(&mut self, cx: &mut Context, job: JobId, result: JobResult) {
        self.give(cx, HostNumber::within(job.0), Input::Done(job, result));
    }

    /// Gives an order to the host that it concerns, or to all.
    pub(crate) fn order(&mut self, cx: &mut Context, order: HostOrder) {
        if let Some(host) = self.addressee(&order) {
            return self.order_one(cx, host, order);
        }
        self.numbers().for_each(|host| self.order_one(cx, host, order.clone()));
    }

    pub(super) fn order_one(&mut self, cx: &mut Context, host: HostNumber, order: HostOrder) {
        self.give(cx, host, Input::Order(order));
    }

    fn addressee(&self, order: &HostOrder) -> Option<HostNumber> {
        use HostOrder::*;
        let of_actor = |actor: &ActorName| self.host_of(actor.id(self.setup.key));
        Some(match order {
            Hung(Some(job), _) | Overdue(job) => HostNumber::within(job.0),
            Answered { round, .. } | Echoed(_, round) => HostNumber::within(round.0),
            Depart(_, range, _) => self.host_of(range.first),
            Reshape { after, .. } => self.host_of(after[0].range.first),
            List(_, request) => self.host_of(request.from),
            Show(_, actor) | Peek(_, actor) => of_actor(actor),
            Treat(_, actor, ordered) => of_actor(&ordered.subject(actor)),
            _ => return None,
        })
    }

    /// The host that has the actor's shard, or expects it. The first answers for all other actors.
    pub(super) fn host_of(&self, actor: ActorId) -> HostNumber {
        if self.members.len() == 1 {
            return HostNumber::FIRST;
        }
        let arriving = || self.arrivals.values().find(|it| it.record.range.contains(actor));
        let host = self.shard(actor).map(|it| it.host).or_else(|| arriving().map(|it| it.host));
        host.unwrap_or(HostNumber::FIRST)
    }

    /// Divides these among the hosts of their actors.
    pub(super) fn divide<T>(
        &self,
        all: impl Iterator<Item = T>,
        actor: impl Fn(&T) -> ActorId,
    ) -> Vec<Vec<T>> {
        let mut parts = Vec::from_iter(self.members.iter().map(|_| Vec::new()));
        all.for_each(|it| parts[self.host_of(actor(&it)).index()].push(it));
        parts
    }

    pub(super) fn numbers(&self) -> impl Iterator<Item = HostNumber> + use<> {
        (0..self.members.len()).map(|index| HostNumber(index as u8))
    }

    pub(super) fn reported(&self) -> impl Iterator<Item = &Reported> {
        self.members.iter().map(|it| &it.reported)
    }

    /// Takes each host's oldest answer of one sort, once all have one.
    pub(super) fn gather<T>(
        &mut self,
        answers: fn(&mut Reported) -> &mut VecDeque<T>,
    ) -> Option<Vec<T>> {
        self.members.iter_mut().all(|it| !answers(&mut it.reported).is_empty()).then_some(())?;
        self.members.iter_mut().map(|it| answers(&mut it.reported).pop_front()).collect()
    }
}
