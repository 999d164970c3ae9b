//! The way to each host, and which host an order is for.
//!
//! A host takes an order at once, unless it is stopped: at a cut until the others have reached theirs, or by the
//! simulator, as a thread of its own would be. Its orders then wait in their order, and its mail among them.

use std::collections::VecDeque;

use super::Hosts;
use super::partition::{HostOrder, Input, Partition};
use crate::api::actors::ActorName;
use crate::api::work::JobId;
use crate::checkpoints::Cut;
use crate::context::Context;
use crate::host::{InUse, Patients, Summary, Survey};
use crate::ids::{ActorId, HostNumber, Range};
use crate::jobs::JobResult;
use crate::load::Load;
use crate::log::Uncommitted;
use crate::mail::Envelope;
use crate::time::Instant;

/// One host, and what the node knows of it.
pub(super) struct Member {
    pub(super) partition: Partition,
    inbox: VecDeque<Input>,
    is_at_its_cut: bool,
    stalled_until: Instant,
    pub(super) uncommitted: Uncommitted,
    pub(super) reported: Reported,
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
    pub(super) fn new(partition: Partition) -> Self {
        let (inbox, is_at_its_cut, stalled_until, uncommitted, reported) = Default::default();
        Self { partition, inbox, is_at_its_cut, stalled_until, uncommitted, reported }
    }

    pub(super) fn runs(&self, cx: &Context) -> bool {
        !self.is_at_its_cut && cx.is_past(self.stalled_until)
    }

    pub(super) fn give(&mut self, cx: &mut Context, input: Input) {
        match self.runs(cx) && self.inbox.is_empty() {
            true => self.take(cx, input),
            false => self.inbox.push_back(input),
        }
    }

    fn take(&mut self, cx: &mut Context, input: Input) {
        self.is_at_its_cut = matches!(input, Input::Order(HostOrder::Cut(_)));
        self.partition.take(cx, input);
    }

    /// Takes what has waited. One that can stall may take only the first of that, and so act before it knows the rest.
    pub(super) fn catch_up(&mut self, cx: &mut Context) {
        let is_late = !self.inbox.is_empty() && self.draws_a_stall(cx);
        let count = if is_late { cx.random.usize(..self.inbox.len()) + 1 } else { usize::MAX };
        for _ in 0..count {
            let runs = self.runs(cx);
            let Some(input) = runs.then(|| self.inbox.pop_front()).flatten() else { return };
            self.take(cx, input);
        }
    }

    pub(super) fn end_pass(&mut self, cx: &mut Context) {
        if self.runs(cx) && (!self.inbox.is_empty() || self.draws_a_stall(cx)) {
            let longest = cx.config.tuning.hosts.longest_stall;
            let stall = longest.mul_f64(cx.random.f64().powi(3));
            self.stalled_until = cx.after(stall);
            cx.wake_at(self.stalled_until);
        } else if !cx.is_past(self.stalled_until) {
            cx.wake_at(self.stalled_until);
        }
    }

    fn draws_a_stall(&self, cx: &mut Context) -> bool {
        !cx.config.tuning.hosts.longest_stall.is_zero() && cx.random.u8(..4) == 0
    }

    /// The log has the checkpoint's record, so all that the host writes from now on comes after that.
    pub(super) fn go_on_after_cut(&mut self) {
        self.is_at_its_cut = false;
    }
}

impl Hosts {
    pub(crate) fn receive(&mut self, cx: &mut Context, envelope: Envelope) {
        let host = self.host_of(envelope.to);
        self.members[host.index()].give(cx, Input::Mail(envelope));
    }

    pub(crate) fn take_result(&mut self, cx: &mut Context, job: JobId, result: JobResult) {
        self.members[HostNumber::within(job.0).index()].give(cx, Input::Done(job, result));
    }

    /// Gives an order to the host that it concerns, or to all.
    pub(crate) fn order(&mut self, cx: &mut Context, order: HostOrder) {
        if let Some(host) = self.addressee(&order) {
            return self.order_one(cx, host, order);
        }
        let (last, others) = self.members.split_last_mut().expect("a node has a host");
        others.iter_mut().for_each(|it| it.give(cx, Input::Order(order.clone())));
        last.give(cx, Input::Order(order));
    }

    pub(super) fn order_one(&mut self, cx: &mut Context, host: HostNumber, order: HostOrder) {
        // The number of a round comes from a peer.
        if let Some(member) = self.members.get_mut(host.index()) {
            member.give(cx, Input::Order(order));
        }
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
