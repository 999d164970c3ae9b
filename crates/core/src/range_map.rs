//! A map from ranges of actor ids to values.

use std::collections::BTreeMap;

use crate::ids::{ActorId, Range};

/// Ranges that don't overlap, each with a value.
#[derive(Debug, Clone)]
pub(crate) struct RangeMap<V>(BTreeMap<ActorId, (Range, V)>);

impl<V> Default for RangeMap<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Copy> RangeMap<V> {
    pub(crate) fn get(&self, actor: ActorId) -> Option<(Range, V)> {
        let (_, &(range, value)) = self.0.range(..=actor).next_back()?;
        range.contains(actor).then_some((range, value))
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Range, V)> {
        self.0.values().copied()
    }

    /// The entries that overlap `range`, each cut down to it, from the highest to the lowest.
    pub(crate) fn within(&self, range: Range) -> impl Iterator<Item = (Range, V)> {
        self.overlapping(range).map(move |(found, value)| (found.overlap(range), value))
    }

    /// Gives all of `range` this value, whatever it had.
    pub(crate) fn insert(&mut self, range: Range, value: V) {
        self.remove(range);
        self.0.insert(range.first, (range, value));
    }

    /// Takes `range` out, and keeps the parts of entries that reach beyond it.
    pub(crate) fn remove(&mut self, range: Range) {
        for (found, value) in self.overlapping(range).collect::<Vec<_>>() {
            self.0.remove(&found.first);
            if found.first < range.first {
                let last = ActorId(range.first.0 - 1);
                self.0.insert(found.first, (Range { last, ..found }, value));
            }
            if found.last > range.last {
                let first = ActorId(range.last.0 + 1);
                self.0.insert(first, (Range { first, ..found }, value));
            }
        }
    }

    fn overlapping(&self, range: Range) -> impl Iterator<Item = (Range, V)> {
        let below = self.0.range(..=range.last).rev().map(|(_, entry)| *entry);
        below.take_while(move |(found, _)| found.last >= range.first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(first: u128, last: u128) -> Range {
        Range { first: ActorId(first), last: ActorId(last) }
    }

    #[test]
    fn an_insert_keeps_what_lies_on_either_side() {
        let mut map = RangeMap::default();
        map.insert(Range::ALL, 'a');
        map.insert(range(5, 9), 'b');
        map.insert(range(8, 12), 'c');
        let expected =
            [(range(0, 4), 'a'), (range(5, 7), 'b'), (range(8, 12), 'c'), (range(13, !0), 'a')];
        assert_eq!(map.iter().collect::<Vec<_>>(), expected);
    }
}
