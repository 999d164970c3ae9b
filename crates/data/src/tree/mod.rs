//! The copy-on-write B+ tree under [`Map`](crate::Map), [`Set`](crate::Set), [`List`](crate::List) and [`Blob`](crate::Blob).
//!
//! Clones share their nodes, and a write copies the nodes from the root to one leaf. Nothing tracks changes: a diff finds
//! them by skipping what two trees share, so sharing decides only how long that takes.
//!
//! Each node knows how many rows it holds, and every write names its row by position. A map first looks up the position of
//! its key, which copies nothing. A list has `()` for keys, and a set has `()` for values.

mod gaps;
mod iter;
#[cfg(test)]
mod tests;

use std::borrow::Borrow;

use std::mem;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

pub(crate) use iter::{IntoRows, Rows, RowsMut, iterator};

use crate::cache::{prefetch, prefetch_parts};

/// The most children of a node. A write touches the reference count of each, on each level.
const FANOUT: usize = 16;

#[derive(Clone)]
pub(crate) struct Tree<K, V> {
    root: Option<Arc<Node<K, V>>>,
    len: usize,
}

/// All leaves are equally deep. No node is empty, and each but the root is at least a quarter full.
#[derive(Clone)]
pub(crate) enum Node<K, V> {
    Leaf(Vec<(K, V)>),
    Inner(Vec<Child<K, V>>),
}

#[derive(Clone)]
pub(crate) struct Child<K, V> {
    /// The key of the first row under `node`.
    first: K,
    /// The number of rows under `node`.
    len: usize,
    node: Arc<Node<K, V>>,
}

/// Where a row is.
struct Place<'a, K, V> {
    leaf: &'a [(K, V)],
    /// The row's position in `leaf`.
    within: usize,
    /// The leaves that follow `leaf` under its parent.
    next_leaves: &'a [Child<K, V>],
}

impl<K, V> Tree<K, V> {
    pub(crate) const fn new() -> Self {
        Self { root: None, len: 0 }
    }

    pub(crate) const fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn get(&self, at: usize) -> Option<&(K, V)> {
        (at < self.len).then(|| self.place_of(at)).map(|place| &place.leaf[place.within])
    }

    pub(crate) fn last(&self) -> Option<&(K, V)> {
        self.get(self.len.checked_sub(1)?)
    }

    fn place_of(&self, mut at: usize) -> Place<'_, K, V> {
        let mut node = self.root.as_deref().expect("a tree with rows has a root");
        let mut next_leaves: &[_] = &[];
        loop {
            match node {
                Node::Leaf(leaf) => return Place { leaf, within: at, next_leaves },
                Node::Inner(children) => {
                    let index = descend(children, &mut at);
                    (node, next_leaves) = (&children[index].node, &children[index + 1..]);
                }
            }
        }
    }

    /// The row with this key and its position, or else the position at which it belongs.
    ///
    /// It scans each node, because a binary search would wait for one cache miss after another.
    #[inline]
    pub(crate) fn search<Q: Ord + ?Sized>(&self, key: &Q) -> Result<(usize, &(K, V)), usize>
    where
        K: Borrow<Q>,
    {
        let (mut node, mut before) = (self.root.as_deref().ok_or(0_usize)?, 0);
        loop {
            node.prefetch();
            match node {
                Node::Leaf(rows) => {
                    let at = rows.iter().take_while(|row| row.0.borrow() < key).count();
                    let row = rows.get(at).filter(|row| row.0.borrow() == key);
                    return row.map(|row| (before + at, row)).ok_or(before + at);
                }
                Node::Inner(children) => {
                    let index = children[1..]
                        .iter()
                        .take_while(|child| child.first.borrow() <= key)
                        .count();
                    before += rows_under(&children[..index]);
                    node = &children[index].node;
                }
            }
        }
    }

    /// The positions of the rows whose keys are in `range`. There are none if it starts after its end.
    pub(crate) fn positions<Q: Ord + ?Sized>(&self, range: impl RangeBounds<Q>) -> Range<usize>
    where
        K: Borrow<Q>,
    {
        let position =
            |key, past: usize| self.search(key).map_or_else(|at| at, |(at, _)| at + past);
        let start = match range.start_bound() {
            Bound::Included(key) => position(key, 0),
            Bound::Excluded(key) => position(key, 1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(key) => position(key, 1),
            Bound::Excluded(key) => position(key, 0),
            Bound::Unbounded => self.len,
        };
        start..end.max(start)
    }

    /// The positions of the rows that `pick` picks, in order.
    fn picked(&self, mut pick: impl FnMut(&K, &V) -> bool) -> Vec<usize> {
        self.iter()
            .enumerate()
            .filter_map(|(at, (key, value))| pick(key, value).then_some(at))
            .collect()
    }
}

