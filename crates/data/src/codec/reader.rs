//! Reads what the `writer` writes, and any other MessagePack.

use std::borrow::Cow;

use rmp_serde::MSGPACK_EXT_STRUCT_NAME;
use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Error as _, Unexpected, Visitor};

use super::{MAX_LEVELS, RAW, cut_short, too_deep};
use crate::item::{self, Item};
use crate::{Error, Result};

type Names = &'static [&'static str];

/// What becomes of a field that the type neither has nor has retired.
pub(crate) enum Unknown<'de> {
    /// It is skipped, as a client's is.
    Skip,
    /// It is an error, since to go on without it would lose it.
    Refuse,
    /// The root's are collected, each as the bytes of its name and its value. Others are refused.
    Carry(Vec<&'de [u8]>),
}

impl<'de> Unknown<'de> {
    pub(crate) fn carried(&self) -> &[&'de [u8]] {
        if let Self::Carry(fields) = self { fields } else { &[] }
    }
}

pub(crate) struct Reader<'de> {
    rest: &'de [u8],
    /// An item that was taken, and is yet to be visited.
    held: Option<Item<'de>>,
    levels: usize,
    /// The options and newtypes that were entered since the last item. A type that contains itself
    /// through nothing else would take one item for ever.
    wrappers: u8,
    /// The bytes from the last item on.
    last: &'de [u8],
    /// The bytes from the last key on.
    key: &'de [u8],
    /// The name that the innermost struct or enum gave. `#[data]` lists the retired fields in it,
    /// each after a slash, since serde has no other way to tell a reader of them.
    owner: &'static str,
    pub(crate) unknown: Unknown<'de>,
    /// How many entries the lists, sets and maps so far have had.
    pub(super) entries: u64,
    /// The saved texts that a type has parsed, as a `Uuid` does, and may write in another way.
    pub(crate) parsed: Vec<&'de [u8]>,
}

impl<'de> Reader<'de> {
    /// A reader of a value that is `levels` below its root.
    #[inline]
    pub(crate) fn new(bytes: &'de [u8], levels: usize, unknown: Unknown<'de>) -> Self {
        Self {
            rest: bytes,
            held: None,
            levels,
            wrappers: 0,
            last: bytes,
            key: &[],
            owner: "",
            entries: 0,
            parsed: Vec::new(),
            unknown,
        }
    }

