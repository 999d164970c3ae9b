//! The embedded directory's keys, and their file: a snapshot, and then a line for each change.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, Write as _},
    path::{Path, PathBuf},
};

use super::line;
use crate::{
    Error, files,
    store::{self, Change, Committed, Head, LINEAGE_KEY, Snapshot, Write},
};

/// How many changes a watch may be behind, and how many the file holds before it is rewritten.
const HISTORY: usize = 1024;

pub(super) struct Keyspace {
    now: Snapshot,
    history: VecDeque<Change>,
    path: PathBuf,
    file: File,
    _lock: File,
}

impl Keyspace {
    pub(super) fn open(folder: &Path) -> Result<Self, Error> {
        fs::create_dir_all(folder).map_err(Error::file(folder))?;
        let lock = files::create_private(&folder.join("lock")).map_err(Error::file(folder))?;
        let taken = |_| io::Error::other("another directory server uses this folder");
        lock.try_lock().map_err(taken).map_err(Error::file(folder))?;

        let path = folder.join("directory.jsonl");
        let now = match files::read(&path)? {
            Some(bytes) => replay(&bytes).map_err(Error::file(&path))?,
            None => {
                let head = Head { store: fastrand::u64(..), ..Head::default() };
                Snapshot { head, ..Snapshot::default() }
            }
        };
        let file = rewrite(&path, &now)?;
        Ok(Self { now, history: VecDeque::new(), path, file, _lock: lock })
    }

    pub(super) fn now(&self) -> &Snapshot {
        &self.now
    }

    /// The changes after `count` that are still kept. The driver notices if some are not.
    pub(super) fn since(&self, count: u64) -> Vec<Change> {
        let first = self.history.partition_point(|change| change.count <= count);
        self.history.range(first..).cloned().collect()
    }

    /// Returns once the write is on the disk. After an error the keyspace must not be used.
    pub(super) fn commit(&mut self, write: Write) -> Result<Committed, Error> {
        let Head { store, count, .. } = self.now.head;
        let holds = write.expect.iter().all(|(key, value)| self.get(key) == value.as_ref());
        if !holds || count < write.at_least {
            let values = write.keys().into_iter().map(|key| (key.into(), self.get(key).cloned()));
            return Ok(Committed { store, count, lost: Some(values.collect()) });
        }
        let change = Change { count: count + 1, revision: count + 1, write: write.write };
        let appended = self.file.write_all(&line(&change)).and_then(|()| self.file.sync_data());
        appended.map_err(Error::file(&self.path))?;
        apply(&mut self.now, &change);
        if change.count.is_multiple_of(HISTORY as u64) {
            self.file = rewrite(&self.path, &self.now)?;
        }
        if self.history.len() == HISTORY {
            self.history.pop_front();
        }
        self.history.push_back(change);
        Ok(Committed { store, count: count + 1, lost: None })
    }

    fn get(&self, key: &str) -> Option<&String> {
        if key == LINEAGE_KEY { self.now.head.lineage.as_ref() } else { self.now.entries.get(key) }
    }
}

fn apply(snapshot: &mut Snapshot, change: &Change) {
    store::apply(&mut snapshot.entries, &change.write);
    if let Some(lineage) = snapshot.entries.remove(LINEAGE_KEY) {
        snapshot.head.lineage = Some(lineage);
    }
    (snapshot.head.count, snapshot.revision) = (change.count, change.revision);
}

fn replay(bytes: &[u8]) -> io::Result<Snapshot> {
    let mut lines = bytes.split_inclusive(|byte| *byte == b'\n').peekable();
    let mut snapshot = serde_json::from_slice(lines.next().unwrap_or_default())?;
    while let Some(line) = lines.next() {
        match serde_json::from_slice(line) {
            Ok(change) => apply(&mut snapshot, &change),
            // Only the last line can be torn by a crash, and nobody was told of that one.
            Err(_) if lines.peek().is_none() => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(snapshot)
}

fn rewrite(path: &Path, snapshot: &Snapshot) -> Result<File, Error> {
    files::replace(path, &line(snapshot))?;
    File::options().append(true).open(path).map_err(Error::file(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(keyspace: &mut Keyspace, value: u64) {
        let write = vec![("key".into(), Some(value.to_string()))];
        assert!(keyspace.commit(Write { write, ..Write::default() }).unwrap().lost.is_none());
    }

    #[test]
    fn commits_outlive_a_rewrite_and_a_torn_last_line() {
        let folder = tempfile::tempdir().unwrap();
        let mut keyspace = Keyspace::open(folder.path()).unwrap();
        (1..=1030).for_each(|value| put(&mut keyspace, value));
        keyspace.file.write_all(br#"{"count":1031,"revis"#).unwrap();
        drop(keyspace);

        let mut keyspace = Keyspace::open(folder.path()).unwrap();
        assert_eq!(keyspace.get("key").unwrap(), "1030");
        put(&mut keyspace, 1031);
        drop(keyspace);
        assert_eq!(Keyspace::open(folder.path()).unwrap().now().head.count, 1031);
    }

    #[test]
    fn two_servers_cannot_share_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let _first = Keyspace::open(folder.path()).unwrap();
        assert!(Keyspace::open(folder.path()).is_err());
    }
}