impl<K: Clone, V: Clone> Tree<K, V> {
    pub(crate) fn get_mut(&mut self, at: usize) -> Option<(&K, &mut V)> {
        self.rest_of_leaf_mut(at).first_mut().map(|(key, value)| (&*key, value))
    }

    /// Row `at`, and those after it in its leaf. The caller must leave the keys as they are.
    pub(crate) fn rest_of_leaf_mut(&mut self, mut at: usize) -> &mut [(K, V)] {
        let Some(mut node) = self.root.as_mut().filter(|_| at < self.len) else { return &mut [] };
        loop {
            match unshare(node) {
                Node::Leaf(rows) => return &mut rows[at..],
                Node::Inner(children) => {
                    let index = descend(children, &mut at);
                    node = &mut children[index].node;
                }
            }
        }
    }

    #[track_caller]
    pub(crate) fn insert(&mut self, at: usize, key: K, value: V) {
        assert!(at <= self.len, "can't insert at {at}: the length is {}", self.len);
        let root = self.root.get_or_insert_with(|| Arc::new(Node::Leaf(Vec::new())));
        if let Some(right) = unshare(root).insert(at, (key, value)) {
            *root = Arc::new(Node::Inner(vec![Child::of(Arc::clone(root)), right]));
        }
        self.len += 1;
    }

    pub(crate) fn remove(&mut self, at: usize) -> Option<(K, V)> {
        let root = unshare(self.root.as_mut().filter(|_| at < self.len)?);
        let row = root.remove(at);
        self.len -= 1;
        match root {
            Node::Leaf(rows) if rows.is_empty() => self.root = None,
            Node::Inner(children) if children.len() == 1 => {
                self.root = children.pop().map(|only| only.node)
            }
            _ => {}
        }
        Some(row)
    }

    pub(crate) fn pop_last(&mut self) -> Option<(K, V)> {
        self.remove(self.len.checked_sub(1)?)
    }

    /// Takes out the rows at these positions, as a tree of their own.
    pub(crate) fn cut(&mut self, range: Range<usize>) -> Self {
        if range.len() == self.len {
            return mem::replace(self, Self::new());
        }
        range.clone().filter_map(|_| self.remove(range.start)).collect()
    }

    /// Takes out the rows from `at` on. It costs by the smaller part, and the larger keeps its nodes.
    pub(crate) fn split_off(&mut self, at: usize) -> Self {
        if at > self.len / 2 {
            return self.cut(at..self.len);
        }
        let front = self.cut(0..at);
        mem::replace(self, front)
    }

    /// Copies only the leaves that lose a row, and the neighbours that they merge with.
    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&K, &V) -> bool) {
        for at in self.picked(|key, value| !keep(key, value)).into_iter().rev() {
            self.remove(at);
        }
    }

    pub(crate) fn retain_mut(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        let kept: Vec<bool> =
            self.range_mut(0..self.len).map(|(key, value)| keep(key, value)).collect();
        let mut kept = kept.into_iter();
        self.retain(|_, _| kept.next() == Some(true));
    }

    /// Copies only the leaves of the rows that are picked.
    pub(crate) fn update_where(
        &mut self,
        pick: impl FnMut(&K, &V) -> bool,
        mut change: impl FnMut(&K, &mut V),
    ) -> usize {
        let picked = self.picked(pick);
        for &at in &picked {
            let (key, value) = self.get_mut(at).expect("a picked row is in the tree");
            change(key, value);
        }
        picked.len()
    }
}

