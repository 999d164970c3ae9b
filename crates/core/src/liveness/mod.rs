//! Detects dead nodes.
//!
//! Peers decide this and the directory doesn't, so an outage of the directory causes no failover.
//! Each node is pinged by a few `watchers`. It is declared dead when two nodes have [`Evidence`], since
//! a lone one is more likely to be cut off itself. Declaring a live node dead costs time, but never
//! causes a wrong answer: the seal and the lease see to that.
//!
//! The directory can fail when only some nodes have heard of a death. Those ignore the dead node, so if
//! it ran on, its actors would take their clients for away, and their actors its clients. So neighbours
//! compare whom they take for alive, and one that still has a link to a dead node tells it to restart.

mod distances;
mod indirect_probe;
mod watchers;
mod zone_mates;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::distances::Distances;
use self::indirect_probe::IndirectProbe;
use self::zone_mates::ZoneMates;
use crate::api::directory::Txn;
use crate::api::tuning::liveness::{
    CLOCKS_COMPARED, DEATH_SHOWS_WITHIN, LOSS_COUNTS_FOR, MOST_TIMEOUT_STRETCH, PING_COUNTS_FOR,
    PING_INTERVAL, ROUND_TRIPS_PER_TIMEOUT, TICK, TICKS_BETWEEN_PINGS, TIMEOUTS_ALONE,
    TIMEOUTS_BUSY, TIMEOUTS_CUT_OFF, TIMEOUTS_STALLED, TIMEOUTS_STARTING, WITNESSES_OF_A_REFUSAL,
};
use crate::api::tuning::recovery::WAIT_FOR_SEALS;
use crate::api::warning::Warning;
use crate::cluster::records;
use crate::cluster::view::Member;
use crate::cluster::writes::Write;
use crate::context::Context;
use crate::driver::{Action, RestartReason};
use crate::ids::NodeId;
use crate::load::{Mean, Vitals};
use crate::object_layout::ObjectId;
use crate::peer::Traffic;
use crate::peer::liveness::{Echo, Gossip, LivenessMessage};
use crate::time::{Instant, RoundTrip};

impl LivenessMessage {
    pub(crate) fn ping(cx: &Context) -> Traffic {
        Traffic::Liveness(Self::Ping(Echo(cx.now.instant.0)))
    }
}

/// Why a node seems dead.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Evidence {
    /// Its machine refuses dials, which it doesn't do for a process that is merely slow. So no timeout is
    /// waited for.
    Refusal,
    /// It has been silent for its timeout, which is longer for a node whose pongs have lately been slow.
    Silence { timeout: Duration },
}

/// The nodes that have just refused a dial and said nothing since, each with the time of that.
type Refusals = BTreeMap<NodeId, Instant>;

#[derive(Debug, Default)]
struct Watch {
    /// Silence is counted in ticks and not by the clock, so that a watcher that was itself frozen
    /// suspects nobody when it wakes.
    silent_ticks: u32,
    ticks_without_pong: u32,
    indirect_probe: IndirectProbe,
    /// Whether its machine has acknowledged the pings that it has left unanswered.
    is_stalled: bool,
    /// When its machine was last found not to acknowledge them.
    unreachable_at: Instant,
    /// The same as of its last pong, and for how many ticks on end it has been so since.
    lossy_at: Option<Instant>,
    unreachable_ticks: u32,
    seconded_until: Instant,
    /// Ticks of the silence before another watcher last vouched for the node.
    vouched_ticks: u32,
    /// Ticks of the silence without the directory. Nobody could act in those, so they are no part of the others' head start.
    outage_ticks: u32,
    /// Ticks for which the node has been due to be declared dead, with the directory in reach.
    overdue_ticks: u32,
    condemning: Option<Write>,
    /// When the ping was sent that its last pong answered.
    alive_at: Option<Instant>,
    /// What the node said in its last pong.
    gossip: Option<Gossip>,
    /// Of late, and in this round of checkups.
    round_trip: RoundTrip,
    round_trips: Mean,
}

