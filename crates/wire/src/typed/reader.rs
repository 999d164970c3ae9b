//! Reads what the `writer` writes, and any other MessagePack.

use std::any::TypeId;

use rmp_serde::MSGPACK_EXT_STRUCT_NAME;
use serde::de::value::SeqDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Error, Unexpected, Visitor};

use super::bulk::{Bulk, LARGE_BYTES};
use super::variants::Untagged;
use super::{BodyError, MAX_LEVELS, STACK_BYTES, too_deep};
use crate::item::{self, Item};

type Names = &'static [&'static str];

pub(super) struct Reader<'de> {
    rest: &'de [u8],
    /// An item that was taken, and is yet to be visited.
    held: Option<Item<'de>>,
    levels: usize,
    /// The options and newtypes that were entered since the last item. A type that contains itself
    /// through nothing else would take one item for ever.
    wrappers: u8,
    /// Where the stack was at the start, if its use is limited.
    stack_base: Option<usize>,
    /// The untagged enums that were read, if they are wanted.
    untagged: Option<Untagged>,
    /// Where serde began the last buffer for such an enum, and that buffer's type.
    buffered: Option<(Position, TypeId)>,
    /// Whether the type has passed over a part.
    has_skipped: bool,
    pub(super) bulk: Bulk,
    /// Whether it shows the type in a derived newtype. It fails, and ends that, at one whose field has `skip`.
    pub(super) opens_newtypes: bool,
}

/// How many bytes are left, and whether an item is held before them.
type Position = (usize, bool);

impl<'de> Reader<'de> {
    pub(super) fn new(bytes: &'de [u8]) -> Self {
        Self {
            rest: bytes,
            held: None,
            levels: 0,
            wrappers: 0,
            stack_base: None,
            untagged: None,
            buffered: None,
            has_skipped: false,
            bulk: Bulk::default(),
            opens_newtypes: false,
        }
    }

    /// One that fails before it has used half of the stack. A level takes several times the size of
    /// its type, so the number of levels doesn't bound that. It also notes the untagged enums.
    pub(super) fn sparing(bytes: &'de [u8]) -> Self {
        let (stack_base, untagged) = (Some(stack_position()), Some(Untagged::default()));
        Self { stack_base, untagged, opens_newtypes: true, ..Self::new(bytes) }
    }

    /// Whether some of the bytes may be unread. What serde does with a buffer can't be seen.
    pub(super) fn may_have_skipped(&self) -> bool {
        self.has_skipped || self.buffered.is_some()
    }

    pub(super) fn into_untagged(self) -> Untagged {
        self.untagged.unwrap_or_default()
    }

    /// Reads a value, or any part of one.
    #[inline]
    pub(super) fn part<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, BodyError> {
        let start = self.position();
        let value = seed.deserialize(&mut *self);
        if let (Some((at, buffer)), Some(untagged)) = (self.buffered, &mut self.untagged)
            && at == start
            && buffer != typeid::of::<S::Value>()
        {
            untagged.note::<S::Value>();
        }
        if self.has_read_much(start) {
            self.bulk.note_part::<S::Value>(self.rest.len());
        }
        value
    }

    #[inline]
    fn position(&self) -> Position {
        (self.rest.len(), self.held.is_some())
    }

    #[inline]
    fn has_read_much(&self, (left, _): Position) -> bool {
        left - self.rest.len() >= LARGE_BYTES
    }

