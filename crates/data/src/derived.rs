//! What the code that `#[data]` writes calls.

pub use serde;
use serde::Serializer;

use crate::patch::{Members, Patch, Scalars};
use crate::{Data, Error, Result, codec};

/// Writes an added field. Only [`codec::save`] and patches leave it out while it is unused.
#[inline]
pub fn write_added<T: Data, S: Serializer>(
    value: &T,
    unused: &T,
    to: S,
) -> Result<S::Ok, S::Error> {
    if codec::is_own::<S::Error>() && value.same(unused) {
        return to.serialize_newtype_struct(codec::UNUSED, value);
    }
    value.serialize(to)
}

/// Writes the change to a field. An added one has a function that gives its `unused` value.
#[inline]
pub fn diff_field<T: Data>(
    to: &mut Members,
    name: &str,
    new: &T,
    old: &T,
    unused: Option<fn() -> T>,
) -> Result {
    match unused.filter(|_| !to.writes_unused()).map(|it| it()) {
        Some(unused) if new.same(&unused) => {
            to.row(name, None, (!old.same(&unused)).then_some(old))
        }
        Some(unused) if old.same(&unused) => to.row(name, Some(new), None),
        _ => to.within(name, |to| new.diff(old, to)),
    }
}

/// Writes the scalars that [`diff_field`] would set.
#[inline]
pub fn field_scalars<T: Data>(
    to: &mut Scalars,
    new: &T,
    old: &T,
    unused: Option<fn() -> T>,
) -> Result {
    match unused.map(|it| it()) {
        Some(unused) if to.note(new.same(&unused) || old.same(&unused)) => to.other(new, old),
        _ => new.write_scalars(old, to),
    }
}

/// Applies what [`diff_field`] wrote.
#[inline]
pub fn apply_field<T: Data>(
    field: &mut T,
    patch: Option<Patch>,
    unused: Option<fn() -> T>,
) -> Result {
    match patch {
        Some(patch) => patch.apply(field),
        None => unused.map(|unused| *field = unused()).ok_or_else(Error::wrong_base),
    }
}

/// The name beside the largest number.
pub fn largest(sizes: &[(usize, &'static str)]) -> Option<&'static str> {
    sizes.iter().max().map(|it| it.1)
}
