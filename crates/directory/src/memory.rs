//! All that a node has learnt from the directory, kept in case the directory is lost.

use std::{collections::BTreeMap, io, path::Path};

use decant_core::api::directory::Entry;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Error, files,
    lineage::{Lineage, Mark},
    store::{self, Change},
};

/// Holds the [`Mark`]. It is small, and written within a second of every change.
pub(crate) const MARK_FILE: &str = "directory-mark.json";
/// Holds the whole [`Memory`]. It is written when the directory stops answering.
pub(crate) const MEMORY_FILE: &str = "directory-memory.json";

/// One node's knowledge of the directory, from which [`recover`](crate::recover) rebuilds it.
///
/// Everything that the protocol is told is noted here first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    pub(crate) mark: Option<Mark>,
    pub(crate) view: Option<View>,
    /// What outcomes have shown and the watch has not yet.
    pub(crate) glimpses: Vec<Glimpse>,
    /// Whether this run of the node has used the directory, rather than read of it on its disk.
    pub(crate) first_hand: bool,
    /// Whether the node is using a directory just now.
    pub(crate) reachable: bool,
}

/// Every key, after `count` transactions.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct View {
    pub(crate) count: u64,
    pub(crate) entries: BTreeMap<String, String>,
}

/// Some keys, after `count` transactions.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Glimpse {
    pub(crate) count: u64,
    /// Whether they include all that transaction `count` wrote.
    pub(crate) whole: bool,
    pub(crate) entries: Vec<Entry>,
}

impl Memory {
    pub(crate) fn load(folder: &Path) -> Result<Self, Error> {
        let mark: Option<Mark> = parse(&folder.join(MARK_FILE))?;
        let saved: Self = parse(&folder.join(MEMORY_FILE))?.unwrap_or_default();
        let mut memory = Self { first_hand: false, reachable: false, ..saved };
        if let Some(mark) = mark.filter(|mark| memory.era() <= Some(mark.lineage.era())) {
            memory.adopt(mark.lineage, mark.count);
        }
        Ok(memory)
    }

    pub(crate) fn era(&self) -> Option<usize> {
        self.mark.as_ref().map(|mark| mark.lineage.era())
    }

    /// Notes that the directory, which has been judged sound, has come this far.
    pub(crate) fn adopt(&mut self, lineage: Lineage, count: u64) {
        if self.follows(&lineage) {
            self.raise(count);
        } else {
            self.mark = Some(Mark { lineage, count });
            self.view = None;
            self.glimpses.clear();
        }
    }

    pub(crate) fn follows(&self, lineage: &Lineage) -> bool {
        self.mark.as_ref().is_some_and(|mark| mark.lineage == *lineage)
    }

    pub(crate) fn note_view(&mut self, view: View) {
        self.caught_up(view.count);
        self.view = Some(view);
    }

    pub(crate) fn note_change(&mut self, change: &Change) {
        self.caught_up(change.count);
        if let Some(view) = &mut self.view {
            store::apply(&mut view.entries, &change.write);
            view.count = change.count;
        }
    }

    pub(crate) fn note_glimpse(&mut self, glimpse: Glimpse) {
        self.raise(glimpse.count);
        if self.view.as_ref().is_none_or(|view| view.count < glimpse.count) {
            self.glimpses.push(glimpse);
        }
    }

    fn caught_up(&mut self, count: u64) {
        self.raise(count);
        self.glimpses.retain(|glimpse| glimpse.count > count);
    }

    fn raise(&mut self, count: u64) {
        if let Some(mark) = &mut self.mark {
            mark.count = mark.count.max(count);
        }
    }
}

fn parse<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    let damaged = |error| io::Error::other(format!("{error}; it is damaged, so delete it"));
    let parsed = files::read(path)?.map(|bytes| serde_json::from_slice(&bytes).map_err(damaged));
    parsed.transpose().map_err(Error::file(path))
}
