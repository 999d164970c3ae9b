//! How much memory a value may take that is read from a client's bytes.
//!
//! Two bytes can make a tree's node, and one an empty struct of any size. The reader sees the size of each type that asks it
//! for a value, and so estimates what the value will take before that is allocated. Texts and bytes take no more than they came in.

use crate::{Error, Result};

const FREE_BYTES: usize = 4 << 20;
const FOR_EACH_BYTE: usize = 64;

/// A tree of the standard library has room for so many entries once it has one.
pub(super) const LEAST_IN_A_TREE: u32 = 11;

/// The same for a `Vec` that isn't told its length, as in a `serde_json::Value`.
pub(super) const LEAST_IN_A_GROWN_LIST: u32 = 4;

/// The same for a `C`. Serde asks for a set as it does for a list, so only the type's name tells.
#[inline]
pub(super) fn least_in<C>() -> u32 {
    match std::any::type_name::<C>() {
        name if name.starts_with("alloc::collections::btree") => LEAST_IN_A_TREE,
        name if name.starts_with("alloc::") => 1,
        _ => LEAST_IN_A_GROWN_LIST,
    }
}

const TOO_LARGE: &str = "it would take over 64 times its size in memory";

pub(super) struct Budget {
    left: usize,
    /// The size of the place that the next value goes into. A larger one is behind a pointer.
    place: usize,
}

impl Budget {
    pub(super) const UNLIMITED: Self = Self { left: usize::MAX, place: 0 };

    pub(super) fn for_bytes(length: usize) -> Self {
        Self { left: length.saturating_mul(FOR_EACH_BYTE).saturating_add(FREE_BYTES), place: 0 }
    }

    /// The next value goes into a place for a `T`, of which so many are made now.
    #[inline]
    pub(super) fn make_places<T>(&mut self, count: u32) -> Result {
        self.place = size_of::<T>();
        if count == 0 {
            return Ok(());
        }
        self.left = self.left.saturating_sub(size_of::<T>().saturating_mul(count as usize));
        self.check()
    }

    /// The next value is a `T`.
    #[inline]
    pub(super) fn fill<T>(&mut self) -> Result {
        self.make_places::<T>((size_of::<T>() > self.place).into())
    }

    #[inline]
    pub(super) fn check(&self) -> Result {
        if self.left == 0 { Err(Error::new(TOO_LARGE)) } else { Ok(()) }
    }
}

impl Error {
    /// Whether a client's value would take too much memory.
    pub fn is_too_large(&self) -> bool {
        *self == Self::new(TOO_LARGE)
    }
}
