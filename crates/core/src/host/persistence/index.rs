//! The index of a host's tagged actors, awake or asleep. It is only in memory.
//!
//! A sleeper's label comes with its row of the catalog, and an awake actor's from its visits. So the index follows
//! moves, recoveries and restores without any step of its own.

use std::collections::{BTreeMap, BTreeSet, btree_set};
use std::iter::Peekable;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::api::tuning::tags::{INDEXED_BYTES, STEPS_OF_A_LEAP};
use crate::context::{Budget, Context};
use crate::ids::{ActorId, Range};
use crate::object_layout::{Class, Label, Taggings};

/// A hash of a class, or of one of its tags.
pub(in crate::host) type Term = u64;

/// A term, and an actor that has it. The id is in halves, which need no padding.
type Posting = (Term, [u64; 2]);

pub(in crate::host) struct Index {
    pub(in crate::host) taggings: Taggings,
    labels: BTreeMap<ActorId, Label>,
    /// Each term of each label.
    postings: BTreeSet<Posting>,
    /// The labels of shards that have left. Their postings are yet to be removed, which takes long.
    dropped: Vec<(ActorId, Label)>,
    /// The actors that may have another label than this knows, until a visit reports one. They are listed by their
    /// kinds, and under the default class if even that is unknown.
    in_doubt: BTreeMap<Class, BTreeSet<ActorId>>,
    tag_bytes: u64,
}

pub(in crate::host) fn term_of(class: Class, (name, value): (u8, &[u8])) -> Term {
    xxh3_64_with_seed(value, class.as_number().wrapping_add(name.into()))
}

fn terms_of(label: Option<&Label>) -> Vec<Term> {
    let Some(label @ Label { class, .. }) = label else { return Vec::new() };
    label.parts().skip(1).map(|tag| term_of(*class, tag)).chain([class.as_number()]).collect()
}

fn halves(id: ActorId) -> [u64; 2] {
    [(id.0 >> 64) as u64, id.0 as u64]
}

fn id_of((_, [high, low]): &Posting) -> ActorId {
    ActorId(u128::from(*high) << 64 | u128::from(*low))
}

impl Index {
    pub(super) fn new(taggings: Taggings) -> Self {
        let (labels, postings, dropped, in_doubt, tag_bytes) = Default::default();
        Self { taggings, labels, postings, dropped, in_doubt, tag_bytes }
    }

    /// What it counts for in the node's budget.
    pub(super) fn weight(&self) -> u64 {
        let (actors, terms) = (self.labels.len() as u64, self.postings.len() as u64);
        self.tag_bytes + actors * INDEXED_BYTES.0 + terms * INDEXED_BYTES.1
    }

    pub(super) fn tag_bytes(&self) -> u64 {
        self.tag_bytes
    }

    pub(in crate::host) fn get(&self, id: ActorId) -> Option<&Label> {
        self.labels.get(&id)
    }

    /// Gives an actor the label that it has by the log's last entries.
    pub(in crate::host) fn set(&mut self, id: ActorId, label: Option<&Label>) {
        let has_failed = |it: &Label| it.class == self.taggings.failed(it.class);
        let label = label
            .filter(|it| self.taggings.is_own(it.class) && (!it.tags.is_empty() || has_failed(it)));
        if label == self.labels.get(&id) {
            return;
        }
        let old = match label {
            Some(label) => self.labels.insert(id, label.clone()),
            None => self.labels.remove(&id),
        };
        let (known, terms) = (terms_of(old.as_ref()), terms_of(label));
        let new = terms.into_iter().filter(|it| !known.contains(it));
        self.postings.extend(new.map(|term| (term, halves(id))));
        self.tag_bytes += label.map_or(0, |it| it.tags.len() as u64);
        old.into_iter().for_each(|old| self.unpost(id, &old));
    }

    /// Removes the postings of a label that the actor has had, unless it still has the same.
    fn unpost(&mut self, id: ActorId, old: &Label) {
        let kept = terms_of(self.labels.get(&id));
        for term in terms_of(Some(old)).into_iter().filter(|it| !kept.contains(it)) {
            self.postings.remove(&(term, halves(id)));
        }
        self.tag_bytes -= old.tags.len() as u64;
    }