#[derive(Debug, Default)]
pub(crate) struct Liveness {
    watches: BTreeMap<NodeId, Watch>,
    zone_mates: ZoneMates,
    distances: Distances,
    /// How many updates the view had had when the watches were chosen.
    chosen_at: u64,
    ticks_without_news: u32,
    refusals: Refusals,
    /// Whether this node's log committed as of the last tick.
    has_lease: bool,
    /// Whether it had actors or doors then, which must go elsewhere if its log doesn't commit.
    needs_lease: bool,
    ticks: u32,
    /// The ticks since a message came from any peer.
    lonely_ticks: u32,
    /// The ticks since it had its lease or the directory.
    powerless_ticks: u32,
    /// What its own gossip say.
    pub(crate) is_hindered: bool,
    knows_old_checkpoint: bool,
}

impl Liveness {
    pub(crate) fn handle(&mut self, cx: &mut Context, from: NodeId, message: LivenessMessage) {
        match message {
            LivenessMessage::Ping(sent) => {
                cx.note_ping(from);
                let gossip = Gossip {
                    living: cx.view.totals.checksum,
                    position: cx.view.position,
                    times: cx.clock.for_a_peer(),
                    last_object: cx.store.last_object.as_deref().and_then(ObjectId::of),
                    vitals: cx.meter.last,
                    reaches_directory: cx.view.reachable,
                    is_hindered: self.is_hindered,
                    knows_old_checkpoint: self.knows_old_checkpoint,
                };
                cx.send(from, Traffic::Liveness(LivenessMessage::Pong(sent, gossip.into())));
            }
            LivenessMessage::Pong(sent, gossip) => {
                cx.clock.hear(from, gossip.times, Instant(sent.0));
                // The list grows with the cluster, and a view that still changes learns of deaths by itself.
                if gossip.living != cx.view.totals.checksum
                    && self.ticks_without_news >= TICKS_BETWEEN_PINGS
                    && gossip.position.is_news_to(cx.view.position)
                {
                    let living = LivenessMessage::Living(cx.view.living().collect());
                    cx.send(from, Traffic::Liveness(living));
                }
                let took = cx.now.instant.since(Instant(sent.0));
                self.zone_mates.note(from, took);
                if let Some(watch) = self.watches.get_mut(&from) {
                    let Watch { round_trip, round_trips, unreachable_at, .. } = *watch;
                    let (gossip, alive_at) = (Some(*gossip), Some(Instant(sent.0)));
                    let fresh = Watch {
                        alive_at,
                        gossip,
                        round_trip,
                        round_trips,
                        unreachable_at,
                        lossy_at: Some(unreachable_at).filter(|it| *it != Instant::default()),
                        ..Watch::default()
                    };
                    std::mem::replace(watch, fresh).stop(cx);
                    // As in Karn's rule, a ping that has waited out a cut says nothing of the next.
                    if Instant(sent.0) >= unreachable_at {
                        watch.round_trip.note(took);
                    }
                    watch.round_trips.note(took);
                }
            }
            LivenessMessage::Suspect(node) => {
                if let Some(watch) = self.watches.get_mut(&node) {
                    watch.seconded_until = cx.now.instant + PING_INTERVAL;
                    if let Some(evidence) = watch.evidence(cx, node, &self.refusals) {
                        watch.judge(cx, node, evidence, self.has_lease);
                    } else if TICK * watch.silent_ticks() < cx.config.failure_timeout / 2 {
                        cx.send(from, Traffic::Liveness(LivenessMessage::Vouch(node)));
                    }
                }
            }
            LivenessMessage::Refuses(node) if self.refusals.contains_key(&node) => {
                cx.send(from, Traffic::Liveness(LivenessMessage::Suspect(node)));
            }
            // The sender asks again, and by then the ping has made this node dial.
            LivenessMessage::Refuses(node) => {
                cx.send(node, LivenessMessage::ping(cx));
                if self.watches.get(&node).is_some_and(|it| it.is_answering()) {
                    cx.send(from, Traffic::Liveness(LivenessMessage::Vouch(node)));
                }
            }
            LivenessMessage::Living(mut nodes) => {
                nodes.retain(|node| cx.view.is_dead(*node));
                if !nodes.is_empty() {
                    cx.send(from, Traffic::Liveness(LivenessMessage::Dead(nodes)));
                }
            }
            LivenessMessage::Dead(nodes) if nodes.contains(&cx.me.id) => {
                cx.restart(RestartReason::DeclaredDead)
            }
            // The view must not show these deaths, since a recovery needs each dead node's last record.
            LivenessMessage::Dead(nodes) => {
                for node in nodes {
                    cx.send(node, Traffic::Liveness(LivenessMessage::Dead(vec![node])));
                }
            }
            LivenessMessage::Vouch(node) => {
                if let Some(watch) = self.watches.get_mut(&node) {
                    (watch.vouched_ticks, watch.overdue_ticks) = (watch.head_start_ticks(), 0);
                }
            }
        }
    }

