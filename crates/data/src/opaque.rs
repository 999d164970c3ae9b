//! Any serde value within a state or a message.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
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
/// Each change writes and reads the whole value, and the log gets all of it. It may nest 128 levels deep.
///
/// A cluster can't check a release that changes the type. So a build loads a value only if it would write all
/// of it back, and otherwise the actor waits. That stops a field which the type lacks or has renamed, a variant
/// that `#[serde(other)]` or an alias takes for another, and a number that is rounded. If such a change is
/// meant, see [`Lenient`].
///
/// ```
/// # use decant_data::Opaque;
/// let mut settings = Opaque::new(serde_json::json!({ "mode": "duel" }));
/// settings.update(|it| it["rounds"] = 3.into());
/// assert_eq!(settings["rounds"], 3);
/// ```
pub type Opaque<T> = OpaqueValue<T, false>;

/// An [`Opaque`] whose type may read a stored text or number as another.
///
/// Use it for a type that retires variants by `#[serde(other)]` or an alias, or that rounds or tidies what it
/// reads. The next update then stores the changed value, also after a rollback. A build still refuses to drop a
/// field. It has the bytes of an `Opaque`, so a release may change one into the other.
pub type Lenient<T> = OpaqueValue<T, true>;

/// The type behind [`Opaque`] and [`Lenient`]. Use those names.
pub struct OpaqueValue<T, const IS_LENIENT: bool>(Arc<ReadBack<T>>);

struct ReadBack<T> {
    bytes: Bytes,
    value: T,
}

/// What a type must write back of the bytes that it has read.
#[derive(Clone, Copy, PartialEq)]
enum Check {
    /// As many items in each place, with a text wherever there was one.
    Places,
    /// The same values too, to the precision of an `f32`.
    RoundedValues,
    Values,
}

impl<T: Serialize + DeserializeOwned, const L: bool> OpaqueValue<T, L> {
    const CHECK: Check = if L { Check::Places } else { Check::Values };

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
        let again = codec::write_raw(&first.0.value)?;
        if first_lost(&first.0.bytes, &again, Self::CHECK).is_none() {
            return Ok(first);
        }
        drop(first);
        Self::load(again, Self::CHECK)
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

    /// It fails if the next update would lose something, as it would a field that only another release has.
    fn load(bytes: Vec<u8>, check: Check) -> Result<Self> {
        let name = type_name::<T>();
        let loaded = Self::from_bytes(bytes).map_err(|why| {
            Error::new(format!("an `Opaque<{name}>` can't read its value: {why}"))
        })?;
        let (old, new) = (&loaded.0.bytes, &codec::write_raw(&loaded.0.value)?);
        let Some(changed) = first_lost(old, new, check) else { return Ok(loaded) };
        let at = |field: &[u8]| match field {
            [] => String::new(),
            _ => format!(" at `{}`", field.escape_ascii()),
        };
        Err(Error::new(match first_lost(old, new, Check::Places) {
            Some(dropped) => {
                format!("this build's `{name}` would drop a part of its value{}", at(dropped))
            }
            None => format!(
                "this build's `{name}` would change its value{}; if that is meant, make its `Opaque` a \
                 `Lenient`",
                at(changed)
            ),
        }))
    }

    /// Loads what an operator has written. JSON has no `f32`, so it is stored as the type has rounded it.
    fn import(bytes: Vec<u8>) -> Result<Self> {
        match L {
            true => Self::load(bytes, Check::Places),
            false => Self::try_new(&Self::load(bytes, Check::RoundedValues)?.0.value),
        }
    }
}

/// The innermost field of an item that `old` has and `new` lacks. A hashed collection may have changed their order.
fn first_lost<'a>(old: &'a [u8], new: &[u8], check: Check) -> Option<&'a [u8]> {
    if old == new {
        return None;
    }
    let sorted = |bytes| {
        let mut hashes = Vec::from_iter(items(bytes, check).map(|(hash, _)| hash));
        hashes.sort_unstable();
        hashes.into_iter()
    };
    let mut new = sorted(new);
    let lost = sorted(old).find(|old| !new.any(|new| new == *old))?;
    items(old, check).find_map(|(hash, field)| (hash == lost).then_some(field))
}

