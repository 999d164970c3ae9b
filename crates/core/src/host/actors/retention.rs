//! The bounds on what a node's actors [retain](crate::actor::Retained) together, for one player and for all.
//!
//! Answers and pushes each have a pool, so that neither is punished for the other. Too many answers make
//! asks wait: a player's own at its *quota*, and everybody's only when the pool is full. Too many pushes
//! close channels, at the actor that retains most of them. Arrears have their actors wait before it comes to that.
//!
//! All hosts share the sums. Only an actor that retains more than its sessions' allowances takes their lock.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use rustc_hash::{FxHashMap, FxHashSet};

use super::Actors;
use crate::actor::{Hold, Report, Retained, Setup, Shed, Weights};
use crate::api::access::SubjectId;
use crate::api::config::Config;
use crate::api::tuning::actors::PARTS_TO_ASK_A_HOLDER;
use crate::host::shard::Shards;
use crate::ids::ActorId;
use crate::pool::lock;

/// One host's part. Another host's begins as a clone.
#[derive(Clone, Default)]
pub(in crate::host) struct Retention {
    node: Arc<Shared>,
    /// The bytes of each of this host's actors that is in the ledger, and their sum.
    own: BTreeMap<ActorId, usize>,
    bytes: usize,
    /// The holds that each actor has turned messages away for.
    waiting: BTreeMap<ActorId, FxHashSet<Hold>>,
    /// What was answered by the last tick. The next takes it for counted, since a visit can be given up.
    answered_at_tick: usize,
    alerts_seen: usize,
}

#[derive(Default)]
struct Shared {
    ledger: Mutex<Ledger>,
    /// The ledger's sum of answers, which each visit needs.
    answers: AtomicUsize,
    pushes: AtomicUsize,
    /// How much of all that was [answered](crate::actor::Limits::answered) the reports have yet told of.
    counted: AtomicUsize,
    /// How often a host has found a new hold, or has left an order for another.
    alerts: AtomicUsize,
}

#[derive(Default)]
struct Ledger {
    /// The last report of each actor that retains anything, and the sums of those.
    actors: BTreeMap<ActorId, Retained>,
    players: FxHashMap<SubjectId, Weights>,
    all: Weights,
    /// The orders that the hosts of these actors have yet to pass on.
    orders: BTreeMap<ActorId, Shed>,
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = lock(&self.ledger);
        let result = change(&mut ledger);
        self.answers.store(ledger.all.answers, Relaxed);
        self.pushes.store(ledger.all.pushes, Relaxed);
        result
    }
}

impl Retention {
    pub(in crate::host) fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// Whether it counts anything for this actor.
    pub(in crate::host) fn has(&self, id: ActorId) -> bool {
        self.own.contains_key(&id)
    }

    pub(super) fn forget(&mut self, id: ActorId) {
        self.waiting.remove(&id);
        self.count(id, Retained::default());
    }

    /// Returns whether the actor is in the ledger now.
    fn count(&mut self, id: ActorId, new: Retained) -> bool {
        let bytes = (!is_nothing(&new)).then_some(new.all.answers + new.all.pushes);
        let old = self.own.remove(&id);
        self.own.extend(bytes.map(|bytes| (id, bytes)));
        self.bytes = self.bytes + bytes.unwrap_or(0) - old.unwrap_or(0);
        if old.or(bytes).is_some() {
            self.node.change(|ledger| {
                ledger.orders.remove(&id);
                ledger.set(id, new);
            });
        }
        bytes.is_some()
    }

    pub(in crate::host) fn may_answer_upto(&self, config: &Config) -> usize {
        self.node.counted.load(Relaxed) + quota(config, self.node.answers.load(Relaxed))
    }

    /// Whether so much is retained that it matters which nodes are late.
    pub(in crate::host) fn has_many_pushes(&self, config: &Config) -> bool {
        self.node.pushes.load(Relaxed) > config.most_pushes_bytes() / PARTS_TO_ASK_A_HOLDER
    }

    pub(in crate::host) fn alert_other_hosts(&mut self) {
        let earlier = self.node.alerts.fetch_add(1, Relaxed);
        self.alerts_seen += usize::from(self.alerts_seen == earlier);
    }
}

/// What one player may have of answers. Half of the pool is for those who have none, one at a time.
fn quota(config: &Config, all_answers: usize) -> usize {
    if all_answers <= config.retention_pool_bytes() / 2 { config.quota_bytes() } else { 0 }
}

