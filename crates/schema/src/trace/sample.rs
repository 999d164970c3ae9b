//! Makes up a small value of any type.
//!
//! A type may refuse a value, as an address refuses most strings. Then the innermost type that
//! refused gets the next of a few guesses, and the whole run is made again.

use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use serde::de::value::{MapDeserializer, StrDeserializer};
use serde::de::{DeserializeSeed, Deserializer, EnumAccess, SeqAccess, VariantAccess, Visitor};
use serde::forward_to_deserialize_any;

use super::Stop;

type Names = &'static [&'static str];

/// A number, an actor's address, a time, a date, a URL, a UUID, a version, a mail address, and
/// addresses of both versions of IP, without and with a port.
const STRINGS: [&str; 12] = [
    "1",
    "a/1",
    "2000-01-01T00:00:00Z",
    "2000-01-01",
    "http://a.example/",
    "00000000-0000-0000-0000-000000000000",
    "1.0.0",
    "a@a.example",
    "0.0.0.0",
    "::",
    "0.0.0.0:1",
    "[::]:1",
];

#[derive(Default)]
pub(super) struct Samples {
    /// How many guesses each type has refused.
    refused: RefCell<HashMap<&'static str, usize>>,
    /// The types whose values are being made, so that none is made within itself.
    open: RefCell<Vec<&'static str>>,
    has_new_guess: Cell<bool>,
}

impl Samples {
    /// Repeats `run` until no other guess could help it.
    pub(super) fn until_settled(&self, mut run: impl FnMut()) {
        self.has_new_guess.set(true);
        while self.has_new_guess.take() {
            self.open.borrow_mut().clear();
            run();
        }
    }

    pub(super) fn make<'de, S: DeserializeSeed<'de>>(&self, seed: S) -> Result<S::Value, Stop> {
        let name = type_name::<S>();
        let guess = self.refused.borrow().get(name).copied().unwrap_or(0);
        if guess == STRINGS.len() || self.open.borrow().contains(&name) {
            return Err(Stop::Other);
        }
        self.open.borrow_mut().push(name);
        let value = seed.deserialize(Sample { samples: self, guess });
        self.open.borrow_mut().pop();
        if value.is_err() && !self.has_new_guess.replace(true) {
            self.refused.borrow_mut().insert(name, guess + 1);
        }
        // A field that is missing in there is not one of the struct that is being traced.
        value.map_err(|_| Stop::Other)
    }
}

#[derive(Clone, Copy)]
struct Sample<'a> {
    samples: &'a Samples,
    guess: usize,
}

macro_rules! plain {
    ($($method:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Sample<'_> {
    type Error = Stop;

    forward_to_deserialize_any! {
        u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 unit unit_struct identifier ignored_any
    }

    plain! {
        deserialize_bool => visit_bool(false),
        deserialize_char => visit_char('a'),
        deserialize_bytes => visit_bytes(&[0; 16]),
        deserialize_byte_buf => visit_bytes(&[0; 16]),
        deserialize_option => visit_none(),
        deserialize_map => visit_map(MapDeserializer::new(std::iter::empty::<((), ())>())),
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        match self.guess {
            0 => visitor.visit_u64(1),
            1 => visitor.visit_unit(),
            2 => visitor.visit_u64(0),
            3 => self.deserialize_map(visitor),
            4 => self.deserialize_bool(visitor),
            _ => visitor.visit_str(STRINGS[0]),
        }
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        visitor.visit_str(STRINGS[self.guess])
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_str(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_tuple(self.guess, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Stop> {
        visitor.visit_seq(Elements { samples: self.samples, left: len })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.deserialize_tuple(len, visitor)
    }

    /// By position, since the names include aliases.
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let name = variants.get(self.guess).ok_or(Stop::Other)?;
        visitor.visit_enum(Chosen { name, contents: self })
    }
}

struct Elements<'a> {
    samples: &'a Samples,
    left: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Stop;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Stop> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.samples.make(seed).map(Some)
    }
}

struct Chosen<'a> {
    name: &'static str,
    contents: Sample<'a>,
}

impl<'de, 'a> EnumAccess<'de> for Chosen<'a> {
    type Error = Stop;
    type Variant = Sample<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Sample<'a>), Stop> {
        Ok((seed.deserialize(StrDeserializer::new(self.name))?, self.contents))
    }
}

impl<'de> VariantAccess<'de> for Sample<'_> {
    type Error = Stop;

    fn unit_variant(self) -> Result<(), Stop> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Stop> {
        self.samples.make(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Stop> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
