//! Keeps a mark of the directory in the object store, and shows the directory the marks that are there.
//!
//! A node with an old or empty disk can't tell by itself that a directory is an old one. The store outlasts both. A
//! mark is a name, so a late write takes none back, and the store needs no conditional write.
//!
//! A node may join while the store is away, and its writes could take an old directory past the mark. So it first
//! writes a *note* into the directory, of how far that has come. While the note is there, the marks are held
//! against it. A node that has checked the directory removes the note before it raises the mark.

#[cfg(test)]
mod tests;

use std::sync::atomic::Ordering::Relaxed;

use decant_core::api::directory::{LIVE, Outcome, Txn};
use decant_directory::{Directory, Watermark};
use decant_object_store::{Error, Objects};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::SnapshotStore;
use crate::tuning::startup::{LOOK_GAP, RETRY, SIGN_GAP};

const NOTE_KEY: &str = "unchecked-since";

/// The note as the directory has it, if there is one.
type Note = Option<String>;

#[derive(Clone, PartialEq)]
enum Standing {
    Starting,
    /// It may join, and leaves the store alone. This is the note as it last read it.
    Unchecked(Note),
    /// The same, since the store has a mark above the note.
    InDoubt(Note),
    Checked,
}

pub(super) struct Watermarks<'a> {
    directory: &'a Directory,
    objects: &'a Objects,
    standing: watch::Sender<Standing>,
}

impl<'a> Watermarks<'a> {
    pub(super) fn new(directory: &'a Directory, objects: &'a Objects) -> Self {
        Self { directory, objects, standing: watch::Sender::new(Standing::Starting) }
    }

    /// Returns once the directory has all that the store knows of, and the store knows of this start. So no turn of this run
    /// is lost unnoticed to a backup of etcd from before it.
    pub(super) async fn check(&self, store: &SnapshotStore) -> Result<(), crate::error::Error> {
        self.begin(store.attempt(|| self.read()).await?).await;
        if self.is_checked() {
            store.attempt(|| self.raise()).await?;
        }
        Ok(())
    }

    /// A node that hasn't read the `stored` marks joins all the same, since the cluster may need its disk.
    async fn begin(&self, stored: Option<Vec<Watermark>>) {
        loop {
            while !self.directory.is_current() {
                sleep(LOOK_GAP).await;
            }
            if let Some(found) = self.read_note().await {
                let has_passed = stored.as_ref().is_some_and(|it| self.passes(it, &found));
                let now = self.directory.watermark().map(|it| format!("\"{it}\""));
                let note = found.clone().or(now).filter(|_| !has_passed);
                if self.replace_note(found, note.clone()).await {
                    return self.stand(if has_passed {
                        Standing::Checked
                    } else {
                        Standing::Unchecked(note)
                    });
                }
            }
            sleep(RETRY).await;
        }
    }

    fn is_checked(&self) -> bool {
        *self.standing.borrow() == Standing::Checked
    }

    /// No actor comes from the store under an unchecked directory.
    fn stand(&self, standing: Standing) {
        self.objects.awaits_watermarks().store(standing != Standing::Checked, Relaxed);
        if self.standing.send_replace(standing.clone()) != standing
            && matches!(standing, Standing::InDoubt(_))
        {
            tracing::warn!(
                "nodes have started without the object store, on a directory that was older than the mark \
                 there; no actor is loaded until a node answers that has checked the directory; \
                 see \"The store's mark\" in the runbook"
            );
        }
    }

    fn passes(&self, stored: &[Watermark], note: &Note) -> bool {
        let since = note.as_ref().and_then(|it| it.trim_matches('"').parse().ok());
        !since.is_some_and(|since| stored.iter().any(|it| it.is_above(since)))
            && self.directory.has_reached_watermarks()
    }

    /// The nodes take turns, so that the store gets about one mark a second while the directory changes. A node without the
    /// directory doesn't wait for its turn, and keeps reading, since the directory may be about to be recovered.
    pub(super) async fn keep(&self) {
        let directory = self.directory;
        let (mut raised, mut due) = (None, Instant::now());
        loop {
            sleep(SIGN_GAP).await;
            let own = directory.watermark();
            let has_work = own != raised || directory.value(NOTE_KEY).is_some();
            let is_due = (has_work && due <= Instant::now()) || directory.problem().is_some();
            if (is_due || !self.is_checked()) && self.raise().await == Ok(true) {
                let nodes = directory.entries(LIVE).len() as u32;
                (raised, due) = (own, Instant::now() + SIGN_GAP * fastrand::u32(..=2 * nodes));
            }
        }
    }

    pub(super) async fn read(&self) -> Result<Vec<Watermark>, Error> {
        let names = self.objects.watermarks().await?;
        let stored = Vec::from_iter(names.iter().flat_map(|it| it.parse()));
        self.directory.heed(stored.clone());
        Ok(stored)
    }

    /// Returns whether the store has this node's mark, or a higher one. A node that hasn't checked the directory only reads.
    async fn raise(&self) -> Result<bool, Error> {
        let (stored, own) = (self.read().await?, self.directory.watermark());
        let standing = self.standing.borrow().clone();
        let note = match standing {
            Standing::Starting => return Ok(false),
            Standing::Checked => self.read_note().await.unwrap_or(self.directory.value(NOTE_KEY)),
            Standing::Unchecked(last) | Standing::InDoubt(last) => {
                let note = self.read_note().await.unwrap_or(last);
                let has_passed = self.passes(&stored, &note);
                self.stand(if has_passed {
                    Standing::Checked
                } else {
                    Standing::InDoubt(note.clone())
                });
                note
            }
        };
        if !self.is_checked() || (note.is_some() && !self.replace_note(note, None).await) {
            return Ok(false);
        }
        let is_news = |own: &Watermark| !stored.iter().any(|it| it == own || it.is_above(*own));
        let Some(own) = own.filter(is_news) else { return Ok(true) };
        let lower = stored.iter().filter(|it| own.is_above(**it)).map(ToString::to_string);
        self.objects.replace_watermarks(lower.collect(), own.to_string()).await.map(|()| true)
    }

    /// The view may be behind. A transaction that can't win brings the note as it is, and the directory's count.
    async fn read_note(&self) -> Option<Note> {
        self.directory.cluster()?;
        let expect = vec![(NOTE_KEY.into(), Some("never".into()))];
        match self.directory.transact(Txn { expect, write: Vec::new() }).await {
            Outcome::Lost(found) => Some(found.into_iter().find_map(|(_, value)| value)),
            Outcome::Won | Outcome::Unknown => None,
        }
    }

    async fn replace_note(&self, old: Note, new: Note) -> bool {
        let write = Vec::from_iter((new != old).then(|| (NOTE_KEY.into(), new)));
        self.directory.transact(Txn { expect: vec![(NOTE_KEY.into(), old)], write }).await
            == Outcome::Won
    }
}