    fn any<V: Visitor<'de>>(&mut self, to: V) -> Result<V::Value, BodyError> {
        let item = self.take()?;
        self.visit(item, to)
    }

    #[inline]
    fn take(&mut self) -> Result<Item<'de>, BodyError> {
        if let Some(item) = self.held.take() {
            return Ok(item);
        }
        self.wrappers = 0;
        item::take(&mut self.rest).ok_or_else(|| Error::custom("it is cut short"))
    }

    /// Enters an option or a newtype around `item`.
    fn around(&mut self, item: Item<'de>) -> Result<&mut Self, BodyError> {
        self.wrappers = self.wrappers.checked_add(1).ok_or_else(too_deep)?;
        self.held = Some(item);
        Ok(self)
    }

    /// Enters a list or a map, all of whose `count` entries must be read.
    fn within<V: Visitor<'de>>(
        &mut self,
        count: u32,
        visit: impl FnOnce(&mut Entries<'_, 'de>) -> Result<V::Value, BodyError>,
    ) -> Result<V::Value, BodyError> {
        if self.levels == MAX_LEVELS {
            return Err(too_deep());
        }
        if self.stack_base.is_some_and(|base| base.abs_diff(stack_position()) > STACK_BYTES / 2) {
            return Err(too_much_stack());
        }
        self.levels += 1;
        let start = self.position();
        let mut entries = Entries { reader: self, left: count };
        let (value, left) = (visit(&mut entries), entries.left);
        self.levels -= 1;
        if self.has_read_much(start) {
            self.bulk.note_visit::<V>(self.rest.len());
        }
        match value {
            Ok(_) if left > 0 => Err(Error::invalid_length(count as usize, &"fewer entries")),
            value => value,
        }
    }

    fn visit<V: Visitor<'de>>(&mut self, item: Item<'de>, to: V) -> Result<V::Value, BodyError> {
        match item {
            Item::List(count) => self.within::<V>(count, |entries| to.visit_seq(entries)),
            Item::Map(count) => self.within::<V>(count, |entries| to.visit_map(entries)),
            Item::SomeNil(1) => to.visit_some(self.around(Item::Nil)?),
            Item::SomeNil(somes) => to.visit_some(self.around(Item::SomeNil(somes - 1))?),
            scalar => visit_scalar(scalar, to),
        }
    }
}

#[inline]
fn stack_position() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

#[cold]
pub(super) fn too_much_stack() -> BodyError {
    let most = STACK_BYTES / 2;
    Error::custom(format!("it takes over {most} bytes of stack; keep a long chain in a `Vec`"))
}

/// This is apart so that its frame isn't on the stack at each level.
fn visit_scalar<'de, V: Visitor<'de>>(item: Item<'de>, to: V) -> Result<V::Value, BodyError> {
    match item {
        Item::Nil => to.visit_unit(),
        Item::Bool(flag) => to.visit_bool(flag),
        Item::Unsigned(number) => to.visit_u64(number),
        Item::Signed(number) => to.visit_i64(number),
        Item::F32(number) => to.visit_f32(number),
        Item::F64(number) => to.visit_f64(number),
        Item::Text(bytes) => match str::from_utf8(bytes) {
            Ok(text) => to.visit_borrowed_str(text),
            Err(_) => to.visit_borrowed_bytes(bytes),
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
        fn $method<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
            match (&self.held, self.rest) {
                (None, [number @ ..128, rest @ ..]) => {
                    (self.rest, self.wrappers) = (rest, 0);
                    to.visit_u8(*number)
                }
                _ => self.any(to),
            }
        }
    )*};
}

macro_rules! as_they_come {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
            self.any(to)
        }
    )*};
}

