//! What the directory has of a node that was told to stop.

use serde::{Deserialize, Serialize};

use crate::api::directory::Entry;
use crate::cluster::records;
use crate::cluster::view::View;
use crate::ids::{Generation, NodeId, Range};
use crate::object_layout::ObjectId;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StopRecord {
    Told,
    /// Its log has ended with this checkpoint, and its lease has run out. So a recovery needs no replica.
    Saved(LastCheckpoint),
}

/// The fields of a `Checkpoint` record. They are empty for a node that had no log.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LastCheckpoint {
    pub(crate) index: Vec<ObjectId>,
    pub(crate) holds: Vec<(Range, Generation)>,
}

impl StopRecord {
    pub(crate) fn key(node: NodeId) -> String {
        format!("stop/{node}")
    }

    pub(crate) fn of(view: &View, node: NodeId) -> Option<Self> {
        view.value(&Self::key(node))
    }

    pub(crate) fn is_saved(view: &View, node: NodeId) -> bool {
        matches!(Self::of(view, node), Some(Self::Saved(_)))
    }

    pub(crate) fn entry(&self, node: NodeId) -> Entry {
        records::entry(Self::key(node), self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_directory_keeps_it_in_a_form_that_later_versions_must_read() {
        let index = ObjectId { written: 9, writer: NodeId(0xab), checkpoint: 7, part: 0 };
        let last = LastCheckpoint { index: vec![index], holds: vec![(Range::ALL, Generation(3))] };
        let (key, value) = StopRecord::Saved(last).entry(NodeId(0xab));
        let pinned = concat!(
            r#"{"Saved":{"index":[{"written":9,"writer":"00000000000000ab","checkpoint":7,"part":0}],"#,
            r#""holds":[[{"first":"00000000000000000000000000000000","#,
            r#""last":"ffffffffffffffffffffffffffffffff"},3]]}}"#
        );
        assert_eq!((&*key, value.as_deref()), ("stop/00000000000000ab", Some(pinned)));
        assert_eq!(StopRecord::Told.entry(NodeId(0xab)).1.unwrap(), r#""Told""#);
    }
}
