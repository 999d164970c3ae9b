//! The tasks that turn a store into the protocol's events.

mod commit;
mod deliver;
mod follow;
mod probe;
mod save;
#[cfg(test)]
mod tests;

use std::{
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use decant_core::api::directory::{
    DirectoryEvent, DirectoryUpdate, LAST_LIFT, Outcome, Refresh, Txn, TxnId, Update,
};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::{
    Backend, Error, Memory, Options, Watermark,
    embedded::Embedded,
    etcd::Etcd,
    lineage::{Lineage, Mark},
    store::Store,
};

/// A node whose view is behind for this long has lost its watch or its relay.
const CATCH_UP_TIME: Duration = Duration::from_secs(2);

/// A node's handle on the directory. Any thread may use it. Dropping the last clone stops it.
#[derive(Clone)]
pub struct Directory {
    txns: mpsc::UnboundedSender<(Txn, Asker)>,
    shared: Arc<Shared>,
    prefix: Option<String>,
}

impl Directory {
    /// Starts to follow the directory, on the current tokio runtime. `on_event` must not block.
    ///
    /// The first `Reachable(true)` comes after the first snapshot.
    pub fn start(
        Options { backend, data_folder, may_found }: Options,
        on_event: impl FnMut(DirectoryEvent) + Send + 'static,
    ) -> Result<Self, Error> {
        Ok(match backend {
            Backend::Etcd(etcd) => Self {
                prefix: Some(etcd.prefix.clone()),
                ..Self::on(Etcd::new(&etcd)?, data_folder, may_found, on_event)
            },
            Backend::Embedded(at) => Self::on(Embedded::new(at), data_folder, may_found, on_event),
        })
    }

    fn on(
        store: impl Store,
        data_folder: Option<PathBuf>,
        may_found: bool,
        on_event: impl FnMut(DirectoryEvent) + Send + 'static,
    ) -> Self {
        let memory = data_folder.as_deref().map(Memory::load);
        let shared = Arc::new(Shared {
            memory: Mutex::new(memory.unwrap_or_default()),
            folder: Arc::new(Mutex::new(data_folder)),
            on_event: Mutex::new(Box::new(on_event)),
            trusted: watch::Sender::new(None),
            problem: Mutex::new(Some("the directory has not answered yet".into())),
            failures: Mutex::default(),
            lag: Mutex::default(),
            answering: watch::Sender::new(false),
            probe_now: Notify::new(),
            delivered: Mutex::default(),
            gathering: watch::Sender::new(Some(Duration::ZERO)),
            recovered: Notify::new(),
            outage: Notify::new(),
            may_found,
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(save::run(shared.clone()));
        let (txns, queue) = mpsc::unbounded_channel();
        tokio::spawn(run(store, shared.clone(), queue, tasks));
        Self { txns, shared, prefix: None }
    }

    /// Runs a transaction. Exactly one outcome follows, within 700 ms unless etcd has been slow.
    pub fn submit(&self, id: TxnId, txn: Txn) {
        // This fails only once the runtime is gone, and then nobody waits for the outcome.
        let _ = self.txns.send((txn, Asker::Protocol(id)));
    }

    /// Runs a transaction that is not the protocol's, such as an operator's.
    pub async fn transact(&self, txn: Txn) -> Outcome {
        let (asker, outcome) = oneshot::channel();
        let _ = self.txns.send((txn, Asker::Other(asker)));
        outcome.await.unwrap_or(Outcome::Unknown)
    }

    /// Whether this run has read the directory. Until then it knows no keys, or those on its disk.
    pub fn is_read(&self) -> bool {
        let memory = self.shared.memory();
        memory.first_hand && memory.view.is_some()
    }

    /// Returns true once this node has all that the directory had at the call, and false if that is in doubt.
    pub async fn catch_up(&self) -> bool {
        // No lift writes this value, so the transaction only brings the directory's count.
        let expect = vec![(LAST_LIFT.into(), Some("never".into()))];
        if self.transact(Txn { expect, write: Vec::new() }).await == Outcome::Unknown {
            return false;
        }
        let count = self.shared.memory().mark.as_ref().map(|mark| mark.count);
        let caught_up = async {
            while self.shared.memory().view.as_ref().map(|view| view.count) < count {
                tokio::time::sleep(CATCH_UP_TIME / 200).await;
            }
        };
        tokio::time::timeout(CATCH_UP_TIME, caught_up).await.is_ok()
    }

    /// The value of a key, as of the last event.
    pub fn value(&self, key: &str) -> Option<String> {
        self.shared.memory().view.as_ref()?.entries.get(key).cloned()
    }

    /// The keys that start with `prefix`, as of the last event.
    pub fn entries(&self, prefix: &str) -> Vec<(String, String)> {
        let memory = self.shared.memory();
        let from = memory.view.iter().flat_map(|view| view.entries.range(prefix.to_owned()..));
        let found = from.take_while(|(key, _)| key.starts_with(prefix));
        found.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    /// The cluster's identity, while the directory is reachable. A recovery keeps it.
    pub fn cluster(&self) -> Option<u64> {
        let memory = self.shared.memory();
        memory.mark.as_ref().filter(|_| memory.reachable).map(|mark| mark.lineage.cluster)
    }

    /// Erases what is noted on the disk, and notes no more. The node's next run then takes any directory.
    pub async fn erase_memory(&self) {
        save::erase(&self.shared).await;
    }

    /// Has `Refreshed` follow all that the directory has applied by now. Each request must be higher than the last.
    pub fn refresh(&self, request: Refresh) {
        lock(&self.shared.delivered).asked = request;
        self.shared.probe_now.notify_one();
    }

    /// Has the watch report changes at most once in this span. Without one there is no watch, and
    /// changes come only by [`take_update`](Self::take_update).
    pub fn watch(&self, gathering: Option<Duration>) {
        self.shared.gathering.send_replace(gathering);
    }

    /// Reports what another node's directory has reported, if that is what comes next here.
    pub fn take_update(&self, update: Update) {
        if self.shared.trusted.borrow().is_some() {
            self.shared.deliver_update(update);
        }
    }

    /// Keeps what another node has seen, for [`recover`](crate::recover).
    pub fn remember(&self, directory_update: DirectoryUpdate) {
        let lineage = self.shared.memory().mark.clone().map(|mark| mark.lineage);
        if let Some(lineage) = lineage.filter(|it| it.id() == directory_update.era) {
            self.shared.learn(&lineage, |memory| memory.note_directory_update(directory_update));
        }
    }

    /// How far this node has seen the directory come.
    pub fn watermark(&self) -> Option<Watermark> {
        self.shared.memory().mark.as_ref().map(|mark| Watermark::new(&mark.lineage, mark.count))
    }

    /// Takes the marks that the object store has. A directory that is below one is closed.
    pub fn heed(&self, watermarks: Vec<Watermark>) {
        self.shared.memory().watermarks = watermarks;
        if !self.is_current() {
            self.shared.probe_now.notify_one();
        }
    }

    /// Whether the directory is reachable, and is known to have reached each of those marks.
    pub fn is_current(&self) -> bool {
        self.has_reached_watermarks() && self.shared.memory().reachable
    }

    /// The same, reachable or not.
    pub fn has_reached_watermarks(&self) -> bool {
        let (own, memory) = (self.watermark(), self.shared.memory());
        own.is_some_and(|own| !memory.watermarks.iter().any(|it| it.is_above(own)))
    }

    /// Why the directory can't be used just now, as a sentence for an operator.
    pub fn problem(&self) -> Option<String> {
        let unusable = lock(&self.shared.problem).clone();
        unusable.or_else(|| lock(&self.shared.failures).problem())
    }

    /// What this node knows, for [`recover`](crate::recover).
    pub fn memory(&self) -> Memory {
        Memory { prefix: self.prefix.clone(), ..self.shared.memory().clone() }
    }
}

/// Who gets a transaction's outcome.
enum Asker {
    Protocol(TxnId),
    Other(oneshot::Sender<Outcome>),
}

struct Shared {
    memory: Mutex<Memory>,
    /// Where that is saved, if anywhere. It is locked while a file is written.
    folder: Arc<Mutex<Option<PathBuf>>>,
    on_event: Mutex<Box<dyn FnMut(DirectoryEvent) + Send>>,
    /// The mark, unless the store has not been judged yet, or was found unsound.
    trusted: watch::Sender<Option<Mark>>,
    problem: Mutex<Option<String>>,
    failures: Mutex<commit::Failures>,
    lag: Mutex<follow::Lag>,
    /// Whether the last probe got an answer. A failed watch or snapshot is retried only once it
    /// has.
    answering: watch::Sender<bool>,
    probe_now: Notify,
    /// It is locked before `memory` and `on_event`, and until the event is out.
    delivered: Mutex<deliver::Delivered>,
    gathering: watch::Sender<Option<Duration>>,
    /// The store has another lineage than the view.
    recovered: Notify,
    outage: Notify,
    may_found: bool,
}

impl Shared {
    fn memory(&self) -> MutexGuard<'_, Memory> {
        lock(&self.memory)
    }

    fn emit(&self, event: DirectoryEvent) {
        lock(&self.on_event)(event);
    }

    /// Notes something learnt under `lineage`, unless a recovery has ended that era meanwhile.
    fn learn(&self, lineage: &Lineage, note: impl FnOnce(&mut Memory)) -> bool {
        let mut memory = self.memory();
        if !memory.follows(lineage) {
            return false;
        }
        note(&mut memory);
        self.trusted.send_if_modified(|trusted| {
            let risen = trusted.is_some() && *trusted != memory.mark;
            if risen {
                trusted.clone_from(&memory.mark);
            }
            risen
        });
        true
    }
}

async fn run<S: Store>(
    store: S,
    shared: Arc<Shared>,
    mut queue: mpsc::UnboundedReceiver<(Txn, Asker)>,
    mut tasks: JoinSet<()>,
) {
    let store = Arc::new(store);
    let (loaded, first_snapshot) = watch::channel(false);
    tasks.spawn(probe::run(store.clone(), shared.clone(), first_snapshot));
    tasks.spawn(follow::run(store.clone(), shared.clone(), loaded));
    while let Some((txn, asker)) = queue.recv().await {
        tasks.spawn(commit::run(store.clone(), shared.clone(), txn, asker));
        while tasks.try_join_next().is_some() {}
    }
}

/// Between half of `time` and all of it, so that nodes that failed together don't retry together.
fn about(time: Duration) -> Duration {
    time.mul_f64(0.5 + fastrand::f64() / 2.0)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
