//! [`Map`], with its entries and iterators.

mod entry;

use std::borrow::Borrow;
use std::ops::{Index, RangeBounds};
use std::{iter, mem};

pub use entry::{Entry, OccupiedEntry, VacantEntry};

use crate::tree::{IntoRows, Rows, RowsMut, Tree, iterator};

/// A sorted map like `BTreeMap`, of which a turn pays only for the entries that it changes.
///
/// ```
/// # use decant_data::Map;
/// let mut gold: Map<String, u64> = Map::new();
/// *gold.entry("ada".into()).or_default() += 5;
/// gold.insert("bob".into(), 2);
/// gold.update_where(|_, coins| *coins < 3, |_, coins| *coins = 3);
/// assert_eq!((gold["ada"], gold["bob"]), (5, 3));
/// ```
///
/// A turn's first write to an entry also clones some 15 of its neighbours. If the values are large, make them or their large
/// parts [`Shared`](crate::Shared), or collections of this module.
#[derive(Clone)]
pub struct Map<K, V>(pub(super) Tree<K, V>);

super::like_std!(Map<K, V>, debug_map);

impl<K, V> Map<K, V> {
    /// An empty map, which allocates nothing.
    pub const fn new() -> Self {
        Self(Tree::new())
    }

    /// The number of entries.
    pub const fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are no entries.
    pub const fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes all entries.
    pub fn clear(&mut self) {
        *self = Self::new();
    }

    /// The entry with the least key.
    pub fn first_key_value(&self) -> Option<(&K, &V)> {
        self.nth(0)
    }

    /// The entry with the greatest key.
    pub fn last_key_value(&self) -> Option<(&K, &V)> {
        self.iter().next_back()
    }

    /// The entry that has `rank` smaller keys before it, in logarithmic time.
    pub fn nth(&self, rank: usize) -> Option<(&K, &V)> {
        self.iter().nth(rank)
    }

    /// The entries, in the order of their keys. Its `skip` and `nth` take logarithmic time, from either end.
    pub fn iter(&self) -> Iter<'_, K, V> {
        Iter(self.0.iter())
    }

    /// The keys, in order.
    pub fn keys(&self) -> Keys<'_, K, V> {
        Keys(self.0.iter())
    }

    /// The values, in the order of their keys.
    pub fn values(&self) -> Values<'_, K, V> {
        Values(self.0.iter())
    }

    /// The value of this key.
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.get_key_value(key).map(|(_, value)| value)
    }

    /// The entry with this key.
    pub fn get_key_value<Q: Ord + ?Sized>(&self, key: &Q) -> Option<(&K, &V)>
    where
        K: Borrow<Q>,
    {
        self.0.search(key).ok().map(|(_, (key, value))| (key, value))
    }

    /// Whether an entry has this key.
    pub fn contains_key<Q: Ord + ?Sized>(&self, key: &Q) -> bool
    where
        K: Borrow<Q>,
    {
        self.get(key).is_some()
    }

    /// How many keys are smaller than this one, if it is in the map. It takes logarithmic time.
    pub fn rank<Q: Ord + ?Sized>(&self, key: &Q) -> Option<usize>
    where
        K: Borrow<Q>,
    {
        self.0.search(key).ok().map(|(at, _)| at)
    }

    /// The entries whose keys are in `range`, which is empty if it starts after its end. Its `len` takes constant time.
    pub fn range<Q: Ord + ?Sized, R: RangeBounds<Q>>(&self, range: R) -> Iter<'_, K, V>
    where
        K: Borrow<Q>,
    {
        Iter(self.0.range(self.0.positions(range)))
    }
}

