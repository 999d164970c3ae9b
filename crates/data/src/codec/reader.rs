//! Reads what the `writer` writes, and any other MessagePack.

use std::{borrow::Cow, collections::BTreeSet, str::FromStr};

use rmp_serde::MSGPACK_EXT_STRUCT_NAME;
use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Error as _, Unexpected, Visitor};

use super::budget::{LEAST_IN_A_GROWN_LIST, LEAST_IN_A_TREE, least_in};
use super::{Budget, MAX_LEVELS, RAW, cut_short, too_deep};
use super::{MAX_CHAIN_BYTES, SHALLOW_LEVELS, STACK_BYTES, too_much_stack};
use crate::item::{self, Item};
use crate::{Error, Result};

type Names = &'static [&'static str];

/// Whose bytes are read. That alone decides what the reader forgives.
pub(crate) enum Source<'de> {
    /// Some build of the game saved them. A field that the type neither has nor has retired is an error, since to go
    /// on without it would lose it.
    Saved,
    /// The same, but such fields of the root are collected, each as the bytes of its name and its value.
    State(Vec<&'de [u8]>),
    /// As `Saved`, but a nil may stand for a struct or a variant without contents. It is for a message, which an operator may have
    /// written, and for a migration. The rules for their shapes see to it that such a nil is no `None`.
    SavedWithNils,
    /// A game wrote them, and the reader wants only the fields that its type has. So a client reads a view.
    Game,
    /// A client wrote them. Beside unknown fields, it may have any of serde's other spellings of a value.
    Client,
    /// An operator wrote them. They may have those spellings too, but an unknown field is a typo.
    Operator,
}

impl<'de> Source<'de> {
    pub(crate) fn carried(&self) -> &[&'de [u8]] {
        if let Self::State(fields) = self { fields } else { &[] }
    }
}

#[inline]
fn stack_position() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

pub(crate) struct Reader<'de> {
    rest: &'de [u8],
    /// An item that was taken, and is yet to be visited.
    held: Option<Item<'de>>,
    levels: usize,
    /// Where its thread's stack stood when it began.
    stack_base: usize,
    /// The options and newtypes that were entered since the last item. A type that contains itself
    /// through nothing else would take one item for ever.
    wrappers: u8,
    /// The bytes from the last item on.
    last: &'de [u8],
    /// The bytes from the last key on.
    key: &'de [u8],
    /// Whether the keys of the innermost map are texts of lists of bytes, once one could have been.
    has_listed_keys: Option<bool>,
    /// The name that the innermost struct or enum gave. `#[data]` lists the retired fields in it,
    /// each after a slash, since serde has no other way to tell a reader of them.
    owner: &'static str,
    pub(crate) source: Source<'de>,
    pub(super) budget: Budget,
    /// Whether a field was skipped.
    pub(super) has_skipped: bool,
    /// How many entries the lists, sets and maps so far have had.
    pub(super) entries: u64,
    /// The saved texts that a type has parsed, as a `Uuid` does, and may write in another way.
    pub(crate) parsed: Vec<&'de [u8]>,
    /// The fields that some value lacked, each with its type's name and fields, if those are wanted.
    pub(super) absent: Option<BTreeSet<(&'static str, &'static str, Names)>>,
}

impl<'de> Reader<'de> {
    /// A reader of a value that is `levels` below its root.
    #[inline]
    pub(crate) fn new(bytes: &'de [u8], levels: usize, source: Source<'de>) -> Self {
        Self {
            rest: bytes,
            held: None,
            levels,
            stack_base: stack_position(),
            wrappers: 0,
            last: bytes,
            key: &[],
            has_listed_keys: None,
            owner: "",
            entries: 0,
            parsed: Vec::new(),
            absent: None,
            source,
            has_skipped: false,
            budget: Budget::UNLIMITED,
        }
    }

