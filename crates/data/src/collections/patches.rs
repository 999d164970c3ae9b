//! [`Data`] for the collections. Their patches are those of their kin in the standard library, but a diff reads only the
//! gaps between the nodes that the two values share.
//!
//! Each follows another by becoming its clone, even if the two are the same. Otherwise nodes that were copied in vain would
//! be compared again after every later turn.

use std::sync::Arc;

use super::blob::PAGE;
use super::{Blob, List, Map, Set, Shared};
use crate::impls::{diff_elements, diff_words, edit_set, pair_by_key};
use crate::patch::{Edit, Element, Patch, Value, Writer, span};
use crate::shape::{Builder, Format};
use crate::{Data, Empty, Error, Key, Result};

/// A map or a set that has lost nearly all keys, as by `clear`, is written anew, and not as a removal of each.
fn is_nearly_gone(new_len: usize, old_len: usize) -> bool {
    new_len < old_len / 16
}

impl<K: Key, V: Data> Data for Map<K, V> {
    fn format(shape: &mut Builder) -> Format {
        Format::Map(shape.of::<K>().into(), shape.of::<V>().into())
    }

    fn same(&self, other: &Self) -> bool {
        self.0.same_rows(&other.0, |one, other| one.0 == other.0 && one.1.same(&other.1))
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        if is_nearly_gone(self.len(), old.len()) {
            return to.set(self);
        }
        to.members(|to| {
            self.0.try_for_each_gap(&old.0, |gap| {
                pair_by_key(
                    gap.new_rows().map(parts),
                    gap.old_rows().map(parts),
                    |key, new, old| to.row(key, new, old),
                )
            })
        })
    }

    fn follow(&mut self, new: &Self) {
        self.0.follow(&new.0);
    }

    fn edit(&mut self, edit: Edit) -> Result {
        let mut steps = edit.member_steps()?;
        let mut next = steps.key::<K>()?;
        while let Some((key, is_ambiguous)) = next {
            match self.0.search(&key).map(|(at, _)| at) {
                // A patch's keys mostly come in order, so one search serves all those of a leaf.
                Ok(at) if !steps.is_removal() => {
                    next = Some((key, is_ambiguous));
                    for (key, value) in self.0.rest_of_leaf_mut(at) {
                        if let Some((wanted, is_ambiguous)) = &next
                            && wanted == key
                            && !steps.is_removal()
                        {
                            steps.patch(|it| {
                                it.ok_or_else(Error::wrong_base)?.apply_to_row(value, *is_ambiguous)
                            })?;
                            next = steps.key()?;
                        }
                    }
                }
                place => {
                    steps.patch(|patch| {
                        match (place, patch) {
                            (Ok(at), None) => _ = self.0.remove(at),
                            (Err(at), Some(Patch::Set(value))) => {
                                self.0.insert(at, key, value.read()?)
                            }
                            _ => return Err(Error::wrong_base()),
                        }
                        Ok(())
                    })?;
                    next = steps.key()?;
                }
            }
        }
        Ok(())
    }
}

fn parts<K, V>((key, value): &(K, V)) -> (&K, &V) {
    (key, value)
}

impl<K: Key> Data for Set<K> {
    fn format(shape: &mut Builder) -> Format {
        Format::Set(shape.of::<K>().into())
    }

    fn same(&self, other: &Self) -> bool {
        self.0.same(&other.0)
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        if is_nearly_gone(self.len(), old.len()) {
            return to.set(self);
        }
        to.keys(|to| {
            self.0.0.try_for_each_gap(&old.0.0, |gap| {
                pair_by_key(
                    gap.new_rows().map(parts),
                    gap.old_rows().map(parts),
                    |key, new, old| match (new, old) {
                        (Some(()), None) => to.insert(key),
                        (None, Some(())) => to.remove(key),
                        _ => Ok(()),
                    },
                )
            })
        })
    }

