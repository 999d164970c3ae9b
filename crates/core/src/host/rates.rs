//! The limits on what one player may use of a node's actors: messages, joins, bytes, answers, sessions and quotas.
//!
//! Each gateway holds a player to its limits, but a player can use all gateways at once. Only the owner
//! sees the sum. While a player is over a rate, its messages and joins wait at all of the node's actors.
//! While it has too many sessions, its joins are refused, and while its quotas come to too much, its timers
//! and effects are.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::actor::{Actor, Report, Restrained, Used};
use crate::api::access::{Buckets, Rate, Refused, SubjectId};
use crate::api::operator::Notice;
use crate::api::tuning::credit::{GATEWAYS_PER_PLAYER, QUOTAS_PER_NODE_BYTES, QUOTAS_TO_OVERSPEND};
use crate::api::tuning::hosts::MOST_LOTS;
use crate::api::tuning::usage::PLAYERS_PER_SUM;
use crate::context::Context;
use crate::pool::lock;

/// What all hosts know of players. A clone is the same, for another host.
#[derive(Clone, Default)]
pub(super) struct Players {
    /// The more hosts there are, the more of these are used, so that two hosts rarely meet at one.
    lots: Arc<[Apart; MOST_LOTS]>,
    last_sweeps: Arc<Mutex<BTreeMap<usize, Arc<Counts>>>>,
}

/// It has its lines of the cache to itself.
#[derive(Default)]
#[repr(align(128))]
struct Apart(Mutex<Lot>);

#[derive(Default)]
pub(super) struct Lot {
    /// Messages, their bytes, their answers' bytes, and what timers deliver at the actors that are one player's
    /// alone. No gateway counts the answers of a player that has hung up.
    usage: Buckets<4>,
    /// These take an hour to fill, and would keep the others' table large.
    pub(super) new_actors: Buckets,
}

impl Players {
    pub(super) fn lot_of(&self, cx: &Context, player: SubjectId) -> MutexGuard<'_, Lot> {
        let lots = cx.config.tuning.hosts.count.pow(2).min(MOST_LOTS);
        lock(&self.lots[(usize::from(player.lot()) * lots) >> u8::BITS].0)
    }

    /// Returns a rate that the player's messages are over now, and for how long its timers are over theirs.
    fn charge(
        &self,
        cx: &Context,
        player: SubjectId,
        used: Used,
        solo_bytes: u64,
    ) -> (Option<Refused>, Duration) {
        let limits = &cx.config.access.player;
        let rate = |each: u64| Rate::per_second(each.saturating_mul(GATEWAYS_PER_PLAYER));
        let amounts = [
            (used.messages, rate(limits.messages_per_second)),
            (used.bytes, rate(limits.bytes_per_second)),
            (used.answer_bytes, rate(limits.delivered_bytes_per_second)),
            (solo_bytes, Rate::per_second(limits.delivered_bytes_per_second)),
        ];
        let [debts @ .., solo] =
            self.lot_of(cx, player).usage.take_each(player, amounts, cx.now.instant);
        let mut debts =
            [Refused::Messages, Refused::Bytes, Refused::DeliveredBytes].into_iter().zip(debts);
        (debts.find(|(_, debt)| !debt.is_zero()).map(|(what, _)| what), solo)
    }
}

/// The open sessions that one sweep finds, and the weight of the quotas.
#[derive(Default)]
struct Counts {
    sessions: Vec<(SubjectId, usize)>,
    quotas: Vec<(SubjectId, usize)>,
}

#[derive(Default)]
pub(super) struct Rates {
    pub(super) players: Players,
    counts: Counts,
    /// Visits share it.
    pub(super) restrained: Arc<Restrained>,
}

/// What an idle actor adds to the sums of each sweep.
#[derive(Default)]
pub(super) struct Tally {
    sessions: SmallVec<[SubjectId; 1]>,
    quotas: Box<[(SubjectId, usize)]>,
}

impl Tally {
    pub(super) fn of(actor: &Actor) -> Self {
        Self { sessions: actor.players().collect(), quotas: quotas_of(actor).collect() }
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
        Self { players, ..Self::default() }
    }

    pub(super) fn charge(&mut self, cx: &mut Context, report: &mut Report) {
        if let Some(((player, bytes), actor)) = report.solo.zip(report.actor.as_mut()) {
            let rate = Rate::per_second(cx.config.access.player.delivered_bytes_per_second);
            let (_, debt) = self.players.charge(cx, player, Used::default(), bytes as u64);
            if !debt.is_zero() {
                // A quiet actor waits no longer than if all the player's sessions got as much.
                let seconds = bytes as f64 * most_sessions(cx) as f64 / rate.amount as f64;
                let wait = Duration::try_from_secs_f64(seconds).map_or(debt, |it| it.min(debt));
                actor.hold_timers_if_solo(cx.clock.time() + wait);
            }
        }
        for &(player, used) in &report.players {
            if let (Some(what), _) = self.players.charge(cx, player, used, 0)
                && !self.restrained.slowed.contains(&player)
            {
                Arc::make_mut(&mut self.restrained).slowed.push(player);
                cx.notice(Notice::Refused(what));
            }
        }
        self.count_sessions(report.sessions.iter().copied());
        (0..report.refused_joins).for_each(|_| cx.notice(Notice::Refused(Refused::Sessions)));
    }

    pub(super) fn count_sessions(&mut self, players: impl Iterator<Item = SubjectId>) {
        self.counts.sessions.extend(players.map(|it| (it, 1)));
    }

    pub(super) fn count_quotas(&mut self, quotas: impl Iterator<Item = (SubjectId, usize)>) {
        self.counts.quotas.extend(quotas);
    }

    pub(super) fn count(&mut self, Tally { sessions, quotas }: &Tally) {
        self.count_sessions(sessions.iter().copied());
        self.count_quotas(quotas.iter().copied());
    }

    /// Counting with each join and close would be exact. This is a sweep late, in which the rate of
    /// joins bounds what a player can add, and it needs nothing of a move.
    pub(super) fn begin_sweep(&mut self, cx: &Context) {
        let own = Arc::new(std::mem::take(&mut self.counts));
        self.counts.sessions.reserve(own.sessions.len());
        let all = {
            let mut all = lock(&self.players.last_sweeps);
            all.insert(cx.host.index(), own);
            Vec::from_iter(all.values().cloned())
        };
        let restrained = Arc::make_mut(&mut self.restrained);
        restrained.crowding = those_with(all.iter().map(|it| &it.sessions), most_sessions(cx));
        restrained.overspent = those_with(all.iter().map(|it| &it.quotas), QUOTAS_PER_NODE_BYTES);
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        if !self.restrained.slowed.is_empty() {
            let is_in_debt = |it: &_| self.players.charge(cx, *it, Used::default(), 0).0.is_some();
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
    use crate::time::{Instant, Now, WallTime};

    let now = Now { instant: Instant(1), wall: WallTime(0) };
    let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
    let (players, eve) = (Players::default(), SubjectId::of("eve"));
    let messages = cx.config.access.player.messages_per_second * GATEWAYS_PER_PLAYER * 3 / 2;
    let is_over = [0, 1].map(|host| {
        let mut rates = Rates::new(players.clone());
        cx.host = HostNumber(host);
        rates.count_sessions(std::iter::repeat_n(eve, most_sessions(cx) / 2));
        rates.begin_sweep(cx);
        let (what, _) = rates.players.charge(cx, eve, Used { messages, ..Used::default() }, 0);
        (rates.restrained.crowding.contains(&eve), what)
    });
    assert_eq!(is_over, [(false, None), (true, Some(Refused::Messages))]);
}
