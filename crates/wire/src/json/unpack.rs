//! From MessagePack to JSON, for a client that speaks JSON.
//!
//! A tree of values in between would take an allocation for every few bytes of a hostile body, on the thread that
//! serves all clients. So only a map's keys are gathered, to be spelled and sorted.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeMap;

use decant_data::patch::view;
use serde::ser::{Error, Serialize, Serializer};
use serde_json::Value;

use super::tagged::{BYTES, FLOAT, FLOATS, SOME, looks_like_nil_key, looks_like_tag, nil_key};
use crate::MAX_DEPTH;
use crate::item::{self, Item};

/// What MessagePack is unpacked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sort {
    Body,
    /// A view or its patch.
    View,
}

/// The text of the JSON.
pub(super) fn write(sort: Sort, bytes: &[u8]) -> String {
    serde_json::to_string(&Next::first(sort, &Cell::new(bytes)))
        .unwrap_or_else(|_| super::write(&Tagged(BYTES, bytes)))
}

pub(super) fn unpack(body: &[u8]) -> Value {
    to_value(Sort::Body, body)
}

pub(super) fn unpack_view(body: &[u8]) -> Value {
    to_value(Sort::View, body)
}

/// A delivery can't be skipped, so a body that JSON can't show arrives as `{"$bytes": [...]}`.
fn to_value(sort: Sort, bytes: &[u8]) -> Value {
    serde_json::to_value(Next::first(sort, &Cell::new(bytes)))
        .unwrap_or_else(|_| serde_json::json!({ BYTES: bytes }))
}

/// The value that `rest` begins with. Serializing takes it off.
#[derive(Clone, Copy)]
struct Next<'a, 'b> {
    rest: &'b Cell<&'a [u8]>,
    /// How many more levels its JSON may have.
    levels: usize,
}

impl<'a, 'b> Next<'a, 'b> {
    fn first(sort: Sort, rest: &'b Cell<&'a [u8]>) -> Self {
        let mut behind = rest.get();
        if item::take_value(&mut behind).is_none() || !behind.is_empty() {
            rest.set(&[]);
        }
        // A view's actor has measured it, and a mirror has no use for its bytes. So its tags may nest more deeply.
        let for_tags = if sort == Sort::View { 1 + usize::from(u8::MAX) } else { 0 };
        Self { rest, levels: MAX_DEPTH + for_tags }
    }

    /// Takes a map's entries, and sorts them by their names. A client finds a set's element by its JSON.
    fn take_entries(self, count: u32) -> Option<Vec<Entry<'a>>> {
        let mut rest = self.rest.get();
        let entries = (0..count).map(|_| {
            let (key, value) = (item::take_value(&mut rest)?, item::take_value(&mut rest)?);
            let (name, form) = name_of(key)?;
            Some(Entry { name, form, value: Cell::new(value) })
        });
        let mut entries: Vec<_> = entries.collect::<Option<_>>()?;
        self.rest.set(rest);
        if entries.iter().any(|it| it.form == Form::Other || it.form != entries[0].form) {
            tell_apart(&mut entries);
        }
        // Of a key that is there twice, the last counts.
        entries.reverse();
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        entries.dedup_by(|a, b| a.name == b.name);
        Some(entries)
    }
}

