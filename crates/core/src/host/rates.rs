//! The limits on what one player may use of a node's actors: messages, joins, bytes, answers, sessions and quotas.
//!
//! Each gateway holds a player to its limits, but a player can use all gateways at once. Only the owner
//! sees the sum. While a player is over a rate, its messages and joins wait at all of the node's actors.
//! While it has too many sessions, its joins are refused, and while its quotas come to too much, its timers
//! and effects are. What timers deliver counts against the players who are sent it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::actor::{Actor, Counted, Delivered, Report, Restrained, SessionCounts, Used};
use crate::api::access::{Buckets, Rate, Refused, SubjectId};
use crate::api::operator::Notice;
use crate::api::tuning::credit::{GATEWAYS_PER_PLAYER, QUOTAS_PER_NODE_BYTES, QUOTAS_TO_OVERSPEND};
use crate::api::tuning::hosts::MOST_LOTS;
use crate::api::tuning::usage::PLAYERS_PER_SUM;
use crate::context::Context;
use crate::pool::lock;
use crate::time::WallTime;

/// What all hosts know of players. A clone is the same, for another host.
#[derive(Clone, Default)]
pub(super) struct Players {
    /// The more hosts there are, the more of these are used, so that two hosts rarely meet at one.
    lots: Arc<[Apart; MOST_LOTS]>,
    sessions: SessionCounts,
    last_sweeps: Arc<Mutex<BTreeMap<usize, Arc<Quotas>>>>,
}

/// It has its lines of the cache to itself.
#[derive(Default)]
#[repr(align(128))]
struct Apart(Mutex<Lot>);

#[derive(Default)]
pub(super) struct Lot {
    /// Messages, their bytes, and their answers' bytes. No gateway counts the answers of a player that has hung up.
    usage: Buckets<3>,
    /// What timers deliver at the player's actors.
    timers: Buckets,
    /// These take an hour to fill, and would keep the others' table large.
    pub(super) new_actors: Buckets,
}

impl Players {
    pub(super) fn lot_of(&self, cx: &Context, player: SubjectId) -> MutexGuard<'_, Lot> {
        let lots = cx.config.tuning.hosts.count.pow(2).min(MOST_LOTS);
        lock(&self.lots[(usize::from(player.lot()) * lots) >> u8::BITS].0)
    }

    /// Returns a rate that the player's messages are over now.
    fn charge(&self, cx: &Context, player: SubjectId, used: Used) -> Option<Refused> {
        let limits = &cx.config.access.player;
        let rate = |each: u64| Rate::per_second(each.saturating_mul(GATEWAYS_PER_PLAYER));
        let amounts = [
            (used.messages, rate(limits.messages_per_second)),
            (used.bytes, rate(limits.bytes_per_second)),
            (used.answer_bytes, rate(limits.delivered_bytes_per_second)),
        ];
        let debts = self.lot_of(cx, player).usage.take_each(player, amounts, cx.now.instant);
        let mut debts =
            [Refused::Messages, Refused::Bytes, Refused::DeliveredBytes].into_iter().zip(debts);
        debts.find(|(_, debt)| !debt.is_zero()).map(|(what, _)| what)
    }

    /// Charges the players of an actor's sessions for what its timers have delivered. Returns how long those wait,
    /// which is never longer than for the one player who can spare most.
    fn charge_for_timers(
        &self,
        cx: &Context,
        (actor, attendees): (&Actor, &[SubjectId]),
        delivered: &Delivered,
    ) -> Duration {
        let (per_second, now) =
            (cx.config.access.player.delivered_bytes_per_second, cx.now.instant);
        let rate = Rate::per_second(per_second);
        let bytes_of = |player| delivered.for_each_of(player, attendees);
        let held_for = actor.timers_wait_until().since(cx.clock.time());
        // Each session has a right to its share of its player's rate, whatever the others take.
        let wait_at_one_in = |sessions: usize, bytes: u64| {
            let seconds = bytes as f64 * sessions as f64 / per_second as f64;
            Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX).max(held_for)
        };
        let waits = attendees.iter().map(|&player| {
            let bytes = bytes_of(player);
            let debt = self.lot_of(cx, player).timers.take(player, bytes, rate, now);
            if debt.is_zero() {
                debt
            } else {
                debt.min(wait_at_one_in(self.sessions.of(player), bytes))
            }
        });
        let Some(wait) = waits.min().filter(|it| !it.is_zero()) else { return Duration::ZERO };
        // A player who has only left a timer here may need it on time, and pays for that while it can.
        let pays = |player: SubjectId| {
            let (timers, absent) = (&mut self.lot_of(cx, player).timers, player.while_absent());
            let is_able = !timers.is_overdrawn(absent, rate, now);
            is_able.then(|| timers.take(absent, delivered.bytes() as u64, rate, now)).is_some()
        };
        let is_absent = |player: &SubjectId| {
            [*player, player.past_expiry()].iter().all(|it| attendees.binary_search(it).is_err())
        };
        if actor.quotas().map(|it| SubjectId::of(it.0)).filter(is_absent).any(pays) {
            Duration::ZERO
        } else if actor.serves_more_than_players() {
            attendees.iter().map(|it| wait_at_one_in(1, bytes_of(*it))).fold(wait, Duration::min)
        } else {
            wait
        }
    }
}

/// The weight of the quotas that one sweep finds.
type Quotas = Vec<(SubjectId, usize)>;

pub(super) struct Rates {
    pub(super) players: Players,
    quotas: Quotas,
    /// Visits share it.
    pub(super) restrained: Arc<Restrained>,
}

