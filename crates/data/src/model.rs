//! The traits of the data model.

use serde::{Serialize, de::DeserializeOwned};

use crate::Result;
use crate::patch::{self, Edit};
use crate::shape::{Builder, Format};

/// A type whose values all come back equal from their bytes. `#[data]` implements it.
///
/// Don't implement it by hand. Its methods are hidden, and may change in any release.
#[diagnostic::on_unimplemented(
    message = "`{Self}` can't be part of a state or a message",
    label = "this is not `Data`",
    note = "if the type is yours, put `#[data]` above it",
    note = "for a serde type of another crate, write `Opaque<{Self}>`",
    note = "for a cache that needn't be saved, give the actor's struct a field `Local<{Self}>`",
    note = "instead of a `Cell`, a `Mutex`, an `Rc` or a reference, keep the value itself",
    note = "instead of a `SocketAddr`, which would lose its flow label, keep its parts, such as `(IpAddr, u16)`",
    note = "instead of an array of over 32 elements, use a `Vec` or an array of arrays"
)]
pub trait Data: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Whether it is a struct that has named fields, or may gain some.
    #[doc(hidden)]
    const HAS_FIELDS: bool = false;

    /// Whether it has a `Local` field, and so can only be the root of a state.
    #[doc(hidden)]
    const HAS_LOCAL: bool = false;

    /// Whether its crate was compiled so that a panic can be caught.
    #[doc(hidden)]
    const UNWINDS: bool = true;

    /// Its format. The formats of its parts come from [`Builder::of`].
    #[doc(hidden)]
    fn format(shape: &mut Builder) -> Format;

    /// Whether the two would be saved as the same value. Floats compare by their bits.
    #[doc(hidden)]
    fn same(&self, other: &Self) -> bool;

    /// Writes the patch from `old` to this value, or nothing if they are the same.
    #[doc(hidden)]
    #[inline]
    fn diff(&self, old: &Self, to: &mut patch::Writer) -> Result {
        if self.same(old) { Ok(()) } else { to.set(self) }
    }

    /// Writes only the values that [`diff`](Self::diff) would set, for a row that changes like another.
    #[doc(hidden)]
    #[inline]
    fn write_scalars(&self, old: &Self, to: &mut patch::Scalars) -> Result {
        to.other(self, old)
    }

    /// Becomes the same as `new`, and shares with it all that a clone would.
    #[doc(hidden)]
    #[inline]
    fn follow(&mut self, new: &Self) {
        if !self.same(new) {
            self.clone_from(new);
        }
    }

    /// Applies a patch that changes parts of it. After an error it may be partly changed.
    #[doc(hidden)]
    fn edit(&mut self, edit: Edit) -> Result {
        Err(edit.mismatch())
    }

    /// How many elements of standard collections a diff visits even if nothing has changed.
    #[doc(hidden)]
    #[inline]
    fn std_elements(&self) -> usize {
        0
    }

    /// The field that has most of those.
    #[doc(hidden)]
    fn largest_field(&self) -> Option<&'static str> {
        None
    }
}

/// Data that can be a map's key or a set's element. `#[data(key)]` implements it.
///
/// Two keys are equal exactly if their bytes are.
#[diagnostic::on_unimplemented(
    message = "`{Self}` can't be a map's key or a set's element",
    label = "this is not a `Key`",
    note = "if the type is yours, write `#[data(key)]` above it",
    note = "instead of a float use an integer, and instead of a set or a map a sorted `Vec`"
)]
pub trait Key: Data + Ord {
    /// It compiles only if all fields are keys.
    #[doc(hidden)]
    fn require_keys() {}
}

/// Data with an empty value, which a field with `#[data(added)]` has in older data.
///
/// `Default` won't do, because a release could change what it gives.
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no empty value for the data that was saved without this field",
    note = "make the field an `Option`, or give a value: `#[data(added = 100)]`, `#[data(added = Mode::Easy)]`"
)]
pub trait Empty: Data {
    /// Zero, `false`, `None`, or a string or a collection of no length.
    fn empty() -> Self;
}
