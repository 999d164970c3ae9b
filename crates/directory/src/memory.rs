//! All that a node has learnt from the directory, kept in case the directory is lost.

use std::{collections::BTreeMap, path::Path};

use decant_core::api::directory::{DirectoryUpdate, Update};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Watermark, files,
    lineage::{Lineage, Mark},
    store,
};

/// Holds the [`Mark`]. It is small, and written within a second of every change.
pub(crate) const MARK_FILE: &str = "directory-mark.json";
/// Holds the whole [`Memory`]. It is kept up to date while the directory doesn't answer.
pub(crate) const MEMORY_FILE: &str = "directory-memory.json";

/// One node's knowledge of the directory, from which [`recover`](crate::recover) rebuilds it.
///
/// Everything that the protocol is told is noted here first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Memory {
    pub(crate) mark: Option<Mark>,
    pub(crate) view: Option<View>,
    /// What outcomes have shown and the watch has not yet: its own, and those of the nodes whose logs it keeps.
    #[serde(alias = "glimpses")]
    pub(crate) directory_updates: Vec<DirectoryUpdate>,
    /// Those that the object store had when this run last looked.
    #[serde(default)]
    pub(crate) watermarks: Vec<Watermark>,
    /// An earlier run of the node saw the directory come this far, and saved only the count.
    #[serde(default)]
    pub(crate) forgotten: u64,
    /// Whether this run of the node has used the directory, rather than read of it on its disk.
    pub(crate) first_hand: bool,
    /// Whether the node is using a directory just now.
    pub(crate) reachable: bool,
    /// What its keys in etcd start with, which is the name of its cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefix: Option<String>,
}

/// Every key, after `count` transactions.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct View {
    pub(crate) count: u64,
    pub(crate) entries: BTreeMap<String, String>,
}

impl Memory {
    pub(crate) fn load(folder: &Path) -> Self {
        let mark: Option<Mark> = read(&folder.join(MARK_FILE));
        let saved: Self = read(&folder.join(MEMORY_FILE)).unwrap_or_default();
        let mut memory =
            Self { first_hand: false, reachable: false, watermarks: Vec::new(), ..saved };
        if let Some(mark) = mark.filter(|mark| memory.era() <= Some(mark.lineage.era())) {
            let saved = memory.mark.clone();
            memory.adopt(mark.lineage, mark.count);
            if memory.mark != saved {
                memory.forgotten = mark.count;
            }
        }
        memory
    }

    /// Whether the node knows of no directory, as after its disk was emptied.
    pub fn is_blank(&self) -> bool {
        self.mark.is_none()
    }

    /// Whether the node's last run ended while it used the directory. It saves only the count meanwhile, and
    /// that up to a second late, so it may have acted on a transaction of which its disk knows nothing.
    pub fn may_lack_the_newest(&self) -> bool {
        !self.first_hand && self.forgotten > self.view.as_ref().map_or(0, |view| view.count)
    }

    /// Of two nodes, the one for which this is greater has the newer view.
    pub fn freshness(&self) -> impl Ord + use<> {
        (self.era(), self.view.as_ref().map(|view| view.count))
    }

    /// Changes whenever the node learns something.
    pub(crate) fn extent(&self) -> (Option<Mark>, Option<u64>, usize) {
        (self.mark.clone(), self.view.as_ref().map(|view| view.count), self.directory_updates.len())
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
            (self.view, self.forgotten) = (None, 0);
            self.directory_updates.clear();
        }
    }

    pub(crate) fn follows(&self, lineage: &Lineage) -> bool {
        self.mark.as_ref().is_some_and(|mark| mark.lineage == *lineage)
    }

    pub(crate) fn note_view(&mut self, view: View) {
        self.caught_up(view.count);
        self.view = Some(view);
    }

    pub(crate) fn note_update(&mut self, update: &Update) {
        self.caught_up(update.upto.count);
        if let Some(view) = &mut self.view {
            store::apply(&mut view.entries, &update.entries);
            view.count = update.upto.count;
        }
    }

    pub(crate) fn note_directory_update(&mut self, directory_update: DirectoryUpdate) {
        self.raise(directory_update.count);
        if self.view.as_ref().is_none_or(|view| view.count < directory_update.count) {
            self.directory_updates.push(directory_update);
        }
    }

    fn caught_up(&mut self, count: u64) {
        self.raise(count);
        self.directory_updates.retain(|directory_update| directory_update.count > count);
    }

    fn raise(&mut self, count: u64) {
        if let Some(mark) = &mut self.mark {
            mark.count = mark.count.max(count);
        }
    }
}

