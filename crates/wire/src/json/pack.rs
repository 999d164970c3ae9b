//! From JSON to MessagePack in one pass.
//!
//! A tree of JSON values in between would take an allocation for every few bytes of a hostile body,
//! on the thread that serves all clients.

use std::fmt;

use bytes::Bytes;
use rmp::encode;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use crate::{DecodeError, MAX_DEPTH};

const TO_MEMORY: &str = "writing to memory doesn't fail";

pub(super) fn pack<'de>(body: impl Deserializer<'de>) -> Result<Bytes, DecodeError> {
    let mut packer = Packer::default();
    match packer.deserialize(body) {
        Ok(()) => Ok(packer.out.into()),
        Err(_) if packer.depth > MAX_DEPTH => Err(DecodeError::TooDeep),
        Err(error) => Err(super::bad_json(error)),
    }
}

#[derive(Default)]
struct Packer {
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
        if self.depth > MAX_DEPTH {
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
        self.container(
            |head, count| _ = encode::write_map_len(head, count).expect(TO_MEMORY),
            |packer| match fields.next_key_seed(&mut *packer)? {
                Some(()) => fields.next_value_seed(packer).map(|()| true),
                None => Ok(false),
            },
        )
    }
}