/// What an idle actor adds to the sums of each sweep.
#[derive(Default)]
pub(super) struct Tally(Box<[(SubjectId, usize)]>);

impl Tally {
    pub(super) fn of(actor: &Actor) -> Self {
        Self(quotas_of(actor).collect())
    }
}

/// One quota counts only in part. It has its own limit, and may hold a game's clockwork, which must
/// not stop the player who has wound it at all other actors.
pub(super) fn quotas_of(actor: &Actor) -> impl Iterator<Item = (SubjectId, usize)> {
    let most = QUOTAS_PER_NODE_BYTES / QUOTAS_TO_OVERSPEND;
    actor.quotas().map(move |(player, bytes)| (SubjectId::of(player), bytes.min(most)))
}

impl Rates {
    pub(super) fn new(players: Players) -> Self {
        let restrained = Restrained { sessions: players.sessions.clone(), ..Restrained::default() };
        Self { players, quotas: Quotas::new(), restrained: Arc::new(restrained) }
    }

    /// Counts a visit of the actor that has these `sessions`.
    pub(super) fn charge(&mut self, cx: &mut Context, sessions: &mut Counted, report: &mut Report) {
        let joining = std::mem::take(&mut report.joining);
        if let Some(attendees) = report.attendees.take() {
            sessions.replace(&self.players.sessions, joining, attendees);
        }
        // Any turn may have brought a player who needs the timers that wait.
        let time = cx.clock.time();
        if let Some(actor) = &mut report.actor
            && (report.by_timers.bytes() > 0
                || (report.turns > 0 && time < actor.timers_wait_until()))
        {
            let wait =
                self.players.charge_for_timers(cx, (actor, sessions.players()), &report.by_timers);
            actor.hold_timers_until(if wait.is_zero() { WallTime::default() } else { time + wait });
        }
        for &(player, used) in &report.players {
            if let Some(what) = self.players.charge(cx, player, used)
                && !self.restrained.slowed.contains(&player)
            {
                Arc::make_mut(&mut self.restrained).slowed.push(player);
                cx.notice(Notice::Refused(what));
            }
        }
        (0..report.refused_joins).for_each(|_| cx.notice(Notice::Refused(Refused::Sessions)));
    }

    /// A session's token may have expired since it was counted.
    pub(super) fn recount(&self, sessions: &mut Counted, actor: &Actor) {
        sessions.replace(&self.players.sessions, Counted::default(), actor.attendees());
    }

    pub(super) fn count_quotas(&mut self, quotas: impl Iterator<Item = (SubjectId, usize)>) {
        self.quotas.extend(quotas);
    }

    pub(super) fn count(&mut self, Tally(quotas): &Tally) {
        self.count_quotas(quotas.iter().copied());
    }

    pub(super) fn begin_sweep(&mut self, cx: &Context) {
        let own = Arc::new(std::mem::take(&mut self.quotas));
        let all = {
            let mut all = lock(&self.players.last_sweeps);
            all.insert(cx.host.index(), own);
            Vec::from_iter(all.values().cloned())
        };
        let overspent = those_with(all.iter().map(|it| &**it), QUOTAS_PER_NODE_BYTES);
        Arc::make_mut(&mut self.restrained).overspent = overspent;
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        if !self.restrained.slowed.is_empty() {
            let is_in_debt = |it: &_| self.players.charge(cx, *it, Used::default()).is_some();
            Arc::make_mut(&mut self.restrained).slowed.retain(is_in_debt);
        }
    }
}

/// The players whose counts at all hosts come to `least` or more. Those are very few, so it first
/// adds up groups of players, in a table that fits into the processor's cache.
fn those_with<'a>(
    hosts: impl Iterator<Item = &'a Vec<(SubjectId, usize)>> + Clone,
    least: usize,
) -> FxHashSet<SubjectId> {
    let mut groups = vec![0; hosts.clone().map(Vec::len).sum::<usize>() / PLAYERS_PER_SUM + 1];
    let (len, counts) = (groups.len() as u64, hosts.flatten());
    let group_of = |player| (FxBuildHasher.hash_one(player) % len) as usize;
    counts.clone().for_each(|&(player, count)| groups[group_of(player)] += count);
    let mut sums = FxHashMap::<_, usize>::default();
    for &(player, count) in counts.filter(|it| groups[group_of(it.0)] >= least) {
        *sums.entry(player).or_default() += count;
    }
    sums.into_iter().filter(|(_, sum)| *sum >= least).map(|(player, _)| player).collect()
}

pub(super) fn most_sessions(cx: &Context) -> usize {
    cx.config.access.player.sessions.saturating_mul(GATEWAYS_PER_PLAYER as usize)
}

#[test]
fn a_players_sessions_and_messages_at_all_hosts_count_together() {
    use crate::api::config::{Config, Identity};
    use crate::ids::{HostNumber, NodeId};
    use crate::time::{Instant, Now};

    let now = Now { instant: Instant(1), wall: WallTime(0) };
    let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
    let (players, eve) = (Players::default(), SubjectId::of("eve"));
    let messages = cx.config.access.player.messages_per_second * GATEWAYS_PER_PLAYER * 3 / 2;
    let mut joining = Counted::default();
    let is_over = [0, 1].map(|host| {
        let rates = Rates::new(players.clone());
        cx.host = HostNumber(host);
        let mut join = || joining.try_add(&rates.restrained.sessions, eve, most_sessions(cx));
        let is_crowding = !(0..=most_sessions(cx) / 2).all(|_| join());
        (is_crowding, rates.players.charge(cx, eve, Used { messages, ..Used::default() }))
    });
    assert_eq!(is_over, [(false, None), (true, Some(Refused::Messages))]);
}