impl Serialize for Next<'_, '_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let unfit = || S::Error::custom("JSON can't show this");
        let below = |levels| {
            Ok(Self { levels: self.levels.checked_sub(levels).ok_or_else(unfit)?, ..*self })
        };
        let mut rest = self.rest.get();
        let item = item::take(&mut rest).ok_or_else(unfit)?;
        self.rest.set(rest);
        let float = |number: f64, out: S| {
            below(usize::from(!number.is_finite())).and_then(|_| Float(number).serialize(out))
        };
        match item {
            Item::Nil => out.serialize_unit(),
            Item::SomeNil(somes) => below(somes.into()).and_then(|_| Nil(somes).serialize(out)),
            Item::Bool(flag) => out.serialize_bool(flag),
            Item::Unsigned(number) => out.serialize_u64(number),
            Item::Signed(number) => out.serialize_i64(number),
            Item::F32(number) => float(number.into(), out),
            Item::F64(number) => float(number, out),
            Item::Text(text) => out.serialize_str(&String::from_utf8_lossy(text)),
            Item::Bytes(bytes) => below(1).and_then(|_| out.collect_seq(bytes)),
            Item::Extension(mut bytes) => {
                below(1)?;
                let head = rmp::decode::read_ext_meta(&mut bytes).map_err(|_| unfit())?;
                let floats =
                    bytes.as_chunks().0.iter().map(|it| Float(f32::from_be_bytes(*it).into()));
                if head.typeid == view::FLOATS {
                    out.collect_seq(floats)
                } else {
                    out.collect_seq(bytes)
                }
            }
            Item::List(count) => out.collect_seq(std::iter::repeat_n(below(1)?, count as usize)),
            Item::Map(count) => {
                let (inner, entries) = (below(1)?, self.take_entries(count).ok_or_else(unfit)?);
                out.collect_map(
                    entries.iter().map(|it| (&it.name, Next { rest: &it.value, ..inner })),
                )
            }
            Item::Reserved => Err(unfit()),
        }
    }
}

struct Tagged<T>(&'static str, T);

impl<T: Serialize> Serialize for Tagged<T> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_map([(self.0, &self.1)])
    }
}

/// A nil inside this many `Some`.
struct Nil(u8);

impl Serialize for Nil {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self.0.checked_sub(1) {
            Some(somes) => Tagged(SOME, Self(somes)).serialize(out),
            None => out.serialize_unit(),
        }
    }
}

struct Float(f64);

impl Serialize for Float {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let is_it = |float: f64| float == self.0 || (float.is_nan() && self.0.is_nan());
        match FLOATS.iter().find(|(_, float)| is_it(*float)) {
            Some((name, _)) => Tagged(FLOAT, name).serialize(out),
            None => out.serialize_f64(self.0),
        }
    }
}

struct Entry<'a> {
    name: Cow<'a, str>,
    form: Form,
    value: Cell<&'a [u8]>,
}

/// What a key is. Two texts never get the same name, nor do two integers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    Text,
    Integer,
    Other,
}

/// Spells a key so that it passes for nothing else. A patch has only some of a map's keys, so that must not depend on the others.
fn name_of(mut key: &[u8]) -> Option<(Cow<'_, str>, Form)> {
    let is_taken =
        |text: &str| looks_like_tag(text.as_bytes()) || looks_like_nil_key(text.as_bytes());
    Some(match item::take(&mut { key })? {
        Item::Text(text) => match str::from_utf8(text) {
            Ok(text) if is_taken(text) => (format!("${text}").into(), Form::Text),
            Ok(text) => (text.into(), Form::Text),
            Err(_) => (String::from_utf8_lossy(text), Form::Other),
        },
        Item::Unsigned(number) => (number.to_string().into(), Form::Integer),
        Item::Signed(number) => (number.to_string().into(), Form::Integer),
        Item::Nil => (nil_key(0).into(), Form::Text),
        Item::SomeNil(somes) => (nil_key(somes).into(), Form::Text),
        // Quoting a key inside a key doubles its length, so these are not written as JSON.
        Item::List(_) | Item::Map(_) => {
            // The library counts two levels for each array or map, and three for a string.
            let parsed = rmpv::decode::read_value_with_max_depth(&mut key, 2 * MAX_DEPTH + 3);
            (parsed.ok()?.to_string().into(), Form::Other)
        }
        _ => (write(Sort::View, key).into(), Form::Other),
    })
}

/// Keys that differ can be the same as texts, as `None` and `Some("null")` are. Then one that is no text keeps
/// its name, since a player may have chosen the other. That gets its place behind it.
fn tell_apart(entries: &mut [Entry]) {
    let mut owners = BTreeMap::new();
    for (place, entry) in entries.iter().enumerate() {
        let claim = (entry.form == Form::Text, place);
        let owner = owners.entry(entry.name.clone()).or_insert(claim);
        *owner = claim.min(*owner);
    }
    for (place, Entry { name, .. }) in entries.iter_mut().enumerate() {
        while owners.get(name).is_some_and(|(_, owner)| *owner != place) {
            *name = format!("{name}#{place}").into();
        }
    }
}
