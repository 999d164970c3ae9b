//! Writes patches. A part in which nothing has changed leaves no bytes.

use serde::{Serialize, Serializer};

use super::forms::Forms;
use super::{BYTES, EDIT, ELEMENTS, END, INSERT, KEYS, MEMBERS, REMOVE, SET, SPLICE};
use crate::{Data, Result, codec};

/// Takes the patch of one value: at most one call of one of its methods.
pub struct Writer<'a> {
    pub(super) codec: codec::Writer<'a>,
    /// Forms don't nest.
    pub(super) is_in_form: bool,
}

/// Takes the changes to a struct, a variant or a map.
pub struct Members<'w, 'a>(&'w mut Writer<'a>, Forms);

/// Takes the changes to a list or a tuple.
pub struct Elements<'w, 'a>(&'w mut Writer<'a>, Forms);

/// Takes the changes to a set.
pub struct Keys<'w, 'a>(&'w mut Writer<'a>);

/// Takes the changes to bytes.
pub struct Splices<'w, 'a>(&'w mut Writer<'a>);

impl<'a> Writer<'a> {
    /// Replaces the value.
    #[inline]
    pub fn set<T: Data>(&mut self, value: &T) -> Result {
        self.tag(SET).put(value)
    }

    /// Changes members of the value.
    #[inline]
    pub fn members(&mut self, write: impl FnOnce(&mut Members<'_, 'a>) -> Result) -> Result {
        self.group(MEMBERS, |to| write(&mut Members(to, Forms::default())))
    }

    /// Changes elements of the value.
    #[inline]
    pub fn elements(&mut self, write: impl FnOnce(&mut Elements<'_, 'a>) -> Result) -> Result {
        self.group(ELEMENTS, |to| write(&mut Elements(to, Forms::default())))
    }

    /// Changes which keys the set has.
    #[inline]
    pub fn keys(&mut self, write: impl FnOnce(&mut Keys<'_, 'a>) -> Result) -> Result {
        self.group(KEYS, |to| write(&mut Keys(to)))
    }

    /// Changes ranges of the bytes.
    #[inline]
    pub fn bytes(&mut self, write: impl FnOnce(&mut Splices<'_, 'a>) -> Result) -> Result {
        self.group(BYTES, |to| write(&mut Splices(to)))
    }

    /// Changes what is in a `Some`. The option reads a `SET`, so `Some(None)` must not be written as `None`.
    #[inline]
    pub(crate) fn some<T: Data>(&mut self, new: &T, old: &T) -> Result {
        self.codec.enter_some()?;
        new.diff(old, self)?;
        self.codec.somes = 0;
        Ok(())
    }

    #[inline]
    pub(super) fn tag(&mut self, tag: u8) -> &mut Self {
        self.codec.out.push(tag);
        self
    }

    #[inline(always)]
    pub(super) fn put<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        value.serialize(&mut self.codec)?;
        self.codec.check_length()
    }

    #[inline]
    fn group(&mut self, tag: u8, write: impl FnOnce(&mut Self) -> Result) -> Result {
        self.codec.somes = 0;
        self.codec.descend()?;
        let start = self.codec.out.len();
        if self.tag(tag).or_back_to(start, write)? {
            self.tag(END);
        }
        self.codec.levels -= 1;
        Ok(())
    }

    #[inline]
    fn within<K: Serialize + ?Sized>(
        &mut self,
        key: &K,
        write: impl FnOnce(&mut Self) -> Result,
    ) -> Result {
        let start = self.codec.out.len();
        self.put(key)?;
        self.or_back_to(start, write).map(drop)
    }

    /// Returns whether `write` wrote anything. If not, it takes back the bytes from `start` on.
    #[inline]
    fn or_back_to(
        &mut self,
        start: usize,
        write: impl FnOnce(&mut Self) -> Result,
    ) -> Result<bool> {
        let before = self.codec.out.len();
        write(self)?;
        let has_written = self.codec.out.len() > before;
        if !has_written {
            self.codec.out.truncate(start);
        }
        Ok(has_written)
    }
}

impl<'a> Members<'_, 'a> {
    /// Whether the patch is for a client, which has added fields even while they are unused.
    #[inline]
    pub(crate) fn writes_unused(&self) -> bool {
        self.0.codec.writes_unused
    }

    /// Changes the member that both values have under `key`.
    #[inline]
    pub fn within<K: Serialize + ?Sized>(
        &mut self,
        key: &K,
        write: impl FnOnce(&mut Writer<'a>) -> Result,
    ) -> Result {
        self.0.within(key, write)
    }

    /// Changes, inserts or removes the member under `key`, according to which of the values have it.
    #[inline]
    pub fn row<K: Serialize + ?Sized, V: Data>(
        &mut self,
        key: &K,
        new: Option<&V>,
        old: Option<&V>,
    ) -> Result {
        match (new, old) {
            (Some(new), Some(old)) if new.same(old) => Ok(()),
            (Some(new), Some(old)) => self.0.within(key, |to| self.1.diff(new, old, to)),
            (Some(new), None) => self.within(key, |to| to.set(new)),
            (None, Some(_)) => self.0.put(key).map(|()| _ = self.0.tag(REMOVE)),
            (None, None) => Ok(()),
        }
    }
}

impl Elements<'_, '_> {
    /// Changes the element at this index, if the two differ.
    #[inline]
    pub fn edit<T: Data>(&mut self, at: usize, new: &T, old: &T) -> Result {
        if new.same(old) {
            return Ok(());
        }
        let start = self.0.codec.out.len();
        self.0.tag(EDIT).put(&at)?;
        self.0.or_back_to(start, |to| self.1.diff(new, old, to)).map(drop)
    }

    /// Replaces `removed` elements from this index on.
    pub fn splice<'t, T: Data>(
        &mut self,
        at: usize,
        removed: usize,
        mut new: impl ExactSizeIterator<Item = &'t T>,
    ) -> Result {
        if removed == 0 && new.len() == 0 {
            return Ok(());
        }
        self.0.tag(SPLICE);
        [at, removed, new.len()].iter().try_for_each(|it| self.0.put(it))?;
        new.try_for_each(|it| self.0.put(it))
    }
}

impl Keys<'_, '_> {
    /// Adds a key that the old set lacks.
    pub fn insert<K: Data>(&mut self, key: &K) -> Result {
        self.0.tag(INSERT).put(key)
    }

    /// Removes a key that the old set has.
    pub fn remove<K: Data>(&mut self, key: &K) -> Result {
        self.0.tag(REMOVE).put(key)
    }
}

impl Splices<'_, '_> {
    /// Replaces `removed` bytes from this index on.
    pub fn splice(&mut self, at: usize, removed: usize, new: &[u8]) -> Result {
        if removed == 0 && new.is_empty() {
            return Ok(());
        }
        [at, removed].iter().try_for_each(|it| self.0.put(it))?;
        self.0.codec.serialize_bytes(new)?;
        self.0.codec.check_length()
    }
}
