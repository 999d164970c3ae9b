//! Whether a store holds the directory that a node knew, or an older or another one.

use serde::{Deserialize, Serialize};

use crate::{Watermark, store::Head};

/// The directory's record of its own history. Every transaction is conditional on it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The cluster's id, chosen at random by the first node that found the store empty.
    pub(crate) cluster: u64,
    /// The store that this was written to. A restored backup carries it into another.
    pub(crate) store: u64,
    /// Each recovery ends an *era*. This is the count up to which each one was recovered.
    pub(crate) ends: Vec<u64>,
    /// Why no node may use this directory until it is recovered.
    pub(crate) closed: Option<String>,
    /// While a recovery goes on from the backup that the store holds, that backup's count. The
    /// recovery's own writes raise the store's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) backup_count: Option<u64>,
}

impl Lineage {
    pub(crate) fn new(store: u64) -> Self {
        Self {
            cluster: fastrand::u64(..),
            store,
            ends: Vec::new(),
            closed: None,
            backup_count: None,
        }
    }

    pub(crate) fn of(head: &Head) -> Result<Option<Self>, Distrust> {
        let text = head.lineage.as_deref();
        text.map(serde_json::from_str).transpose().map_err(|_| Distrust::Foreign)
    }

    pub(crate) fn era(&self) -> usize {
        self.ends.len()
    }

    /// What stands for it in a [`Position`](decant_core::api::directory::Position).
    pub(crate) fn id(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.encode().as_bytes())
    }

    pub(crate) fn encode(&self) -> String {
        serde_json::to_string(self).expect("a lineage is plain data")
    }
}

/// The latest position in the directory's history that a node has seen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) lineage: Lineage,
    pub(crate) count: u64,
}

/// Why a store that answers must not be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Distrust {
    #[error("it is empty, so it was lost, or `directory.etcd` or `cluster` is wrong; {WAY_BACK}")]
    Empty,
    #[error("no node has used it yet; start the nodes, or check `directory.etcd` and `cluster`")]
    Unused,
    #[error("it went back from transaction {seen} to {now}, as a restored backup does; {WAY_BACK}")]
    WentBack { seen: u64, now: u64 },
    #[error(
        "it is older than the mark {0} in the object store, as a restored backup is; {WAY_BACK}"
    )]
    BelowWatermark(Watermark),
    #[error("it went back to before a recovery, as a restored backup does; {WAY_BACK}")]
    OldEra,
    #[error("its cluster id changed, as that of a restored backup does; {WAY_BACK}")]
    Moved,
    #[error("it is closed, because {0}")]
    Closed(String),
    #[error("it belongs to another cluster; check `directory.etcd`, `cluster` and `data_dir`")]
    Foreign,
    #[error(
        "it was recovered up to transaction {recovered}, and this node has seen {seen}; \
         see \"A node that was left out\" in the runbook"
    )]
    LeftOut { seen: u64, recovered: u64 },
}

const WAY_BACK: &str = "run `decant directory recover`, as the runbook describes";

/// The lineage to go on with, or `None` if the store is new and so is the node.
///
/// `mark` must have been taken before `head` was asked for.
pub(crate) fn judge(mark: Option<&Mark>, head: &Head) -> Result<Option<Lineage>, Distrust> {
    let Some(found) = Lineage::of(head)? else {
        return if mark.is_none() { Ok(None) } else { Err(Distrust::Empty) };
    };
    if mark.is_some_and(|mark| mark.lineage.cluster != found.cluster) {
        return Err(Distrust::Foreign);
    }
    if let Some(why) = found.closed {
        return Err(Distrust::Closed(why));
    }
    if found.store != head.store {
        return Err(Distrust::Moved);
    }
    let Some(&Mark { ref lineage, count: seen }) = mark else { return Ok(Some(found)) };
    match found.ends.get(lineage.era()) {
        Some(&recovered) if recovered < seen => Err(Distrust::LeftOut { seen, recovered }),
        Some(_) => Ok(Some(found)),
        None if found != *lineage => Err(Distrust::OldEra),
        None if head.count < seen => Err(Distrust::WentBack { seen, now: head.count }),
        None => Ok(Some(found)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(ends: &[u64]) -> Lineage {
        Lineage { cluster: 1, store: 7, ends: ends.to_vec(), closed: None, backup_count: None }
    }

    fn head(lineage: &Lineage, count: u64) -> Head {
        Head { store: 7, count, lineage: Some(lineage.encode()) }
    }

    #[test]
    fn a_recovered_directory_is_trusted_only_if_it_covers_what_the_node_saw() {
        let mark = Mark { lineage: lineage(&[]), count: 50 };
        assert!(judge(Some(&mark), &head(&lineage(&[50]), 3)).is_ok());
        assert!(judge(Some(&mark), &head(&lineage(&[60, 4]), 3)).is_ok());
        assert_eq!(
            judge(Some(&mark), &head(&lineage(&[49]), 900)),
            Err(Distrust::LeftOut { seen: 50, recovered: 49 })
        );
    }

    #[test]
    fn a_backup_from_before_a_recovery_is_refused_whatever_its_count() {
        let mark = Mark { lineage: lineage(&[50]), count: 3 };
        assert_eq!(judge(Some(&mark), &head(&lineage(&[]), 40)), Err(Distrust::OldEra));
    }

    #[test]
    fn even_a_new_node_refuses_a_directory_that_was_copied_to_another_store() {
        let copied = Head { store: 8, ..head(&lineage(&[]), 40) };
        assert_eq!(judge(None, &copied), Err(Distrust::Moved));
    }

    #[test]
    fn another_clusters_directory_is_refused() {
        let mark = Mark { lineage: Lineage { cluster: 2, ..lineage(&[]) }, count: 1 };
        assert_eq!(judge(Some(&mark), &head(&lineage(&[]), 40)), Err(Distrust::Foreign));
    }
}