    fn any<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        self.visit(item, to)
    }

    /// Serde's other ways to read a value are for outsiders alone. In a game's bytes they would hide that a type has changed.
    #[inline]
    fn is_lenient(&self) -> bool {
        matches!(self.source, Source::Client | Source::Operator)
    }

    fn takes_nils(&self) -> bool {
        self.is_lenient() || matches!(self.source, Source::SavedWithNils)
    }

    fn parse<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        if let (Item::Text(text), false) = (item, self.is_lenient()) {
            self.parsed.push(text);
        }
        #[cfg(feature = "chrono")]
        if let (Item::Text(text), Source::Operator) = (item, &self.source) {
            crate::impls::check_year::<V::Value>(text)?;
        }
        let places = match item {
            Item::List(count) => count.max(LEAST_IN_A_GROWN_LIST),
            Item::Map(count) => count.max(LEAST_IN_A_TREE),
            _ => 0,
        };
        self.visit_with(places, item, to)
    }

    /// Reads the named fields of a struct or a variant. In another release it may have had no braces.
    #[inline]
    fn fields<V: Visitor<'de>>(&mut self, names: Names, to: V) -> Result<V::Value> {
        let item = match self.take()? {
            Item::List(0) => Item::Map(0),
            Item::List(_) if !self.is_lenient() => {
                return Err(Error::invalid_type(Unexpected::Seq, &to));
            }
            other => other,
        };
        if let (Item::Map(count), Some(absent)) = (item, &mut self.absent) {
            absent.extend(lacking(names, count, self.rest).map(|it| (it, self.owner, names)));
        }
        self.visit(item, to)
    }

    /// Reads a struct, a variant or an array that has nothing in it. In another release it may have fields.
    fn no_fields(&mut self, expected: &dyn de::Expected) -> Result {
        match self.take()? {
            Item::List(0) | Item::Bytes([]) => Ok(()),
            Item::Nil if self.takes_nils() => Ok(()),
            Item::Map(count) => self.within(count, 0, |fields| {
                while de::MapAccess::next_entry::<String, de::IgnoredAny>(fields)?.is_some() {}
                Ok(())
            }),
            Item::Nil => Err(Error::invalid_type(Unexpected::Unit, expected)),
            _ => Err(Error::invalid_type(Unexpected::Other("another value"), expected)),
        }
    }

    #[inline]
    fn tuple<V: Visitor<'de>>(&mut self, length: usize, to: V) -> Result<V::Value> {
        let item = match length {
            0 => self.no_fields(&to).map(|()| Item::List(0))?,
            _ => self.take()?,
        };
        self.visit_list(0, item, to)
    }

    /// JSON has no other keys than texts, so a key may be an integer's digits.
    #[inline]
    fn integer<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value> {
        let item = match self.take()? {
            Item::Unsigned(number) => return to.visit_u64(number),
            // JavaScript has one sort of number, and `Math.round(-0.3)` is -0.
            Item::F64(0.0) if self.is_lenient() => Item::Unsigned(0),
            text @ Item::Text(digits) if self.last.len() == self.key.len() => {
                parse_integer(digits).unwrap_or(text)
            }
            other => other,
        };
        self.visit(item, to)
    }

    #[inline]
    fn is_at_an_outsiders_key(&self) -> bool {
        self.is_lenient() && self.last.len() == self.key.len()
    }

    /// JSON has no other keys than texts, so a client's key may be the text of a list of bytes.
    ///
    /// A map can't have other keys beside such, since two of those could mean the same.
    fn listed_key(&mut self, item: Item) -> Result<Option<Vec<u8>>> {
        if !self.is_at_an_outsiders_key() {
            return Ok(None);
        }
        let bytes = if let Item::Text(text) = item { parse_bytes(text) } else { None };
        if *self.has_listed_keys.get_or_insert(bytes.is_some()) != bytes.is_some() {
            return Err(Error::new(
                "either all keys of a map are lists such as \"[1,2]\", or none is",
            ));
        }
        Ok(bytes)
    }

    /// Takes a number for a float that has this many bits of precision. Serde would round any.
    fn float<V: Visitor<'de>>(&mut self, digits: u32, to: V) -> Result<V::Value> {
        let fits = |it: u64| it.leading_zeros() + it.trailing_zeros() + digits >= u64::BITS;
        let item = match self.take()? {
            Item::Unsigned(number) if self.is_lenient() => {
                as_large_float(number.into()).unwrap_or(Item::Unsigned(number))
            }
            Item::Signed(number) if self.is_lenient() => {
                as_large_float(number.into()).unwrap_or(Item::Signed(number))
            }
            other => other,
        };
        let is_kept = match item {
            Item::F32(number) => return to.visit_f32(number),
            Item::F64(number) if digits == f64::MANTISSA_DIGITS => return to.visit_f64(number),
            Item::F64(number) if !number.is_finite() || f64::from(number as f32) == number => true,
            // Most clients have no narrower float, so theirs is rounded.
            Item::F64(number) => self.is_lenient() && (number as f32).is_finite(),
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

    /// Tells an operator where to look.
    #[cold]
    fn within_field(&self, mut key: &[u8], why: Error) -> Error {
        match (&self.source, item::take(&mut key)) {
            (Source::Operator, Some(Item::Text(name))) => {
                Error::new(format!("in {:?}: {why}", String::from_utf8_lossy(name)))
            }
            _ => why,
        }
    }

    /// Passes over the value of a field that the type lacks.
    #[cold]
    fn pass_field(&mut self) -> Result {
        let Some(Item::Text(name)) = item::take(&mut { self.key }) else {
            return Err(Error::new("a field has no name"));
        };
        item::take_value(&mut self.rest).ok_or_else(cut_short)?;
        match &mut self.source {
            _ if self.owner.split('/').skip(1).any(|it| it.as_bytes() == name) => {}
            Source::State(fields) if self.levels == 1 => {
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

    /// Enters a list or a map, all of whose `count` entries must be read. A collection makes `places` for them.
    fn within<T>(
        &mut self,
        count: u32,
        places: u32,
        visit: impl FnOnce(&mut Entries<'_, 'de>) -> Result<T>,
    ) -> Result<T> {
        if self.levels >= MAX_LEVELS {
            return Err(too_deep());
        }
        // An earlier release may have saved a longer chain than this one lets through.
        let used = self.stack_base.abs_diff(stack_position());
        let with_more_links = || used + used / self.levels.max(1) * SHALLOW_LEVELS / 4;
        if self.levels > SHALLOW_LEVELS && with_more_links() > STACK_BYTES - MAX_CHAIN_BYTES / 2 {
            return Err(too_much_stack());
        }
        self.levels += 1;
        let mut entries = Entries { reader: self, left: count, places: [places; 2] };
        let (value, left) = (visit(&mut entries), entries.left);
        self.levels -= 1;
        match value {
            Ok(_) if left > 0 => Err(Error::invalid_length(count as usize, &"fewer entries")),
            value => value,
        }
    }

    /// A client may send a list of small numbers as bytes.
    fn visit_list<V: Visitor<'de>>(
        &mut self,
        places: u32,
        item: Item<'de>,
        to: V,
    ) -> Result<V::Value> {
        match item {
            Item::Bytes(bytes) => SeqDeserializer::new(bytes.iter().copied()).deserialize_any(to),
            other => self.visit_with(places, other, to),
        }
    }

    #[inline]
    fn visit<V: Visitor<'de>>(&mut self, item: Item<'de>, to: V) -> Result<V::Value> {
        self.visit_with(0, item, to)
    }

    fn visit_with<V: Visitor<'de>>(
        &mut self,
        places: u32,
        item: Item<'de>,
        to: V,
    ) -> Result<V::Value> {
        self.budget.fill::<V::Value>()?;
        match item {
            Item::List(count) => self.within(count, places, |entries| to.visit_seq(entries)),
            Item::Map(count) => self.within(count, places, |entries| to.visit_map(entries)),
            Item::SomeNil(1) => to.visit_some(self.around(Item::Nil)?),
            Item::SomeNil(somes) => to.visit_some(self.around(Item::SomeNil(somes - 1))?),
            scalar => visit_scalar(scalar, to),
        }
    }
}