/// For each item, a hash of the names that lead to it and of what is checked of it, and the last of those names.
fn items(mut bytes: &[u8], check: Check) -> impl Iterator<Item = (u64, &[u8])> {
    struct Container<'a> {
        place: (u64, &'a [u8]),
        /// The place of the entry that is being read.
        entry: (u64, &'a [u8]),
        items_left: u64,
        is_map: bool,
    }
    let mut open = Vec::<Container>::new();
    std::iter::from_fn(move || {
        let item = item::take(&mut bytes)?;
        while open.pop_if(|it| it.items_left == 0).is_some() {}
        let place = open.last_mut().map_or((0, &[][..]), |outer| {
            if outer.is_map && outer.items_left & 1 == 0 {
                outer.entry = match item {
                    Item::Text(name) => (hash((outer.place.0, name)), name),
                    _ => outer.place,
                };
            }
            outer.items_left -= 1;
            outer.entry
        });
        let container = |items_left, is_map| Container { place, entry: place, items_left, is_map };
        match item {
            Item::List(count) => open.push(container(count.into(), false)),
            Item::Map(count) => open.push(container(2 * u64::from(count), true)),
            _ => {}
        }
        Some((hash((place.0, check.view_of(item))), place.1))
    })
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// What a [`Check`] sees of an item.
#[derive(Hash)]
enum Seen<'a> {
    Something,
    Nil(u8),
    Bool(bool),
    Whole(i128),
    Fraction(u64),
    Text(&'a [u8]),
    Bytes(&'a [u8]),
}

impl Check {
    fn view_of(self, item: Item<'_>) -> Seen<'_> {
        // An integer that has become a float is the same value, as long as the float holds all of it.
        let number = |it: f64| match it as i128 {
            whole if whole as f64 == it => Seen::Whole(whole),
            _ => Seen::Fraction(it.to_bits()),
        };
        let rounded = |it: f64| number((it as f32).into());
        match (self, item) {
            (Self::Places, Item::Text(_)) => Seen::Text(&[]),
            (Self::Places, _) | (_, Item::List(_) | Item::Map(_) | Item::Reserved) => {
                Seen::Something
            }
            (_, Item::Nil) => Seen::Nil(0),
            (_, Item::SomeNil(somes)) => Seen::Nil(somes),
            (_, Item::Bool(it)) => Seen::Bool(it),
            (Self::RoundedValues, Item::Unsigned(it)) => rounded(it as f64),
            (Self::RoundedValues, Item::Signed(it)) => rounded(it as f64),
            (Self::RoundedValues, Item::F64(it)) => rounded(it),
            (_, Item::Unsigned(it)) => Seen::Whole(it.into()),
            (_, Item::Signed(it)) => Seen::Whole(it.into()),
            (_, Item::F32(it)) => number(it.into()),
            (_, Item::F64(it)) => number(it),
            (_, Item::Text(text)) => Seen::Text(text),
            (_, Item::Bytes(bytes) | Item::Extension(bytes)) => Seen::Bytes(bytes),
        }
    }
}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static, const L: bool> Data
    for OpaqueValue<T, L>
{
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

impl<T, const L: bool> Deref for OpaqueValue<T, L> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T, const L: bool> Clone for OpaqueValue<T, L> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Serialize + DeserializeOwned + Default, const L: bool> Default for OpaqueValue<T, L> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

impl<T: Serialize + DeserializeOwned, const L: bool> From<T> for OpaqueValue<T, L> {
    #[track_caller]
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

impl<T: PartialEq, const L: bool> PartialEq for OpaqueValue<T, L> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<T: Eq, const L: bool> Eq for OpaqueValue<T, L> {}

impl<T: fmt::Debug, const L: bool> fmt::Debug for OpaqueValue<T, L> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

/// Its bytes are those of the value. Decant's writer takes them as they are, since to write the value again
/// might lose more.
impl<T: Serialize, const L: bool> Serialize for OpaqueValue<T, L> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if codec::is_own::<S::Error>() {
            return to.serialize_newtype_struct(codec::RAW, &self.0.bytes);
        }
        to.serialize_newtype_struct("Opaque", &self.0.value)
    }
}

impl<'de, T: Serialize + DeserializeOwned, const L: bool> Deserialize<'de> for OpaqueValue<T, L> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let name = if codec::is_own::<D::Error>() { codec::RAW } else { "Opaque" };
        from.deserialize_newtype_struct(name, Visitor(PhantomData))
    }
}

struct Visitor<T, const L: bool>(PhantomData<T>);

impl<'de, T: Serialize + DeserializeOwned, const L: bool> de::Visitor<'de> for Visitor<T, L> {
    type Value = OpaqueValue<T, L>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("any value")
    }

    /// The bytes that a game has saved.
    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<OpaqueValue<T, L>, E> {
        codec::restore_numbers(bytes.into())
            .and_then(|it| OpaqueValue::load(it.into(), OpaqueValue::<T, L>::CHECK))
            .map_err(E::custom)
    }

    /// The bytes that an operator has written.
    fn visit_byte_buf<E: de::Error>(self, bytes: Vec<u8>) -> Result<OpaqueValue<T, L>, E> {
        codec::restore_numbers(bytes.into())
            .and_then(|it| OpaqueValue::import(it.into()))
            .map_err(E::custom)
    }

    /// A client's value. Its own bytes aren't kept, since they may have more than the game can see.
    fn visit_newtype_struct<D: Deserializer<'de>>(
        self,
        from: D,
    ) -> Result<OpaqueValue<T, L>, D::Error> {
        let written = codec::write_raw(&T::deserialize(from)?);
        written.and_then(OpaqueValue::read_back).map_err(de::Error::custom)
    }
}
