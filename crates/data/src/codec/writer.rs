//! Writes MessagePack with named fields.

use rmp::Marker;
use rmp::encode::{self, ValueWriteError, write_bool, write_f32, write_f64, write_sint};
use rmp_serde::MSGPACK_EXT_STRUCT_NAME;
use serde::ser::{self, Serialize, Serializer};

use super::{MAX_LEVELS, RAW, RAW_LEVELS, UNUSED, too_deep};
use crate::item::{self, Item, SOME_NIL};
use crate::{Error, Result};

type Name = &'static str;

/// How many `Some` may be around one item. The reader takes twice as many options and newtypes.
const MAX_SOMES: u8 = 120;

pub(crate) struct Writer<'a> {
    pub(crate) out: &'a mut Vec<u8>,
    most_bytes: usize,
    pub(crate) levels: usize,
    /// The most levels that it has been in.
    pub(crate) deepest: usize,
    /// How many `Some` are around the next item.
    pub(crate) somes: u8,
    pub(crate) writes_unused: bool,
    /// Whether the next bytes are MessagePack already.
    is_raw: bool,
    /// Whether a value was written as it is displayed. Two values may have one such text.
    pub(crate) has_displayed: bool,
}

impl<'a> Writer<'a> {
    #[inline]
    pub(crate) fn new(out: &'a mut Vec<u8>, most_bytes: usize) -> Self {
        Self {
            out,
            most_bytes,
            levels: 0,
            deepest: 0,
            somes: 0,
            writes_unused: false,
            is_raw: false,
            has_displayed: false,
        }
    }

    pub(crate) fn with_unused_fields(self) -> Self {
        Self { writes_unused: true, ..self }
    }

    #[inline]
    pub(crate) fn check_length(&self) -> Result {
        if self.out.len() > self.most_bytes { Err(self.too_long()) } else { Ok(()) }
    }

    #[cold]
    fn too_long(&self) -> Error {
        Error::new(format!("it has over {} bytes", self.most_bytes))
    }

    #[inline]
    pub(crate) fn descend(&mut self) -> Result {
        self.levels += 1;
        self.deepest = self.deepest.max(self.levels);
        if self.levels > MAX_LEVELS { Err(too_deep()) } else { Ok(()) }
    }

    #[inline]
    pub(crate) fn enter_some(&mut self) -> Result {
        self.somes += 1;
        if self.somes > MAX_SOMES { Err(too_deep()) } else { Ok(()) }
    }

    /// Writes one item.
    #[inline]
    fn put<T, E>(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Result<T, E>) -> Result {
        self.somes = 0;
        assert!(write(self.out).is_ok(), "writing to memory doesn't fail");
        Ok(())
    }

    fn raw(&mut self, value: &[u8]) -> Result {
        match (std::mem::take(&mut self.somes), item::take(&mut { value })) {
            (outer, Some(Item::Nil)) => self.out.extend(nil(outer)),
            (outer, Some(Item::SomeNil(inner))) => {
                self.out.extend(nil(outer.checked_add(inner).ok_or_else(too_deep)?));
            }
            _ => self.out.extend_from_slice(value),
        }
        if self.levels + RAW_LEVELS > MAX_LEVELS { Err(too_deep()) } else { Ok(()) }
    }

    /// Begins the map of one entry that a variant with contents is.
    #[inline]
    fn variant(&mut self, variant: Name) -> Result<&mut Self> {
        self.descend()?;
        self.put(|out| encode::write_map_len(out, 1))?;
        self.serialize_str(variant)?;
        Ok(self)
    }

    #[inline]
    fn begin(&mut self, head: Head, count: usize) -> Result<Container<'_, 'a>> {
        self.descend()?;
        let (start, announced) = (self.out.len(), length(count)?);
        self.put(|out| head(out, announced))?;
        Ok(Container { place: start..self.out.len(), writer: self, head, announced, count: 0 })
    }
}

/// The bytes of a nil inside this many `Some`.
pub(super) fn nil(somes: u8) -> Vec<u8> {
    if somes == 0 { vec![0xc0] } else { vec![0xd4, SOME_NIL as u8, somes] }
}

#[inline]
fn length(count: usize) -> Result<u32> {
    count.try_into().map_err(|_| Error::new("a part of it is too long"))
}

