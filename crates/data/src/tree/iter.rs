//! Iterators over a tree's rows. All run from both ends, know their length, and skip rows in logarithmic time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::{mem, slice, vec};

use super::{Child, Node, Tree, unshare};

impl<K, V> Tree<K, V> {
    pub(crate) fn iter(&self) -> Rows<'_, K, V> {
        self.range(0..self.len)
    }

    pub(crate) fn range(&self, positions: Range<usize>) -> Rows<'_, K, V> {
        Rows { tree: self, positions, front: [].iter(), next_leaves: [].iter(), back: [].iter() }
    }
}

impl<K: Clone, V: Clone> Tree<K, V> {
    /// The caller must leave the keys as they are.
    pub(crate) fn range_mut(&mut self, positions: Range<usize>) -> RowsMut<'_, K, V> {
        let mut rows = Walk::new(self.root.as_mut(), self.len);
        rows.skip_rows::<FRONT>(positions.start);
        rows.skip_rows::<BACK>(self.len - positions.end);
        rows
    }

    pub(crate) fn into_rows(self) -> IntoRows<K, V> {
        Walk::new(self.root, self.len)
    }
}

/// Reads rows. It finds leaves from the root, and so allocates nothing.
pub(crate) struct Rows<'a, K, V> {
    tree: &'a Tree<K, V>,
    /// The rows that are yet to come.
    positions: Range<usize>,
    /// Empty, or the rest of a leaf from the start of `positions`. It may reach past their end.
    front: slice::Iter<'a, (K, V)>,
    /// Some of the leaves that follow `front`, which spare most searches from the root.
    next_leaves: slice::Iter<'a, Child<K, V>>,
    /// As `front`, for the other end.
    back: slice::Iter<'a, (K, V)>,
}

impl<K, V> Clone for Rows<'_, K, V> {
    fn clone(&self) -> Self {
        self.tree.range(self.positions.clone())
    }
}

impl<'a, K, V> Iterator for Rows<'a, K, V> {
    type Item = &'a (K, V);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let at = self.positions.next()?;
        if self.front.len() == 0 {
            if let Some(leaf) = self.next_leaves.next() {
                self.front = leaf.node.rows().iter();
            } else {
                let place = self.tree.place_of(at);
                (self.front, self.next_leaves) =
                    (place.leaf[place.within..].iter(), place.next_leaves.iter());
            }
        }
        self.front.next()
    }

    fn nth(&mut self, skipped: usize) -> Option<Self::Item> {
        self.positions.start += skipped.min(self.positions.len());
        match self.front.as_slice().get(skipped..) {
            Some(rest) => self.front = rest.iter(),
            None => (self.front, self.next_leaves) = Default::default(),
        }
        self.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.positions.size_hint()
    }
}

impl<K, V> DoubleEndedIterator for Rows<'_, K, V> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        let at = self.positions.next_back()?;
        if self.back.len() == 0 {
            let place = self.tree.place_of(at);
            self.back = place.leaf[..=place.within].iter();
        }
        self.back.next_back()
    }

    fn nth_back(&mut self, skipped: usize) -> Option<Self::Item> {
        self.positions.end -= skipped.min(self.positions.len());
        self.back = self.back.as_slice()[..self.back.len().saturating_sub(skipped)].iter();
        self.next_back()
    }
}

pub(crate) type RowsMut<'a, K, V> = Walk<&'a mut Arc<Node<K, V>>, slice::IterMut<'a, (K, V)>>;
pub(crate) type IntoRows<K, V> = Walk<Arc<Node<K, V>>, vec::IntoIter<(K, V)>>;

/// Takes a tree apart, to lend its rows for writing or to give them away. It copies a shared node only once it gets there.
pub(crate) struct Walk<N, R> {
    front: R,
    /// The unopened nodes between `front` and `back`, each with its number of rows.
    nodes: VecDeque<(N, usize)>,
    back: R,
    len: usize,
}

/// A node that gives up its rows, or its children with their numbers of rows.
pub(crate) trait Open<R>: Sized {
    fn open(self) -> Opened<R, impl DoubleEndedIterator<Item = (Self, usize)>>;

    fn prefetch(&self);
}

pub(crate) enum Opened<R, C> {
    Rows(R),
    Children(C),
}

impl<'a, K: Clone, V: Clone> Open<slice::IterMut<'a, (K, V)>> for &'a mut Arc<Node<K, V>> {
    fn prefetch(&self) {
        Node::prefetch(self);
    }

    fn open(
        self,
    ) -> Opened<slice::IterMut<'a, (K, V)>, impl DoubleEndedIterator<Item = (Self, usize)>> {
        match unshare(self) {
            Node::Leaf(rows) => Opened::Rows(rows.iter_mut()),
            Node::Inner(children) => {
                Opened::Children(children.iter_mut().map(|child| (&mut child.node, child.len)))
            }
        }
    }
}

impl<K: Clone, V: Clone> Open<vec::IntoIter<(K, V)>> for Arc<Node<K, V>> {
    fn prefetch(&self) {
        Node::prefetch(self);
    }