macro_rules! wide {
    ($($method:ident => $visit:ident($type:ty),)*) => {$(
        fn $method<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
            match self.take()? {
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
    type Error = BodyError;

    as_they_come! {
        deserialize_bool deserialize_f32 deserialize_f64 deserialize_char deserialize_str
        deserialize_string deserialize_bytes deserialize_byte_buf deserialize_unit
        deserialize_identifier
    }

    integers! {
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64
    }

    wide! {
        deserialize_u128 => visit_u128(u128),
        deserialize_i128 => visit_i128(i128),
    }

    fn deserialize_any<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
        let start = self.position();
        let value = self.any(to);
        if self.untagged.is_some() && Untagged::is_read_by::<V>() {
            self.buffered = Some((start, typeid::of::<V::Value>()));
        }
        value
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
        self.has_skipped = true;
        self.any(to)
    }

    fn deserialize_map<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
        let start = self.position();
        let value = self.any(to);
        if self.has_read_much(start) {
            self.bulk.note_map::<V>();
        }
        value
    }

    fn deserialize_option<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
        match self.take()? {
            Item::Nil => to.visit_none(),
            some @ Item::SomeNil(_) => self.visit(some, to),
            other => to.visit_some(self.around(other)?),
        }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        to: V,
    ) -> Result<V::Value, BodyError> {
        match self.take()? {
            Item::List(0) => to.visit_unit(),
            other => self.visit(other, to),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        to: V,
    ) -> Result<V::Value, BodyError> {
        match self.take()? {
            item if name == MSGPACK_EXT_STRUCT_NAME => self.visit(item, to),
            // It makes the same of a list of one element, and only then shows that element's type.
            item if self.opens_newtypes && Untagged::is_derived::<V>() => {
                let start = self.position();
                let mut field = Entries { reader: self.around(item)?, left: 1 };
                let value = to.visit_seq(&mut field);
                // Serde obeys that `skip` only here, and not when it writes or loads the newtype.
                if field.left > 0 {
                    self.opens_newtypes = false;
                    return Err(Error::custom("a newtype skips its field"));
                }
                if self.has_read_much(start) {
                    self.bulk.note_visit::<V>(self.rest.len());
                }
                value
            }
            item => to.visit_newtype_struct(self.around(item)?),
        }
    }

    /// A client may send a list of small numbers as bytes.
    fn deserialize_seq<V: Visitor<'de>>(self, to: V) -> Result<V::Value, BodyError> {
        match self.take()? {
            Item::Bytes(bytes) => SeqDeserializer::new(bytes.iter().copied()).deserialize_any(to),
            other => self.visit(other, to),
        }
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, to: V) -> Result<V::Value, BodyError> {
        self.deserialize_seq(to)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: usize,
        to: V,
    ) -> Result<V::Value, BodyError> {
        self.deserialize_seq(to)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: Names,
        to: V,
    ) -> Result<V::Value, BodyError> {
        self.any(to)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: Names,
        to: V,
    ) -> Result<V::Value, BodyError> {
        match self.take()? {
            Item::Map(1) => self.within::<V>(0, |it| to.visit_enum(Variant(it.reader, true))),
            Item::Map(count) => Err(Error::invalid_length(count as usize, &"one variant")),
            name => to.visit_enum(Variant(self.around(name)?, false)),
        }
    }
}

struct Entries<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: u32,
}

impl<'de> de::SeqAccess<'de> for Entries<'_, 'de> {
    type Error = BodyError;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, BodyError> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.reader.part(seed).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.reader.rest.len().min(self.left as usize))
    }
}

impl<'de> de::MapAccess<'de> for Entries<'_, 'de> {
    type Error = BodyError;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, BodyError> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, BodyError> {
        self.reader.part(seed)
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(self)
    }
}

/// A variant, and whether contents follow its name.
struct Variant<'a, 'de>(&'a mut Reader<'de>, bool);

impl<'a, 'de> Variant<'a, 'de> {
    fn contents(self) -> Result<&'a mut Reader<'de>, BodyError> {
        let missing = || Error::invalid_type(Unexpected::UnitVariant, &"a variant with contents");
        self.1.then_some(self.0).ok_or_else(missing)
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = BodyError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), BodyError> {
        Ok((seed.deserialize(&mut *self.0)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = BodyError;

    fn unit_variant(self) -> Result<(), BodyError> {
        if self.1 { de::Deserialize::deserialize(self.0) } else { Ok(()) }
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, BodyError> {
        self.contents()?.part(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, to: V) -> Result<V::Value, BodyError> {
        self.contents()?.deserialize_seq(to)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: Names, to: V) -> Result<V::Value, BodyError> {
        self.contents()?.any(to)
    }
}