type Head = fn(&mut Vec<u8>, u32) -> Result<Marker, ValueWriteError>;
const LIST: Head = encode::write_array_len;
const MAP: Head = encode::write_map_len;

/// It appends a marker and its number at once, which the library's function does in two calls.
#[inline(always)]
fn write_uint(out: &mut Vec<u8>, number: u64) -> Result<(), ValueWriteError> {
    #[inline(always)]
    fn marked<const N: usize>(marker: Marker, number: u64) -> [u8; N] {
        let mut bytes = [marker.to_u8(); N];
        bytes[1..].copy_from_slice(&number.to_be_bytes()[9 - N..]);
        bytes
    }
    match number {
        ..0x80 => out.push(number as u8),
        0x80..0x100 => out.extend_from_slice(&marked::<2>(Marker::U8, number)),
        0x100..0x1_0000 => out.extend_from_slice(&marked::<3>(Marker::U16, number)),
        0x1_0000..0x1_0000_0000 => out.extend_from_slice(&marked::<5>(Marker::U32, number)),
        _ => out.extend_from_slice(&marked::<9>(Marker::U64, number)),
    }
    Ok(())
}

macro_rules! numbers {
    ($($method:ident($type:ty) => $write:ident,)*) => {$(
        #[inline]
        fn $method(self, number: $type) -> Result {
            self.put(|out| $write(out, number.into()))
        }
    )*};
}