/// The names that are no keys of the next `count` entries.
#[cold]
fn lacking(names: Names, count: u32, mut rest: &[u8]) -> impl Iterator<Item = &'static str> {
    let mut left = names.to_vec();
    for _ in 0..count {
        let Some(Item::Text(key)) = item::take(&mut rest) else { break };
        left.retain(|it| it.as_bytes() != key);
        item::take_value(&mut rest);
    }
    left.into_iter()
}

/// JavaScript writes a float of over 53 bits as the shortest digits that round to it, and zeros after those.
fn as_large_float(number: i128) -> Option<Item<'static>> {
    let is_large = number.unsigned_abs() >> f64::MANTISSA_DIGITS > 0;
    (is_large && (number as f64).to_string() == number.to_string())
        .then_some(Item::F64(number as f64))
}

/// Takes only the one way to write each number, so that no two keys become one.
fn parse_digits<T: FromStr + ToString>(digits: &[u8]) -> Option<T> {
    let digits = str::from_utf8(digits).ok()?;
    digits.parse::<T>().ok().filter(|it| it.to_string() == digits)
}

fn parse_integer(digits: &[u8]) -> Option<Item<'static>> {
    let number: i128 = parse_digits(digits)?;
    number.try_into().map(Item::Unsigned).or(number.try_into().map(Item::Signed)).ok()
}

fn parse_bytes(text: &[u8]) -> Option<Vec<u8>> {
    match text.strip_prefix(b"[")?.strip_suffix(b"]")? {
        [] => Some(Vec::new()),
        numbers => numbers.split(|it| *it == b',').map(parse_digits).collect(),
    }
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
            let item = self.take()?;
            match (self.listed_key(item)?.as_deref(), item) {
                (Some(bytes), _) | (_, Item::Bytes(bytes)) => match bytes.try_into() {
                    Ok(bytes) => to.$visit(<$type>::from_be_bytes(bytes)),
                    Err(_) => Err(Error::invalid_length(bytes.len(), &"16 bytes")),
                },
                (_, Item::F64(0.0)) if self.is_lenient() => to.visit_u64(0),
                (_, Item::Text(digits)) if self.is_at_an_outsiders_key() => {
                    match parse_digits(digits) {
                        Some(number) => to.$visit(number),
                        None => self.visit(item, to),
                    }
                }
                _ => self.visit(item, to),
            }
        }
    )*};
}