    /// Whether this node's log commits, or it has nothing that needs one.
    pub(crate) fn works(&self) -> bool {
        self.has_lease || !self.needs_lease
    }

    /// Notes that `node` has said through a third whether it [works](Self::works).
    pub(crate) fn hear_indirectly(&mut self, cx: &mut Context, node: NodeId, works: bool) {
        let watch = self.watches.get_mut(&node).filter(|it| it.indirect_probe.is_sought());
        let Some(watch) = watch else { return };
        watch.indirect_probe.lacks_lease = !works;
        if works {
            (watch.indirect_probe.ticks_since_answer, watch.vouched_ticks) = (Some(0), 0);
            watch.condemning.take().into_iter().for_each(|write| cx.writes.abandon(write));
        }
    }

    /// A node that joins a running cluster asks its first peers for the time, before it has actors.
    pub(crate) fn link_up(&self, cx: &mut Context, node: NodeId) {
        if cx.view.is_founded() && !cx.clock.has_majority() {
            cx.send(node, LivenessMessage::ping(cx));
        }
    }

    pub(crate) fn note_link(&mut self, cx: &Context, node: NodeId, is_acknowledged: bool) {
        let Some(watch) = self.watches.get_mut(&node) else { return };
        watch.is_stalled = is_acknowledged;
        watch.unreachable_ticks = if is_acknowledged { 0 } else { watch.unreachable_ticks + 1 };
        if !is_acknowledged {
            watch.unreachable_at = cx.now.instant;
        }
    }

    /// Notes that the machine of `node` has refused a dial.
    pub(crate) fn note_refusal(&mut self, cx: &mut Context, node: NodeId) {
        if self.refusals.insert(node, cx.now.instant).is_none()
            && let Some(watch) = self.watches.get(&node)
            && let Some(evidence) = watch.evidence(cx, node, &self.refusals)
        {
            seek_agreement(cx, node, evidence);
        }
    }

    /// Notes that something came from `node`.
    pub(crate) fn hear(&mut self, node: NodeId) {
        self.refusals.remove(&node);
        self.lonely_ticks = 0;
        self.watches.get_mut(&node).into_iter().for_each(|watch| watch.silent_ticks = 0);
    }

    /// A moment after which `node` was certainly running. Only its watchers know.
    pub(crate) fn last_alive(&self, node: NodeId) -> Option<Instant> {
        self.watches.get(&node)?.alive_at
    }

    /// Whether it has been cut off for so long that the others may have given it up. The peers that it still
    /// hears may be cut off with it.
    pub(crate) fn is_isolated(&self, cx: &Context) -> bool {
        TICK * self.lonely_ticks.max(self.powerless_ticks) >= cx.config.failure_timeout
    }

    /// What `node` has said of whether it reaches the directory. Only its watchers know.
    pub(crate) fn has_directory(&self, node: NodeId) -> Option<bool> {
        Some(self.watches.get(&node)?.gossip?.reaches_directory)
    }

