//! A stand-in for a node: it keeps what the directory tells it.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    time::Duration,
};

use decant_core::api::directory::{DirectoryEvent, Entry, Outcome, Refresh, Txn, TxnId, Update};
use decant_directory::{Backend, Directory, Options};
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

/// Generous, because these tests assert behaviour, on machines that may be busy.
const PATIENCE: Duration = Duration::from_secs(60);

pub(crate) struct Node {
    pub(crate) directory: Directory,
    pub(crate) keys: BTreeMap<String, String>,
    pub(crate) reachable: bool,
    pub(crate) snapshots: usize,
    /// The keys after each event that changed them.
    pub(crate) history: Vec<BTreeMap<String, String>>,
    /// What it could pass on as a relay, and the highest count that it was told it lacks.
    pub(crate) updates: Vec<Update>,
    pub(crate) reached: u64,
    pub(crate) refreshed: Refresh,
    outcomes: HashMap<TxnId, Outcome>,
    submitted: u64,
    events: mpsc::UnboundedReceiver<DirectoryEvent>,
}

pub(crate) fn is(key: &str, value: impl ToString) -> Entry {
    (key.into(), Some(value.to_string()))
}

pub(crate) fn absent(key: &str) -> Entry {
    (key.into(), None)
}

impl Node {
    pub(crate) fn start(backend: Backend, folder: Option<&Path>) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let options = Options { backend, data_folder: folder.map(Into::into), may_found: true };
        Self {
            directory: Directory::start(options, move |event| drop(sender.send(event))).unwrap(),
            keys: BTreeMap::new(),
            reachable: false,
            snapshots: 0,
            history: Vec::new(),
            updates: Vec::new(),
            reached: 0,
            refreshed: Refresh::default(),
            outcomes: HashMap::new(),
            submitted: 0,
            events,
        }
    }

    pub(crate) async fn join(backend: Backend, folder: Option<&Path>) -> Self {
        let mut node = Self::start(backend, folder);
        node.until("the directory answers", |node| node.reachable).await;
        assert!(node.snapshots > 0, "it was called reachable before the first snapshot");
        node
    }

    pub(crate) async fn until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let started = Instant::now();
        loop {
            while let Ok(event) = self.events.try_recv() {
                self.note(event);
            }
            if holds(self) {
                return;
            }
            let problem = self.directory.problem();
            assert!(started.elapsed() < PATIENCE, "waited in vain until {what}: {problem:?}");
            if let Ok(Some(event)) = timeout(Duration::from_millis(20), self.events.recv()).await {
                self.note(event);
            }
        }
    }

    pub(crate) async fn sees(&mut self, (key, value): Entry) {
        let what = format!("{key} is {value:?}");
        self.until(&what, |node| node.keys.get(&key) == value.as_ref()).await;
    }

    pub(crate) async fn complains(&mut self, words: &str) {
        let says = |node: &Self| node.directory.problem().is_some_and(|why| why.contains(words));
        self.until(words, |node| !node.reachable && says(node)).await;
    }

    pub(crate) async fn attempt(&mut self, expect: &[Entry], write: &[Entry]) -> Outcome {
        self.submitted += 1;
        let id = TxnId(self.submitted);
        self.directory.submit(id, Txn { expect: expect.to_vec(), write: write.to_vec() });
        self.until("the outcome comes", |node| node.outcomes.contains_key(&id)).await;
        self.outcomes[&id].clone()
    }

    /// Tries until the outcome is known. Only for a transaction that may be applied twice.
    pub(crate) async fn settle(&mut self, expect: &[Entry], write: &[Entry]) -> Outcome {
        let started = Instant::now();
        loop {
            match self.attempt(expect, write).await {
                Outcome::Unknown => assert!(started.elapsed() < PATIENCE, "no outcome was known"),
                known => return known,
            }
        }
    }

    /// Moves a key from one value to the next, so that a late repeat can do no harm.
    pub(crate) async fn swap(&mut self, from: Entry, to: Entry) {
        let (from, to) = ([from], [to]);
        match self.settle(&from, &to).await {
            Outcome::Lost(values) => assert_eq!(values, to, "an earlier attempt must have won"),
            outcome => assert_eq!(outcome, Outcome::Won),
        }
    }

    fn note(&mut self, event: DirectoryEvent) {
        match event {
            DirectoryEvent::Snapshot(_, keys) => {
                self.snapshots += 1;
                self.keys = keys.into_iter().collect();
                self.history.push(self.keys.clone());
            }
            DirectoryEvent::Updated(_) => {}
            DirectoryEvent::Reached(count) => self.reached = count,
            DirectoryEvent::Refreshed(request) => self.refreshed = request,
            DirectoryEvent::Changed(update) => {
                self.updates.push(update.clone());
                for (key, value) in update.entries.iter().cloned() {
                    match value {
                        Some(value) => self.keys.insert(key, value),
                        None => self.keys.remove(&key),
                    };
                }
                self.history.push(self.keys.clone());
            }
            DirectoryEvent::Reachable(now) => {
                assert_ne!(std::mem::replace(&mut self.reachable, now), now, "said twice");
            }
            DirectoryEvent::Outcome(id, outcome) => {
                assert_eq!(self.outcomes.insert(id, outcome), None, "a second outcome");
            }
        }
    }

    pub(crate) fn assert_never_went_back(&self, key: &str) {
        let values =
            self.history.iter().map(|keys| keys.get(key).map(|v| v.parse::<u64>().unwrap()));
        let values: Vec<_> = values.collect();
        assert!(values.is_sorted(), "{key} went back: {values:?}");
    }
}
