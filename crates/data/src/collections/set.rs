//! [`Set`], with its iterators.

use std::borrow::Borrow;
use std::iter;
use std::ops::RangeBounds;

use super::Map;
use crate::tree::{IntoRows, Rows, iterator};

/// A sorted set like `BTreeSet`, of which a turn pays only for the elements that it adds or removes.
///
/// It also knows each element's rank, so it can be a leaderboard:
///
/// ```
/// # use decant_data::Set;
/// let scores = Set::from([(70, "ada"), (95, "bob"), (80, "eve")]);
/// let top_two: Vec<_> = scores.iter().rev().take(2).map(|(_, name)| *name).collect();
/// assert_eq!(top_two, ["bob", "eve"]);
/// let place = scores.rank(&(70, "ada")).map(|below| scores.len() - below);
/// assert_eq!(place, Some(3));
/// ```
#[derive(Clone)]
pub struct Set<T>(pub(super) Map<T, ()>);

super::like_std!(Set<T>, debug_set);

impl<T> Set<T> {
    /// An empty set, which allocates nothing.
    pub const fn new() -> Self {
        Self(Map::new())
    }

    /// The number of elements.
    pub const fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are no elements.
    pub const fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes all elements.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The least element.
    pub fn first(&self) -> Option<&T> {
        self.nth(0)
    }

    /// The greatest element.
    pub fn last(&self) -> Option<&T> {
        self.iter().next_back()
    }

    /// The element that has `rank` smaller ones before it, in logarithmic time.
    pub fn nth(&self, rank: usize) -> Option<&T> {
        self.iter().nth(rank)
    }

    /// The elements, in order. Its `skip` and `nth` take logarithmic time, from either end.
    pub fn iter(&self) -> Iter<'_, T> {
        Iter(self.0.0.iter())
    }

    /// Whether the set has this element.
    pub fn contains<Q: Ord + ?Sized>(&self, element: &Q) -> bool
    where
        T: Borrow<Q>,
    {
        self.0.contains_key(element)
    }

    /// The set's own element that equals this one.
    pub fn get<Q: Ord + ?Sized>(&self, element: &Q) -> Option<&T>
    where
        T: Borrow<Q>,
    {
        self.0.get_key_value(element).map(|(element, ())| element)
    }

    /// How many elements are smaller than this one, if it is in the set. It takes logarithmic time.
    pub fn rank<Q: Ord + ?Sized>(&self, element: &Q) -> Option<usize>
    where
        T: Borrow<Q>,
    {
        self.0.rank(element)
    }

    /// The elements in `range`, which is empty if it starts after its end. Its `len` takes constant time.
    pub fn range<Q: Ord + ?Sized, R: RangeBounds<Q>>(&self, range: R) -> Iter<'_, T>
    where
        T: Borrow<Q>,
    {
        let tree = &self.0.0;
        Iter(tree.range(tree.positions(range)))
    }
}

impl<T: Ord> Set<T> {
    /// The elements that `other` lacks, in order.
    pub fn difference<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl DoubleEndedIterator<Item = &'a T> + Clone {
        self.iter().filter(|element| !other.contains(element))
    }

    /// The elements that both sets have, in order. It walks the smaller set.
    pub fn intersection<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl DoubleEndedIterator<Item = &'a T> + Clone {
        let (smaller, larger) =
            if self.len() <= other.len() { (self, other) } else { (other, self) };
        smaller.iter().filter(|element| larger.contains(element))
    }

    /// The elements that either set has, in order.
    pub fn union<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a T> + Clone {
        let mut sides = [self.iter().peekable(), other.iter().peekable()];
        iter::from_fn(move || {
            let least = sides.iter_mut().filter_map(|side| side.peek().copied()).min()?;
            for side in &mut sides {
                side.next_if_eq(&least);
            }
            Some(least)
        })
    }

    /// The elements that just one of the sets has, in order.
    pub fn symmetric_difference<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = &'a T> + Clone {
        self.union(other).filter(|element| self.contains(element) != other.contains(element))
    }

    /// Whether the sets have no element in common.
    pub fn is_disjoint(&self, other: &Self) -> bool {
        self.intersection(other).next().is_none()
    }

    /// Whether `other` has all elements of this set.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.difference(other).next().is_none()
    }

    /// Whether this set has all elements of `other`.
    pub fn is_superset(&self, other: &Self) -> bool {
        other.is_subset(self)
    }
}

impl<T: Ord + Clone> Set<T> {
    /// Adds an element, and returns whether it is new.
    pub fn insert(&mut self, element: T) -> bool {
        let tree = &mut self.0.0;
        let Err(at) = tree.search(&element) else { return false };
        tree.insert(at, element, ());
        true
    }

    /// Removes an element, and returns whether it was there.
    pub fn remove<Q: Ord + ?Sized>(&mut self, element: &Q) -> bool
    where
        T: Borrow<Q>,
    {
        self.take(element).is_some()
    }

    /// Removes an element, and returns it.
    pub fn take<Q: Ord + ?Sized>(&mut self, element: &Q) -> Option<T>
    where
        T: Borrow<Q>,
    {
        self.0.remove_entry(element).map(|(element, ())| element)
    }

    /// Removes the least element.
    pub fn pop_first(&mut self) -> Option<T> {
        self.0.pop_first().map(|(element, ())| element)
    }

    /// Removes the greatest element.
    pub fn pop_last(&mut self) -> Option<T> {
        self.0.pop_last().map(|(element, ())| element)
    }

    /// Removes the elements that `keep` refuses. What stays is only read.
    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.0.retain(|element, ()| keep(element));
    }

    /// Moves all elements of `other` into this set.
    pub fn append(&mut self, other: &mut Self) {
        self.0.append(&mut other.0);
    }

    /// Removes this element and all greater ones, and returns them.
    pub fn split_off<Q: Ord + ?Sized>(&mut self, element: &Q) -> Self
    where
        T: Borrow<Q>,
    {
        Self(self.0.split_off(element))
    }
}

/// It takes linear time if the elements come in order.
impl<T: Ord + Clone> FromIterator<T> for Set<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Self(elements.into_iter().map(|element| (element, ())).collect())
    }
}

impl<T: Ord + Clone, const N: usize> From<[T; N]> for Set<T> {
    fn from(elements: [T; N]) -> Self {
        Self::from_iter(elements)
    }
}

impl<T: Ord + Clone> Extend<T> for Set<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, elements: I) {
        self.0.extend(elements.into_iter().map(|element| (element, ())));
    }
}

impl<'a, T: Ord + Copy> Extend<&'a T> for Set<T> {
    fn extend<I: IntoIterator<Item = &'a T>>(&mut self, elements: I) {
        self.extend(elements.into_iter().copied());
    }
}

impl<T: Clone> IntoIterator for Set<T> {
    type Item = T;
    type IntoIter = IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        IntoIter(self.0.0.into_rows())
    }
}

impl<'a, T> IntoIterator for &'a Set<T> {
    type Item = &'a T;
    type IntoIter = Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

iterator! {
    /// The elements of a [`Set`], or of a range of it.
    Iter['a, T](Rows<'a, T, ()>) -> &'a T = |(element, ())| element
}
iterator! {
    /// The elements that a [`Set`] gives up.
    IntoIter[T](IntoRows<T, ()>) cloning [T] -> T = |(element, ())| element
}
