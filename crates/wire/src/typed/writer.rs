//! Writes MessagePack with named fields, and takes the value's fingerprint on the way.
//!
//! The fingerprint has all that a value tells serde, also what the bytes leave out: the names of its
//! types, the widths of its numbers and each `Some`. It lacks the order of lists and maps, since a
//! hashed set or map comes back in another. An excerpt takes the order apart from it.
//!
//! It also has the place in the source from which each text is written, since only that tells an
//! `IpAddr` from a `String` in an untagged enum. So fingerprints compare only within one build.

use std::{any::type_name, fmt::Display, io, panic::Location};

use rmp::encode::{self, write_bool, write_f32, write_f64, write_sint};
use rmp_serde::MSGPACK_EXT_STRUCT_NAME;
use serde::ser::{self, Error, Serialize, SerializeMap, SerializeSeq, Serializer};
use xxhash_rust::xxh3::xxh3_64;

use super::checker::Excerpt;
use super::labels::{Labels, Sort};
use super::reader::too_much_stack;
use super::variants::Untagged;
use super::{BodyError, MAX_CHAIN_BYTES, MAX_LEVELS, too_deep};
use crate::item::SOME_NIL;

type Name = &'static str;
type Written = Result<Fingerprint, BodyError>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fingerprint(pub(super) u64);

/// The terms of serde's data model that have no name of their own.
#[rustfmt::skip]
enum Term {
    Bool, U8, U16, U32, U64, U128, I8, I16, I32, I64, I128, F32, F64, Char, Text, Bytes, None, Some,
    Unit, List, Tuple, Map,
}

impl Fingerprint {
    #[inline]
    fn of(term: Term) -> Self {
        Self(MIXER.wrapping_mul(term as u64 + 1))
    }

    /// It needs no mixing, since whatever contains it does that.
    #[inline]
    fn of_scalar(term: Term, word: u64) -> Self {
        Self(Self::of(term).0 ^ word)
    }

    #[inline]
    pub(super) fn of_name(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }

    #[inline]
    #[track_caller]
    fn of_caller() -> Self {
        let place = Location::caller();
        Self(MIXER.wrapping_mul(u64::from(place.line()) << 32 | u64::from(place.column())))
    }

    #[inline]
    pub(super) fn and(self, word: u64) -> Self {
        // For any one word this maps fingerprints one to one, and for any one fingerprint words.
        let mixed = (self.0.rotate_left(23) ^ word).wrapping_add(1).wrapping_mul(MIXER);
        Self((mixed ^ mixed >> 32).wrapping_mul(MIXER))
    }
}

/// An odd number whose bits look random.
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) struct Writer<'a> {
    /// Where the bytes go, if they are wanted.
    out: Option<&'a mut Vec<u8>>,
    levels: usize,
    /// How many `Some` are around the next item.
    somes: u8,
    /// Whether the order within a text or bytes counts for nothing.
    is_loose: bool,
    /// The enums whose variants count, though they don't tell serde.
    untagged: Option<&'a Untagged>,
    labels: Option<&'a mut Labels>,
    /// Whether it has either, and so must look at the type of each part.
    sees_types: bool,
    /// For each level below the shallow ones, the bytes in memory of its largest struct or tuple.
    widths: Vec<usize>,
    excerpt: Option<Excerpt<'a>>,
}

/// So few levels make no chain, however large they are.
const SHALLOW_LEVELS: usize = 16;

impl<'a> Writer<'a> {
    pub(super) fn new(out: Option<&'a mut Vec<u8>>) -> Self {
        Self {
            out,
            levels: 0,
            somes: 0,
            is_loose: false,
            untagged: None,
            labels: None,
            sees_types: false,
            widths: Vec::new(),
            excerpt: None,
        }
    }

    /// One that only takes a fingerprint.
    pub(super) fn comparing(untagged: &'a Untagged) -> Self {
        Self { untagged: Some(untagged), sees_types: !untagged.is_empty(), ..Self::new(None) }
    }

