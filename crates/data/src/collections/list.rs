//! [`List`], with its iterators.

use std::cmp::Ordering;
use std::mem;
use std::ops::{Index, IndexMut, RangeBounds};

use crate::tree::{IntoRows, Rows, RowsMut, Tree, bounded, iterator};

/// A sequence like `Vec` and `VecDeque`, of which a turn pays only for the elements that it changes.
///
/// Reading, inserting or removing an element takes logarithmic time, in the middle too.
///
/// ```
/// # use decant_data::List;
/// let mut chat = List::from(["hello", "hi"]);
/// chat.push_back("ready?");
/// while chat.len() > 2 {
///     chat.pop_front();
/// }
/// assert_eq!(chat.to_vec(), ["hi", "ready?"]);
/// ```
#[derive(Clone)]
pub struct List<T>(pub(super) Tree<(), T>);

super::like_std!(List<T>, debug_list);

impl<T> List<T> {
    /// An empty list, which allocates nothing.
    pub const fn new() -> Self {
        Self(Tree::new())
    }

    /// The number of elements.
    pub const fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are no elements.
    pub const fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Removes all elements.
    pub fn clear(&mut self) {
        *self = Self::new();
    }

    /// The element at this index.
    pub fn get(&self, index: usize) -> Option<&T> {
        self.0.get(index).map(|((), element)| element)
    }

    /// The first element.
    pub fn first(&self) -> Option<&T> {
        self.get(0)
    }

    /// The last element.
    pub fn last(&self) -> Option<&T> {
        self.0.last().map(|((), element)| element)
    }

    /// The first element, by the name that `VecDeque` uses.
    pub fn front(&self) -> Option<&T> {
        self.first()
    }

    /// The last element, by the name that `VecDeque` uses.
    pub fn back(&self) -> Option<&T> {
        self.last()
    }