    pub(super) fn remove(&mut self, range: Range) {
        self.dropped.extend(self.labels.extract_if(range.ids(), |_, _| true));
        for ids in self.in_doubt.values_mut() {
            ids.extract_if(range.ids(), |_| true).for_each(drop);
        }
    }

    pub(super) fn tidy(&mut self, cx: &mut Context, budget: Budget) {
        while let Some((id, label)) = self.dropped.pop() {
            self.unpost(id, &label);
            if self.dropped.is_empty() {
                self.dropped.shrink_to_fit();
            } else if self.dropped.len().is_multiple_of(32) && !budget() {
                return cx.wake_now();
            }
        }
    }

    /// The `label` says of which kind the actor is.
    pub(in crate::host) fn doubt(&mut self, id: ActorId, label: Option<&Label>) {
        self.end_doubt(id);
        let kind = label.map(|it| it.class.without_rules()).unwrap_or_default();
        if self.taggings.classes().any(|it| kind.may_be_of_kind(it)) {
            self.in_doubt.entry(kind).or_default().insert(id);
        }
    }

    pub(in crate::host) fn end_doubt(&mut self, id: ActorId) {
        self.in_doubt.retain(|_, ids| !(ids.remove(&id) && ids.is_empty()));
    }

    /// The actors in `range` that are in doubt, and may be of this class's kind.
    pub(in crate::host) fn in_doubt(
        &self,
        class: Class,
        range: Range,
    ) -> impl Iterator<Item = ActorId> {
        let kinds = self.in_doubt.iter().filter(move |(kind, _)| kind.may_be_of_kind(class));
        kinds.flat_map(move |(_, ids)| ids.range(range.ids()).copied())
    }

    /// The actors in `range` that may have this term.
    pub(in crate::host) fn with(&self, term: Term, range: Range) -> Cursor<'_> {
        Cursor::new(&self.postings, term, range)
    }

    /// The actors in `range` whose tags this build can't derive.
    pub(in crate::host) fn untagged(&self, class: Class, range: Range) -> Cursor<'_> {
        self.with(self.taggings.failed(class).as_number(), range)
    }
}

/// A place among the actors of one term. It only goes forward.
pub(in crate::host) struct Cursor<'a> {
    postings: &'a BTreeSet<Posting>,
    term: Term,
    last: ActorId,
    rest: Peekable<btree_set::Range<'a, Posting>>,
}

impl<'a> Cursor<'a> {
    fn new(postings: &'a BTreeSet<Posting>, term: Term, Range { first, last }: Range) -> Self {
        let rest = postings.range((term, halves(first))..=(term, halves(last))).peekable();
        Self { postings, term, last, rest }
    }

    /// Goes to the first actor from `first` on, and says how many steps that took. It walks to one that is near,
    /// as those of two common tags are to each other, and leaps to any other.
    pub(in crate::host) fn seek(&mut self, first: ActorId) -> (Option<ActorId>, usize) {
        let mut steps = 1;
        while self.rest.next_if(|(_, id)| *id < halves(first)).is_some() {
            steps += 1;
            if steps == STEPS_OF_A_LEAP {
                *self = Self::new(self.postings, self.term, Range { first, last: self.last });
                steps += STEPS_OF_A_LEAP;
            }
        }
        (self.rest.peek().map(|it| id_of(it)), steps)
    }
}

impl Iterator for Cursor<'_> {
    type Item = ActorId;

    fn next(&mut self) -> Option<ActorId> {
        self.rest.next().map(id_of)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_walks_to_a_near_actor_and_leaps_to_a_far_one() {
        let even = |term| (0..10_000).map(move |it| (term, halves(ActorId(2 * it))));
        let postings = BTreeSet::from_iter((0..3).flat_map(even));
        let mut cursor = Cursor::new(&postings, 1, Range { last: ActorId(19_000), ..Range::ALL });
        let mut seek = |first| cursor.seek(ActorId(first));
        assert_eq!([seek(3), seek(4)], [(Some(ActorId(4)), 3), (Some(ActorId(4)), 1)]);
        assert_eq!(seek(18_999), (Some(ActorId(19_000)), 2 * STEPS_OF_A_LEAP));
        assert_eq!(cursor.collect::<Vec<_>>(), [ActorId(19_000)]);
    }
}