impl<K: Ord + Clone, V: Clone> Map<K, V> {
    /// The value of this key, to change.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.0.get_mut(self.rank(key)?).map(|(_, value)| value)
    }

    /// Sets the value of this key, and returns the one that it had.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.entry(key) {
            Entry::Occupied(mut entry) => Some(entry.insert(value)),
            Entry::Vacant(entry) => {
                entry.insert_entry(value);
                None
            }
        }
    }

    /// The place of this key, to read, fill, change or empty.
    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        match self.0.search(&key) {
            Ok((at, _)) => Entry::Occupied(OccupiedEntry { tree: &mut self.0, at }),
            Err(at) => Entry::Vacant(VacantEntry { tree: &mut self.0, at, key }),
        }
    }

    /// The entry with the least key, to change or remove.
    pub fn first_entry(&mut self) -> Option<OccupiedEntry<'_, K, V>> {
        (!self.is_empty()).then_some(OccupiedEntry { tree: &mut self.0, at: 0 })
    }

    /// The entry with the greatest key, to change or remove.
    pub fn last_entry(&mut self) -> Option<OccupiedEntry<'_, K, V>> {
        self.len().checked_sub(1).map(|at| OccupiedEntry { tree: &mut self.0, at })
    }

    /// Removes this key, and returns its value.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        self.remove_entry(key).map(|(_, value)| value)
    }

    /// Removes this key, and returns its entry.
    pub fn remove_entry<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<(K, V)>
    where
        K: Borrow<Q>,
    {
        self.0.remove(self.rank(key)?)
    }

    /// Removes the entry with the least key.
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        self.0.remove(0)
    }

    /// Removes the entry with the greatest key.
    pub fn pop_last(&mut self) -> Option<(K, V)> {
        self.0.pop_last()
    }

    /// The entries, to change. It copies each that it reaches, so to change a few, use [`update_where`](Self::update_where).
    pub fn iter_mut(&mut self) -> IterMut<'_, K, V> {
        IterMut(self.0.range_mut(0..self.len()))
    }

    /// The values, to change. It costs what [`iter_mut`](Self::iter_mut) does.
    pub fn values_mut(&mut self) -> ValuesMut<'_, K, V> {
        ValuesMut(self.iter_mut().0)
    }

    /// The entries whose keys are in `range`, to change.
    pub fn range_mut<Q: Ord + ?Sized, R: RangeBounds<Q>>(&mut self, range: R) -> IterMut<'_, K, V>
    where
        K: Borrow<Q>,
    {
        IterMut(self.0.range_mut(self.0.positions(range)))
    }

    /// Changes the entries that `pick` picks, and returns their number. The others are only read.
    pub fn update_where(
        &mut self,
        pick: impl FnMut(&K, &V) -> bool,
        change: impl FnMut(&K, &mut V),
    ) -> usize {
        self.0.update_where(pick, change)
    }

    /// Removes the entries that `keep` refuses. Unlike in `BTreeMap`, `keep` only reads, so what stays isn't copied.
    pub fn retain(&mut self, keep: impl FnMut(&K, &V) -> bool) {
        self.0.retain(keep);
    }

    /// Like [`retain`](Self::retain), but `keep` may change values. It costs what [`iter_mut`](Self::iter_mut) does.
    pub fn retain_mut(&mut self, keep: impl FnMut(&K, &mut V) -> bool) {
        self.0.retain_mut(keep);
    }

    /// Moves all entries of `other` into this map. Where both have a key, the value of `other` stays.
    pub fn append(&mut self, other: &mut Self) {
        self.extend(mem::take(other));
    }

    /// Removes this key and all greater ones, and returns their entries.
    pub fn split_off<Q: Ord + ?Sized>(&mut self, key: &Q) -> Self
    where
        K: Borrow<Q>,
    {
        let (Ok((at, _)) | Err(at)) = self.0.search(key);
        Self(self.0.split_off(at))
    }

    /// The keys, in order.
    pub fn into_keys(self) -> IntoKeys<K, V> {
        IntoKeys(self.0.into_rows())
    }

    /// The values, in the order of their keys.
    pub fn into_values(self) -> IntoValues<K, V> {
        IntoValues(self.0.into_rows())
    }
}

