//! Keeps a node's replicas of log segments on disk.
//!
//! All replicas share one sequence of files, so that one sync serves every log that the node keeps.
//! Whatever arrives during one write goes into the next, as one checksummed *frame*. Files are
//! reused, because overwriting costs half of what growing a file does (`journal/store.md`).
//!
//! | module | what it does |
//! | --- | --- |
//! | `frame` | The format on disk. |
//! | `folder` | Files, and direct IO on them. |
//! | `catalog` | Where each batch is. |
//! | `space` | Which file to write, reuse, empty or delete. |
//! | `recovery` | Rebuilds the catalog at the start, and finds damage. |
//! | `bookmark` | Tells the node's next run how far the disk had got. |
//! | `writer` | The thread that takes requests in order, and syncs. |
//! | `reader`, `janitor` | The threads that do what would delay a sync. |

mod bookmark;
mod catalog;
#[cfg_attr(all(feature = "linux", target_os = "linux"), path = "disk/linux.rs")]
#[cfg_attr(not(all(feature = "linux", target_os = "linux")), path = "disk/portable.rs")]
mod disk;
mod earlier;
mod folder;
mod frame;
mod janitor;
mod reader;
mod recovery;
mod space;
#[cfg(test)]
mod tests;
mod wait;
mod writer;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use decant_core::{
    api::disk::{DiskEvent, DiskRequest, Inventory},
    ids::{DiskId, NodeId},
};

pub use crate::{bookmark::Bookmark, earlier::EarlierBatches, wait::Wait};
use crate::{
    folder::Folder,
    space::{Limits, Space},
    writer::{Input, Writer},
};

/// Why a data folder can't be used. Damage is no such reason: see [`Inventory::damaged`].
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another node has the folder open.
    #[error("the data folder {0} is in use; stop the node that has it, or give this one its own")]
    Locked(PathBuf),
    /// Another release of Decant wrote the file.
    #[error(
        "{path} is in format {found}, and this release reads only formats {} to {}; run the \
         release that wrote it, or drain the node and empty its data folder",
        decant_core::api::disk::READ_FORMATS.start(),
        decant_core::api::disk::READ_FORMATS.end()
    )]
    Version {
        /// The file.
        path: PathBuf,
        /// Its format.
        found: u32,
    },
    /// The operating system refused.
    #[error("can't open {path}: {source}; check that it is on a mounted disk and writable")]
    Io {
        /// The folder, or a file in it.
        path: PathBuf,
        /// The refusal.
        source: io::Error,
    },
}

/// What the handle and all threads have in common.
struct Shared {
    folder: Folder,
    on_event: Box<dyn Fn(DiskEvent) + Send + Sync>,
    closing: AtomicBool,
    wait: Wait,
    bookmark: Bookmark,
}

/// An open data folder. Dropping it finishes the submitted work, and unlocks the folder.
pub struct Store {
    shared: Arc<Shared>,
    writer: mpsc::Sender<Input>,
    threads: Vec<JoinHandle<()>>,
    earlier: Option<EarlierBatches>,
    /// Tells the writer whether the store is used, or closed unused.
    first_use: mpsc::SyncSender<bool>,
}

impl Store {
    /// Makes or locks the folder at `path`, and reads all of it.
    ///
    /// A file that is older than `file_life` gets no more batches, and is deleted once no replica needs
    /// it. Until then it may hold any batch that was ever written to it.
    ///
    /// `on_event` is called from any thread, and must not block. A disk that is already
    /// full, or that refuses to read a file, opens for reading, and reports [`DiskEvent::Failed`]
    /// before this returns.
    pub fn open(
        path: &Path,
        file_life: Duration,
        on_event: impl Fn(DiskEvent) + Send + Sync + 'static,
    ) -> Result<(Self, DiskId, Inventory), OpenError> {
        Self::open_with(path, Limits { file_life, ..Limits::default() }, Box::new(on_event))
    }

