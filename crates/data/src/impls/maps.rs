//! The standard maps and sets. A diff compares them whole.
//!
//! The order of a hashed collection is no part of its value, just as `==` ignores it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, Hash};

use crate::patch::{Edit, Patch, Writer};
use crate::shape::{Builder, Format};
use crate::{Data, Empty, Error, Key, Result};

/// Shows each key at which two sorted maps differ, with its value in each.
#[inline]
pub(crate) fn pair_by_key<'a, K: Key, V: Data>(
    mut news: impl Iterator<Item = (&'a K, &'a V)>,
    mut olds: impl Iterator<Item = (&'a K, &'a V)>,
    mut see: impl FnMut(&K, Option<&V>, Option<&V>) -> Result,
) -> Result {
    let mut fronts = (news.next(), olds.next());
    loop {
        fronts = match fronts {
            (Some((key, new)), Some((same, old))) if key == same => {
                if !new.same(old) {
                    see(key, Some(new), Some(old))?;
                }
                (news.next(), olds.next())
            }
            (Some((key, new)), old) if old.is_none_or(|old| key < old.0) => {
                see(key, Some(new), None).map(|()| (news.next(), old))?
            }
            (new, Some((key, old))) => see(key, None, Some(old)).map(|()| (new, olds.next()))?,
            (_, None) => return Ok(()),
        };
    }
}

/// [`Data::edit`] for any set of `K`.
macro_rules! edit_set {
    () => {
        fn edit(&mut self, edit: Edit) -> Result {
            edit.keys(|key, is_inserted| {
                let key: K = key.read()?;
                let has_changed = if is_inserted { self.insert(key) } else { self.remove(&key) };
                has_changed.then_some(()).ok_or_else(Error::wrong_base)
            })
        }
    };
}
pub(crate) use edit_set;

/// The methods that sorted and hashed maps have alike.
macro_rules! map_methods {
    () => {
        fn format(shape: &mut Builder) -> Format {
            Format::Map(shape.of::<K>().into(), shape.of::<V>().into())
        }

        fn edit(&mut self, edit: Edit) -> Result {
            edit.members(|key, patch| {
                let (key, is_ambiguous) = key.read_key::<K>()?;
                match (self.get_mut(&key), patch) {
                    (Some(row), Some(patch)) => patch.apply_to_row(row, is_ambiguous),
                    (None, Some(Patch::Set(new))) => new.read().map(|it| _ = self.insert(key, it)),
                    (None, Some(_)) => Err(Error::wrong_base()),
                    (_, None) => self.remove(&key).map(drop).ok_or_else(Error::wrong_base),
                }
            })
        }

        fn std_elements(&self) -> usize {
            self.values().map(|it| 1 + it.std_elements()).sum()
        }
    };
}

impl<K: Key, V: Data> Data for BTreeMap<K, V> {
    map_methods!();

    fn same(&self, other: &Self) -> bool {
        self.len() == other.len()
            && self.iter().zip(other).all(|(a, b)| a.0 == b.0 && a.1.same(b.1))
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        to.members(|to| pair_by_key(self.iter(), old.iter(), |key, new, old| to.row(key, new, old)))
    }

    fn follow(&mut self, new: &Self) {
        let (mut news, mut added, mut gone) = (new.iter().peekable(), Vec::new(), Vec::new());
        for (key, old) in self.iter_mut() {
            loop {
                match news.peek().map(|(next, value)| (key.cmp(next), value)) {
                    Some((Ordering::Equal, value)) => {
                        old.follow(value);
                        news.next();
                        break;
                    }
                    Some((Ordering::Greater, _)) => added.extend(news.next()),
                    _ => break gone.push(key.clone()),
                }
            }
        }
        gone.iter().for_each(|key| _ = self.remove(key));
        self.extend(added.into_iter().chain(news).map(|(key, value)| (key.clone(), value.clone())));
    }
}

impl<K: Key + Hash, V: Data, S: BuildHasher + Default + Clone + Send + Sync + 'static> Data
    for HashMap<K, V, S>
{
    map_methods!();

    fn same(&self, other: &Self) -> bool {
        self.len() == other.len()
            && self.iter().all(|(key, value)| other.get(key).is_some_and(|it| value.same(it)))
    }

    fn diff(&self, old: &Self, to: &mut Writer) -> Result {
        to.members(|to| {
            let mut kept = 0;
            for (key, new) in self {
                to.row(key, Some(new), old.get(key).inspect(|_| kept += 1))?;
            }
            let mut gone = old.iter().filter(|it| !self.contains_key(it.0)).take(old.len() - kept);
            gone.try_for_each(|(key, old)| to.row(key, None, Some(old)))
        })
    }

    fn follow(&mut self, new: &Self) {
        // While the keys haven't changed, a clone has them in the same order.
        let pairs = self.iter_mut().zip(new).take_while(|(old, new)| old.0 == new.0);
        let done = pairs.fold(0, |done, (old, new)| {
            old.1.follow(new.1);
            done + 1
        });
        if done < new.len() {
            for (key, value) in new.iter().skip(done) {
                match self.get_mut(key) {
                    Some(old) => old.follow(value),
                    None => _ = self.insert(key.clone(), value.clone()),
                }
            }
        }
        if self.len() > new.len() {
            self.retain(|key, _| new.contains_key(key));
        }
    }
}

macro_rules! set_methods {
    () => {
        fn format(shape: &mut Builder) -> Format {
            Format::Set(shape.of::<K>().into())
        }

        fn same(&self, other: &Self) -> bool {
            self == other
        }

        fn diff(&self, old: &Self, to: &mut Writer) -> Result {
            if self == old {
                return Ok(());
            }
            to.keys(|to| {
                old.difference(self).try_for_each(|key| to.remove(key))?;
                self.difference(old).try_for_each(|key| to.insert(key))
            })
        }

        edit_set!();

        fn follow(&mut self, new: &Self) {
            if self != new {
                let gone = Vec::from_iter(self.difference(new).cloned());
                gone.iter().for_each(|key| _ = self.remove(key));
                let added = new.difference(self).take(new.len() - self.len());
                self.extend(Vec::from_iter(added.cloned()));
            }
        }

        fn std_elements(&self) -> usize {
            self.len()
        }
    };
}

impl<K: Key> Data for BTreeSet<K> {
    set_methods!();
}

impl<K: Key + Hash, S: BuildHasher + Default + Clone + Send + Sync + 'static> Data
    for HashSet<K, S>
{
    set_methods!();
}

macro_rules! empty {
    ($($type:ident<$($parameter:ident),*>),*) => {$(
        impl<$($parameter),*> Empty for $type<$($parameter),*> where Self: Data + Default {
            fn empty() -> Self {
                Self::default()
            }
        }
    )*};
}

empty!(BTreeMap<K, V>, BTreeSet<K>, HashMap<K, V, S>, HashSet<K, S>);
