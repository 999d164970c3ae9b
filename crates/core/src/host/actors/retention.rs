//! The bounds on what a node's actors [retain](crate::actor::Retained) together, for one player and for all.
//!
//! Answers and pushes each have a pool, so that neither is punished for the other. Too many answers make
//! asks wait: a player's own at its *quota*, and everybody's only when the pool is full. Too many pushes
//! close channels, at the actor that retains most of them.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::Actors;
use crate::actor::{Hold, Report, Retained, Setup, Shed, Weights};
use crate::api::access::SubjectId;
use crate::api::config::Config;
use crate::host::shard::Shards;
use crate::ids::ActorId;

#[derive(Default)]
pub(in crate::host) struct Ledger {
    /// The last report of each actor that retains anything, and the sums of those.
    actors: BTreeMap<ActorId, Retained>,
    players: FxHashMap<SubjectId, Weights>,
    all: Weights,
    /// The holds that each actor has turned messages away for.
    waiting: BTreeMap<ActorId, FxHashSet<Hold>>,
    /// How much of all that was [answered](crate::actor::Limits::answered) the reports have yet told of.
    counted: usize,
    /// What was answered by the last tick. The next takes it for counted, since a visit can be given up.
    answered_at_tick: usize,
}

impl Ledger {
    fn set(&mut self, id: ActorId, new: Retained) {
        let old = self.actors.remove(&id).unwrap_or_default();
        self.all = replace(self.all, old.all, new.all);
        for &(player, bytes) in &new.players {
            let sum = self.players.entry(player).or_default();
            *sum = replace(*sum, Weights::default(), bytes);
        }
        for (player, bytes) in old.players {
            let sum = replace(self.players[&player], bytes, Weights::default());
            if sum == Weights::default() {
                self.players.remove(&player);
            } else {
                self.players.insert(player, sum);
            }
        }
        if new.all != Weights::default() || !new.players.is_empty() {
            self.actors.insert(id, new);
        }
    }

    pub(in crate::host) fn bytes(&self) -> u64 {
        (self.all.answers + self.all.pushes) as u64
    }

    /// Whether it counts anything for this actor.
    pub(in crate::host) fn has(&self, id: ActorId) -> bool {
        self.actors.contains_key(&id)
    }

    pub(super) fn forget(&mut self, id: ActorId) {
        self.set(id, Retained::default());
        self.waiting.remove(&id);
    }

    /// What one player may have of answers. Half of the pool is for those who have none, one at a time.
    fn quota(&self, config: &Config) -> usize {
        let has_room = self.all.answers <= config.retention_pool_bytes() / 2;
        if has_room { config.quota_bytes() } else { 0 }
    }

    pub(in crate::host) fn may_answer_upto(&mut self, config: &Config, setup: &Setup) -> usize {
        self.counted = self.counted.min(setup.retention.answered());
        self.counted + self.quota(config)
    }

    /// The holds that are due for these players, and for all.
    fn holds<'a>(
        &'a self,
        config: &'a Config,
        players: impl Iterator<Item = &'a SubjectId> + 'a,
    ) -> impl Iterator<Item = Hold> + 'a {
        let own = players.flat_map(|player| {
            let Weights { answers, pushes, .. } = self.players[player];
            let asks = (answers > self.quota(config)).then_some(Hold::AsksOf(*player));
            [asks, (answers + pushes > config.quota_bytes()).then_some(Hold::ChannelsOf(*player))]
        });
        let is_full = self.all.answers > config.retention_pool_bytes();
        own.flatten().chain(is_full.then_some(Hold::AllAsks))
    }

    /// An actor that has to close sessions, after the report of `grown`. It counts as having done so.
    fn next_to_shed(&mut self, config: &Config, grown: ActorId) -> Option<(ActorId, Shed)> {
        let most = config.most_pushes_bytes() + config.quota_bytes();
        let owed = |it: Weights| it.pushes - it.arrears;
        let mut own = self.actors.get(&grown).into_iter().flat_map(|it| &it.players);
        let (id, order, bytes) = match own.find(|it| owed(self.players[&it.0]) > most) {
            Some(&(player, _)) => {
                let (id, bytes) = self.largest(|it| {
                    let found = it.players.binary_search_by_key(&player, |it| it.0);
                    found.map_or(0, |at| owed(it.players[at].1))
                })?;
                (id, Shed::AllOf(player), bytes)
            }
            None => {
                let excess = self.all.pushes.checked_sub(config.retention_pool_bytes() + 1)? + 1;
                let (id, bytes) = self.largest(|it| it.all.pushes)?;
                (id, Shed::DownTo(bytes.saturating_sub(excess)), bytes)
            }
        };
        // Its next report has the truth. Whole sessions go, which is usually far more than the excess.
        let mut left = self.actors[&id].clone();
        left.all.pushes -= bytes.min(left.all.pushes);
        left.players.retain_mut(|(player, own)| {
            if order == Shed::AllOf(*player) || matches!(order, Shed::DownTo(_)) {
                (own.pushes, own.arrears) = (0, 0);
            }
            *own != Weights::default()
        });
        self.set(id, left);
        Some((id, order))
    }

    fn largest(&self, bytes: impl Fn(&Retained) -> usize) -> Option<(ActorId, usize)> {
        self.actors.iter().map(|(id, it)| (*id, bytes(it))).max_by_key(|it| it.1)
    }
}

fn replace(sum: Weights, old: Weights, new: Weights) -> Weights {
    let (answers, pushes) = (sum.answers + new.answers, sum.pushes + new.pushes);
    let arrears = sum.arrears + new.arrears - old.arrears;
    Weights { answers: answers - old.answers, pushes: pushes - old.pushes, arrears }
}

impl Actors {
    /// Counts what a visit has found, and returns the holds that are due for its players.
    pub(in crate::host) fn count_retained(
        &mut self,
        config: &Config,
        shards: &Shards,
        (id, report): (ActorId, &mut Report),
    ) -> Vec<Hold> {
        if !report.held_by.is_empty() {
            self.retention.waiting.entry(id).or_default().extend(report.held_by.drain(..));
        }
        let Some(retained) = report.retained.take() else { return Vec::new() };
        self.retention.counted += report.answered;
        self.retention.set(id, retained);
        while let Some((slow, order)) = self.retention.next_to_shed(config, id) {
            self.get_mut(slow).into_iter().for_each(|slot| slot.chores.shed = Some(order));
            self.make_urgent(slow);
            self.look_ahead(shards, slow);
        }
        let players = self.retention.actors.get(&id).into_iter().flat_map(|it| &it.players);
        self.retention.holds(config, players.map(|it| &it.0)).collect()
    }

    /// Returns the holds that are still due, and has those called back who have waited for another.
    pub(in crate::host) fn review_holds(
        &mut self,
        config: &Config,
        setup: &Setup,
        shards: &Shards,
    ) -> FxHashSet<Hold> {
        let ledger = &mut self.retention;
        let answered = std::mem::replace(&mut ledger.answered_at_tick, setup.retention.answered());
        ledger.counted = ledger.counted.max(answered);
        let holds = FxHashSet::from_iter(ledger.holds(config, ledger.players.keys()));
        let freed = ledger.waiting.extract_if(.., |_, own| !own.is_subset(&holds));
        for (id, _) in Vec::from_iter(freed) {
            self.get_mut(id).into_iter().for_each(|slot| slot.chores.call_back = true);
            self.look_ahead(shards, id);
        }
        holds
    }
}
