//! The cluster's version, which says what nodes may send and store. `CONTRIBUTING.md` has the recipe for a change.
//!
//! A build speaks two versions, so it can share a cluster with the release before it. The directory has the
//! version that is *active*. All that is new in a version is behind a [`Gate`] or in a [`Since`], and those can
//! be had only from a version that is high enough, or by reading them. So no node writes what another can't read,
//! and no reader needs to know the active version.

use std::cell::Cell;
use std::fmt;
use std::ops::RangeInclusive;

use serde::de::Visitor;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A version of all that nodes send and store.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// This build's own. The first change of a layout after a release raises it by one.
    pub const NEWEST: Self = Self(21);
    /// That of the release before.
    pub const OLDEST: Self = Self(Self::NEWEST.0 - 1);
    /// The layout of a stored value that names no version.
    pub(crate) const FIRST: Self = Self(18);
    /// The layouts that peers send. The release before uses its own oldest wherever that will do.
    pub const OF_PEERS: RangeInclusive<u32> = Self::OLDEST.0 - 1..=Self::NEWEST.0;

    /// The proof that what is new in version `V` may be written, if it may.
    pub fn gate<const V: u32>(self) -> Option<Gate<V>> {
        const { assert!(V <= Self::NEWEST.0, "raise Version::NEWEST") };
        (self.0 >= V).then_some(Gate(()))
    }

    /// Runs an encoder or a decoder with the layout of this version, in which later fields take no bytes.
    /// Also returns the version that the encoder would have needed to leave no value out.
    pub fn lay_out<T>(self, code: impl FnOnce() -> T) -> (T, Self) {
        let outer = LAYOUT.replace(Some(Layout { version: self, needed: self }));
        let result = code();
        (result, LAYOUT.replace(outer).map_or(self, |it| it.needed))
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The versions of a cluster that a node or a forwarder can be in. Both are 0 for builds from before version 18.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are the ends of the range")]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    /// This build's.
    pub const OWN: Self = Self { oldest: Version::OLDEST, newest: Version::NEWEST };

    /// Those of a node that keeps to one.
    pub const fn only(version: Version) -> Self {
        Self { oldest: version, newest: version }
    }
}

/// The first field of a variant that is new in version `V`. It takes no bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gate<const V: u32>(());

/// A field that is new in version `V`. It is empty while an earlier version is active, and in all that was
/// written then. From `V` on it has the layout of an `Option`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Since<const V: u32, T>(Option<T>);

impl<const V: u32, T> Since<V, T> {
    /// Has the value if the `active` version allows that.
    pub fn new(active: Version, value: T) -> Self {
        Self(active.gate::<V>().map(|_| value))
    }

    /// The value, unless it is empty.
    pub fn get(&self) -> Option<&T> {
        self.0.as_ref()
    }

    /// Changes the value, unless it is empty.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Since<V, U> {
        Since(self.0.map(change))
    }

    /// For `skip_serializing_if`, in a record whose JSON must stay as it was while the field is empty.
    pub fn is_omitted(&self) -> bool {
        self.0.is_none() && LAYOUT.get().is_none()
    }
}

impl<const V: u32, T> Default for Since<V, T> {
    fn default() -> Self {
        Self(None)
    }
}

#[derive(Clone, Copy)]
struct Layout {
    version: Version,
    needed: Version,
}

thread_local! {
    /// Serde passes no context to a field. This is set only within [`Version::lay_out`].
    static LAYOUT: Cell<Option<Layout>> = const { Cell::new(None) };
}

impl<const V: u32, T: Serialize> Serialize for Since<V, T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Some(layout) = LAYOUT.get().filter(|it| it.version.0 < V) else {
            return self.0.serialize(out);
        };
        if self.0.is_some() {
            LAYOUT.set(Some(Layout { needed: layout.needed.max(Version(V)), ..layout }));
        }
        out.serialize_unit()
    }
}

impl<'de, const V: u32, T: Deserialize<'de>> Deserialize<'de> for Since<V, T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_newtype_struct("Since", Reader(Self::default()))
    }
}

/// Holds the empty field.
struct Reader<T>(T);

impl<'de, const V: u32, T: Deserialize<'de>> Visitor<'de> for Reader<Since<V, T>> {
    type Value = Since<V, T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a field of version {V}")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<Self::Value, D::Error> {
        match LAYOUT.get() {
            Some(layout) if layout.version.0 < V => Ok(self.0),
            _ => Option::deserialize(from).map(Since),
        }
    }
}
