//! Finds where two trees may differ, without looking into the nodes that they share.
//!
//! On each level, the shared nodes divide the others into gaps, and only those are opened. What lies outside the gaps is the
//! same rows in the same order, so a map can compare each gap by key, and a list by position.

use std::collections::HashMap;
use std::sync::Arc;
use std::{iter, ptr};

use super::{Child, FANOUT, Node, Tree};

/// The rows of both trees between two stretches that they share. They need not differ.
pub(crate) struct Gap<'a, 'b, K, V> {
    /// The position of the gap in the new tree.
    pub(crate) at: usize,
    new: &'b [Subtree<'a, K, V>],
    old: &'b [Subtree<'a, K, V>],
}

/// A node, and the number of rows under it.
type Subtree<'a, K, V> = (&'a Node<K, V>, usize);

impl<'a, K, V> Gap<'a, '_, K, V> {
    pub(crate) fn new_rows(&self) -> impl Iterator<Item = &'a (K, V)> {
        self.new.iter().flat_map(|(leaf, _)| leaf.rows())
    }

    pub(crate) fn old_rows(&self) -> impl Iterator<Item = &'a (K, V)> {
        self.old.iter().flat_map(|(leaf, _)| leaf.rows())
    }
}

impl<K, V> Tree<K, V> {
    /// Shows the gaps between this tree and `old` in order, until `see` fails.
    #[inline]
    pub(crate) fn try_for_each_gap<'a, E>(
        &'a self,
        old: &'a Self,
        mut see: impl FnMut(Gap<'a, '_, K, V>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.shares_root(old) {
            return Ok(());
        }
        let [new, old] = [self, old].map(|tree| tree.root.as_deref().map(|root| (root, tree.len)));
        let heights = [new, old].map(|root| root.map_or(0, |(node, _)| node.height()));
        narrow(Gap { at: 0, new: new.as_slice(), old: old.as_slice() }, heights, &mut see)
    }

    /// Whether both trees have rows that are `same`, in the same order.
    pub(crate) fn same_rows(
        &self,
        old: &Self,
        mut same: impl FnMut(&(K, V), &(K, V)) -> bool,
    ) -> bool {
        if self.len != old.len {
            return false;
        }
        enum Stop {
            Differs,
            /// After a gap with more rows on one side, shared nodes are at different positions and prove nothing.
            ShiftedFrom(usize),
        }
        let compared = self.try_for_each_gap(old, |gap| {
            if rows_in(gap.new) != rows_in(gap.old) {
                return Err(Stop::ShiftedFrom(gap.at));
            }
            gap.new_rows()
                .zip(gap.old_rows())
                .all(|(new, old)| same(new, old))
                .then_some(())
                .ok_or(Stop::Differs)
        });
        match compared {
            Ok(()) => true,
            Err(Stop::Differs) => false,
            Err(Stop::ShiftedFrom(at)) => self
                .range(at..self.len)
                .zip(old.range(at..old.len))
                .all(|(new, old)| same(new, old)),
        }
    }

    /// Becomes a clone of `new`, and touches no reference count if it is one already.
    #[inline]
    pub(crate) fn follow(&mut self, new: &Self) {
        if !self.shares_root(new) {
            *self = Self { root: new.root.clone(), len: new.len };
        }
    }

    fn shares_root(&self, other: &Self) -> bool {
        self.root.as_ref().map(Arc::as_ptr) == other.root.as_ref().map(Arc::as_ptr)
    }
}

/// Opens the higher side of a gap, or both, and goes on with the gaps among the children until they are of leaves.
fn narrow<'a, K, V, E>(
    gap: Gap<'a, '_, K, V>,
    heights: [usize; 2],
    see: &mut impl FnMut(Gap<'a, '_, K, V>) -> Result<(), E>,
) -> Result<(), E> {
    let Some(below) = heights[0].max(heights[1]).checked_sub(1) else { return see(gap) };
    let [new, old] = [(gap.new, heights[0]), (gap.old, heights[1])].map(|(nodes, height)| {
        if height <= below {
            return nodes.to_vec();
        }
        let mut children = Vec::with_capacity(nodes.len() * FANOUT);
        for (node, _) in nodes {
            children.extend(node.children().iter().map(|child| (&*child.node, child.len)));
        }
        children
    });
    let heights = heights.map(|height| height.min(below));

    let address = |subtree: &Subtree<'a, K, V>| ptr::from_ref(subtree.0);
    let index: Option<HashMap<_, _>> =
        (old.len() > FANOUT * FANOUT).then(|| old.iter().map(address).zip(0..).collect());
    let find_in_old = |node, from: usize| match &index {
        Some(index) => index.get(&address(node)).copied().filter(|&found| found >= from),
        None => old[from..]
            .iter()
            .position(|other| address(other) == address(node))
            .map(|found| from + found),
    };

    let (mut at, mut new_from, mut old_from) = (gap.at, 0, 0);
    loop {
        let shared = (new_from..new.len())
            .find_map(|index| Some((index, find_in_old(&new[index], old_from)?)));
        let (new_to, old_to) = shared.unwrap_or((new.len(), old.len()));
        let gap = Gap { at, new: &new[new_from..new_to], old: &old[old_from..old_to] };
        if gap.new.len() + gap.old.len() > 0 {
            narrow(gap, heights, see)?;
        }
        if shared.is_none() {
            return Ok(());
        }
        at += rows_in(&new[new_from..=new_to]);
        (new_from, old_from) = (new_to + 1, old_to + 1);
    }
}

fn rows_in<K, V>(subtrees: &[Subtree<'_, K, V>]) -> usize {
    subtrees.iter().map(|(_, len)| len).sum()
}

impl<K, V> Node<K, V> {
    pub(super) fn children(&self) -> &[Child<K, V>] {
        match self {
            Self::Leaf(_) => &[],
            Self::Inner(children) => children,
        }
    }

    /// The number of levels below this node.
    fn height(&self) -> usize {
        iter::successors(self.children().first(), |child| child.node.children().first()).count()
    }
}
