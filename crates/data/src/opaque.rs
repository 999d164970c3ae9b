//! Any serde value within a state or a message.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::{any::type_name, fmt, marker::PhantomData, ops::Deref, sync::Arc};

use bytes::Bytes;
use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::item::{self, Item};
use crate::shape::{Builder, Format};
use crate::{Data, Error, Result, codec};

/// A value of any serde type, such as a physics engine's world or a `serde_json::Value`.
///
/// It holds the value's bytes, and the value *as it was read back* from them. So whatever the type's serde
/// code loses, such as a skipped field, is lost at once and in plain sight. No move, sleep or crash changes it
/// later. Don't change it through a lock or an atomic within it, since that is never saved.
///
/// Each change writes and reads the whole value, and the log gets all of it. It may nest 128 levels deep. A
/// cluster can't check a release that changes the type. A build only refuses to load a value of which it would
/// drop a part, such as a field that it lacks or has renamed, or a number that it takes for a variant.
///
/// ```
/// # use decant_data::Opaque;
/// let mut settings = Opaque::new(serde_json::json!({ "mode": "duel" }));
/// settings.update(|it| it["rounds"] = 3.into());
/// assert_eq!(settings["rounds"], 3);
/// ```
pub struct Opaque<T>(Arc<ReadBack<T>>);

struct ReadBack<T> {
    bytes: Bytes,
    value: T,
}

impl<T: Serialize + DeserializeOwned> Opaque<T> {
    /// Writes the value, and keeps what is read back.
    ///
    /// # Panics
    ///
    /// If it can't be written or read back. In a handler that fails the turn.
    #[track_caller]
    pub fn new(value: T) -> Self {
        match Self::try_new(&value) {
            Ok(opaque) => opaque,
            Err(why) => panic!("a `{}` can't be saved: {why}", type_name::<T>()),
        }
    }

    /// The same as [`new`](Self::new), with an error instead of a panic.
    pub fn try_new(value: &T) -> Result<Self> {
        Self::read_back(codec::write_raw(value)?)
    }

    fn read_back(written: Vec<u8>) -> Result<Self> {
        let first = Self::from_bytes(written)?;
        // What the type writes and doesn't read is left out, or it would pass for another release's field.
        match first.shrunk()? {
            Some(bytes) => {
                drop(first);
                Self::load(bytes)
            }
            None => Ok(first),
        }
    }

    /// Changes a copy of the value, and then keeps that as [`new`](Self::new) does.
    #[track_caller]
    pub fn update<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let mut value = self.to_inner();
        let outcome = change(&mut value);
        *self = Self::new(value);
        outcome
    }

    /// A copy of the value, read from its bytes.
    pub fn to_inner(&self) -> T {
        codec::read_leniently(&self.0.bytes).expect("these bytes were read before")
    }

    fn from_bytes(bytes: Vec<u8>) -> Result<Self> {
        let bytes = Bytes::from(bytes.into_boxed_slice());
        Ok(Self(Arc::new(ReadBack { value: codec::read_leniently(&bytes)?, bytes })))
    }

    /// It fails if the next update would lose a part, as it would a field that only another release has.
    fn load(bytes: Vec<u8>) -> Result<Self> {
        let loaded = Self::from_bytes(bytes).map_err(|why| {
            Error::new(format!("an `Opaque<{}>` can't read its value: {why}", type_name::<T>()))
        })?;
        match loaded.shrunk()? {
            Some(_) => Err(Error::new(format!(
                "this build's `{}` would drop a part of its value",
                type_name::<T>()
            ))),
            None => Ok(loaded),
        }
    }

    /// The bytes of the value, if they lack a part of those that it was read from.
    fn shrunk(&self) -> Result<Option<Vec<u8>>> {
        Ok(Some(codec::write_raw(&self.0.value)?)
            .filter(|it| *it != self.0.bytes && !has_all_parts(it, &self.0.bytes)))
    }
}

/// Whether `new` has as many items as `old` in each place. A hashed collection may have changed their order.
fn has_all_parts(new: &[u8], old: &[u8]) -> bool {
    let mut new = places(new).into_iter();
    places(old).into_iter().all(|old| new.any(|new| new == old))
}

/// For each item, a hash of the names that lead to it and of whether it is a text, as a variant is. They are sorted.
fn places(mut bytes: &[u8]) -> Vec<u64> {
    struct Container {
        place: u64,
        /// The place of the entry that is being read.
        entry: u64,
        items_left: u64,
        is_map: bool,
    }
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    let (mut places, mut open) = (Vec::new(), Vec::<Container>::new());
    while let Some(item) = item::take(&mut bytes) {
        while open.pop_if(|it| it.items_left == 0).is_some() {}
        let place = open.last_mut().map_or(0, |outer| {
            if outer.is_map && outer.items_left & 1 == 0 {
                outer.entry = match item {
                    Item::Text(name) => hasher.hash_one((outer.place, name)),
                    _ => outer.place,
                };
            }
            outer.items_left -= 1;
            outer.entry
        });
        places.push(place ^ u64::from(matches!(item, Item::Text(_))));
        let (items_left, is_map) = match item {
            Item::List(count) => (count.into(), false),
            Item::Map(count) => (2 * u64::from(count), true),
            _ => continue,
        };
        open.push(Container { place, entry: place, items_left, is_map });
    }
    places.sort_unstable();
    places
}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Data for Opaque<T> {
    fn format(_: &mut Builder) -> Format {
        Format::Opaque
    }

    fn same(&self, other: &Self) -> bool {
        self.0.bytes.same(&other.0.bytes)
    }

    fn follow(&mut self, new: &Self) {
        self.clone_from(new);
    }
}

impl<T> Deref for Opaque<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T> Clone for Opaque<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Serialize + DeserializeOwned + Default> Default for Opaque<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Serialize + DeserializeOwned> From<T> for Opaque<T> {
    #[track_caller]
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

impl<T: PartialEq> PartialEq for Opaque<T> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Eq> Eq for Opaque<T> {}

impl<T: fmt::Debug> fmt::Debug for Opaque<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

/// Its bytes are those of the value. Decant's writer takes them as they are, since to write the value again
/// might lose more.
impl<T: Serialize> Serialize for Opaque<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if codec::is_own::<S::Error>() {
            return to.serialize_newtype_struct(codec::RAW, &self.0.bytes);
        }
        to.serialize_newtype_struct("Opaque", &self.0.value)
    }
}

impl<'de, T: Serialize + DeserializeOwned> Deserialize<'de> for Opaque<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let name = if codec::is_own::<D::Error>() { codec::RAW } else { "Opaque" };
        from.deserialize_newtype_struct(name, Visitor(PhantomData))
    }
}

struct Visitor<T>(PhantomData<T>);

impl<'de, T: Serialize + DeserializeOwned> de::Visitor<'de> for Visitor<T> {
    type Value = Opaque<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any value")
    }

    /// The bytes that a game has saved.
    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Opaque<T>, E> {
        codec::restore_numbers(bytes.into())
            .and_then(|it| Opaque::load(it.into()))
            .map_err(E::custom)
    }

    /// A client's value. Its own bytes aren't kept, since they may have more than the game can see.
    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<Opaque<T>, D::Error> {
        let written = codec::write_raw(&T::deserialize(from)?);
        written.and_then(Opaque::read_back).map_err(de::Error::custom)
    }
}
