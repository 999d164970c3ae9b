//! What a salvage doesn't know, having read past an object of an index that is lost.
//!
//! That object may have had a newer place for any actor. So an actor is *in doubt* until a later record gives all of it
//! anew. It stays as it was before the gap, and gets none of the log's turns, which may build on the lost place.

use std::collections::BTreeSet;

use crate::ids::{ActorId, Range};
use crate::log::Record;
use crate::object_layout::ObjectId;
use crate::range_map::RangeMap;
use crate::time::WallTime;

pub(super) struct Gap {
    /// The last index before the first lost object, and a time up to which the actors in doubt have every turn.
    pub(super) after: Option<ObjectId>,
    pub(super) since: Option<WallTime>,
    /// The ranges that the index before it didn't have whole, so that any of their actors may be lacking.
    unknown: RangeMap<()>,
    /// What was given anew since the last lost object.
    sure_actors: BTreeSet<ActorId>,
    sure_ranges: RangeMap<()>,
}

impl Gap {
    pub(super) fn new(after: Option<ObjectId>, since: Option<WallTime>) -> Self {
        let (unknown, sure_actors, sure_ranges) = Default::default();
        Self { after, since, unknown, sure_actors, sure_ranges }
    }

    /// Notes a lost object, before which the index had the `whole` of these ranges.
    pub(super) fn widen(&mut self, whole: &[Range]) {
        let mut others = RangeMap::default();
        others.insert(Range::ALL, ());
        whole.iter().for_each(|range| others.remove(*range));
        others.iter().for_each(|(range, ())| self.unknown.insert(range, ()));
        (self.sure_actors, self.sure_ranges) = Default::default();
    }

    pub(super) fn follow(&mut self, record: &Record) {
        match *record {
            Record::Stored(actor, _) | Record::Gone(actor) => self.end_doubt(actor),
            Record::Clear(range) => {
                self.sure_ranges.insert(range, ());
                self.unknown.remove(range);
            }
            _ => {}
        }
    }

    pub(super) fn end_doubt(&mut self, actor: ActorId) {
        self.sure_actors.insert(actor);
    }

    pub(super) fn doubts(&self, actor: ActorId) -> bool {
        !self.sure_actors.contains(&actor) && self.sure_ranges.get(actor).is_none()
    }

    pub(super) fn unknown_in(&self, range: Range) -> impl Iterator<Item = Range> {
        self.unknown.within(range).map(|(range, ())| range)
    }

    pub(super) fn count_as_known(&mut self, range: Range) {
        self.unknown.remove(range);
    }
}
