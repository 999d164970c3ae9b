//! The driver on a store whose watch misbehaves, as etcd's does too rarely to wait for.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use decant_core::api::directory::DirectoryEvent;
use tokio::time::sleep;

use super::*;
use crate::{
    lineage::Lineage,
    store::{Change, Committed, Head, Snapshot, Watch, Write},
};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Skips(u64),
    FallsSilentAfter(u64),
    Repeats,
    /// The first watch gives one transaction for every two that the store applies.
    Lags,
    /// No watch can be opened.
    Refuses,
    IsFullAfter(u64),
}

/// Transaction `n` sets the key `n`. Only the test adds transactions.
#[derive(Clone)]
struct Faulty {
    fault: Fault,
    count: Arc<Mutex<u64>>,
    watches: Arc<Mutex<u32>>,
    /// The next read of all keys is of this count, however old.
    stale_read: Arc<Mutex<Option<u64>>>,
}

impl Faulty {
    fn new(fault: Fault) -> Self {
        let (count, watches, stale_read) = Default::default();
        Self { fault, count, watches, stale_read }
    }

    fn at(count: u64) -> Snapshot {
        let lineage =
            Lineage { cluster: 1, store: 0, ends: Vec::new(), closed: None, backup_count: None };
        let head = Head { store: 0, count, lineage: Some(lineage.encode()) };
        let entries = (1..=count).map(|n| (n.to_string(), String::new())).collect();
        Snapshot { head, revision: count, entries }
    }
}

impl Store for Faulty {
    type Watch = (Self, u64);

    async fn head(&self, _: Option<&Mark>) -> Result<Head, Error> {
        Ok(Self::at(*lock(&self.count)).head)
    }

    async fn alarm(&self) -> Result<Option<String>, Error> {
        Ok((self.fault == Fault::IsFullAfter(*lock(&self.count))).then(|| "it is full".into()))
    }

    async fn snapshot(&self) -> Result<Snapshot, Error> {
        Ok(Self::at(lock(&self.stale_read).take().unwrap_or(*lock(&self.count))))
    }

    async fn commit(&self, _: &Write) -> Result<Committed, Error> {
        unreachable!("nothing here calls for a write")
    }

    async fn watch(&self, revision: u64) -> Result<Self::Watch, Error> {
        *lock(&self.watches) += 1;
        if self.fault == Fault::Refuses {
            return Err(Error::Unreachable("it has too many streams".into()));
        }
        Ok((self.clone(), revision))
    }
}

impl Watch for (Faulty, u64) {
    async fn next(&mut self) -> Result<Vec<Change>, Error> {
        let (store, sent) = self;
        while *sent == *lock(&store.count) || store.fault == Fault::FallsSilentAfter(*sent) {
            sleep(Duration::from_millis(1)).await;
        }
        if store.fault == Fault::Lags && *lock(&store.watches) == 1 {
            sleep(Duration::from_millis(200)).await;
        }
        *sent += 1;
        let first = if store.fault == Fault::Repeats { 1 } else { *sent };
        let counts = (first..=*sent).filter(|count| store.fault != Fault::Skips(*count));
        let write = |count: u64| vec![(count.to_string(), Some(String::new()))];
        Ok(counts.map(|count| Change { count, revision: count, write: write(count) }).collect())
    }
}

/// Adds five transactions, and returns after how many of them each event left the node.
async fn follow_five(fault: Fault) -> Vec<usize> {
    let store = Faulty::new(fault);
    let (steps, seen) = std::sync::mpsc::channel();
    let mut keys = BTreeMap::new();
    let on_event = move |event| {
        match event {
            DirectoryEvent::Snapshot(_, all) => keys = all.into_iter().collect(),
            DirectoryEvent::Changed(some) => crate::store::apply(&mut keys, &some.entries),
            _ => return,
        }
        let whole = keys == Faulty::at(keys.len() as u64).entries;
        steps.send(if whole { keys.len() } else { usize::MAX }).unwrap();
    };
    let _directory = Directory::on(store.clone(), None, true, on_event);
    for count in 1..=5 {
        sleep(Duration::from_millis(10)).await;
        *lock(&store.count) = count;
        *lock(&store.stale_read) = Some(1);
    }
    sleep(Duration::from_secs(5)).await;
    seen.try_iter().collect()
}

#[tokio::test(start_paused = true)]
async fn a_skipped_change_is_made_up_for_and_a_stale_snapshot_is_not_delivered() {
    assert_eq!(follow_five(Fault::Skips(3)).await, [0, 1, 2, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_skipped_change_is_noticed_though_no_other_follows_it() {
    assert_eq!(follow_five(Fault::Skips(5)).await, [0, 1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_falls_silent_is_given_up() {
    assert_eq!(follow_five(Fault::FallsSilentAfter(2)).await, [0, 1, 2, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_change_is_delivered_once() {
    assert_eq!(follow_five(Fault::Repeats).await, [0, 1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_falls_ever_further_behind_is_given_up_though_it_is_never_silent() {
    let store = Faulty::new(Fault::Lags);
    let directory = Directory::on(store.clone(), None, true, |_| {});
    for count in 1..=200 {
        sleep(Duration::from_millis(100)).await;
        let behind = count - 1 - directory.entries("").len() as u64;
        assert!(behind < 15, "the node lacks {behind} transactions");
        assert_eq!(directory.problem(), None);
        *lock(&store.count) = count;
    }
    assert_eq!(*lock(&store.watches), 2);
}

#[tokio::test(start_paused = true)]
async fn a_node_without_a_watch_notices_a_full_store_within_three_seconds() {
    let store = Faulty::new(Fault::IsFullAfter(1));
    let directory = Directory::on(store.clone(), None, true, |_| {});
    directory.watch(None);
    sleep(Duration::from_millis(100)).await;
    assert_eq!(directory.problem(), None);
    *lock(&store.count) = 1;
    sleep(Duration::from_secs(3)).await;
    assert_eq!(directory.problem().as_deref(), Some("it is full"));
}

#[tokio::test(start_paused = true)]
async fn a_view_that_lags_is_named_until_it_has_caught_up() {
    let store = Faulty::new(Fault::FallsSilentAfter(0));
    let directory = Directory::on(store.clone(), None, true, |_| {});
    sleep(Duration::from_secs(1)).await;
    *lock(&store.count) = 1;
    for step in 0..1500 {
        *lock(&store.stale_read) = Some(0);
        sleep(Duration::from_millis(10)).await;
        assert!(step > 990 || directory.problem().is_none(), "{:?}", directory.problem());
    }
    assert!(directory.problem().is_some_and(|it| it.contains("ten seconds behind")));
    assert!(!directory.memory().reachable);

    sleep(Duration::from_secs(2)).await;
    assert_eq!(directory.problem(), None);
    assert!(directory.memory().reachable);
}

#[tokio::test(start_paused = true)]
async fn a_node_follows_a_store_that_answers_reads_and_refuses_every_watch() {
    let store = Faulty::new(Fault::Refuses);
    let directory = Directory::on(store.clone(), None, true, |_| {});
    for count in 1..=60 {
        sleep(Duration::from_secs(1)).await;
        let behind = count - 1 - directory.entries("").len() as u64;
        assert!(behind < 8, "the node lacks {behind} transactions");
        assert_eq!(directory.problem(), None);
        *lock(&store.count) = count;
    }
}
