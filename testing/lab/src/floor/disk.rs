//! A bare server's disk: a real store, which gets the batches of a beat in one write.

use std::{
    collections::VecDeque,
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Result, bail};
use decant_core::{
    api::disk::{DiskEvent, DiskRequest},
    ids::{Index, NodeId, SegmentId},
};
use decant_log_files::Store;
use mio::{Registry, Token, Waker};

use crate::clock::{self, NEVER, Time};

/// A disk has its own server's log, and those of two others.
const LOGS: usize = 3;

/// `W` names a batch's writer.
pub(super) struct Disk<W> {
    store: Store,
    events: mpsc::Receiver<DiskEvent>,
    /// How long a batch waits for the others of its beat.
    patience: Duration,
    unwritten: Vec<u8>,
    pub(super) write_by: Time,
    written: Index,
    /// The writer of each batch that isn't synced, after the write that has it.
    unsynced: VecDeque<(Index, W)>,
}

impl<W> Disk<W> {
    /// A sync wakes the poll with this token.
    pub(super) fn open(
        folder: &Path,
        beat: Duration,
        registry: &Registry,
        token: Token,
    ) -> Result<Self> {
        let (waker, (sender, events)) = (Arc::new(Waker::new(registry, token)?), mpsc::channel());
        let (store, ..) = Store::open(folder, Duration::MAX, move |event| {
            let _ = (sender.send(event), waker.wake());
        })?;
        let (unwritten, unsynced, patience) = (Vec::new(), VecDeque::new(), beat / 4);
        Ok(Self {
            store,
            events,
            patience,
            unwritten,
            write_by: NEVER,
            written: Index(0),
            unsynced,
        })
    }

    pub(super) fn add(&mut self, batch: &[u8], writer: W) {
        self.unwritten.extend((batch.len() as u32).to_le_bytes());
        self.unwritten.extend_from_slice(batch);
        self.unsynced.push_back((self.written.next(), writer));
        self.write_by = self.write_by.min(clock::now() + self.patience);
    }

    pub(super) fn write_if_due(&mut self) {
        let waiting = self.unsynced.iter().filter(|(index, _)| *index > self.written).count();
        if waiting >= LOGS || self.write_by <= clock::now() {
            (self.written, self.write_by) = (self.written.next(), NEVER);
            let segment = SegmentId { writer: NodeId(1), number: 1 };
            let batch = std::mem::take(&mut self.unwritten).into();
            self.store.submit(vec![DiskRequest::Append { segment, index: self.written, batch }]);
        }
    }

    /// The writer of each batch that was synced since the last call.
    pub(super) fn take_synced(&mut self) -> Result<impl Iterator<Item = W>> {
        let mut synced = Index(0);
        for event in self.events.try_iter() {
            match event {
                DiskEvent::Synced(ends) => synced = ends[0].1,
                other => bail!("the store said {other:?}"),
            }
        }
        let count = self.unsynced.partition_point(|(index, _)| *index <= synced);
        Ok(self.unsynced.drain(..count).map(|(_, writer)| writer))
    }
}
