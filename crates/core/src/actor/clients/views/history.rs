//! The versions of views that clients may have, kept as the bytes that were sent.
//!
//! A *chain* is a whole view and the patches after it, which all clients of a group share. A client's
//! *trail* is the stretches of chains that it was sent since its last confirmed version.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

use crate::api::config::Config;
use crate::api::tuning::mail::OVERHEAD_BYTES;
use crate::api::tuning::views::{
    HISTORY_BYTES, HISTORY_PARTS, LEAST_CHAIN_BYTES, LONGEST_CHAIN, LONGEST_TRAIL,
};
use crate::mail::views::Version;

/// The memory for the records of a node's actors.
#[derive(Default)]
pub(crate) struct HistoryPool {
    used: AtomicUsize,
    size: usize,
}

/// One actor's part of that.
pub(super) struct Account {
    used: AtomicUsize,
    pool: Arc<HistoryPool>,
}

/// One version: a whole view, or a patch to the record before it.
pub(super) struct Record {
    pub(super) version: Version,
    pub(super) body: Bytes,
    before: Option<Arc<Record>>,
    /// How many records come before it, and the weight of the first and of all up to this one.
    pub(super) place: u32,
    whole_bytes: usize,
    pub(super) chain_bytes: usize,
    account: Arc<Account>,
}

/// The records of a chain from the place `first` up to `last`.
pub(super) struct Stretch {
    pub(super) first: u32,
    pub(super) last: Arc<Record>,
}

#[derive(Default)]
pub(super) struct Trail {
    /// Each patch changes it, so it is kept where that costs no further miss of the cache.
    newest: Option<Stretch>,
    /// The oldest comes last.
    older: VecDeque<Stretch>,
}

impl HistoryPool {
    pub(crate) fn new(config: &Config) -> Arc<Self> {
        let size = config.memory_bytes as usize / HISTORY_PARTS;
        Arc::new(Self { used: AtomicUsize::new(0), size })
    }
}

impl Account {
    pub(super) fn new(pool: &Arc<HistoryPool>) -> Arc<Self> {
        Arc::new(Self { used: AtomicUsize::new(0), pool: pool.clone() })
    }

    pub(super) fn has_room(&self) -> bool {
        self.used.load(Relaxed) < HISTORY_BYTES && self.pool.used.load(Relaxed) < self.pool.size
    }

    /// Keeps a version, if there is room.
    pub(super) fn record(
        self: &Arc<Self>,
        before: Option<Arc<Record>>,
        (version, body): (Version, Bytes),
    ) -> Option<Arc<Record>> {
        let (bytes, account) = (weight(&body), self.has_room().then(|| self.clone())?);
        [&self.used, &self.pool.used].iter().for_each(|it| _ = it.fetch_add(bytes, Relaxed));
        let (place, whole_bytes, chain_bytes) = match &before {
            Some(before) => (before.place + 1, before.whole_bytes, before.chain_bytes + bytes),
            None => (0, bytes, bytes),
        };
        Some(Arc::new(Record { version, body, before, place, whole_bytes, chain_bytes, account }))
    }
}

fn weight(body: &Bytes) -> usize {
    OVERHEAD_BYTES + body.len()
}

impl Drop for Record {
    fn drop(&mut self) {
        let Account { used, pool } = &*self.account;
        [used, &pool.used].iter().for_each(|it| _ = it.fetch_sub(weight(&self.body), Relaxed));
    }
}

impl Record {
    /// Whether its chain takes another patch. To write a whole view costs no more than those did.
    pub(super) fn may_be_followed(&self) -> bool {
        self.place < LONGEST_CHAIN
            && self.chain_bytes - self.whole_bytes < self.whole_bytes.max(LEAST_CHAIN_BYTES)
    }

    /// This record and all before it, the newest first.
    pub(super) fn backwards(self: &Arc<Self>) -> impl Iterator<Item = &Arc<Self>> {
        std::iter::successors(Some(self), |it| it.before.as_ref())
    }
}

impl Stretch {
    /// Earlier versions of the chain aren't found, since a patch from one would name keys that this
    /// client was never shown.
    fn find(&self, version: Version) -> Option<&Arc<Record>> {
        let mut sent = self.last.backwards().take_while(|it| it.place >= self.first);
        sent.find(|it| it.version == version)
    }
}

impl Trail {
    pub(super) fn push(&mut self, record: &Arc<Record>) {
        match (&mut self.newest, &record.before) {
            (Some(Stretch { last, .. }), Some(before)) if Arc::ptr_eq(last, before) => {
                *last = record.clone();
            }
            (Some(Stretch { last, .. }), _) if Arc::ptr_eq(last, record) => {}
            (newest, _) => {
                let before = newest.replace(Stretch { first: record.place, last: record.clone() });
                before.into_iter().for_each(|it| self.older.push_front(it));
                self.older.truncate(LONGEST_TRAIL - 1);
            }
        }
    }

    /// Adds a stretch that is older than all that it has.
    pub(super) fn add_older(&mut self, stretch: Stretch) {
        self.older.push_back(stretch);
    }

    /// The newest comes first.
    pub(super) fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        self.newest.iter().chain(&self.older)
    }

    pub(super) fn find(&self, version: Version) -> Option<&Arc<Record>> {
        self.stretches().find_map(|stretch| stretch.find(version))
    }

    /// Forgets the stretches before the oldest with this version, if there is one.
    pub(super) fn forget_before(&mut self, version: Version) {
        let has_it = |stretch: &Stretch| stretch.find(version).is_some();
        match self.older.iter().rposition(has_it) {
            Some(oldest) => self.older.truncate(oldest + 1),
            None if self.newest.as_ref().is_some_and(has_it) => self.older.clear(),
            None => {}
        }
    }
}
