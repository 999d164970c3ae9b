//! A node's side of a held front: where its replies go, and what it tells and asks the forwarders.

use std::collections::{BTreeMap, BTreeSet};

use super::kernel::Kernel;
use super::{host_of, relink, voters};
use crate::api::directory::FRONT;
use crate::api::door::{DoorEvent, Ownership};
use crate::api::front::{Layout, Steering};
use crate::api::tuning::doors::SILENCE_TIMEOUT;
use crate::api::tuning::liveness::{PING_COUNTS_FOR, PING_INTERVAL, TICK, TIMEOUTS_STARTING};
use crate::cluster::front_record::FrontRecord;
use crate::context::Context;
use crate::doors::Doors;
use crate::ids::NodeId;
use crate::partitions::Partitions;
use crate::peer::Traffic;
use crate::peer::front::{ForwarderReport, FrontMessage, NodeReport, Probe};
use crate::placer;
use crate::time::Instant;

/// What a node knows of one forwarder.
#[derive(Debug, Default)]
struct Watch {
    /// Ticks are counted and not time, so that a node that was frozen accuses nobody when it wakes.
    silent_ticks: u32,
    report: Option<Box<ForwarderReport>>,
}

/// A question to all forwarders about a door that leaves this node.
#[derive(Debug)]
struct Probing {
    ownership: Ownership,
    until: Instant,
    awaited: BTreeSet<NodeId>,
    failure: Option<String>,
}

#[derive(Debug)]
pub(crate) struct Backend {
    /// The newest that the directory or a forwarder has shown.
    record: FrontRecord,
    kernel: Kernel,
    /// One for each forwarder of the record.
    watches: BTreeMap<NodeId, Watch>,
    reported_doors: Vec<Ownership>,
    report_at: Instant,
    probes: Vec<Probing>,
}

impl Backend {
    pub(super) fn new(layout: Layout) -> Self {
        let (kernel, watches, reported_doors, report_at, probes) = Default::default();
        Self {
            record: FrontRecord::new(layout, 0),
            kernel,
            watches,
            reported_doors,
            report_at,
            probes,
        }
    }

    pub(super) fn tick(&mut self, cx: &mut Context) {
        self.watches.values_mut().for_each(|watch| watch.silent_ticks += 1);
        self.read_directory(cx);
    }

    fn read_directory(&mut self, cx: &mut Context) {
        cx.view.value(FRONT).into_iter().for_each(|record| self.learn(cx, record));
    }

    fn learn(&mut self, cx: &mut Context, record: FrontRecord) {
        if record.version <= self.record.version {
            return;
        }
        relink(cx.me.id, &self.record, &record).into_iter().for_each(|action| cx.act(action));
        let ids = record.forwarders.iter().map(|it| it.id);
        self.watches = ids.map(|id| (id, self.watches.remove(&id).unwrap_or_default())).collect();
        let steering = Steering {
            senders: record.forwarders.iter().map(|it| *it.address.ip()).collect(),
            exit: record.host(record.holder),
            second_exit: record.host(record.source),
            ..Steering::default()
        };
        self.kernel.want(steering).into_iter().for_each(|action| cx.act(action));
        (self.record, self.report_at) = (record, cx.now.instant);
    }

    pub(super) fn steered(&mut self, cx: &Context, steering: Steering) {
        (self.kernel.applied, self.report_at) = (steering, cx.now.instant);
    }

