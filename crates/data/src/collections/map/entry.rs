//! The place of one key in a map. Looking at it copies nothing.

use std::mem;

use crate::tree::Tree;

/// The place of one key in a [`Map`](super::Map).
pub enum Entry<'a, K, V> {
    /// The map lacks the key.
    Vacant(VacantEntry<'a, K, V>),
    /// The map has the key.
    Occupied(OccupiedEntry<'a, K, V>),
}

/// The place of a key that a [`Map`](super::Map) lacks.
pub struct VacantEntry<'a, K, V> {
    pub(super) tree: &'a mut Tree<K, V>,
    pub(super) at: usize,
    pub(super) key: K,
}

/// An entry of a [`Map`](super::Map).
pub struct OccupiedEntry<'a, K, V> {
    pub(super) tree: &'a mut Tree<K, V>,
    pub(super) at: usize,
}

const HAS_ROW: &str = "an occupied entry has a row";

impl<'a, K: Clone, V: Clone> Entry<'a, K, V> {
    /// The key.
    pub fn key(&self) -> &K {
        match self {
            Self::Vacant(entry) => entry.key(),
            Self::Occupied(entry) => entry.key(),
        }
    }

    /// The value, which becomes `value` if there was none.
    pub fn or_insert(self, value: V) -> &'a mut V {
        self.or_insert_with(|| value)
    }

    /// The value, which `make` gives if there was none.
    pub fn or_insert_with(self, make: impl FnOnce() -> V) -> &'a mut V {
        self.or_insert_with_key(|_| make())
    }

    /// The value, which `make` gives for the key if there was none.
    pub fn or_insert_with_key(self, make: impl FnOnce(&K) -> V) -> &'a mut V {
        match self {
            Self::Vacant(entry) => {
                let value = make(entry.key());
                entry.insert(value)
            }
            Self::Occupied(entry) => entry.into_mut(),
        }
    }

    /// The value, which becomes the default if there was none.
    pub fn or_default(self) -> &'a mut V
    where
        V: Default,
    {
        self.or_insert_with_key(|_| V::default())
    }

    /// Changes the value, if there is one.
    pub fn and_modify(mut self, change: impl FnOnce(&mut V)) -> Self {
        if let Self::Occupied(entry) = &mut self {
            change(entry.get_mut());
        }
        self
    }
}

impl<'a, K: Clone, V: Clone> VacantEntry<'a, K, V> {
    /// The key.
    pub fn key(&self) -> &K {
        &self.key
    }

    /// Gives the key back.
    pub fn into_key(self) -> K {
        self.key
    }

    /// Adds the key with this value, and returns the value.
    pub fn insert(self, value: V) -> &'a mut V {
        self.insert_entry(value).into_mut()
    }

    /// Adds the key with this value, and returns their entry.
    pub fn insert_entry(self, value: V) -> OccupiedEntry<'a, K, V> {
        let Self { tree, at, key } = self;
        tree.insert(at, key, value);
        OccupiedEntry { tree, at }
    }
}

impl<'a, K: Clone, V: Clone> OccupiedEntry<'a, K, V> {
    /// The key.
    pub fn key(&self) -> &K {
        &self.tree.get(self.at).expect(HAS_ROW).0
    }

    /// The value.
    pub fn get(&self) -> &V {
        &self.tree.get(self.at).expect(HAS_ROW).1
    }

    /// The value, to change.
    pub fn get_mut(&mut self) -> &mut V {
        self.tree.get_mut(self.at).expect(HAS_ROW).1
    }

    /// The value, to change for as long as the map is borrowed.
    pub fn into_mut(self) -> &'a mut V {
        self.tree.get_mut(self.at).expect(HAS_ROW).1
    }

    /// Sets the value, and returns the old one.
    pub fn insert(&mut self, value: V) -> V {
        mem::replace(self.get_mut(), value)
    }

    /// Removes the entry, and returns its value.
    pub fn remove(self) -> V {
        self.remove_entry().1
    }

    /// Removes the entry, and returns it.
    pub fn remove_entry(self) -> (K, V) {
        self.tree.remove(self.at).expect(HAS_ROW)
    }
}
