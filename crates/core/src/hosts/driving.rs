//! The control loop's end of the [exchange](super::exchange) with each host.
//!
//! A host is *at home*, where the loop drives it in its own passes, or it is *lent* to the driver, which gives it a
//! thread. It gets the same orders and makes the same batches in both places.

use super::Hosts;
use super::exchange::{Batch, Orders};
use super::partition::{HostOrder, HostPartition, Input};
use super::queues::{Member, Place};
use crate::api::tuning::mail::PREFETCHED_EVENTS;
use crate::context::{Budget, Context};
use crate::driver::Action;
use crate::ids::HostNumber;
use crate::log::{Log, LogStatus};

impl Hosts {
    /// A host at home takes its inputs a few at a time, so that the driver sees what they cost.
    pub(super) fn give(&mut self, cx: &mut Context, host: HostNumber, input: Input) {
        // The number in a round comes from a peer.
        let Some(member) = self.members.get_mut(host.index()) else { return };
        member.inbox.push(input);
        if member.inbox.len() >= PREFETCHED_EVENTS {
            self.feed(cx, host);
        }
    }

    /// Has a host take its orders, if it is at home.
    fn feed(&mut self, cx: &mut Context, host: HostNumber) -> Option<&mut HostPartition> {
        self.members[host.index()].at_home()?;
        let orders = self.take_orders(cx, host);
        let Member { place: Place::Home(partition), inbox, .. } = &mut self.members[host.index()]
        else {
            unreachable!("it is at home")
        };
        *inbox = partition.obey_and_keep_room(cx.clock.own(), orders);
        Some(partition)
    }

    /// Whether it has something that a host must not go on sleeping over. All else waits for such an occasion.
    fn has_orders(&self, cx: &Context, member: &Member) -> bool {
        let has_news = || {
            member.told_committed != member.uncommitted.committed()
                || member.told != Some(cx.conditions())
                || self.log_for(member).eases(member.told_log)
        };
        !member.inbox.is_empty() || (member.reported.summary.awaits_news && has_news())
    }

    fn log_for(&self, member: &Member) -> LogStatus {
        LogStatus { taken_bytes: member.uncommitted.taken_bytes, ..self.log }
    }

    fn take_orders(&mut self, cx: &Context, host: HostNumber) -> Orders {
        let arriving = self.arrivals.values().map(|it| it.record.range);
        let ranges = self.shards().map(|it| it.record().range).chain(arriving);
        let member = &self.members[host.index()];
        let (briefing, log) = (cx.brief(member.told, ranges), self.log_for(member));
        let member = &mut self.members[host.index()];
        let committed = member.uncommitted.committed();
        (member.told, member.told_log) = (Some(briefing.conditions), log);
        member.told_committed = committed;
        let (inputs, given_at) = (std::mem::take(&mut member.inbox), cx.clock.own().instant);
        Orders {
            briefing,
            log,
            committed,
            inputs,
            given_at,
            mail_bytes: member.backlog.given,
            brings_turns: false,
            is_recalled: false,
        }
    }

    /// Has each host told all of its conditions with its next orders.
    pub(super) fn outdate_briefings(&mut self) {
        self.members.iter_mut().for_each(|it| it.told = None);
    }

    /// Starts the visits that are due at home, and takes the next steps of moves.
    pub(crate) fn advance(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.pass_on_answers(cx);
        self.follow_log(cx, log);
        // Any host may go first, so that each gets its share of the budget and of the log's room.
        let count = self.members.len();
        let first = if count > 1 { cx.random.usize(..count) } else { 0 };
        for host in (first..count).chain(0..first).map(|index| HostNumber(index as u8)) {
            self.take_batches(cx, log, host);
            let member = &self.members[host.index()];
            let is_due = |it: &HostPartition| cx.is_past(it.deadline());
            if member.at_home().is_some_and(|it| is_due(it) || self.has_orders(cx, member)) {
                let now = cx.clock.own();
                self.feed(cx, host).expect("it is at home").advance_visits(now, budget);
                self.in_a_pass.push(host);
                self.hear_from(cx, log, host);
            }
        }
    }

    /// Does the work that no turn waits for, for as long as the budget lasts.
    pub(crate) fn advance_upkeep(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.advance_checkpoint(cx, log);
        for nth in 0..self.in_a_pass.len() {
            let host = self.in_a_pass[nth];
            if let Place::Home(partition) = &mut self.members[host.index()].place {
                partition.advance_upkeep(budget);
            }
            self.hear_from(cx, log, host);
        }
        self.in_a_pass.clear();
    }

    /// Ends a pass of the loop, and says when the hosts need the next.
    pub(crate) fn end_pass(&self, cx: &mut Context) {
        for member in &self.members {
            let has_orders = member.at_home().is_some() && self.has_orders(cx, member);
            if has_orders || !(member.is_at_its_cut || member.batches.is_empty()) {
                cx.wake_now();
            }
            member.at_home().into_iter().for_each(|it| cx.wake_at(it.deadline()));
        }
    }