/// It takes linear time if the keys come in order. Of equal keys, the last one's value stays.
impl<K: Ord + Clone, V: Clone> FromIterator<(K, V)> for Map<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let (mut entries, mut in_order) = (entries.into_iter().fuse().peekable(), true);
        let sorted = iter::from_fn(|| {
            let entry = entries.next_if(|_| in_order)?;
            in_order = entries.peek().is_none_or(|next| entry.0 < next.0);
            Some(entry)
        });
        let sorted: Tree<K, V> = sorted.collect();
        if in_order {
            return Self(sorted);
        }
        let mut all: Vec<_> = sorted.into_rows().chain(entries).collect();
        all.reverse();
        all.sort_by(|left, right| left.0.cmp(&right.0));
        all.dedup_by(|left, right| left.0 == right.0);
        Self(all.into_iter().collect())
    }
}

impl<K: Ord + Clone, V: Clone, const N: usize> From<[(K, V); N]> for Map<K, V> {
    fn from(entries: [(K, V); N]) -> Self {
        Self::from_iter(entries)
    }
}

impl<K: Ord + Clone, V: Clone> Extend<(K, V)> for Map<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        if self.is_empty() {
            *self = Self::from_iter(entries);
            return;
        }
        for (key, value) in entries {
            self.insert(key, value);
        }
    }
}

impl<'a, K: Ord + Copy, V: Copy> Extend<(&'a K, &'a V)> for Map<K, V> {
    fn extend<I: IntoIterator<Item = (&'a K, &'a V)>>(&mut self, entries: I) {
        self.extend(entries.into_iter().map(|(key, value)| (*key, *value)));
    }
}

impl<K: Borrow<Q>, V, Q: Ord + ?Sized> Index<&Q> for Map<K, V> {
    type Output = V;

    #[track_caller]
    fn index(&self, key: &Q) -> &V {
        self.get(key).expect("the map has no such key")
    }
}

impl<K: Clone, V: Clone> IntoIterator for Map<K, V> {
    type Item = (K, V);
    type IntoIter = IntoIter<K, V>;

    fn into_iter(self) -> Self::IntoIter {
        IntoIter(self.0.into_rows())
    }
}

impl<'a, K, V> IntoIterator for &'a Map<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, K: Ord + Clone, V: Clone> IntoIterator for &'a mut Map<K, V> {
    type Item = (&'a K, &'a mut V);
    type IntoIter = IterMut<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

iterator! {
    /// The entries of a [`Map`], or of a range of it.
    Iter['a, K, V](Rows<'a, K, V>) -> (&'a K, &'a V) = |(key, value)| (key, value)
}
iterator! {
    /// The keys of a [`Map`].
    Keys['a, K, V](Rows<'a, K, V>) -> &'a K = |(key, _)| key
}
iterator! {
    /// The values of a [`Map`].
    Values['a, K, V](Rows<'a, K, V>) -> &'a V = |(_, value)| value
}
iterator! {
    /// The entries of a [`Map`], or of a range of it, to change.
    IterMut['a, K, V](RowsMut<'a, K, V>) cloning [K, V] -> (&'a K, &'a mut V) = |(key, value)| (&*key, value)
}
iterator! {
    /// The values of a [`Map`], to change.
    ValuesMut['a, K, V](RowsMut<'a, K, V>) cloning [K, V] -> &'a mut V = |(_, value)| value
}
iterator! {
    /// The entries that a [`Map`] gives up.
    IntoIter[K, V](IntoRows<K, V>) cloning [K, V] -> (K, V) = |entry| entry
}
iterator! {
    /// The keys that a [`Map`] gives up.
    IntoKeys[K, V](IntoRows<K, V>) cloning [K, V] -> K = |(key, _)| key
}
iterator! {
    /// The values that a [`Map`] gives up.
    IntoValues[K, V](IntoRows<K, V>) cloning [K, V] -> V = |(_, value)| value
}
