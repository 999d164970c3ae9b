//! A directory, a disk and an object store that are in memory, answer at once and never fail.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant_core::api::directory::{DirectoryEvent, Entry, Outcome, Position, Txn, Update};
use decant_core::api::disk::{DiskEvent, DiskRequest, Inventory};
use decant_core::api::objects::{ObjectError, ObjectReply, ObjectRequest};
use decant_core::ids::{Index, SegmentId};

/// What stands for etcd.
#[derive(Default)]
pub(crate) struct Directory(BTreeMap<String, String>, Position);

impl Directory {
    /// All keys.
    pub(crate) fn snapshot(&self) -> DirectoryEvent {
        DirectoryEvent::Snapshot(self.1, self.0.clone().into_iter().collect())
    }

    /// What tells of the last transaction that won, whose writes these are.
    pub(crate) fn last_change(&self, write: &[Entry]) -> DirectoryEvent {
        DirectoryEvent::Changed(Update::merged(self.1.count - 1, self.1, write.to_vec()))
    }

    /// If it wins, every node must then be told of its writes.
    pub(crate) fn transact(&mut self, Txn { expect, write }: &Txn) -> Outcome {
        let current = |(key, _): &Entry| (key.clone(), self.0.get(key).cloned());
        if expect.iter().any(|entry| current(entry) != *entry) {
            return Outcome::Lost(expect.iter().chain(write).map(current).collect());
        }
        for (key, value) in write.iter().cloned() {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
        self.1.count += 1;
        Outcome::Won
    }
}

/// One node's replicas of logs.
#[derive(Default)]
pub(crate) struct Disk(BTreeMap<(SegmentId, Index), Bytes>);

impl Disk {
    /// What a node finds on it when it starts.
    pub(crate) fn inventory(&self) -> Inventory {
        let last_of_each: BTreeMap<_, _> = self.0.keys().copied().collect();
        Inventory { segments: last_of_each.into_iter().collect(), ..Inventory::default() }
    }

    /// Does what is asked, and returns what the node is told of it.
    pub(crate) fn serve(&mut self, request: DiskRequest) -> Option<DiskEvent> {
        match request {
            DiskRequest::Append { segment, index, batch } => {
                self.0.insert((segment, index), batch);
                Some(DiskEvent::Synced(vec![(segment, index)]))
            }
            DiskRequest::Read { id, segment, from, .. } => {
                let run = (from.0..=u64::MAX).map_while(|at| self.0.get(&(segment, Index(at))));
                Some(DiskEvent::Page(id, run.take(200).cloned().collect()))
            }
            DiskRequest::Trim { .. } | DiskRequest::Witness { .. } => None,
            DiskRequest::Forget(gone) => {
                self.0.retain(|(segment, _), _| *segment != gone);
                None
            }
        }
    }
}

/// What stands for a bucket.
#[derive(Default)]
pub(crate) struct Objects(BTreeMap<String, Bytes>);

impl Objects {
    /// Does what is asked.
    pub(crate) fn serve(&mut self, request: ObjectRequest) -> Result<ObjectReply, ObjectError> {
        Ok(match request {
            ObjectRequest::Put { key, parts } => {
                self.0.insert(key, parts.concat().into());
                ObjectReply::Stored
            }
            ObjectRequest::Get { key, range } => {
                let object = self.0.get(&key).ok_or(ObjectError::Missing)?;
                let within = |offset: u64| offset.min(object.len() as u64) as usize;
                let range = range.unwrap_or(0..u64::MAX);
                ObjectReply::Data(object.slice(within(range.start)..within(range.end)))
            }
            ObjectRequest::List { prefix } => {
                let found = self.0.iter().filter(|(key, _)| key.starts_with(&prefix));
                ObjectReply::Listed(found.map(|(key, it)| (key.clone(), it.len() as u64)).collect())
            }
            ObjectRequest::Delete { keys } => {
                keys.iter().for_each(|key| drop(self.0.remove(key)));
                ObjectReply::Deleted
            }
        })
    }
}