    fn follow(&mut self, new: &Self) {
        self.0.follow(&new.0);
    }

    edit_set!();
}

impl<T: Data> Data for List<T> {
    fn format(shape: &mut Builder) -> Format {
        Format::List(shape.of::<T>().into())
    }

    fn same(&self, other: &Self) -> bool {
        self.0.same_rows(&other.0, |one, other| one.1.same(&other.1))
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        to.elements(|to| {
            self.0.try_for_each_gap(&old.0, |gap| {
                let (new, old) = (Vec::from_iter(gap.new_rows()), Vec::from_iter(gap.old_rows()));
                diff_elements(
                    gap.at,
                    (|at| &new[at].1, new.len()),
                    (|at| &old[at].1, old.len()),
                    to,
                )
            })
        })
    }

    fn follow(&mut self, new: &Self) {
        self.0.follow(&new.0);
    }

    fn edit(&mut self, edit: Edit) -> Result {
        edit.elements(|element| match element {
            Element::Edit { at, patch } => {
                patch.apply(self.get_mut(at).ok_or_else(Error::wrong_base)?)
            }
            Element::Splice { at, removed, new } => {
                let new: Vec<T> = new.map(Value::read).collect::<Result<_>>()?;
                self.splice(span(at, removed, self.len())?, new);
                Ok(())
            }
        })
    }
}

impl Data for Blob {
    fn format(_: &mut Builder) -> Format {
        Format::Bytes
    }

    fn same(&self, other: &Self) -> bool {
        // `Arc` compares addresses first.
        self.pages.0.same_rows(&other.pages.0, PartialEq::eq)
    }

    /// A page never changes its position, so both sides of a gap start at the same byte.
    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        to.bytes(|to| {
            self.pages.0.try_for_each_gap(&old.pages.0, |gap| {
                let pages = (gap.at..).zip(gap.new_rows().zip(gap.old_rows()));
                let mut copied = pages.filter(|(_, (new, old))| !Arc::ptr_eq(&new.1, &old.1));
                copied
                    .try_for_each(|(page, (new, old))| diff_words(page * PAGE, &new.1, &old.1, to))
            })?;
            let both = self.len().min(old.len());
            to.splice(both, old.len() - both, &self.read(both..))
        })
    }

    fn follow(&mut self, new: &Self) {
        self.clone_from(new);
    }

    fn edit(&mut self, edit: Edit) -> Result {
        edit.bytes(|at, removed, new| {
            let end = span(at, removed, self.len())?.end;
            if removed == new.len() {
                self.write(at, new);
            } else {
                let rest = self.read(end..);
                self.truncate(at);
                self.extend_from_slice(new);
                self.extend_from_slice(&rest);
            }
            Ok(())
        })
    }
}

impl<T: Data> Data for Shared<T> {
    fn format(shape: &mut Builder) -> Format {
        shape.of::<T>()
    }

    #[inline]
    fn same(&self, other: &Self) -> bool {
        self.0.same(&other.0)
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        self.0.diff(&old.0, to)
    }

    fn follow(&mut self, new: &Self) {
        self.0.follow(&new.0);
    }

    fn edit(&mut self, edit: Edit) -> Result {
        self.0.edit(edit)
    }
}

// A `Set` is no key. Its bytes follow its elements' order, which a release can change without changing a shape.
impl<T: Key> Key for List<T> {}

impl<T: Key> Key for Shared<T> {}

impl<K: Key, V: Data> Empty for Map<K, V> {
    fn empty() -> Self {
        Self::new()
    }
}

impl<K: Key> Empty for Set<K> {
    fn empty() -> Self {
        Self::new()
    }
}

impl<T: Data> Empty for List<T> {
    fn empty() -> Self {
        Self::new()
    }
}

impl Empty for Blob {
    fn empty() -> Self {
        Self::new()
    }
}

impl<T: Empty> Empty for Shared<T> {
    fn empty() -> Self {
        Self::new(T::empty())
    }
}
