//! Ties the layout of what nodes send and store to the versions that name it.
//!
//! Postcard writes no names, so one more field would make a neighbouring release read nonsense.
//! This walks the types as a decoder does, down every variant, and notes what it would read where.
//! If only a name has changed, the bytes haven't, and it is enough to put the new number in the
//! test.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, SeqAccess, Visitor};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::actor::{Entry, RuntimeState};
use crate::api::disk::LOG_FORMAT;
use crate::driver::{PEER_VERSIONS, PeerMessage};
use crate::encoding::encode;
use crate::gateway::Connection;
use crate::ids::{ActorId, NodeId};
use crate::log::{INDEX_SEAL, Record};
use crate::stored::{Item, Object, ObjectId, Packer, Snapshot, Wake};

/// Each walk takes one variant at each place. This many reach them all, many times over.
const WALKS: u64 = 20_000;

#[test]
fn the_log_changes_only_with_its_format() {
    let layout = [layout::<Record>(), layout::<Entry>(), layout::<RuntimeState>()];
    let advice = "raise LOG_FORMAT and PEER_VERSIONS, and go on reading the old records";
    let pinned = (8, [0xd2dbf03d571a29e7, 0x261afed343dea402, 0x97b218c7f6365d86]);
    assert_eq!((LOG_FORMAT, layout), pinned, "{advice}; it is {layout:#x?}");
}

/// Objects are packed by hand, so this pins the bytes and keys of an example.
#[test]
fn objects_change_only_with_the_format() {
    let index = ObjectId { written: 1_800_000_000, writer: NodeId(0xab), checkpoint: 7, part: 0 };
    let mut packer = Packer::after(index);
    let snapshot = Snapshot { runtime: "runtime".into(), state: "state".into() };
    let bytes = snapshot.encode(Bytes::from("entries").into());
    let place = packer.add(Item { actor: ActorId(1), kept: None, bytes, wake: Wake::Now });
    let bytes = Bytes::from("more").into();
    let place = packer.add(Item { actor: ActorId(1), kept: Some(place), bytes, wake: Wake::Now });
    let mut records = Object::new(index);
    records.seal(INDEX_SEAL, &encode(&Record::Stored(ActorId(1), place)).into());

    let objects = packer.objects.into_iter().chain([records]).map(|object| {
        let keys = Vec::from_iter(object.id.keys()).join(" ");
        let bytes = object.into_parts().concat().into_iter().map(|byte| format!("{byte:02x}"));
        format!("{keys}: {}", String::from_iter(bytes))
    });
    let pinned = [
        "snapshots/00000000000000ab-1800000000-7-1: \
         e453eb830de833d3070000000500000072756e74696d657374617465656e7472696573\
         fdccc8e04b26f5c76d6f7265",
        "snapshots/00000000000000ab-1800000000-7-0 snapshots/00000000000000ab-1800000000-7-0-copy: \
         e94038f8e9d7a83d0101000000000000000000000000000000\
         80a4a7da06ab0000000000000007010023\
         0180a4a7da06ab000000000000000701230c00",
    ];
    let advice = "raise LOG_FORMAT, and go on reading the old objects";
    assert_eq!(
        (LOG_FORMAT, Vec::from_iter(objects)),
        (8, pinned.map(String::from).into()),
        "{advice}"
    );
}

#[test]
fn what_peers_say_changes_only_with_their_version() {
    let layout = [layout::<PeerMessage>(), layout::<Connection>()];
    let advice = "raise PEER_VERSIONS, and go on speaking the last release's";
    let pinned = (10, [0xfb8b61a16787ce0f, 0xa961d530caac5cb7]);
    assert_eq!((PEER_VERSIONS.1, layout), pinned, "{advice}; it is {layout:#x?}");
}

fn layout<T: Deserialize<'static>>() -> u64 {
    let mut found = BTreeSet::new();
    for walk in 0..WALKS {
        T::deserialize(Walker { walk, place: 0, found: &mut found }).unwrap();
    }
    found.into_iter().fold(0, u64::wrapping_add)
}

struct Walker<'a> {
    walk: u64,
    /// A hash of the steps that led here.
    place: u64,
    found: &'a mut BTreeSet<u64>,
}

/// The fields of a struct or the items of a list, and how many are left.
struct Items<'a>(Walker<'a>, usize);
struct Variant<'a>(Walker<'a>, u32);

impl Walker<'_> {
    fn step(&mut self, what: &str, number: usize) -> Walker<'_> {
        let place = xxh3_64_with_seed(what.as_bytes(), self.place.wrapping_add(number as u64));
        self.found.insert(place);
        Walker { walk: self.walk, place, found: self.found }
    }
}

macro_rules! leaves {
    ($($read:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $read<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            self.step(stringify!($read), 0);
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Walker<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool => visit_bool(false),
        deserialize_u8 => visit_u8(0),
        deserialize_u16 => visit_u16(0),
        deserialize_u32 => visit_u32(0),
        deserialize_u64 => visit_u64(0),
        deserialize_f64 => visit_f64(0.0),
        deserialize_str => visit_str("an/address"),
        deserialize_string => visit_str("an/address"),
        deserialize_bytes => visit_borrowed_bytes(&[]),
        deserialize_byte_buf => visit_borrowed_bytes(&[]),
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i64 f32 char unit unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("no format had such a type yet; teach it to the walker"))
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.step("option", 0))
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.step("list", 0), 1))
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self.step("map", 0), 2))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, len))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.step(&fields.join(" "), 0).deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let number = xxh3_64(&(self.place ^ self.walk).to_le_bytes()) as usize % variants.len();
        visitor.visit_enum(Variant(self.step(variants[number], number), number as u32))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(self.0.step("item", left)).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a key has a value"))
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.0.deserialize_struct("", fields, visitor)
    }
}