    /// The object that `node` has named in its last pong. Only its watchers know.
    pub(crate) fn last_object(&self, node: NodeId) -> Option<ObjectId> {
        self.watches.get(&node)?.gossip?.last_object
    }

    pub(crate) fn is_cut_off(&self, node: NodeId) -> bool {
        self.has_directory(node) == Some(false)
    }

    /// Whether `node` has said that it gets nowhere with a recovery, or can't be heard to say so. Only
    /// its watchers know.
    pub(crate) fn hinders_recovery(&self, node: NodeId) -> bool {
        self.watches.get(&node).is_some_and(|watch| {
            watch.gossip.is_some_and(|it| it.is_hindered)
                || TICK * watch.ticks_without_pong > WAIT_FOR_SEALS
        })
    }

    /// Whether a neighbour should have been declared dead a while ago. If it has been, this node's view
    /// is stale, and another must coordinate the recovery.
    pub(crate) fn may_have_missed_a_death(&self) -> bool {
        self.watches.values().any(|watch| TICK * watch.overdue_ticks > DEATH_SHOWS_WITHIN)
    }

    /// Notes whether this node's own checkpoint is old. Returns whether its standing must say so, as
    /// it must for a neighbour that can't write its own.
    pub(crate) fn tell_of_old_checkpoint(&mut self, is_own_old: bool) -> bool {
        let mut gossip = self.watches.values().filter_map(|watch| watch.gossip);
        self.knows_old_checkpoint =
            is_own_old || gossip.any(|it| it.knows_old_checkpoint && !it.reaches_directory);
        self.knows_old_checkpoint
    }

    /// The nodes that this one pings, and compares itself with.
    pub(crate) fn neighbours(&self) -> impl Iterator<Item = NodeId> {
        self.watches.keys().copied()
    }

    /// One that has just said that it reaches the directory.
    pub(crate) fn neighbour_with_directory(&self) -> Option<NodeId> {
        let has_it =
            |it: &Watch| it.is_answering() && it.gossip.is_some_and(|it| it.reaches_directory);
        self.watches.iter().find(|(_, watch)| has_it(watch)).map(|(node, _)| *node)
    }

    /// Ends a round of checkups. Returns its own figures of the network, and the neighbours' vitals.
    pub(crate) fn end_round(&mut self, cx: &Context) -> (Vitals, Vec<Vitals>) {
        let mean = |watch: &mut Watch| {
            let overdue = (TICK * watch.ticks_without_pong).saturating_sub(PING_INTERVAL);
            watch.round_trips.take().unwrap_or(overdue.max(watch.round_trip.usual()))
        };
        // Pings take no detour, and a link that is cut says nothing of this node's speed.
        let uncut = self.watches.iter_mut().filter(|(_, watch)| !watch.is_cut());
        let means = uncut.map(|(node, watch)| (*node, mean(watch)));
        let network = self.distances.end_round(cx, means.chain(self.zone_mates.end_round()));
        let is_working = |node| cx.view.member(node).is_some_and(Member::is_working);
        let working = self.watches.iter().filter(|(node, _)| is_working(**node));
        (network, working.filter_map(|(_, watch)| watch.gossip?.vitals).collect())
    }