    pub(super) fn labelling(out: &'a mut Vec<u8>, labels: &'a mut Labels) -> Self {
        Self { labels: Some(labels), sees_types: true, ..Self::new(Some(out)) }
    }

    /// One whose fingerprint is the same however a text or bytes are ordered.
    pub(super) fn loose(untagged: &'a Untagged) -> Self {
        Self { is_loose: true, ..Self::comparing(untagged) }
    }

    /// Writes a value, and returns the fingerprint of its frame, with the excerpt that has the rest.
    pub(super) fn excerpt<T: Serialize>(
        out: Option<&'a mut Vec<u8>>,
        excerpt: Excerpt<'a>,
        value: &T,
    ) -> Result<(Fingerprint, Excerpt<'a>), BodyError> {
        let untagged = excerpt.untagged;
        let mut writer = Self { out, excerpt: Some(excerpt), ..Self::comparing(untagged) };
        Ok((writer.whole(value)?, writer.excerpt.expect("it was just given")))
    }

    /// Writes a value that is to be read back, and fails if the links of its longest chain may be too large.
    pub(super) fn whole<T: Serialize>(&mut self, value: &T) -> Written {
        let fingerprint = self.part(value)?;
        let chain_bytes: usize = self.widths.iter().sum();
        if chain_bytes > MAX_CHAIN_BYTES { Err(too_much_stack()) } else { Ok(fingerprint) }
    }

    /// Writes a value, or any part of one.
    #[inline]
    pub(super) fn part<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
        if self.sees_types { self.part_with_type(value) } else { value.serialize(self) }
    }

    #[inline(never)]
    fn part_with_type<T: Serialize + ?Sized>(&mut self, value: &T) -> Written {
        let (start, variant) = (self.position(), self.untagged.and_then(|it| it.variant_of(value)));
        let outer = self.labels.as_mut().map(|it| it.enter::<T>(start));
        let fingerprint = value.serialize(&mut *self)?;
        if let Some((labels, outer)) = self.labels.as_mut().zip(outer) {
            labels.leave(outer);
        }
        match (variant.map(|it| fingerprint.and(it)), &mut self.excerpt) {
            (Some(variant), Some(excerpt)) => excerpt.add_variant(variant),
            (Some(variant), None) => return Ok(variant),
            (None, _) => {}
        }
        Ok(fingerprint)
    }

    /// Labels the next item.
    #[inline]
    fn label(&mut self, sort: Sort, name: Name) -> &mut Self {
        if let (Some(labels), Some(out)) = (&mut self.labels, &self.out) {
            labels.add(out.len(), sort, name);
        }
        self
    }

    #[cold]
    fn note_width(&mut self, bytes: usize) {
        let level = self.levels - SHALLOW_LEVELS;
        self.widths.resize(self.widths.len().max(level + 1), 0);
        self.widths[level] = self.widths[level].max(bytes);
    }

    #[inline]
    fn hash(&self, bytes: &[u8]) -> u64 {
        if self.is_loose { hash_in_any_order(bytes) } else { xxh3_64(bytes) }
    }

    #[inline]
    fn text(&mut self, text: &str) -> Written {
        length(text.len())?;
        self.put(|out| encode::write_str(out, text));
        Ok(Fingerprint::of_scalar(Term::Text, self.hash(text.as_bytes())))
    }

    #[inline]
    fn name(&mut self, name: Name) -> Written {
        self.put(|out| encode::write_str(out, name));
        Ok(Fingerprint::of_name(name))
    }

    /// Writes one item.
    #[inline]
    fn put<T, E>(&mut self, write: impl FnOnce(&mut Vec<u8>) -> Result<T, E>) {
        self.somes = 0;
        if let Some(out) = &mut self.out {
            assert!(write(out).is_ok(), "writing to memory doesn't fail");
        }
    }

    fn position(&self) -> usize {
        self.out.as_ref().map_or(0, |out| out.len())
    }

    fn nil(&mut self, term: Term) -> Written {
        match self.somes {
            somes @ 1.. => {
                self.put(|out| encode::write_ext_meta(out, 1, SOME_NIL));
                self.put(|out| io::Write::write_all(out, &[somes]));
            }
            _ => self.put(encode::write_nil),
        }
        Ok(Fingerprint::of(term))
    }

    #[inline]
    fn descend(&mut self) -> Result<(), BodyError> {
        self.levels += 1;
        if self.levels > MAX_LEVELS { Err(too_deep()) } else { Ok(()) }
    }

    /// Begins the map of one entry that a variant with contents is.
    fn variant(&mut self, name: Name, variant: Name) -> Written {
        self.descend()?;
        self.label(Sort::Variant, name).put(|out| encode::write_map_len(out, 1));
        Ok(Fingerprint::of_name(name).and(self.name(variant)?.0))
    }

    #[inline]
    fn begin(
        &mut self,
        head: Head,
        count: usize,
        fingerprint: Fingerprint,
    ) -> Result<Container<'_, 'a>, BodyError> {
        self.descend()?;
        let (start, announced) = (self.position(), length(count)?);
        self.put(|out| head(out, announced));
        let place = start..self.position();
        Ok(Container {
            writer: self,
            head,
            place,
            announced,
            count: 0,
            fingerprint,
            sum: 0,
            width: 0,
            order: None,
            is_excerpted: false,
            is_set: false,
        })
    }

    #[inline]
    fn begin_collection(
        &mut self,
        (head, term): (Head, Term),
        count: Option<usize>,
        is_ordered: impl FnOnce() -> bool,
    ) -> Result<Container<'_, 'a>, BodyError> {
        let mut all = self.begin(head, count.unwrap_or(0), Fingerprint::of(term))?;
        if let Some(excerpt) = &mut all.writer.excerpt {
            all.order = is_ordered().then_some(all.fingerprint);
            all.is_excerpted = excerpt.begin(all.place.end);
        }
        Ok(all)
    }
}

