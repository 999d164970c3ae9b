//! The directory: always consistent, but often away, late or silent.

use std::collections::BTreeMap;
use std::ops::Range;

use decant_core::api::directory::{
    DirectoryEvent, Entry, Outcome, Position, QUARANTINE, SHARD, Txn, TxnId, Update,
};
use decant_core::driver::Event;
use decant_core::ids::{self, NodeId};
use rustc_hash::FxHashSet;

use super::{Happening, Host, World};
use crate::agenda::{Micros, SECOND};
use crate::check::{Verdict, ensure};

const TIMEOUT: Micros = SECOND;

#[derive(Default)]
pub(crate) struct Directory {
    pub(crate) keys: BTreeMap<String, String>,
    /// The writes of every transaction that won.
    changes: Vec<Vec<Entry>>,
    written: FxHashSet<Entry>,
    /// Transactions that land only when the cluster has long forgotten them.
    limbo: Vec<Txn>,
    /// Until when answers are lost and transactions are late, now and then.
    pub(crate) flaky_until: Micros,
    /// In a story, the machine whose every transaction goes to limbo.
    pub(crate) delays_writes_of: Option<Host>,
    /// In a story, whether the founder is cut off between its write and the answer.
    pub(crate) cuts_the_founder: bool,
    /// In a story, the one machine whose transactions don't take this much longer.
    pub(crate) slow_for_all_but: Option<(Host, Micros)>,
}

impl Directory {
    pub(crate) fn quarantines(&self) -> impl Iterator<Item = (String, String)> {
        self.keys.clone().into_iter().filter(|(key, _)| key.starts_with(QUARANTINE))
    }

    pub(crate) fn count(&self) -> usize {
        self.changes.len()
    }

    pub(super) fn snapshot(&self) -> DirectoryEvent {
        DirectoryEvent::Snapshot(position(self.count()), self.keys.clone().into_iter().collect())
    }

    /// The update that these changes make, and how many events a watch has for them.
    pub(super) fn update(&self, changes: Range<usize>) -> (Update, usize) {
        let writes = self.changes[changes.clone()].concat();
        let events = writes.len();
        (Update::merged(changes.start as u64, position(changes.end), writes), events)
    }

    /// Keeps only so many changes, as a recovery does that lacks the one node which knew of more.
    #[cfg(test)]
    pub(crate) fn go_back_to(&mut self, count: usize) {
        self.changes.drain(count..).flatten().for_each(|entry| _ = self.written.remove(&entry));
        let last = BTreeMap::from_iter(self.changes.concat());
        self.keys = last.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
    }

    /// Lets an operator put this value back.
    #[cfg(test)]
    pub(crate) fn allow_again(&mut self, entry: Entry) {
        self.written.remove(&entry);
    }

    #[cfg(test)]
    pub(crate) fn has_quarantine_in_limbo(&self) -> bool {
        self.limbo.iter().flat_map(|txn| &txn.write).any(|(key, _)| key.starts_with(QUARANTINE))
    }

    /// An earlier write could make one of a quarantine lose, if the two are in one transaction.
    #[cfg(test)]
    pub(crate) fn keep_only_quarantines_in_limbo(&mut self) {
        self.limbo.retain(|txn| txn.write.iter().any(|(key, _)| key.starts_with(QUARANTINE)));
    }

    /// Whether the node was a live member once, and is so no longer.
    pub(crate) fn has_deposed(&self, node: NodeId) -> bool {
        let id = node.to_string();
        let names_it = |value: &Option<String>| value.as_ref().is_some_and(|it| it.contains(&id));
        self.has_given_up(node)
            && self.written.iter().any(|(key, value)| key.starts_with("live/") && names_it(value))
    }

    /// Whether the node is no longer a live member.
    pub(crate) fn has_given_up(&self, node: NodeId) -> bool {
        let node = node.to_string();
        !self.keys.iter().any(|(key, value)| key.starts_with("live/") && value.contains(&node))
    }
}

fn position(count: usize) -> Position {
    Position { count: count as u64, ..Position::default() }
}

impl World {
    pub(super) fn directory_delay(&mut self) -> Micros {
        self.rng.u64(1..=self.plan.directory_latency)
    }

    pub(super) fn reaches_directory(&self, host: Host) -> bool {
        let machine = &self.machines[host];
        // One that has been given up must start again, like any machine that the runbook asks for.
        let is_member =
            || self.node_on(host).is_some_and(|node| !self.directory.has_given_up(node));
        machine.no_directory_until <= self.now()
            && !(machine.handicap.lacks_directory && is_member())
    }

    fn is_flaky(&mut self) -> bool {
        self.directory.flaky_until > self.now() && self.rng.u8(..3) == 0
    }