/// The contents of either file: a line of JSON, and a line with its checksum. Without that, one
/// changed digit could make a node believe that a sound directory went back, and close it.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_string(value).expect("plain data");
    format!("{json}\n{}\n", xxh3_64(json.as_bytes())).into_bytes()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (json, checksum) = str::from_utf8(bytes).ok()?.trim_end().split_once('\n')?;
    (checksum.parse() == Ok(xxh3_64(json.as_bytes()))).then(|| serde_json::from_str(json).ok())?
}

/// A damaged file counts as none: the node then knows as little as one with an empty disk.
fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let value = files::read(path).transpose()?.ok().and_then(|bytes| decode(&bytes));
    if value.is_none() {
        tracing::warn!("{} is damaged, and the node goes on without it", path.display());
    }
    value
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_run_that_has_outlived_the_directory_vouches_for_its_last_second() {
        let folder = tempfile::tempdir().unwrap();
        let save = |name, bytes| std::fs::write(folder.path().join(name), bytes).unwrap();
        let first = Mark { lineage: Lineage::new(7), count: 50 };
        save(MARK_FILE, encode(&first));
        let mut memory = Memory::load(folder.path());
        assert!(memory.may_lack_the_newest());
        save(MEMORY_FILE, encode(&memory));
        assert!(Memory::load(folder.path()).may_lack_the_newest());

        memory.note_view(View { count: 60, ..View::default() });
        save(MEMORY_FILE, encode(&memory));
        assert!(!Memory::load(folder.path()).may_lack_the_newest());
        save(MARK_FILE, encode(&Mark { count: 61, ..first }));
        assert!(Memory::load(folder.path()).may_lack_the_newest());
    }

    /// The folder has the file as each release has written it.
    #[test]
    fn the_memory_of_every_release_is_read_whole() {
        let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("formats");
        for release in ["7d97cce5", "1c7ef61c"] {
            let path = examples.join(format!("memory-{release}.txt"));
            let memory: Memory = read(&path).unwrap_or_else(|| panic!("{release}'s is damaged"));
            assert!(memory.mark.is_some(), "{release}");
            assert!(memory.view.is_some_and(|it| it.entries.contains_key("founded")), "{release}");
        }
    }

    #[test]
    fn each_mark_is_read_back_whether_it_is_longer_or_shorter_than_the_last() {
        let folder = tempfile::tempdir().unwrap();
        for (count, reason) in [(u64::MAX, 0), (1, 0), (2, 1000), (3, 0), (4, 100)] {
            let lineage = Lineage { closed: Some("x".repeat(reason)), ..Lineage::new(7) };
            let mark = Mark { lineage, count };
            files::replace_text(&folder.path().join(MARK_FILE), encode(&mark)).unwrap();
            assert_eq!(Memory::load(folder.path()).mark, Some(mark));
        }
    }

    #[test]
    fn a_damaged_mark_is_ignored_rather_than_believed() {
        let folder = tempfile::tempdir().unwrap();
        let mark = Mark { lineage: Lineage::new(7), count: 50 };
        let load = |bytes: &[u8]| {
            std::fs::write(folder.path().join(MARK_FILE), bytes).unwrap();
            Memory::load(folder.path()).mark
        };
        let sound = encode(&mark);
        assert_eq!(load(&sound), Some(mark));
        for index in 0..sound.len() - 1 {
            let mut flipped = sound.clone();
            flipped[index] ^= 1;
            assert_eq!(load(&flipped), None);
            assert_eq!(load(&sound[..index]), None);
        }
    }
}