/// Serde doesn't say whether a collection has an order, so only its type's name tells.
fn is_hashed<T>() -> bool {
    type_name::<T>().split('<').next().is_some_and(|it| it.contains("Hash") || it.contains("hash"))
}

fn is_set<T>() -> bool {
    type_name::<T>().split('<').next().is_some_and(|it| it.ends_with("Set"))
}

fn exact_length(items: &impl Iterator) -> Option<usize> {
    let (least, most) = items.size_hint();
    most.filter(|most| *most == least)
}

/// A hash that is the same for all orders of the same bytes.
pub fn hash_in_any_order(bytes: &[u8]) -> u64 {
    let each = bytes.iter().map(|&byte| Fingerprint::of(Term::U8).and(byte.into()).0);
    each.fold(0, u64::wrapping_add)
}

#[inline]
fn length(count: usize) -> Result<u32, BodyError> {
    count.try_into().map_err(|_| Error::custom("a part of it is too long"))
}

type Head = fn(&mut Vec<u8>, u32) -> io::Result<()>;
const LIST: Head = |out, count| Ok(encode::write_array_len(out, count).map(drop)?);
const MAP: Head = |out, count| Ok(encode::write_map_len(out, count).map(drop)?);

/// Most numbers in a state are small, and are their own markers.
#[inline]
fn write_uint(out: &mut Vec<u8>, number: u64) -> Result<(), encode::ValueWriteError> {
    match number {
        ..128 => out.push(number as u8),
        _ => _ = encode::write_uint(out, number)?,
    }
    Ok(())
}

macro_rules! numbers {
    ($($method:ident($type:ty) => $term:ident, $write:ident, $word:expr;)*) => {$(
        #[inline]
        fn $method(self, number: $type) -> Written {
            self.put(|out| $write(out, number.into()));
            Ok(Fingerprint::of_scalar(Term::$term, $word(number) as u64))
        }
    )*};
}