    /// Gives the hosts the verdicts of their writes, and what has become of their reads.
    fn pass_on_answers(&mut self, cx: &mut Context) {
        for (host, write, verdict) in cx.writes.take_verdicts_of_hosts() {
            self.give(cx, host, Input::Verdict(write, verdict));
        }
        for Member { reads, inbox, .. } in &mut self.members {
            reads.retain(|&(own, hosts)| {
                let outcome = cx.store.take_first_outcome(own);
                outcome.map(|it| inbox.push(Input::Read(hosts, it))).is_none()
            });
        }
    }

    /// Has the hosts at home answer their orders at once.
    pub(crate) fn hear(&mut self, cx: &mut Context, log: &mut Log) {
        for host in self.numbers() {
            self.feed(cx, host);
            self.hear_from(cx, log, host);
        }
    }

    fn hear_from(&mut self, cx: &mut Context, log: &mut Log, host: HostNumber) {
        if let Member { place: Place::Home(partition), batches, .. } =
            &mut self.members[host.index()]
        {
            std::iter::from_fn(|| partition.poll_job()).for_each(|job| cx.act(Action::Work(job)));
            batches.extend(std::iter::from_fn(|| partition.poll_batch()));
        }
        self.take_batches(cx, log, host);
    }

    pub(crate) fn hear_lent(&mut self, cx: &mut Context, log: &mut Log, batch: Batch) {
        let host = batch.host;
        self.members[host.index()].batches.push_back(batch);
        self.take_batches(cx, log, host);
    }

    /// Those that follow a host's cut wait until the log has the checkpoint's record.
    fn take_batches(&mut self, cx: &mut Context, log: &mut Log, host: HostNumber) {
        loop {
            let member = &mut self.members[host.index()];
            let may_go_on = !member.is_at_its_cut;
            let Some(batch) = may_go_on.then(|| member.batches.pop_front()).flatten() else {
                return;
            };
            self.take_batch(cx, log, batch);
        }
    }

    /// The log gets the host's records before anybody reads the host's reports.
    fn take_batch(&mut self, cx: &mut Context, log: &mut Log, batch: Batch) {
        let Batch { host, mut deeds, pages, summary, patients, mail_bytes } = batch;
        // Mail for a shard that has left goes to the first host, which must know where it went.
        for route in std::mem::take(&mut deeds.routes) {
            cx.routes.learn(route);
            self.order(cx, HostOrder::Route(route));
        }
        let member = &mut self.members[host.index()];
        for (hosts, object, range) in std::mem::take(&mut deeds.reads) {
            member.reads.push((cx.read(object, range), hosts));
        }
        cx.carry_out(deeds);
        let has_written = pages.chunk.is_some() || !pages.held.is_empty();
        if let Some((number, mut chunk)) = pages.chunk {
            self.checkpoints.add_changes(std::mem::take(&mut chunk.changes));
            chunk.is_urgent.then(|| log.hurry(cx));
            member.uncommitted.add(cx, log, number, &mut chunk);
        }
        member.outputs.add(pages.held);
        member.backlog.note_taken(mail_bytes);
        (member.reported.summary, member.reported.patients) = (summary, patients);
        has_written.then(|| self.follow_log(cx, log));
        pages.reports.into_iter().for_each(|report| self.take_report(cx, log, host, report));
    }

    pub(crate) fn lend(&mut self, index: usize) -> Option<Box<HostPartition>> {
        let place = &mut self.members[index].place;
        match std::mem::replace(place, Place::Lent) {
            Place::Home(partition) => return Some(partition),
            away => *place = away,
        }
        None
    }

    pub(crate) fn recall(&mut self, index: usize) {
        if let place @ Place::Lent = &mut self.members[index].place {
            *place = Place::Recalled;
        }
    }

    pub(crate) fn take_back(&mut self, mut partition: Box<HostPartition>) {
        partition.outbox.is_recalled = false;
        let place = &mut self.members[partition.cx.host.index()].place;
        assert!(matches!(place, Place::Returning), "a host came back before its last orders");
        *place = Place::Home(partition);
    }

    pub(crate) fn orders_for_lent(&mut self, cx: &Context) -> Vec<(usize, Orders)> {
        let mut all = Vec::new();
        for host in self.numbers() {
            let member = &self.members[host.index()];
            let is_recalled = matches!(member.place, Place::Recalled);
            if is_recalled || (matches!(member.place, Place::Lent) && self.has_orders(cx, member)) {
                let orders = self.take_orders(cx, host);
                let member = &mut self.members[host.index()];
                member.inbox = orders.inputs.successor();
                let brings_turns = orders.inputs.iter().any(|it| matches!(it, Input::Mail(_)));
                member.reported.summary.expects_turns |= brings_turns;
                is_recalled.then(|| member.place = Place::Returning);
                all.push((host.index(), Orders { brings_turns, is_recalled, ..orders }));
            }
        }
        all
    }
}
