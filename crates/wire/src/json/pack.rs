//! From JSON to MessagePack in one pass.
//!
//! A tree of JSON values in between would take an allocation for every few bytes of a hostile body,
//! on the thread that serves all clients.

use std::fmt;

use bytes::Bytes;
use rmp::encode;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::tagged::{FLOAT, FLOATS, SOME, looks_like_nil_key, looks_like_tag, somes_in};
use crate::item::{self, Item, SOME_NIL};
use crate::{DecodeError, MAX_DEPTH};

const TO_MEMORY: &str = "writing to memory doesn't fail";

/// Which JSON is read.
#[derive(Clone, Copy, Default)]
pub(super) struct Dialect {
    pub(super) most_levels: usize,
    /// Whether it is [`exact`](super::exact). Then each only key that begins with `$` is a tag or escapes one.
    pub(super) is_exact: bool,
}

pub(super) fn pack<'de>(body: impl Deserializer<'de>) -> Result<Bytes, DecodeError> {
    pack_in(Dialect { most_levels: MAX_DEPTH, is_exact: false }, body)
}

pub(super) fn pack_in<'de>(
    dialect: Dialect,
    body: impl Deserializer<'de>,
) -> Result<Bytes, DecodeError> {
    let mut packer = Packer { dialect, ..Packer::default() };
    match packer.deserialize(body) {
        Ok(()) => Ok(packer.out.into()),
        Err(_) if packer.depth > dialect.most_levels => Err(DecodeError::TooDeep),
        Err(error) => Err(super::bad_json(error)),
    }
}

#[derive(Default)]
struct Packer {
    dialect: Dialect,
    out: Vec<u8>,
    depth: usize,
    /// Scratch space for the head of a container.
    head: Vec<u8>,
}

impl Packer {
    /// Packs an array or a map. `next` packs one entry, and says whether there was one.
    fn container<E: de::Error>(
        &mut self,
        write_head: impl FnOnce(&mut Vec<u8>, u32),
        mut next: impl FnMut(&mut Self) -> Result<bool, E>,
    ) -> Result<(), E> {
        self.depth += 1;
        if self.depth > self.dialect.most_levels {
            return Err(E::custom(DecodeError::TooDeep));
        }
        // The head holds the count, so it is written last. Most heads take one byte.
        let (start, mut count) = (self.out.len(), 0);
        self.out.push(0);
        while next(self)? {
            count += 1;
        }
        write_head(&mut self.head, count);
        self.out.splice(start..=start, self.head.drain(..));
        self.depth -= 1;
        Ok(())
    }

    /// Undoes what a door does to the key that was packed from `start` on. Returns whether that has changed it.
    fn unescape_key(&mut self, start: usize) -> bool {
        let Some(Item::Text(key @ [b'$', rest @ ..])) = item::take(&mut &self.out[start..]) else {
            return false;
        };
        match somes_in(key) {
            Some(0) => encode::write_nil(&mut self.head).expect(TO_MEMORY),
            Some(somes) => write_some_nil(&mut self.head, somes),
            None if looks_like_tag(rest) || looks_like_nil_key(rest) => {
                encode::write_str_len(&mut self.head, rest.len() as u32).expect(TO_MEMORY);
                self.head.extend_from_slice(rest);
            }
            None => return false,
        }
        self.out.splice(start.., self.head.drain(..));
        true
    }

    /// Replaces the map that was packed from `start` on, if it is a [tagged](super::tagged) value or escapes one.
    /// Returns false if it only looks like one.
    fn untag(&mut self, start: usize) -> bool {
        let mut rest = &self.out[start..];
        let (Some(Item::Map(1)), Some(Item::Text(key))) =
            (item::take(&mut rest), item::take(&mut rest))
        else {
            return true;
        };
        if !(looks_like_tag(key) || self.dialect.is_exact && key.starts_with(b"$")) {
            return true;
        }
        let (head, mut end) = (&mut self.head, self.out.len());
        match (key.strip_prefix(b"$$"), item::take(&mut { rest })) {
            (Some(_), _) => {
                encode::write_map_len(head, 1).expect(TO_MEMORY);
                encode::write_str_len(head, key.len() as u32 - 1).expect(TO_MEMORY);
                head.extend_from_slice(&key[1..]);
                end -= rest.len();
            }
            (_, Some(Item::Text(name))) if key == FLOAT.as_bytes() && !name.starts_with(b"0x") => {
                let Some((_, float)) = FLOATS.iter().find(|it| it.0.as_bytes() == name) else {
                    return false;
                };
                encode::write_f64(head, *float).expect(TO_MEMORY);
            }
            (_, Some(Item::Nil)) if key == SOME.as_bytes() => write_some_nil(head, 1),
            (_, Some(Item::SomeNil(somes))) if key == SOME.as_bytes() => {
                write_some_nil(head, somes + 1);
            }
            _ => match super::exact::untag(key, rest).filter(|_| self.dialect.is_exact) {
                Some(value) => head.extend(value),
                None => return false,
            },
        }
        self.out.splice(start..end, self.head.drain(..));
        true
    }
}

fn write_some_nil(out: &mut Vec<u8>, somes: u8) {
    encode::write_ext_meta(out, 1, SOME_NIL).expect(TO_MEMORY);
    out.push(somes);
}

impl<'de> DeserializeSeed<'de> for &mut Packer {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, value: D) -> Result<(), D::Error> {
        value.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Packer {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON value")
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        encode::write_nil(&mut self.out).map_err(E::custom)
    }

    fn visit_bool<E: de::Error>(self, flag: bool) -> Result<(), E> {
        encode::write_bool(&mut self.out, flag).map_err(E::custom)
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<(), E> {
        encode::write_uint(&mut self.out, number).map(drop).map_err(E::custom)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<(), E> {
        encode::write_sint(&mut self.out, number).map(drop).map_err(E::custom)
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<(), E> {
        encode::write_f64(&mut self.out, number).map_err(E::custom)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        encode::write_str(&mut self.out, text).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        self.container(
            |head, count| _ = encode::write_array_len(head, count).expect(TO_MEMORY),
            |packer| Ok(items.next_element_seed(packer)?.is_some()),
        )
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let (start, mut has_escape) = (self.out.len(), false);
        self.container(
            |head, count| _ = encode::write_map_len(head, count).expect(TO_MEMORY),
            |packer| {
                let key = packer.out.len();
                if fields.next_key_seed(&mut *packer)?.is_none() {
                    return Ok(false);
                }
                has_escape |= !packer.dialect.is_exact && packer.unescape_key(key);
                fields.next_value_seed(packer).map(|()| true)
            },
        )?;
        if !has_escape && !self.untag(start) && self.dialect.is_exact {
            let why = "an object's only key begins with `$`, but is no tag with a fitting value";
            return Err(de::Error::custom(why));
        }
        Ok(())
    }
}