    /// The elements, in order. Its `skip` and `nth` take logarithmic time, from either end.
    pub fn iter(&self) -> Iter<'_, T> {
        Iter(self.0.iter())
    }

    /// The elements at these indexes. It panics if the range is out of bounds.
    #[track_caller]
    pub fn range(&self, range: impl RangeBounds<usize>) -> Iter<'_, T> {
        Iter(self.0.range(bounded(range, self.len())))
    }

    /// Whether any element equals this one.
    pub fn contains(&self, element: &T) -> bool
    where
        T: PartialEq,
    {
        self.iter().any(|other| other == element)
    }

    /// The index of the first element that isn't `before`, in a list that has all those that are at its start.
    pub fn partition_point(&self, mut before: impl FnMut(&T) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = usize::midpoint(low, high);
            if before(&self[middle]) { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// In a sorted list, the index of the first element that `compare` finds equal, or else where one belongs.
    pub fn binary_search_by(
        &self,
        mut compare: impl FnMut(&T) -> Ordering,
    ) -> Result<usize, usize> {
        let index = self.partition_point(|element| compare(element).is_lt());
        if self.get(index).is_some_and(|element| compare(element).is_eq()) {
            Ok(index)
        } else {
            Err(index)
        }
    }

    /// Like [`binary_search_by`](Self::binary_search_by), in a list that is sorted by `key_of`.
    pub fn binary_search_by_key<K: Ord>(
        &self,
        key: &K,
        mut key_of: impl FnMut(&T) -> K,
    ) -> Result<usize, usize> {
        self.binary_search_by(|element| key_of(element).cmp(key))
    }

    /// Like [`binary_search_by`](Self::binary_search_by), by the elements' own order.
    pub fn binary_search(&self, element: &T) -> Result<usize, usize>
    where
        T: Ord,
    {
        self.binary_search_by(|other| other.cmp(element))
    }
}

impl<T: Clone> List<T> {
    /// The element at this index, to change.
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.0.get_mut(index).map(|((), element)| element)
    }

    /// The first element, to change.
    pub fn first_mut(&mut self) -> Option<&mut T> {
        self.get_mut(0)
    }

    /// The last element, to change.
    pub fn last_mut(&mut self) -> Option<&mut T> {
        self.get_mut(self.len().checked_sub(1)?)
    }

    /// The first element, to change, by the name that `VecDeque` uses.
    pub fn front_mut(&mut self) -> Option<&mut T> {
        self.first_mut()
    }

    /// The last element, to change, by the name that `VecDeque` uses.
    pub fn back_mut(&mut self) -> Option<&mut T> {
        self.last_mut()
    }

    /// Adds an element at the end.
    pub fn push(&mut self, element: T) {
        self.insert(self.len(), element);
    }

    /// Adds an element at the end, by the name that `VecDeque` uses.
    pub fn push_back(&mut self, element: T) {
        self.push(element);
    }

    /// Adds an element at the start.
    pub fn push_front(&mut self, element: T) {
        self.insert(0, element);
    }

    /// Removes the last element.
    pub fn pop(&mut self) -> Option<T> {
        self.0.pop_last().map(|((), element)| element)
    }

    /// Removes the last element, by the name that `VecDeque` uses.
    pub fn pop_back(&mut self) -> Option<T> {
        self.pop()
    }

    /// Removes the first element.
    pub fn pop_front(&mut self) -> Option<T> {
        self.remove(0)
    }

    /// Adds an element at this index. It panics if the index is greater than the length.
    #[track_caller]
    pub fn insert(&mut self, index: usize, element: T) {
        self.0.insert(index, (), element);
    }

    /// Removes the element at this index, if there is one.
    pub fn remove(&mut self, index: usize) -> Option<T> {
        self.0.remove(index).map(|((), element)| element)
    }

    /// Exchanges two elements. It panics if an index is out of bounds.
    #[track_caller]
    pub fn swap(&mut self, one: usize, other: usize) {
        let mut between = self.range_mut(one.min(other)..=one.max(other));
        if let (Some(first), Some(last)) = (between.next(), between.next_back()) {
            mem::swap(first, last);
        }
    }

    /// Keeps at most the first `len` elements.
    pub fn truncate(&mut self, len: usize) {
        self.split_off(len.min(self.len()));
    }

    /// Cuts the list to `len` elements, or fills it up to that with clones of `element`.
    pub fn resize(&mut self, len: usize, element: T) {
        self.resize_with(len, || element.clone());
    }

    /// Cuts the list to `len` elements, or fills it up to that with what `make` gives.
    pub fn resize_with(&mut self, len: usize, mut make: impl FnMut() -> T) {
        self.truncate(len);
        self.extend((self.len()..len).map(|_| make()));
    }

    /// Removes the elements from this index on, and returns them. It panics if the index is greater than the length.
    #[track_caller]
    pub fn split_off(&mut self, index: usize) -> Self {
        Self(self.0.split_off(bounded(index.., self.len()).start))
    }

    /// Removes the elements at these indexes at once, and returns them. It panics if the range is out of bounds.
    #[track_caller]
    pub fn drain(&mut self, range: impl RangeBounds<usize>) -> IntoIter<T> {
        Self(self.0.cut(bounded(range, self.len()))).into_iter()
    }

    /// Like [`drain`](Self::drain), and puts `elements` in their place.
    #[track_caller]
    pub fn splice(
        &mut self,
        range: impl RangeBounds<usize>,
        elements: impl IntoIterator<Item = T>,
    ) -> IntoIter<T> {
        let range = bounded(range, self.len());
        let removed = self.drain(range.clone());
        let elements = elements.into_iter();
        // A list that at least doubles is built anew, which is many times quicker than inserting each element.
        if elements.size_hint().0 >= self.len() {
            let rest = self.split_off(range.start);
            *self = mem::take(self).into_iter().chain(elements).chain(rest).collect();
        } else {
            (range.start..).zip(elements).for_each(|(index, element)| self.insert(index, element));
        }
        removed
    }

    /// Moves all elements of `other` to the end of this list.
    pub fn append(&mut self, other: &mut Self) {
        self.extend(mem::take(other));
    }

    /// The elements, to change. It copies each that it reaches, so to change a few, use [`update_where`](Self::update_where).
    pub fn iter_mut(&mut self) -> IterMut<'_, T> {
        self.range_mut(..)
    }

    /// The elements at these indexes, to change. It panics if the range is out of bounds.
    #[track_caller]
    pub fn range_mut(&mut self, range: impl RangeBounds<usize>) -> IterMut<'_, T> {
        IterMut(self.0.range_mut(bounded(range, self.len())))
    }

    /// Changes the elements that `pick` picks, and returns their number. The others are only read.
    pub fn update_where(
        &mut self,
        mut pick: impl FnMut(&T) -> bool,
        mut change: impl FnMut(&mut T),
    ) -> usize {
        self.0.update_where(|(), element| pick(element), |(), element| change(element))
    }

    /// Removes the elements that `keep` refuses. What stays is only read.
    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.0.retain(|(), element| keep(element));
    }

    /// Like [`retain`](Self::retain), but `keep` may change elements. It costs what [`iter_mut`](Self::iter_mut) does.
    pub fn retain_mut(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.0.retain_mut(|(), element| keep(element));
    }

    /// Sorts the list, and keeps equal elements in their order.
    ///
    /// Sorting rewrites the whole list. To keep a long one sorted, insert where [`binary_search`](Self::binary_search) says,
    /// or use a [`Set`](super::Set).
    pub fn sort_by(&mut self, compare: impl FnMut(&T, &T) -> Ordering) {
        let mut elements = Vec::from(mem::take(self));
        elements.sort_by(compare);
        *self = elements.into();
    }

    /// Like [`sort_by`](Self::sort_by), by a key of each element.
    pub fn sort_by_key<K: Ord>(&mut self, mut key_of: impl FnMut(&T) -> K) {
        self.sort_by(|left, right| key_of(left).cmp(&key_of(right)));
    }

    /// Like [`sort_by`](Self::sort_by), by the elements' own order.
    pub fn sort(&mut self)
    where
        T: Ord,
    {
        self.sort_by(T::cmp);
    }

    /// Reverses the list, which rewrites all of it.
    pub fn reverse(&mut self) {
        *self = mem::take(self).into_iter().rev().collect();
    }

    /// Clones the elements into a `Vec`.
    pub fn to_vec(&self) -> Vec<T> {
        self.iter().cloned().collect()
    }
}