    fn any<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        self.visit(item, to)
    }

    /// Whether a game wrote the bytes. Serde's other ways to read a value are for clients alone, since
    /// in saved bytes they would hide that a type has changed.
    #[inline]
    fn is_saved(&self) -> bool {
        !matches!(self.unknown, Unknown::Skip)
    }

    fn parse<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        if let (Item::Text(text), true) = (item, self.is_saved()) {
            self.parsed.push(text);
        }
        self.visit(item, to)
    }

    #[inline]
    fn visit_fields<V: Visitor<'de>>(&mut self, item: Item<'de>, to: V) -> Result<V::Value> {
        match item {
            Item::List(_) if self.is_saved() => Err(Error::invalid_type(Unexpected::Seq, &to)),
            other => self.visit(other, to),
        }
    }

    /// JSON has no other keys than texts, so a key may be an integer's digits.
    #[inline]
    fn integer<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value> {
        let item = match self.take()? {
            Item::Unsigned(number) => return to.visit_u64(number),
            // JavaScript has one sort of number, and `Math.round(-0.3)` is -0.
            Item::F64(0.0) if !self.is_saved() => Item::Unsigned(0),
            text @ Item::Text(digits) if self.last.len() == self.key.len() => {
                parse_integer(digits).unwrap_or(text)
            }
            other => other,
        };
        self.visit(item, to)
    }

    /// Takes a number for a float that has this many bits of precision. Serde would round any.
    fn float<V: Visitor<'de>>(&mut self, digits: u32, to: V) -> Result<V::Value> {
        let fits = |it: u64| it.leading_zeros() + it.trailing_zeros() + digits >= u64::BITS;
        let item = self.take()?;
        let is_kept = match item {
            Item::F32(number) => return to.visit_f32(number),
            Item::F64(number) if digits == f64::MANTISSA_DIGITS => return to.visit_f64(number),
            // Most clients have no narrower float, so theirs is rounded.
            Item::F64(number) if number.is_finite() => match self.unknown {
                Unknown::Skip => (number as f32).is_finite(),
                _ => f64::from(number as f32) == number,
            },
            Item::Unsigned(number) => fits(number),
            Item::Signed(number) => fits(number.unsigned_abs()),
            _ => true,
        };
        if is_kept {
            self.visit(item, to)
        } else {
            Err(Error::new("a number doesn't fit its float"))
        }
    }

    #[inline]
    fn owned_by<T>(&mut self, name: &'static str, read: impl FnOnce(&mut Self) -> T) -> T {
        let outer = std::mem::replace(&mut self.owner, name);
        let value = read(self);
        self.owner = outer;
        value
    }

    /// Passes over the value of a field that the type lacks.
    #[cold]
    fn pass_field(&mut self) -> Result {
        let Some(Item::Text(name)) = item::take(&mut { self.key }) else {
            return Err(Error::new("a field has no name"));
        };
        item::take_value(&mut self.rest).ok_or_else(cut_short)?;
        match &mut self.unknown {
            _ if self.owner.split('/').skip(1).any(|it| it.as_bytes() == name) => {}
            Unknown::Carry(fields) if self.levels == 1 => {
                fields.push(&self.key[..self.key.len() - self.rest.len()]);
            }
            _ => return Err(super::unknown_field(self.owner, name)),
        }
        Ok(())
    }

    #[inline]
    fn take(&mut self) -> Result<Item<'de>> {
        if let Some(item) = self.held.take() {
            return Ok(item);
        }
        (self.wrappers, self.last) = (0, self.rest);
        item::take(&mut self.rest).ok_or_else(cut_short)
    }

    /// Takes the bytes of a whole value.
    fn take_raw(&mut self) -> Result<Cow<'de, [u8]>> {
        match self.held.take() {
            // The options around the value have each taken one `Some` off.
            Some(Item::Nil) => return Ok(super::writer::nil(0).into()),
            Some(Item::SomeNil(somes)) => return Ok(super::writer::nil(somes).into()),
            Some(_) => self.rest = self.last,
            None => {}
        }
        self.wrappers = 0;
        item::take_value(&mut self.rest).map(Cow::from).ok_or_else(cut_short)
    }

    /// Enters an option or a newtype around `item`.
    #[inline]
    fn around(&mut self, item: Item<'de>) -> Result<&mut Self> {
        self.wrappers = self.wrappers.checked_add(1).ok_or_else(too_deep)?;
        self.held = Some(item);
        Ok(self)
    }

    /// Enters a list or a map, all of whose `count` entries must be read.
    fn within<V: Visitor<'de>>(
        &mut self,
        count: u32,
        visit: impl FnOnce(&mut Entries<'_, 'de>) -> Result<V::Value>,
    ) -> Result<V::Value> {
        if self.levels >= MAX_LEVELS {
            return Err(too_deep());
        }
        self.levels += 1;
        let mut entries = Entries { reader: self, left: count };
        let (value, left) = (visit(&mut entries), entries.left);
        self.levels -= 1;
        match value {
            Ok(_) if left > 0 => Err(Error::invalid_length(count as usize, &"fewer entries")),
            value => value,
        }
    }

    /// A client may send a list of small numbers as bytes.
    fn visit_list<V: Visitor<'de>>(&mut self, item: Item<'de>, to: V) -> Result<V::Value> {
        match item {
            Item::Bytes(bytes) => SeqDeserializer::new(bytes.iter().copied()).deserialize_any(to),
            other => self.visit(other, to),
        }
    }

    fn visit<V: Visitor<'de>>(&mut self, item: Item<'de>, to: V) -> Result<V::Value> {
        match item {
            Item::List(count) => self.within::<V>(count, |entries| to.visit_seq(entries)),
            Item::Map(count) => self.within::<V>(count, |entries| to.visit_map(entries)),
            Item::SomeNil(1) => to.visit_some(self.around(Item::Nil)?),
            Item::SomeNil(somes) => to.visit_some(self.around(Item::SomeNil(somes - 1))?),
            scalar => visit_scalar(scalar, to),
        }
    }
}