/// It says that it is human readable, because the `reader` does.
impl<'w, 'a> Serializer for &'w mut Writer<'a> {
    type Ok = Fingerprint;
    type Error = BodyError;
    type SerializeSeq = Container<'w, 'a>;
    type SerializeTuple = Container<'w, 'a>;
    type SerializeTupleStruct = Container<'w, 'a>;
    type SerializeTupleVariant = Container<'w, 'a>;
    type SerializeMap = Container<'w, 'a>;
    type SerializeStruct = Container<'w, 'a>;
    type SerializeStructVariant = Container<'w, 'a>;

    numbers! {
        serialize_bool(bool) => Bool, write_bool, u64::from;
        serialize_u8(u8) => U8, write_uint, u64::from;
        serialize_u16(u16) => U16, write_uint, u64::from;
        serialize_u32(u32) => U32, write_uint, u64::from;
        serialize_u64(u64) => U64, write_uint, u64::from;
        serialize_i8(i8) => I8, write_sint, i64::from;
        serialize_i16(i16) => I16, write_sint, i64::from;
        serialize_i32(i32) => I32, write_sint, i64::from;
        serialize_i64(i64) => I64, write_sint, i64::from;
        // What is no number may come back as another such thing.
        serialize_f32(f32) => F32, write_f32, |it: f32| if it.is_nan() { !0 } else { it.to_bits() };
        serialize_f64(f64) => F64, write_f64, |it: f64| if it.is_nan() { !0 } else { it.to_bits() };
    }

    fn serialize_u128(self, number: u128) -> Written {
        Ok(Fingerprint::of(Term::U128).and(self.serialize_bytes(&number.to_be_bytes())?.0))
    }

    fn serialize_i128(self, number: i128) -> Written {
        Ok(Fingerprint::of(Term::I128).and(self.serialize_bytes(&number.to_be_bytes())?.0))
    }

    fn serialize_char(self, letter: char) -> Written {
        Ok(Fingerprint::of(Term::Char).and(self.text(letter.encode_utf8(&mut [0; 4]))?.0))
    }

    #[inline]
    #[track_caller]
    fn serialize_str(self, text: &str) -> Written {
        Ok(Fingerprint(self.text(text)?.0 ^ Fingerprint::of_caller().0))
    }