impl<T: Clone> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(elements: I) -> Self {
        Self(elements.into_iter().map(|element| ((), element)).collect())
    }
}

impl<T: Clone, const N: usize> From<[T; N]> for List<T> {
    fn from(elements: [T; N]) -> Self {
        Self::from_iter(elements)
    }
}

impl<T: Clone> From<Vec<T>> for List<T> {
    fn from(elements: Vec<T>) -> Self {
        Self::from_iter(elements)
    }
}

impl<T: Clone> From<List<T>> for Vec<T> {
    fn from(elements: List<T>) -> Self {
        Self::from_iter(elements)
    }
}

impl<T: Clone> Extend<T> for List<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, elements: I) {
        self.splice(self.len().., elements);
    }
}

impl<'a, T: Copy> Extend<&'a T> for List<T> {
    fn extend<I: IntoIterator<Item = &'a T>>(&mut self, elements: I) {
        self.extend(elements.into_iter().copied());
    }
}

impl<T> Index<usize> for List<T> {
    type Output = T;

    #[track_caller]
    fn index(&self, index: usize) -> &T {
        let Some(element) = self.get(index) else { out_of_bounds(index, self.len()) };
        element
    }
}

impl<T: Clone> IndexMut<usize> for List<T> {
    #[track_caller]
    fn index_mut(&mut self, index: usize) -> &mut T {
        let len = self.len();
        let Some(element) = self.get_mut(index) else { out_of_bounds(index, len) };
        element
    }
}

#[cold]
#[track_caller]
pub(super) fn out_of_bounds(index: usize, len: usize) -> ! {
    panic!("the index {index} is out of bounds: the length is {len}")
}

impl<T: Clone> IntoIterator for List<T> {
    type Item = T;
    type IntoIter = IntoIter<T>;

    fn into_iter(self) -> Self::IntoIter {
        IntoIter(self.0.into_rows())
    }
}

impl<'a, T> IntoIterator for &'a List<T> {
    type Item = &'a T;
    type IntoIter = Iter<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<'a, T: Clone> IntoIterator for &'a mut List<T> {
    type Item = &'a mut T;
    type IntoIter = IterMut<'a, T>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

iterator! {
    /// The elements of a [`List`], or of a range of it.
    Iter['a, T](Rows<'a, (), T>) -> &'a T = |((), element)| element
}
iterator! {
    /// The elements of a [`List`], or of a range of it, to change.
    IterMut['a, T](RowsMut<'a, (), T>) cloning [T] -> &'a mut T = |((), element)| element
}
iterator! {
    /// The elements that a [`List`] gives up.
    IntoIter[T](IntoRows<(), T>) cloning [T] -> T = |((), element)| element
}