    fn choose_watches(&mut self, cx: &mut Context) {
        let watched = watchers::watched_by(&cx.view, cx.me.id);
        let unwatched = self.watches.extract_if(.., |node, _| !watched.contains(node));
        unwatched.for_each(|(_, watch)| watch.stop(cx));
        self.zone_mates.choose(&cx.view, cx.me.id, &watched);
        // Until a new neighbour has answered, it is taken to be as slow as the slowest.
        let known = self.watches.values().map(|watch| watch.round_trip);
        let round_trip = known.max_by_key(RoundTrip::timeout).unwrap_or_default();
        for node in watched {
            self.watches.entry(node).or_insert(Watch { round_trip, ..Watch::default() });
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context, has_lease: bool, needs_lease: bool) {
        if std::mem::replace(&mut self.chosen_at, cx.view.updates) != cx.view.updates {
            self.choose_watches(cx);
            self.ticks_without_news = 0;
        }
        self.ticks_without_news += 1;
        self.ticks += 1;
        self.lonely_ticks += 1;
        self.powerless_ticks =
            if has_lease || cx.view.reachable { 0 } else { self.powerless_ticks + 1 };
        (self.has_lease, self.needs_lease) = (has_lease, needs_lease);
        self.refusals.retain(|_, at| !cx.is_past(*at + PING_COUNTS_FOR));
        for (&node, watch) in &mut self.watches {
            watch.silent_ticks += 1;
            watch.ticks_without_pong += 1;
            let refuses = self.refusals.contains_key(&node);
            if !watch.is_answering() || refuses || watch.indirect_probe.is_sought() {
                watch.indirect_probe.tick(cx, node, refuses || watch.unreachable_ticks > 0);
            }
            watch.outage_ticks = watch.silent_ticks().min(match watch.outage_ticks {
                ticks if cx.view.reachable => ticks,
                // An outage is noticed late, so it may have begun with the silence.
                0 => u32::MAX,
                ticks => ticks + 1,
            });
            // So a verdict from before it was noticed must be reached anew.
            if let Some(write) = watch.condemning.take_if(|_| !cx.view.reachable) {
                cx.writes.abandon(write);
            }
            if !watch.is_answering() {
                cx.act(Action::CheckLink(node));
            }
            let evidence = watch.evidence(cx, node, &self.refusals);
            let is_overdue = evidence.is_some() && cx.view.reachable;
            watch.overdue_ticks = if is_overdue { watch.overdue_ticks + 1 } else { 0 };
            if let Some(evidence) = evidence {
                seek_agreement(cx, node, evidence);
                watch.judge(cx, node, evidence, has_lease);
            }
        }
        if self.ticks.is_multiple_of(TICKS_BETWEEN_PINGS) {
            self.ping_neighbours(cx);
        }
    }

    /// Pings the nodes that it watches, and one of those that watch it, whose clock breaks a tie. Without
    /// a majority of clocks it pings more of those, since its turns may wait.
    pub(crate) fn ping_neighbours(&self, cx: &mut Context) {
        let more = match cx.clock.has_majority() {
            true => CLOCKS_COMPARED.saturating_sub(self.watches.len()),
            false => CLOCKS_COMPARED,
        };
        let others = cx.view.ring_after(cx.me.id).map(Member::id);
        let others = others.filter(|it| !cx.view.is_dead(*it) && !self.watches.contains_key(it));
        let mut nodes = Vec::from_iter(self.neighbours().chain(others.take(more)));
        nodes.extend(Vec::from_iter(self.zone_mates.ids().filter(|it| !nodes.contains(it))));
        for node in nodes {
            cx.send(node, LivenessMessage::ping(cx));
        }
    }
}

impl Watch {
    fn is_answering(&self) -> bool {
        self.ticks_without_pong <= 2 * TICKS_BETWEEN_PINGS
    }

    /// Whether the link loses its packets, while the node answers through others.
    fn is_cut(&self) -> bool {
        self.unreachable_ticks > 0 && self.indirect_probe.ticks_since_answer.is_some()
    }

    fn silent_ticks(&self) -> u32 {
        let own = self.silent_ticks.max(self.ticks_without_pong / TIMEOUTS_BUSY);
        own.min(self.indirect_probe.ticks_since_answer.unwrap_or(own))
    }

    /// For how long other nodes have been able to declare it dead, or this one.
    fn head_start_ticks(&self) -> u32 {
        self.silent_ticks().saturating_sub(self.outage_ticks)
    }