/// It says that it is human readable, because the reader does.
impl<'w, 'a> Serializer for &'w mut Writer<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Container<'w, 'a>;
    type SerializeTuple = Container<'w, 'a>;
    type SerializeTupleStruct = Container<'w, 'a>;
    type SerializeTupleVariant = Container<'w, 'a>;
    type SerializeMap = Container<'w, 'a>;
    type SerializeStruct = Container<'w, 'a>;
    type SerializeStructVariant = Container<'w, 'a>;

    numbers! {
        serialize_bool(bool) => write_bool,
        serialize_u8(u8) => write_uint,
        serialize_u16(u16) => write_uint,
        serialize_u32(u32) => write_uint,
        serialize_u64(u64) => write_uint,
        serialize_i8(i8) => write_sint,
        serialize_i16(i16) => write_sint,
        serialize_i32(i32) => write_sint,
        serialize_i64(i64) => write_sint,
        serialize_f32(f32) => write_f32,
        serialize_f64(f64) => write_f64,
    }

    fn serialize_u128(self, number: u128) -> Result {
        self.serialize_bytes(&number.to_be_bytes())
    }

    fn serialize_i128(self, number: i128) -> Result {
        self.serialize_bytes(&number.to_be_bytes())
    }

    fn serialize_char(self, letter: char) -> Result {
        self.serialize_str(letter.encode_utf8(&mut [0; 4]))
    }

    #[inline(always)]
    fn serialize_str(self, text: &str) -> Result {
        // Most texts are the names of fields, whose length fits into their marker.
        match length(text.len())? {
            short @ ..32 => self.out.push(Marker::FixStr(short as u8).to_u8()),
            long => self.put(|out| encode::write_str_len(out, long))?,
        }
        self.somes = 0;
        self.out.extend_from_slice(text.as_bytes());
        Ok(())
    }

    fn collect_str<T: std::fmt::Display + ?Sized>(self, value: &T) -> Result {
        self.has_displayed = true;
        self.serialize_str(&value.to_string())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Result {
        if std::mem::take(&mut self.is_raw) {
            return self.raw(bytes);
        }
        length(bytes.len())?;
        self.put(|out| encode::write_bin(out, bytes))
    }

    #[inline]
    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        self.enter_some()?;
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit(self) -> Result {
        match std::mem::take(&mut self.somes) {
            0 => self.put(encode::write_nil)?,
            somes => self.out.extend(nil(somes)),
        }
        Ok(())
    }

    fn serialize_unit_struct(self, _: Name) -> Result {
        self.begin(LIST, 0)?.finish(1)
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, _: u32, variant: Name) -> Result {
        self.serialize_str(variant)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result {
        match name {
            UNUSED if !self.writes_unused => Ok(()),
            MSGPACK_EXT_STRUCT_NAME => {
                self.somes = 0;
                let mut extension = rmp_serde::Serializer::new(&mut *self.out);
                extension.serialize_newtype_struct(name, value).map_err(Error::new)
            }
            _ => {
                self.is_raw = name == RAW;
                value.serialize(self)
            }
        }
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Result {
        value.serialize(self.variant(variant)?)?;
        self.levels -= 1;
        Ok(())
    }

    #[inline]
    fn serialize_seq(self, count: Option<usize>) -> Result<Container<'w, 'a>> {
        self.begin(LIST, count.unwrap_or(0))
    }

    #[inline]
    fn serialize_tuple(self, count: usize) -> Result<Container<'w, 'a>> {
        self.begin(LIST, count)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: Name, count: usize) -> Result<Container<'w, 'a>> {
        self.begin(LIST, count)
    }

    fn serialize_tuple_variant(
        self,
        _: Name,
        _: u32,
        variant: Name,
        count: usize,
    ) -> Result<Container<'w, 'a>> {
        self.variant(variant)?.begin(LIST, count)
    }

    #[inline]
    fn serialize_map(self, count: Option<usize>) -> Result<Container<'w, 'a>> {
        self.begin(MAP, count.unwrap_or(0))
    }

    #[inline]
    fn serialize_struct(self, _: Name, count: usize) -> Result<Container<'w, 'a>> {
        self.begin(MAP, count)
    }

    fn serialize_struct_variant(
        self,
        _: Name,
        _: u32,
        variant: Name,
        count: usize,
    ) -> Result<Container<'w, 'a>> {
        self.variant(variant)?.begin(MAP, count)
    }
}

/// A list or a map that is being written.
pub(crate) struct Container<'w, 'a> {
    writer: &'w mut Writer<'a>,
    head: Head,
    /// Where its head is, which is written anew if `announced` turns out wrong.
    place: std::ops::Range<usize>,
    announced: u32,
    count: usize,
}

impl Container<'_, '_> {
    #[inline]
    fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.count += 1;
        value.serialize(&mut *self.writer)?;
        self.writer.check_length()
    }

    #[inline]
    fn push_named<T: Serialize + ?Sized>(&mut self, name: Name, value: &T) -> Result {
        let start = self.writer.out.len();
        self.writer.serialize_str(name)?;
        let named = self.writer.out.len();
        value.serialize(&mut *self.writer)?;
        // Only an unused field has no bytes.
        match self.writer.out.len() == named {
            true => self.writer.out.truncate(start),
            false => self.count += 1,
        }
        Ok(())
    }

    #[inline]
    fn finish(mut self, levels: usize) -> Result {
        self.writer.levels -= levels;
        if self.count != self.announced as usize {
            self.correct_head()?;
        }
        self.writer.check_length()
    }

    fn correct_head(&mut self) -> Result {
        let (out, mut head) = (&mut *self.writer.out, [0; 5]);
        let end = out.len();
        (self.head)(out, length(self.count)?).map_err(Error::new)?;
        let head = &mut head[..out.len() - end];
        head.copy_from_slice(&out[end..]);
        out.truncate(end);
        out.splice(self.place.clone(), head.iter().copied());
        Ok(())
    }
}

/// Implements one of serde's traits for a container that takes this many levels.
macro_rules! containers {
    ($($trait:ident, $levels:literal: $method:ident($($name:ident)?) => $push:ident;)*) => {$(
        impl ser::$trait for Container<'_, '_> {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result {
                self.$push($($name,)? value)
            }

            #[inline]
            fn end(self) -> Result {
                self.finish($levels)
            }
        }
    )*};
}

containers! {
    SerializeSeq, 1: serialize_element() => push;
    SerializeTuple, 1: serialize_element() => push;
    SerializeTupleStruct, 1: serialize_field() => push;
    SerializeTupleVariant, 2: serialize_field() => push;
    SerializeStruct, 1: serialize_field(name) => push_named;
    SerializeStructVariant, 2: serialize_field(name) => push_named;
}

impl ser::SerializeMap for Container<'_, '_> {
    type Ok = ();
    type Error = Error;

    #[inline]
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        key.serialize(&mut *self.writer)
    }

    #[inline]
    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.push(value)
    }

    #[inline]
    fn end(self) -> Result {
        self.finish(1)
    }
}