    #[track_caller]
    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Written {
        self.serialize_str(&value.to_string())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Written {
        length(bytes.len())?;
        self.put(|out| encode::write_bin(out, bytes));
        Ok(Fingerprint::of(Term::Bytes).and(self.hash(bytes)))
    }

    fn serialize_none(self) -> Written {
        self.nil(Term::None)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Written {
        self.somes = self.somes.checked_add(1).ok_or_else(too_deep)?;
        Ok(Fingerprint::of(Term::Some).and(self.part(value)?.0))
    }

    fn serialize_unit(self) -> Written {
        self.nil(Term::Unit)
    }

    fn serialize_unit_struct(self, name: Name) -> Written {
        self.begin(LIST, 0, Fingerprint::of_name(name))?.finish(1)
    }

    fn serialize_unit_variant(self, name: Name, _: u32, variant: Name) -> Written {
        Ok(Fingerprint::of_name(name).and(self.label(Sort::Variant, name).name(variant)?.0))
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Written {
        let contents = match name {
            MSGPACK_EXT_STRUCT_NAME => {
                let mut extension = rmp_serde::Serializer::new(Vec::new());
                extension.serialize_newtype_struct(name, value).map_err(BodyError::custom)?;
                self.put(|out| io::Write::write_all(out, extension.get_ref()));
                xxh3_64(extension.get_ref())
            }
            _ => self.part(value)?.0,
        };
        Ok(Fingerprint::of_name(name).and(contents))
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        _: u32,
        variant: Name,
        value: &T,
    ) -> Written {
        let fingerprint = self.variant(name, variant)?.and(self.part(value)?.0);
        self.levels -= 1;
        Ok(fingerprint)
    }

    fn serialize_seq(self, count: Option<usize>) -> Result<Container<'w, 'a>, BodyError> {
        self.begin_collection((LIST, Term::List), count, || true)
    }

    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, elements: I) -> Written {
        let mut elements = elements.into_iter();
        let count = exact_length(&elements);
        if self.labels.is_some() && is_hashed::<I>() {
            self.label(Sort::Set, "");
        }
        let mut list = self.begin_collection((LIST, Term::List), count, || !is_hashed::<I>())?;
        list.is_set = list.is_excerpted && is_set::<I>();
        elements.try_for_each(|it| list.serialize_element(&it))?;
        list.finish(1)
    }

    fn serialize_tuple(self, count: usize) -> Result<Container<'w, 'a>, BodyError> {
        self.label(Sort::Tuple, "").begin(LIST, count, Fingerprint::of(Term::Tuple))
    }

    fn serialize_tuple_struct(
        self,
        name: Name,
        count: usize,
    ) -> Result<Container<'w, 'a>, BodyError> {
        self.label(Sort::Tuple, name).begin(LIST, count, Fingerprint::of_name(name))
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        count: usize,
    ) -> Result<Container<'w, 'a>, BodyError> {
        let fingerprint = self.variant(name, variant)?;
        self.label(Sort::Tuple, variant).begin(LIST, count, fingerprint)
    }

    /// A hashed map comes this way if it is flattened.
    fn serialize_map(self, count: Option<usize>) -> Result<Container<'w, 'a>, BodyError> {
        self.label(Sort::Map, "").begin_collection((MAP, Term::Map), count, || false)
    }

    fn collect_map<K: Serialize, V: Serialize, I>(self, entries: I) -> Written
    where
        I: IntoIterator<Item = (K, V)>,
    {
        let mut entries = entries.into_iter();
        let count = exact_length(&entries);
        self.label(Sort::Map, "");
        let mut map = self.begin_collection((MAP, Term::Map), count, || !is_hashed::<I>())?;
        entries.try_for_each(|(key, value)| map.serialize_entry(&key, &value))?;
        map.finish(1)
    }

    #[inline]
    fn serialize_struct(self, name: Name, count: usize) -> Result<Container<'w, 'a>, BodyError> {
        self.label(Sort::Struct, name).begin(MAP, count, Fingerprint::of_name(name))
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        _: u32,
        variant: Name,
        count: usize,
    ) -> Result<Container<'w, 'a>, BodyError> {
        let fingerprint = self.variant(name, variant)?;
        self.label(Sort::Struct, variant).begin(MAP, count, fingerprint)
    }
}

/// A list or a map that is being written.
pub(super) struct Container<'w, 'a> {
    writer: &'w mut Writer<'a>,
    head: Head,
    /// Where its head is, which is written anew if `announced` turns out wrong.
    place: std::ops::Range<usize>,
    announced: u32,
    count: usize,
    fingerprint: Fingerprint,
    /// Of the entries whose order doesn't count.
    sum: u64,
    /// The bytes in memory of its fields. A list's or a map's entries are elsewhere, and don't count.
    width: usize,
    /// Of its entries in their order, if the writer's excerpt wants that.
    order: Option<Fingerprint>,
    /// Whether the writer's excerpt takes its entries.
    is_excerpted: bool,
    /// Whether it is, besides, a set, whose elements are its keys.
    is_set: bool,
}

impl Container<'_, '_> {
    #[inline]
    fn push<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), BodyError> {
        self.count += 1;
        self.fingerprint = self.fingerprint.and(self.writer.part(value)?.0);
        Ok(())
    }

    #[inline]
    fn push_named<T: Serialize + ?Sized>(&mut self, name: Name, it: &T) -> Result<(), BodyError> {
        self.fingerprint = self.fingerprint.and(self.writer.name(name)?.0);
        self.push(it)
    }

    /// Tells the writer's excerpt of a type in the first entry, before that is pushed.
    #[inline]
    fn note_type<T: ?Sized>(&mut self) {
        if self.count == 0
            && let Some(excerpt) = self.writer.excerpt.as_mut().filter(|_| self.is_excerpted)
        {
            excerpt.add_type(type_name::<T>());
        }
    }

    /// Tells the writer's excerpt of the key that was just pushed.
    #[inline]
    fn end_key(&mut self) {
        if let Some(excerpt) = self.writer.excerpt.as_mut().filter(|_| self.is_excerpted) {
            excerpt.add_key(self.fingerprint);
        }
    }

    /// Makes the order of the entry that was just pushed count for nothing.
    #[inline]
    fn end_entry(&mut self, term: Term) {
        self.order = self.order.map(|it| it.and(self.fingerprint.0));
        match &mut self.writer.excerpt {
            Some(excerpt) if self.is_excerpted => {
                excerpt.add(self.fingerprint, self.writer.out.as_deref_mut());
            }
            _ => self.sum = self.sum.wrapping_add(self.fingerprint.and(0).0),
        }
        self.fingerprint = Fingerprint::of(term);
    }

    #[inline]
    fn finish(self, levels: usize) -> Written {
        if let (Some(excerpt), Some(order)) = (&mut self.writer.excerpt, self.order) {
            excerpt.add_order(order, self.is_excerpted);
        }
        let excerpt = self.writer.excerpt.as_mut().filter(|_| self.is_excerpted);
        let count = length(self.count - excerpt.map_or(0, Excerpt::end))?;
        if let Some(out) = self.writer.out.as_mut().filter(|_| count != self.announced) {
            let mut head = Vec::new();
            (self.head)(&mut head, count).map_err(BodyError::custom)?;
            if let Some(labels) = &mut self.writer.labels {
                labels.shift(self.place.start, self.place.len(), head.len());
            }
            out.splice(self.place, head);
        }
        if self.writer.levels >= SHALLOW_LEVELS {
            self.writer.note_width(self.width);
        }
        self.writer.levels -= levels;
        Ok(self.fingerprint.and(self.sum))
    }
}

/// Implements one of serde's traits for a container that takes this many levels.
macro_rules! containers {
    ($($trait:ident, $levels:literal: $method:ident($($name:ident)?) => $push:ident;)*) => {$(
        impl ser::$trait for Container<'_, '_> {
            type Ok = Fingerprint;
            type Error = BodyError;

            #[inline]
            fn $method<T>(&mut self, $($name: Name,)? value: &T) -> Result<(), BodyError>
            where
                T: Serialize + ?Sized,
            {
                self.width += size_of_val(value);
                self.$push($($name,)? value)
            }

            $(#[inline]
            fn skip_field(&mut self, $name: Name) -> Result<(), BodyError> {
                if let Some(labels) = &mut self.writer.labels {
                    labels.skip(self.place.start, $name);
                }
                Ok(())
            })?

            fn end(self) -> Written {
                self.finish($levels)
            }
        }
    )*};
}

containers! {
    SerializeTuple, 1: serialize_element() => push;
    SerializeTupleStruct, 1: serialize_field() => push;
    SerializeTupleVariant, 2: serialize_field() => push;
    SerializeStruct, 1: serialize_field(name) => push_named;
    SerializeStructVariant, 2: serialize_field(name) => push_named;
}

impl SerializeSeq for Container<'_, '_> {
    type Ok = Fingerprint;
    type Error = BodyError;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), BodyError> {
        self.note_type::<T>();
        self.push(value)?;
        if self.is_set {
            self.end_key();
        }
        self.end_entry(Term::List);
        Ok(())
    }

    fn end(self) -> Written {
        self.finish(1)
    }
}

impl SerializeMap for Container<'_, '_> {
    type Ok = Fingerprint;
    type Error = BodyError;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), BodyError> {
        self.note_type::<T>();
        self.fingerprint = self.fingerprint.and(self.writer.part(key)?.0);
        self.end_key();
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), BodyError> {
        self.note_type::<T>();
        self.push(value).map(|()| self.end_entry(Term::Map))
    }

    fn end(self) -> Written {
        self.finish(1)
    }
}