    /// How long the node may be silent. What makes this node's own work wait, such as a busy machine or a
    /// surge, may well slow that one too.
    fn timeout(&self, cx: &Context, member: &Member) -> Duration {
        let least = cx.config.failure_timeout;
        // Slow pongs over a sound path were its process's, and excuse no machine that has stopped acknowledging.
        let is_lossy = self.lossy_at.is_some_and(|at| !cx.is_past(at + LOSS_COUNTS_FOR));
        let is_off = !is_lossy && TICK * self.unreachable_ticks >= least;
        let slowest = self.round_trip.timeout().filter(|_| !is_off);
        let extra = slowest.unwrap_or_default().saturating_mul(ROUND_TRIPS_PER_TIMEOUT);
        let timeout = match is_starting(member) {
            true => least * TIMEOUTS_STARTING,
            false => cx.pressure.stretch(least, Duration::ZERO).saturating_add(extra),
        };
        let times =
            if self.is_stalled || self.indirect_probe.lacks_lease { TIMEOUTS_STALLED } else { 1 };
        timeout.saturating_mul(times).min(least * MOST_TIMEOUT_STRETCH)
    }

    fn evidence(&self, cx: &Context, node: NodeId, refusals: &Refusals) -> Option<Evidence> {
        let member = cx.view.member(node)?;
        if refusals.contains_key(&node) && !is_starting(member) && self.indirect_probe.is_lacking()
        {
            return Some(Evidence::Refusal);
        }
        let timeout = self.timeout(cx, member);
        (TICK * self.silent_ticks() >= timeout).then_some(Evidence::Silence { timeout })
    }

    /// Declares the node dead, if others agree with this evidence or have had their time to.
    fn judge(&mut self, cx: &mut Context, node: NodeId, evidence: Evidence, has_lease: bool) {
        let Some(member) = cx.view.member(node) else { return };
        let (silence, head_start) = (TICK * self.silent_ticks(), TICK * self.head_start_ticks());
        let is_seconded = self.seconded_until > cx.now.instant
            || watchers::of(&cx.view, node).all(|it| it == cx.me.id);
        let is_late = |timeout| head_start >= timeout * TIMEOUTS_ALONE + TICK * self.vouched_ticks;
        let is_agreed = match evidence {
            Evidence::Refusal => is_seconded || is_late(self.timeout(cx, member)),
            Evidence::Silence { timeout } => {
                let may_speak =
                    head_start >= timeout * if has_lease { 1 } else { TIMEOUTS_CUT_OFF };
                (is_seconded && may_speak) || is_late(timeout)
            }
        };
        if is_agreed && cx.view.reachable && self.condemning.is_none() {
            let live = records::live(&member.identity().name, node);
            let node = cx.view.name(node);
            cx.warn(match evidence {
                Evidence::Refusal => Warning::DeclaringGone { node },
                Evidence::Silence { .. } => Warning::DeclaringDead { node, silence },
            });
            let write = vec![(live.0.clone(), None)];
            self.condemning = Some(cx.submit(Txn { expect: vec![live], write }));
        }
    }

    fn stop(self, cx: &mut Context) {
        self.condemning.into_iter().for_each(|write| cx.writes.abandon(write));
    }
}

/// Whether the node has yet to open its first log, so that its links may not be up.
fn is_starting(member: &Member) -> bool {
    member.record.next_segment == 0
}

/// Asks others to second the evidence against `node`. Only its watchers know of its silence, but
/// anybody can dial it.
fn seek_agreement(cx: &mut Context, node: NodeId, evidence: Evidence) {
    let (others, message): (Vec<_>, _) = match evidence {
        Evidence::Refusal if !cx.view.reachable => return,
        Evidence::Refusal => {
            let near = watchers::within_reach(&cx.view, node).take(WITNESSES_OF_A_REFUSAL);
            let all = BTreeSet::from_iter(near.map(Member::id).chain(watchers::of(&cx.view, node)));
            (Vec::from_iter(all), LivenessMessage::Refuses(node))
        }
        Evidence::Silence { .. } => {
            (watchers::of(&cx.view, node).collect(), LivenessMessage::Suspect(node))
        }
    };
    let me = cx.me.id;
    for other in others.into_iter().filter(|it| *it != me) {
        cx.send(other, Traffic::Liveness(message.clone()));
    }
}