/// It says that it is human readable, as serde's buffer does for what is inside a type with `tag`,
/// `untagged` or `flatten`. Otherwise a type that asks, such as `IpAddr`, couldn't be read there.
impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    as_they_come! {
        deserialize_bool deserialize_char deserialize_string deserialize_unit
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        if let Some(bytes) = self.listed_key(item)? {
            self.budget.fill::<V::Value>()?;
            return to.visit_byte_buf(bytes);
        }
        self.visit(item, to)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        self.deserialize_bytes(to)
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
            _ if !self.is_lenient() => Err(Error::new(format!(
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
        match self.source {
            Source::Client => self.any(to),
            Source::Game => {
                self.has_skipped = true;
                self.take_raw().and_then(|_| to.visit_unit())
            }
            _ => self.pass_field().and_then(|()| to.visit_unit()),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        self.budget.fill::<V::Value>()?;
        match self.take()? {
            Item::Nil => to.visit_none(),
            some @ Item::SomeNil(_) => self.visit(some, to),
            other => to.visit_some(self.around(other)?),
        }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        to: V,
    ) -> Result<V::Value> {
        self.owned_by(name, |reader| reader.no_fields(&to))?;
        to.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        to: V,
    ) -> Result<V::Value> {
        if name == RAW && !matches!(self.source, Source::Client) {
            let raw = self.take_raw()?;
            return match (&self.source, raw) {
                // Any serde code may have written it, in any spelling.
                (Source::Game, Cow::Borrowed(raw)) => {
                    to.visit_newtype_struct(&mut Reader::new(raw, self.levels, Source::Client))
                }
                (Source::Operator, raw) => to.visit_byte_buf(raw.into_owned()),
                (_, raw) => to.visit_bytes(&raw),
            };
        }
        match self.take()? {
            item if name == MSGPACK_EXT_STRUCT_NAME => self.visit(item, to),
            item => to.visit_newtype_struct(self.around(item)?),
        }
    }

    fn deserialize_map<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        let count = if let Item::Map(count) = item { count } else { 0 };
        self.entries += u64::from(count);
        let outer = self.has_listed_keys.take();
        let map = self.visit_with(count.max(LEAST_IN_A_TREE), item, to);
        self.has_listed_keys = outer;
        map
    }

    fn deserialize_seq<V: Visitor<'de>>(self, to: V) -> Result<V::Value> {
        let item = self.take()?;
        let count = match item {
            Item::Bytes(bytes) => bytes.len() as u32,
            Item::List(count) => count,
            _ => 0,
        };
        self.entries += u64::from(count);
        self.visit_list(count.max(least_in::<V::Value>()), item, to)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, to: V) -> Result<V::Value> {
        self.owned_by("array", |reader| reader.tuple(length, to))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        length: usize,
        to: V,
    ) -> Result<V::Value> {
        self.owned_by(name, |reader| reader.tuple(length, to))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        to: V,
    ) -> Result<V::Value> {
        self.owned_by(name, |reader| reader.fields(fields, to))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        _: Names,
        to: V,
    ) -> Result<V::Value> {
        self.budget.fill::<V::Value>()?;
        self.owned_by(name, |reader| match reader.take()? {
            Item::Map(1) => reader.within(0, 0, |it| to.visit_enum(Variant(it.reader, true))),
            Item::Map(count) => Err(Error::invalid_length(count as usize, &"one variant")),
            name => to.visit_enum(Variant(reader.around(name)?, false)),
        })
    }
}

struct Entries<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: u32,
    /// The places for elements or keys, and for values, that the budget has yet to hear of.
    places: [u32; 2],
}

impl<'de> de::SeqAccess<'de> for Entries<'_, 'de> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.reader.budget.make_places::<S::Value>(std::mem::take(&mut self.places[0]))?;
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
        self.reader.budget.make_places::<S::Value>(std::mem::take(&mut self.places[1]))?;
        let key = self.reader.key;
        seed.deserialize(&mut *self.reader).map_err(|why| self.reader.within_field(key, why))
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
        match self {
            Self(_, false) => Ok(()),
            Self(reader, _) if reader.takes_nils() => de::Deserialize::deserialize(reader),
            _ => {
                Err(Error::invalid_type(Unexpected::NewtypeVariant, &"a variant without contents"))
            }
        }
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.contents()?)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, to: V) -> Result<V::Value> {
        self.contents()?.tuple(length, to)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, to: V) -> Result<V::Value> {
        self.contents()?.fields(fields, to)
    }
}