    fn open_with(
        path: &Path,
        limits: Limits,
        on_event: Box<dyn Fn(DiskEvent) + Send + Sync>,
    ) -> Result<(Self, DiskId, Inventory), OpenError> {
        let folder = Folder::lock(path)?;
        let files = folder.open_all()?;
        let refused = |source| OpenError::Io { path: path.into(), source };
        let lacks_a_file = folder.has_note_of_damage()?
            || folder.lacks_any_of_its_newest_file().map_err(refused)?;
        let mut found = recovery::recover(&files, folder.forgotten()?, lacks_a_file)?;
        let inventory = found.inventory();
        if found.frames_lost
            && !inventory.unread
            && let Err(error) = folder.note_loss()
        {
            // The next write would hide the loss.
            found.refusal = Some(format!("can't make a file in {}: {error}", path.display()));
        }
        let disk = folder.id(found.disk).map_err(refused)?;
        let bookmark = Bookmark {
            disk,
            found: (!inventory.damaged && !inventory.unread).then_some(found.next_frame),
            frames: Arc::new(found.next_frame.into()),
            runs: Vec::new(),
            copy: Arc::default(),
        };
        let shared = Arc::new(Shared {
            bookmark,
            folder,
            on_event,
            closing: AtomicBool::default(),
            wait: Wait::default(),
        });
        let (to_writer, inputs) = mpsc::channel();
        let (to_reader, reads) = mpsc::channel();
        let (to_janitor, chores) = mpsc::channel();
        let (first_use, is_used) = mpsc::sync_channel(1);
        let earlier = EarlierBatches::find(&files, &found.catalog);
        let for_writer = shared.clone();
        let mut start: Box<dyn FnOnce() -> Writer + Send> = Box::new(move || {
            Writer::start(for_writer, found, Space::new(limits, files, to_janitor), to_reader)
        });
        let waits = earlier.is_some();
        if !waits {
            let writer = start();
            start = Box::new(|| writer);
        }

        let mut store =
            Self { shared, writer: to_writer.clone(), threads: Vec::new(), earlier, first_use };
        store.spawn("store-writer", move |_| {
            if !waits || is_used.recv() == Ok(true) {
                start().run(&inputs);
            }
        })?;
        store.spawn("store-reader", move |shared| reader::run(shared, reads))?;
        store.spawn("store-janitor", move |shared| janitor::run(shared, chores, &to_writer))?;
        Ok((store, disk, inventory))
    }

    fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce(&Shared) + Send + 'static,
    ) -> Result<(), OpenError> {
        let shared = self.shared.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || work(&shared));
        let path = self.shared.folder.path().into();
        self.threads.push(thread.map_err(|source| OpenError::Io { path, source })?);
        Ok(())
    }

    /// Queues work, and never blocks. Appends that are submitted together share a sync, unless they
    /// are very large. The queue has no bound, so the caller must keep count of what is unsynced.
    ///
    /// # Panics
    /// If the store's own thread has panicked.
    pub fn submit(&self, requests: Vec<DiskRequest>) {
        self.shared.wait.begin();
        let _ = self.first_use.try_send(true);
        self.writer.send(Input::Requests(requests)).expect("the store's writer has panicked");
    }

    /// The batches, if the folder is as an earlier release has left it.
    pub fn take_earlier_batches(&mut self) -> EarlierBatches {
        self.earlier.take().unwrap_or_default()
    }

    /// A way to see how far the disk has got.
    pub fn bookmark(&self) -> Bookmark {
        self.shared.bookmark.clone()
    }

    /// The runs of this node of which the disk lacks a sync, going by these texts of [`Bookmark`]s, and by
    /// those that it was shown at earlier starts.
    pub fn undone_runs(&self, bookmarks: &[String]) -> io::Result<Vec<NodeId>> {
        let Shared { bookmark, folder, .. } = &*self.shared;
        let mut runs = folder.undone_runs()?;
        for run in bookmarks.iter().flat_map(|text| bookmark.undone_runs(text)) {
            // A disk that takes no writes must still serve its replicas.
            if let Err(error) = folder.note_undone(run) {
                tracing::warn!(%error, "can't note that the disk has gone back in time");
            }
            runs.push(run);
        }
        Ok(runs)
    }

    /// A way to see whether the disk has stalled.
    pub fn wait(&self) -> Wait {
        self.shared.wait.clone()
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.shared.closing.store(true, Relaxed);
        let _ = self.first_use.try_send(false);
        // Both fail only after a thread's panic, which has been printed already.
        let _ = self.writer.send(Input::Close);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

impl std::fmt::Debug for Store {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Store").field(&self.shared.folder.path()).finish()
    }
}