/// Builds full nodes from the bottom up, in linear time. The rows stay in the order given.
impl<K: Clone, V: Clone> FromIterator<(K, V)> for Tree<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(rows: I) -> Self {
        let mut level = pack(rows, Node::<K, V>::LEAF_ROWS, Node::Leaf);
        while level.len() > 1 {
            level = pack(level, FANOUT, Node::Inner);
        }
        level.pop().map_or_else(Self::new, |root| Self { root: Some(root.node), len: root.len })
    }
}

/// Makes one level of a tree, with `width` items to a node.
fn pack<T, K: Clone, V: Clone>(
    items: impl IntoIterator<Item = T>,
    width: usize,
    node: fn(Vec<T>) -> Node<K, V>,
) -> Vec<Child<K, V>> {
    let (mut items, mut level) = (items.into_iter().fuse(), Vec::new());
    while let Some(first) = items.next() {
        let mut chunk = Vec::with_capacity(width);
        chunk.push(first);
        chunk.extend(items.by_ref().take(width - 1));
        chunk.shrink_to_fit();
        level.push(Child::of(Arc::new(node(chunk))));
    }
    if let Some(last @ 1..) = level.len().checked_sub(1) {
        refill(&mut level, last);
    }
    level
}

impl<K: Clone, V> Child<K, V> {
    fn of(node: Arc<Node<K, V>>) -> Self {
        let len = match &*node {
            Node::Leaf(rows) => rows.len(),
            Node::Inner(children) => rows_under(children),
        };
        Self { first: node.first_key().clone(), len, node }
    }
}

impl<K, V> Node<K, V> {
    /// The most rows of a leaf. A write clones them all, so only small rows that own no memory get wider leaves.
    const LEAF_ROWS: usize = match (mem::needs_drop::<(K, V)>(), size_of::<(K, V)>()) {
        (false, ..=8) => 64,
        (false, ..=32) => 32,
        _ => 16,
    };

    /// How many rows or children this node has, and how many it may have.
    fn fill(&self) -> (usize, usize) {
        match self {
            Self::Leaf(rows) => (rows.len(), Self::LEAF_ROWS),
            Self::Inner(children) => (children.len(), FANOUT),
        }
    }

    #[inline]
    fn prefetch(&self) {
        match self {
            Self::Leaf(rows) => prefetch(&rows[..]),
            Self::Inner(children) => prefetch(&children[..]),
        }
    }

    fn rows(&self) -> &[(K, V)] {
        match self {
            Self::Leaf(rows) => rows,
            Self::Inner(_) => unreachable!("only a leaf has rows"),
        }
    }

    fn first_key(&self) -> &K {
        match self {
            Self::Leaf(rows) => &rows[0].0,
            Self::Inner(children) => &children[0].first,
        }
    }
}

impl<K: Clone, V: Clone> Node<K, V> {
    /// Returns this node's new right neighbour, if it had to split.
    fn insert(&mut self, mut at: usize, row: (K, V)) -> Option<Child<K, V>> {
        let grew_at_end = match self {
            Self::Leaf(rows) => {
                insert_tightly(rows, at, row);
                at + 1 == rows.len()
            }
            Self::Inner(children) => {
                let index = descend(children, &mut at);
                let child = &mut children[index];
                if at == 0 {
                    child.first = row.0.clone();
                }
                child.len += 1;
                if let Some(right) = unshare(&mut child.node).insert(at, row) {
                    child.len -= right.len;
                    insert_tightly(children, index + 1, right);
                }
                index + 2 >= children.len()
            }
        };
        self.split_if_overfull(grew_at_end)
    }