/// Takes only the one way to write each number, so that no two keys become one.
fn parse_integer(digits: &[u8]) -> Option<Item<'static>> {
    let digits = str::from_utf8(digits).ok()?;
    let number = digits.parse::<i128>().ok().filter(|it| it.to_string() == digits)?;
    number.try_into().map(Item::Unsigned).or(number.try_into().map(Item::Signed)).ok()
}

/// This is apart so that its frame isn't on the stack at each level.
fn visit_scalar<'de, V: Visitor<'de>>(item: Item<'de>, to: V) -> Result<V::Value> {
    match item {
        Item::Nil => to.visit_unit(),
        Item::Bool(flag) => to.visit_bool(flag),
        Item::Unsigned(number) => to.visit_u64(number),
        Item::Signed(number) => to.visit_i64(number),
        Item::F32(number) => to.visit_f32(number),
        Item::F64(number) => to.visit_f64(number),
        Item::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) => to.visit_borrowed_str(text),
            Err(_) => Err(Error::new("a text is no Unicode, as when it was cut inside an emoji")),
        },
        Item::Bytes(bytes) => to.visit_borrowed_bytes(bytes),
        Item::Extension(bytes) => {
            let mut extension = rmp_serde::Deserializer::from_read_ref(bytes);
            extension.deserialize_any(to).map_err(Error::custom)
        }
        _ => Err(Error::invalid_type(Unexpected::Other("what is no MessagePack"), &to)),
    }
}

macro_rules! integers {
    ($($method:ident)*) => {$(
        /// Most numbers in a state are small, and are their own markers.
        #[inline]
        fn $method<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
            match (&self.held, self.rest) {
                (None, [number @ ..128, rest @ ..]) => {
                    (self.rest, self.wrappers) = (rest, 0);
                    to.visit_u8(*number)
                }
                _ => self.integer(to),
            }
        }
    )*};
}

macro_rules! as_they_come {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
            self.any(to)
        }
    )*};
}

macro_rules! wide {
    ($($method:ident => $visit:ident($type:ty),)*) => {$(
        fn $method<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
            match self.take()? {
                Item::F64(0.0) if !self.is_saved() => to.visit_u64(0),
                Item::Bytes(bytes) => match bytes.try_into() {
                    Ok(bytes) => to.$visit(<$type>::from_be_bytes(bytes)),
                    Err(_) => Err(Error::invalid_length(bytes.len(), &"16 bytes")),
                },
                other => self.visit(other, to),
            }
        }
    )*};
}