    fn open(self) -> Opened<vec::IntoIter<(K, V)>, impl DoubleEndedIterator<Item = (Self, usize)>> {
        match Arc::unwrap_or_clone(self) {
            Node::Leaf(rows) => Opened::Rows(rows.into_iter()),
            Node::Inner(children) => {
                Opened::Children(children.into_iter().map(|child| (child.node, child.len)))
            }
        }
    }
}

const FRONT: bool = true;
const BACK: bool = false;

impl<N: Open<R>, R: DoubleEndedIterator + ExactSizeIterator + Default> Walk<N, R> {
    fn new(root: Option<N>, len: usize) -> Self {
        let (front, nodes) = match root.map(N::open) {
            None => Default::default(),
            Some(Opened::Rows(rows)) => (rows, VecDeque::new()),
            Some(Opened::Children(children)) => (R::default(), children.collect()),
        };
        Self { front, nodes, back: R::default(), len }
    }

    fn skip_rows<const END: bool>(&mut self, count: usize) {
        if let Some(last) = count.checked_sub(1) {
            self.row_after::<END>(last);
        }
    }

    /// Drops `skipped` rows from one end, and takes the next.
    #[inline]
    fn row_after<const END: bool>(&mut self, mut skipped: usize) -> Option<R::Item> {
        self.len = self.len.saturating_sub(skipped.saturating_add(1));
        let (near, far) = match END {
            FRONT => (&mut self.front, &mut self.back),
            BACK => (&mut self.back, &mut self.front),
        };
        while skipped >= near.len() {
            skipped -= mem::take(near).len();
            match if END == FRONT { self.nodes.pop_front() } else { self.nodes.pop_back() } {
                None if far.len() == 0 => return None,
                None => *near = mem::take(far),
                Some((_, len)) if skipped >= len => skipped -= len,
                Some((node, _)) => {
                    if END == FRONT {
                        self.nodes.iter().take(2).for_each(|(next, _)| next.prefetch());
                    }
                    match node.open() {
                        Opened::Rows(rows) => *near = rows,
                        Opened::Children(children) if END == BACK => self.nodes.extend(children),
                        Opened::Children(children) => {
                            children.rev().for_each(|child| self.nodes.push_front(child))
                        }
                    }
                }
            }
        }
        if END == FRONT { near.nth(skipped) } else { near.nth_back(skipped) }
    }
}

impl<N: Open<R>, R: DoubleEndedIterator + ExactSizeIterator + Default> Iterator for Walk<N, R> {
    type Item = R::Item;

    #[inline]
    fn next(&mut self) -> Option<R::Item> {
        self.row_after::<FRONT>(0)
    }

    fn nth(&mut self, skipped: usize) -> Option<R::Item> {
        self.row_after::<FRONT>(skipped)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.len, Some(self.len))
    }
}

impl<N: Open<R>, R: DoubleEndedIterator + ExactSizeIterator + Default> DoubleEndedIterator
    for Walk<N, R>
{
    #[inline]
    fn next_back(&mut self) -> Option<R::Item> {
        self.row_after::<BACK>(0)
    }

    fn nth_back(&mut self, skipped: usize) -> Option<R::Item> {
        self.row_after::<BACK>(skipped)
    }
}

/// Defines a public iterator that shows a part of each row. `Iterator::map` would lose the quick `nth`, and so a quick `skip`.
/// One that only reads is `Clone`. One that may copy nodes names the types that must be `Clone` for that.
macro_rules! iterator {
    ($(#[$doc:meta])* $name:ident[$($generics:tt)*]($rows:ty) -> $item:ty = $show:expr) => {
        $crate::tree::iterator!($(#[$doc])* $name[$($generics)*]($rows) cloning [] -> $item = $show);

        impl<$($generics)*> Clone for $name<$($generics)*> {
            fn clone(&self) -> Self {
                Self(self.0.clone())
            }
        }
    };
    ($(#[$doc:meta])* $name:ident[$($generics:tt)*]($rows:ty) cloning [$($cloned:ident),*] -> $item:ty = $show:expr) => {
        $(#[$doc])*
        pub struct $name<$($generics)*>($rows);

        impl<$($generics)*> Iterator for $name<$($generics)*> where $($cloned: Clone),* {
            type Item = $item;

            #[inline]
            fn next(&mut self) -> Option<$item> {
                self.0.next().map($show)
            }

            fn nth(&mut self, skipped: usize) -> Option<$item> {
                self.0.nth(skipped).map($show)
            }

            fn size_hint(&self) -> (usize, Option<usize>) {
                self.0.size_hint()
            }

            fn count(self) -> usize {
                self.len()
            }

            fn last(mut self) -> Option<$item> {
                self.next_back()
            }
        }

        impl<$($generics)*> DoubleEndedIterator for $name<$($generics)*> where $($cloned: Clone),* {
            #[inline]
            fn next_back(&mut self) -> Option<$item> {
                self.0.next_back().map($show)
            }

            fn nth_back(&mut self, skipped: usize) -> Option<$item> {
                self.0.nth_back(skipped).map($show)
            }
        }

        impl<$($generics)*> ExactSizeIterator for $name<$($generics)*> where $($cloned: Clone),* {}

        impl<$($generics)*> std::iter::FusedIterator for $name<$($generics)*> where $($cloned: Clone),* {}
    };
}
pub(crate) use iterator;