fn is_nothing(retained: &Retained) -> bool {
    retained.all == Weights::default() && retained.players.is_empty()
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
        if !is_nothing(&new) {
            self.actors.insert(id, new);
        }
    }

    /// The holds that are due for these players, and for all.
    fn holds<'a>(
        &'a self,
        config: &'a Config,
        players: impl Iterator<Item = &'a SubjectId> + 'a,
    ) -> impl Iterator<Item = Hold> + 'a {
        let own = players.flat_map(|player| {
            let Weights { answers, pushes, .. } = self.players[player];
            let asks = (answers > quota(config, self.all.answers)).then_some(Hold::AsksOf(*player));
            [asks, (answers + pushes > config.quota_bytes()).then_some(Hold::ChannelsOf(*player))]
        });
        let is_full = self.all.answers > config.retention_pool_bytes();
        let is_far_behind = self.all.arrears > config.retention_pool_bytes() / 2;
        own.flatten()
            .chain(is_full.then_some(Hold::AllAsks))
            .chain(is_far_behind.then_some(Hold::Arrears))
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
        left.all.arrears = left.all.arrears.min(left.all.pushes);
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
        setup: &Setup,
        shards: &Shards,
        (id, report): (ActorId, &mut Report),
    ) -> Vec<Hold> {
        let retention = &mut self.retention;
        if !report.held_by.is_empty() {
            retention.waiting.entry(id).or_default().extend(report.held_by.drain(..));
        }
        if !report.retained.take().is_some_and(|it| retention.count(id, it)) {
            return Vec::new();
        }
        let (holds, has_orders) = retention.node.change(|ledger| {
            let counted = retention.node.counted.load(Relaxed) + report.answered;
            retention.node.counted.store(counted.min(setup.retention.answered()), Relaxed);
            while let Some((slow, order)) = ledger.next_to_shed(config, id) {
                ledger.orders.insert(slow, order);
            }
            let players = ledger.actors.get(&id).into_iter().flat_map(|it| &it.players);
            (ledger.holds(config, players.map(|it| &it.0)).collect(), !ledger.orders.is_empty())
        });
        if has_orders && self.pass_orders_on(shards) {
            self.retention.alert_other_hosts();
        }
        holds
    }

    /// Has this host's actors shed what they must. Returns whether orders are left for other hosts.
    fn pass_orders_on(&mut self, shards: &Shards) -> bool {
        let Retention { node, own, .. } = &self.retention;
        let (orders, are_left) = node.change(|Ledger { orders, .. }| {
            let own = Vec::from_iter(orders.extract_if(.., |id, _| own.contains_key(id)));
            (own, !orders.is_empty())
        });
        for (slow, order) in orders {
            self.get_mut(slow).into_iter().for_each(|slot| slot.chores.shed = Some(order));
            self.make_urgent(slow);
            self.look_ahead(shards, slow);
        }
        are_left
    }

    /// If another host has raised an alert, takes its orders, and returns the holds that are due.
    pub(in crate::host) fn follow_other_hosts(
        &mut self,
        config: &Config,
        shards: &Shards,
    ) -> Vec<Hold> {
        let alerts = self.retention.node.alerts.load(Relaxed);
        if std::mem::replace(&mut self.retention.alerts_seen, alerts) == alerts {
            return Vec::new();
        }
        self.pass_orders_on(shards);
        self.retention.node.change(|ledger| ledger.holds(config, ledger.players.keys()).collect())
    }

    /// Returns the holds that are still due, and has those called back who have waited for another.
    pub(in crate::host) fn review_holds(
        &mut self,
        config: &Config,
        setup: &Setup,
        shards: &Shards,
    ) -> FxHashSet<Hold> {
        let Retention { node, waiting, answered_at_tick, .. } = &mut self.retention;
        let answered = std::mem::replace(answered_at_tick, setup.retention.answered());
        let holds = node.change(|ledger| {
            node.counted.fetch_max(answered, Relaxed);
            FxHashSet::from_iter(ledger.holds(config, ledger.players.keys()))
        });
        let freed = waiting.extract_if(.., |_, own| !own.is_subset(&holds));
        for (id, _) in Vec::from_iter(freed) {
            self.get_mut(id).into_iter().for_each(|slot| slot.chores.call_back = true);
            self.look_ahead(shards, id);
        }
        holds
    }
}