/// It says that it is human readable, as serde's buffer does for what is inside a type with `tag`,
/// `untagged` or `flatten`. Otherwise a type that asks, such as `IpAddr`, couldn't be read there.
impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    as_they_come! {
        deserialize_bool deserialize_char deserialize_string
        deserialize_bytes deserialize_byte_buf deserialize_unit
    }

    /// A `String` asks by another method.
    fn deserialize_str<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        self.parse(to)
    }

    fn deserialize_any<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        self.parse(to)
    }

    #[inline]
    fn deserialize_identifier<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        match self.take()? {
            name @ Item::Text(_) => visit_scalar(name, to),
            _ if self.is_saved() => Err(Error::new(format!(
                "this build's `{}` finds another value in place of a field's or a variant's name",
                super::type_in(self.owner)
            ))),
            other => self.visit(other, to),
        }
    }

    integers! {
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64
    }

    wide! {
        deserialize_u128 => visit_u128(u128),
        deserialize_i128 => visit_i128(i128),
    }

    #[inline]
    fn deserialize_f32<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        self.float(f32::MANTISSA_DIGITS, to)
    }

    #[inline]
    fn deserialize_f64<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        self.float(f64::MANTISSA_DIGITS, to)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        match self.unknown {
            Unknown::Skip => self.any(to),
            _ => self.pass_field().and_then(|()| to.visit_unit()),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        match self.take()? {
            Item::Nil => to.visit_none(),
            some @ Item::SomeNil(_) => self.visit(some, to),
            other => to.visit_some(self.around(other)?),
        }
    }

    /// Another release may have given it fields.
    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        to: V,
    ) -> Result<V::Value> {
        self.owned_by(name, |reader| match reader.take()? {
            Item::List(0) => to.visit_unit(),
            Item::Map(count) => reader.within::<V>(count, |fields| {
                while de::MapAccess::next_entry::<String, de::IgnoredAny>(fields)?.is_some() {}
                to.visit_unit()
            }),
            other => reader.visit(other, to),
        })
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        to: V,
    ) -> Result<V::Value> {
        if name == RAW && self.is_saved() {
            return to.visit_bytes(&self.take_raw()?);
        }
        match self.take()? {
            item if name == MSGPACK_EXT_STRUCT_NAME => self.visit(item, to),
            item => to.visit_newtype_struct(self.around(item)?),
        }
    }

    fn deserialize_map<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        if let Item::Map(count) = item {
            self.entries += u64::from(count);
        }
        self.visit(item, to)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        self.entries += match item {
            Item::Bytes(bytes) => bytes.len() as u64,
            Item::List(count) => count.into(),
            _ => 0,
        };
        self.visit_list(item, to)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, to: V) -> Result<V::Value> {
        let item = self.take()?;
        self.visit_list(item, to)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: usize,
        to: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(0, to)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        _: Names,
        to: V,
    ) -> Result<V::Value> {
        self.owned_by(name, |reader| match reader.take()? {
            // In another release it may have been a unit struct.
            Item::List(0) => reader.visit(Item::Map(0), to),
            other => reader.visit_fields(other, to),
        })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        _: Names,
        to: V,
    ) -> Result<V::Value> {
        self.owned_by(name, |reader| match reader.take()? {
            Item::Map(1) => reader.within::<V>(0, |it| to.visit_enum(Variant(it.reader, true))),
            Item::Map(count) => Err(Error::invalid_length(count as usize, &"one variant")),
            name => to.visit_enum(Variant(reader.around(name)?, false)),
        })
    }
}

struct Entries<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: u32,
}

impl<'de> de::SeqAccess<'de> for Entries<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.reader.rest.len().min(self.left as usize))
    }
}

impl<'de> de::MapAccess<'de> for Entries<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.reader.key = self.reader.rest;
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.reader)
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self)
    }
}

/// A variant, and whether contents follow its name.
struct Variant<'a, 'de>(&'a mut Reader<'de>, bool);

impl<'a, 'de> Variant<'a, 'de> {
    fn contents(self) -> Result<&'a mut Reader<'de>> {
        let missing = || Error::invalid_type(Unexpected::UnitVariant, &"a variant with contents");
        self.1.then_some(self.0).ok_or_else(missing)
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(&mut *self.0)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        if self.1 { de::Deserialize::deserialize(self.0) } else { Ok(()) }
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.contents()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, to: V) -> Result<V::Value> {
        self.contents()?.deserialize_tuple(0, to)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: Names, to: V) -> Result<V::Value> {
        let reader = self.contents()?;
        let item = reader.take()?;
        reader.visit_fields(item, to)
    }
}
