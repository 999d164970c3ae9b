//! The limits on what one player may use of a node's actors: messages, joins, bytes, answers, sessions and quotas.
//!
//! Each gateway holds a player to its limits, but a player can use all gateways at once. Only the owner
//! sees the sum. While a player is over a rate, its messages and joins wait at all of the node's actors.
//! While it has too many sessions, its joins are refused, and while its quotas come to too much, its timers
//! and effects are.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::actor::{Actor, Report, Restrained, Used};
use crate::api::access::{Buckets, Rate, Refused, SubjectId};
use crate::api::operator::Notice;
use crate::api::tuning::credit::{GATEWAYS_PER_PLAYER, QUOTAS_PER_NODE_BYTES, QUOTAS_TO_OVERSPEND};
use crate::api::tuning::usage::PLAYERS_PER_SUM;
use crate::context::Context;

/// A clone is the same buckets, for another host.
#[derive(Clone, Default)]
pub(super) struct Debts(Arc<Mutex<PlayersBuckets>>);

#[derive(Default)]
pub(super) struct PlayersBuckets {
    messages: Buckets,
    bytes: Buckets,
    /// No gateway counts those of a player that has hung up.
    answer_bytes: Buckets,
    /// What timers deliver at the actors that are one player's alone.
    solo: Buckets,
    pub(super) new_actors: Buckets,
}

impl Debts {
    pub(super) fn lock(&self) -> MutexGuard<'_, PlayersBuckets> {
        self.0.lock().expect("a host that panics ends its node")
    }
}

#[derive(Default)]
pub(super) struct Rates {
    debts: Debts,
    /// The open sessions that this sweep has found so far, and the weight of the quotas.
    sessions: Vec<(SubjectId, usize)>,
    quotas: Vec<(SubjectId, usize)>,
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
    pub(super) fn new(debts: Debts) -> Self {
        Self { debts, ..Self::default() }
    }

    pub(super) fn charge(&mut self, cx: &mut Context, report: &mut Report) {
        let ([message_rate, byte_rate, answer_rate], now) = (rates(cx), cx.now.instant);
        let mut buckets = self.debts.lock();
        if let Some(((player, bytes), actor)) = report.solo.zip(report.actor.as_mut()) {
            let rate = Rate::per_second(cx.config.access.player.delivered_bytes_per_second);
            let debt = buckets.solo.take(player, bytes as u64, rate, now);
            if !debt.is_zero() {
                // A quiet actor waits no longer than if all the player's sessions got as much.
                let seconds = bytes as f64 * most_sessions(cx) as f64 / rate.amount as f64;
                let wait = Duration::try_from_secs_f64(seconds).map_or(debt, |it| it.min(debt));
                actor.hold_timers_if_solo(cx.clock.time() + wait);
            }
        }
        for &(player, Used { messages, bytes, answer_bytes }) in &report.players {
            let debts = [
                (buckets.messages.take(player, messages, message_rate, now), Refused::Messages),
                (buckets.bytes.take(player, bytes, byte_rate, now), Refused::Bytes),
                (
                    buckets.answer_bytes.take(player, answer_bytes, answer_rate, now),
                    Refused::DeliveredBytes,
                ),
            ];
            if let Some((_, what)) = debts.into_iter().find(|(debt, _)| !debt.is_zero())
                && !self.restrained.slowed.contains(&player)
            {
                Arc::make_mut(&mut self.restrained).slowed.push(player);
                cx.notice(Notice::Refused(what));
            }
        }
        drop(buckets);
        self.count_sessions(report.sessions.iter().copied());
        (0..report.refused_joins).for_each(|_| cx.notice(Notice::Refused(Refused::Sessions)));
    }

    pub(super) fn count_sessions(&mut self, players: impl Iterator<Item = SubjectId>) {
        self.sessions.extend(players.map(|it| (it, 1)));
    }

    pub(super) fn count_quotas(&mut self, quotas: impl Iterator<Item = (SubjectId, usize)>) {
        self.quotas.extend(quotas);
    }

    pub(super) fn count(&mut self, Tally { sessions, quotas }: &Tally) {
        self.count_sessions(sessions.iter().copied());
        self.count_quotas(quotas.iter().copied());
    }

    /// Counting with each join and close would be exact. This is a sweep late, in which the rate of
    /// joins bounds what a player can add, and it needs nothing of a move.
    pub(super) fn begin_sweep(&mut self, most_sessions: usize) {
        let restrained = Arc::make_mut(&mut self.restrained);
        restrained.crowding = those_with(&mut self.sessions, most_sessions);
        restrained.overspent = those_with(&mut self.quotas, QUOTAS_PER_NODE_BYTES);
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        if !self.restrained.slowed.is_empty() {
            let ([message_rate, byte_rate, answer_rate], now) = (rates(cx), cx.now.instant);
            let buckets = self.debts.lock();
            let is_in_debt = |it: &SubjectId| {
                buckets.messages.is_overdrawn(*it, message_rate, now)
                    || buckets.bytes.is_overdrawn(*it, byte_rate, now)
                    || buckets.answer_bytes.is_overdrawn(*it, answer_rate, now)
            };
            Arc::make_mut(&mut self.restrained).slowed.retain(is_in_debt);
        }
    }
}

/// Takes the counts, and returns the players whose sums are `least` or more. Those are very few, so it first
/// adds up groups of players, in a table that fits into the processor's cache.
fn those_with(counts: &mut Vec<(SubjectId, usize)>, least: usize) -> FxHashSet<SubjectId> {
    let mut groups = vec![0; counts.len() / PLAYERS_PER_SUM + 1];
    let len = groups.len() as u64;
    let group_of = |player| (FxBuildHasher.hash_one(player) % len) as usize;
    counts.iter().for_each(|&(player, count)| groups[group_of(player)] += count);
    counts.shrink_to(2 * counts.len());
    let mut sums = FxHashMap::<_, usize>::default();
    for (player, count) in counts.drain(..).filter(|it| groups[group_of(it.0)] >= least) {
        *sums.entry(player).or_default() += count;
    }
    sums.into_iter().filter(|(_, sum)| *sum >= least).map(|(player, _)| player).collect()
}

/// Those of messages, of their bytes, and of their answers' bytes.
fn rates(cx: &Context) -> [Rate; 3] {
    let rate = |each: u64| Rate::per_second(each.saturating_mul(GATEWAYS_PER_PLAYER));
    let player = &cx.config.access.player;
    [player.messages_per_second, player.bytes_per_second, player.delivered_bytes_per_second]
        .map(rate)
}

pub(super) fn most_sessions(cx: &Context) -> usize {
    cx.config.access.player.sessions.saturating_mul(GATEWAYS_PER_PLAYER as usize)
}