    fn remove(&mut self, mut at: usize) -> (K, V) {
        match self {
            Self::Leaf(rows) => rows.remove(at),
            Self::Inner(children) => {
                let index = descend(children, &mut at);
                let child = &mut children[index];
                let row = unshare(&mut child.node).remove(at);
                child.len -= 1;
                if at == 0 {
                    child.first = child.node.first_key().clone();
                }
                refill(children, index);
                row
            }
        }
    }

    /// A node that grows at its end keeps all that it may, or rising keys would leave every node half empty.
    fn split_if_overfull(&mut self, grew_at_end: bool) -> Option<Child<K, V>> {
        fn split_off<T>(items: &mut Vec<T>, kept: usize) -> Vec<T> {
            let right = items.split_off(kept);
            items.shrink_to_fit();
            right
        }
        let (width, most) = self.fill();
        (width > most).then(|| {
            let kept = if grew_at_end { width - most / 4 } else { width / 2 };
            Child::of(Arc::new(match self {
                Self::Leaf(rows) => Self::Leaf(split_off(rows, kept)),
                Self::Inner(children) => Self::Inner(split_off(children, kept)),
            }))
        })
    }
}

/// Lends a node for writing, and first copies it if another tree shares it.
#[inline]
fn unshare<K: Clone, V: Clone>(node: &mut Arc<Node<K, V>>) -> &mut Node<K, V> {
    if Arc::strong_count(node) > 1 {
        node.prefetch();
        // The copy reads each row's texts, or raises each child's count, and would wait for one after another.
        match &**node {
            Node::Leaf(rows) if mem::needs_drop::<(K, V)>() => prefetch_parts(&rows[..], 1),
            Node::Leaf(_) => {}
            Node::Inner(children) => prefetch_parts(&children[..], 1),
        }
    }
    Arc::make_mut(node)
}

/// Merges the child at `index` with a neighbour if it is under a quarter full, and splits the result evenly if that is too full.
/// With a quarter, and not a half, a row that comes and goes doesn't split and merge a node each time.
fn refill<K: Clone, V: Clone>(children: &mut Vec<Child<K, V>>, index: usize) {
    let (width, most) = children[index].node.fill();
    if width >= most / 4 {
        return;
    }
    let index = index.saturating_sub(1);
    let right = children.remove(index + 1);
    let left = &mut children[index];
    left.len += right.len;
    let merged = unshare(&mut left.node);
    match (&mut *merged, Arc::unwrap_or_clone(right.node)) {
        (Node::Leaf(rows), Node::Leaf(more)) => rows.extend(more),
        (Node::Inner(children), Node::Inner(more)) => children.extend(more),
        _ => unreachable!("neighbours are equally deep"),
    }
    if let Some(right) = merged.split_if_overfull(false) {
        left.len -= right.len;
        children.insert(index + 1, right);
    }
}

/// Finds the child that holds position `at`, and makes `at` relative to it. The position past all rows is in the last child.
#[inline]
fn descend<K, V>(children: &[Child<K, V>], at: &mut usize) -> usize {
    let last = children.len() - 1;
    for (index, child) in children[..last].iter().enumerate() {
        if *at < child.len {
            return index;
        }
        *at -= child.len;
    }
    last
}

fn rows_under<K, V>(children: &[Child<K, V>]) -> usize {
    children.iter().map(|child| child.len).sum()
}

/// A copied node has no room to spare, so `Vec::insert` alone would double the memory of each node that a turn adds to.
fn insert_tightly<T>(items: &mut Vec<T>, at: usize, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(1 + items.len() / 4);
    }
    items.insert(at, item);
}

/// The positions that `range` names among `len`. It panics where slicing would.
#[track_caller]
pub(crate) fn bounded(range: impl RangeBounds<usize>, len: usize) -> Range<usize> {
    let start = match range.start_bound() {
        Bound::Included(&at) => at,
        Bound::Excluded(&at) => at.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(&at) => at.saturating_add(1),
        Bound::Excluded(&at) => at,
        Bound::Unbounded => len,
    };
    assert!(
        start <= end && end <= len,
        "the range {start}..{end} is out of bounds: the length is {len}"
    );
    start..end
}