    pub(super) fn submit(&mut self, node: NodeId, id: TxnId, txn: Txn) -> Verdict {
        let mut written: Vec<_> = txn.write.iter().map(|(key, _)| key).collect();
        written.sort_unstable();
        written.dedup();
        let fits = txn.expect.len() <= 100 && written.len() <= 100;
        ensure!(fits && written.len() == txn.write.len(), Contract, "etcd would refuse {txn:?}");
        self.totals.directory_writes += 1;
        let slow = self.directory.slow_for_all_but.filter(|(host, _)| *host != self.hosts[&node]);
        let delay = self.directory_delay() + slow.map_or(0, |(_, delay)| delay);
        let is_delayed = self.directory.delays_writes_of == Some(self.hosts[&node]);
        if self.reaches_directory(self.hosts[&node]) && !self.is_flaky() && !is_delayed {
            self.agenda.after(delay, Happening::Land(Some((node, id)), txn));
            return Ok(());
        }
        if is_delayed || self.rng.u8(..4) == 0 {
            self.directory.limbo.push(txn);
        } else if self.rng.bool() {
            let late = self.rng.u64(..6 * SECOND) >> self.rng.u8(..6);
            self.agenda.after(late, Happening::Land(None, txn));
        }
        self.answer(node, id, Outcome::Unknown);
        Ok(())
    }

    pub(crate) fn empty_limbo(&mut self) -> Verdict {
        std::mem::take(&mut self.directory.limbo)
            .into_iter()
            .try_for_each(|txn| self.land(None, txn))
    }

    fn answer(&mut self, node: NodeId, id: TxnId, outcome: Outcome) {
        let timed_out = outcome == Outcome::Unknown && self.rng.u8(..4) > 0;
        let delay = if timed_out { TIMEOUT } else { self.directory_delay() };
        let event = Event::Directory(DirectoryEvent::Outcome(id, outcome));
        self.agenda.after(delay, Happening::Post(node, event));
    }

    pub(crate) fn land(&mut self, asker: Option<(NodeId, TxnId)>, txn: Txn) -> Verdict {
        let is_founding = txn.write.iter().any(|(key, _)| key == "founded");
        if let Some((node, _)) = asker.filter(|_| is_founding)
            && std::mem::take(&mut self.directory.cuts_the_founder)
        {
            self.cut_directory(self.hosts[&node], u64::MAX);
        }
        let keys = &mut self.directory.keys;
        let outcome = if txn.expect.iter().all(|(key, value)| keys.get(key) == value.as_ref()) {
            for entry @ (key, value) in &txn.write {
                // The protocol repeats transactions freely, which is only safe because of this.
                let changes = value.is_some() && keys.get(key) != value.as_ref();
                let is_new = !changes || self.directory.written.insert(entry.clone());
                ensure!(is_new, Contract, "a value came back to the directory: {entry:?}");
                match value {
                    Some(value) => keys.insert(key.clone(), value.clone()),
                    None => keys.remove(key),
                };
            }
            self.note(|| format!("directory: {:?}", txn.write).replace("\\\"", ""));
            if txn.write.iter().any(|(key, _)| key.starts_with("live/")) {
                self.note_deposed_nodes();
            }
            self.check_builds()?;
            self.check_groups(&txn)?;
            if !txn.write.is_empty() {
                self.directory.changes.push(txn.write);
                (0..self.machines.len()).for_each(|host| self.stir_watch(host));
            }
            Outcome::Won
        } else {
            let named = txn.expect.iter().chain(&txn.write).map(|(key, _)| key);
            let found: BTreeMap<_, _> =
                named.map(|key| (key.clone(), keys.get(key).cloned())).collect();
            Outcome::Lost(found.into_iter().collect())
        };
        let Some((node, id)) = asker else { return Ok(()) };
        self.ambush(self.hosts[&node], None)?;
        let heard = self.reaches_directory(self.hosts[&node]) && !self.is_flaky();
        self.answer(node, id, if heard { outcome } else { Outcome::Unknown });
        Ok(())
    }

    /// No shard that a node has cut begins within a group, so each group has one owner.
    fn check_groups(&self, txn: &Txn) -> Verdict {
        let written = txn.write.iter().filter(|(key, value)| {
            value.is_some() && !txn.expect.is_empty() && txn.expect.iter().all(|it| it.0 != *key)
        });
        for first in written.filter_map(|(key, _)| key.strip_prefix(SHARD)?.parse().ok()) {
            ensure!(ids::Range::group(first).first == first, Groups, "a shard begins at {first}");
        }
        Ok(())
    }

    /// A plan that spares the nodes excuses no rewind at all.
    fn note_deposed_nodes(&mut self) {
        let nodes = self.running().into_iter().filter_map(|host| self.node_on(host));
        for node in
            nodes.filter(|node| !self.plan.spares_nodes() && self.directory.has_deposed(*node))
        {
            self.history().excuses.note_failure(node);
        }
    }
}