    pub(super) fn hear(&mut self, cx: &mut Context, from: NodeId, message: FrontMessage) {
        match message {
            FrontMessage::FromForwarder(report) => {
                self.learn(cx, report.record.clone());
                let fresh = Watch { silent_ticks: 0, report: Some(report) };
                self.watches.entry(from).and_modify(|watch| *watch = fresh);
            }
            FrontMessage::Probe(Probe { forwarder, .. }) => {
                cx.send(forwarder, Traffic::Front(message))
            }
            FrontMessage::Probed(Probe { source, .. }, _) if source != cx.me.id => {
                cx.send(source, Traffic::Front(message))
            }
            FrontMessage::Probed(Probe { ownership, forwarder, .. }, failure) => {
                for probe in self.probes.iter_mut().filter(|it| it.ownership == ownership) {
                    if probe.awaited.remove(&forwarder) {
                        probe.failure = probe.failure.take().or(failure.clone());
                    }
                }
            }
            _ => {}
        }
    }

    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        doors: &mut Doors,
        partitions: &mut Partitions,
    ) {
        if self.record.version == 0 {
            self.read_directory(cx);
        }
        let is_closed = !self.kernel.is_current() && self.kernel.applied.senders.is_empty();
        let holder = self.record.holder.and_then(|it| self.watches.get(&it));
        doors.awaits_front = is_closed || holder.is_some_and(|it| it.report.is_none());
        if cx.is_past(self.report_at) || !doors.announced().eq(self.reported_doors.iter().copied())
        {
            (self.report_at, self.reported_doors) =
                (cx.after(PING_INTERVAL), doors.announced().collect());
            self.report(cx);
        }
        for (ownership, target) in doors.handed_on() {
            if doors.awaiting_probes().any(|it| it == ownership)
                && self.probes.iter().all(|probe| probe.ownership != ownership)
            {
                self.begin_probe(cx, ownership, target);
            }
        }
        let now = cx.now.instant;
        let is_over = |it: &mut Probing| it.awaited.is_empty() || now >= it.until;
        for Probing { ownership, awaited, failure, .. } in self.probes.extract_if(.., is_over) {
            let silent =
                self.record.name(awaited.into_iter().find(|id| self.watches.contains_key(id)));
            let failure =
                failure.or(silent.map(|name| format!("the forwarder {name} doesn't answer")));
            doors.handle(cx, partitions, ownership, DoorEvent::Probed(failure.map_or(Ok(()), Err)));
            cx.wake_now();
        }
    }

    /// A forwarder that joins later hears of the door from its target, or from the directory.
    fn begin_probe(&mut self, cx: &mut Context, ownership: Ownership, target: NodeId) {
        self.read_directory(cx);
        let awaited = BTreeSet::from_iter(self.watches.keys().copied());
        for (&forwarder, watch) in &self.watches {
            let probe = Probe { ownership, source: cx.me.id, target, forwarder };
            let is_silent = TICK * watch.silent_ticks > PING_COUNTS_FOR;
            let via = if is_silent { draw_a_third(cx) } else { None };
            cx.send(via.unwrap_or(forwarder), Traffic::Front(FrontMessage::Probe(probe)));
        }
        self.probes.push(Probing {
            ownership,
            until: cx.after(SILENCE_TIMEOUT),
            awaited,
            failure: None,
        });
    }

    fn report(&self, cx: &mut Context) {
        let host = host_of(&cx.me).expect("a node behind a front has an IPv4 address");
        let (silent, voters) = (Vec::from_iter(self.silent(cx)), Vec::from_iter(voters(&cx.view)));
        for (&id, watch) in &self.watches {
            let report = NodeReport {
                record: self.record.clone(),
                is_steered: self.kernel.is_current(),
                host,
                doors: self.reported_doors.clone(),
                silent: silent.clone(),
                lease_until: watch
                    .report
                    .as_ref()
                    .map(|it| (Instant(it.sent_at) + cx.config.lease).0),
                voters: voters.len(),
                is_voter: voters.contains(&cx.me.id),
            };
            cx.send(id, Traffic::Front(FrontMessage::FromNode(report.into())));
        }
    }

    fn silent(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let is_silent = |watch: &Watch| {
            let timeouts = if watch.report.is_some() { 1 } else { TIMEOUTS_STARTING };
            TICK * watch.silent_ticks >= cx.config.failure_timeout * timeouts
        };
        self.watches.iter().filter(move |(_, watch)| is_silent(watch)).map(|(id, _)| *id)
    }

    pub(super) fn problems(&self, cx: &Context) -> Vec<String> {
        let names = self.silent(cx).filter_map(|id| self.record.name(Some(id)));
        let mut problems = Vec::from_iter(names.map(|name| {
            format!(
                "it doesn't hear the forwarder {name}; start a forwarder, or see to the network"
            )
        }));
        let holder = self.record.name(self.record.holder);
        let hears_it = self.silent(cx).all(|id| Some(id) != self.record.holder);
        let is_blocked = hears_it && self.record.unreached.contains(&cx.me.id);
        problems.extend(holder.as_ref().filter(|_| is_blocked).map(|name| {
            format!(
                "the forwarder {name} doesn't reach it through the tunnel, so it gets no door; let \
                 UDP port {} pass between them",
                self.record.layout.tunnel_port
            )
        }));
        let layouts = holder.as_ref().zip(cx.config.front);
        problems.extend(layouts.and_then(|(name, own)| own.conflict(name, &self.record.layout)));
        if speaks_for_all(cx) {
            problems.extend(holder.is_none().then(|| {
                "no forwarder holds the front, so no client gets through; run `decant forward`"
                    .into()
            }));
            problems.extend(self.passed_on(|report| &report.problem));
        }
        problems
    }

    pub(super) fn warnings(&self, cx: &Context) -> Vec<String> {
        let alone = (self.watches.len() == 1).then(|| {
            "the front has one forwarder, and all players wait if that fails; start another".into()
        });
        self.passed_on(|report| &report.warning)
            .chain(alone)
            .filter(|_| speaks_for_all(cx))
            .collect()
    }

    fn passed_on(
        &self,
        part: fn(&ForwarderReport) -> &Option<String>,
    ) -> impl Iterator<Item = String> {
        self.watches.iter().filter_map(move |(id, watch)| {
            let (name, text) =
                (self.record.name(Some(*id))?, part(watch.report.as_ref()?).as_ref()?);
            Some(format!("the forwarder {name}: {text}"))
        })
    }
}

/// A node that may reach a forwarder which this one doesn't.
fn draw_a_third(cx: &mut Context) -> Option<NodeId> {
    let others = placer::other_active_nodes(cx).map(|it| it.id());
    let others = Vec::from_iter(others.filter(|it| !cx.view.is_cut_from_front(*it)));
    cx.random.choice(others)
}

/// One node tells what concerns the whole front, or else every node would show the same.
fn speaks_for_all(cx: &Context) -> bool {
    let first = cx.view.active().find(|it| it.identity().terms.front.is_some());
    first.is_some_and(|it| it.id() == cx.me.id)
}
