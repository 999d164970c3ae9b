//! A deserializer that leads a type down one path, and notes what it asks for at the end.

use std::any::type_name;
use std::cell::Cell;

use serde::de::value::StrDeserializer;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor,
};

use super::Stop;
use super::sample::Samples;
use crate::Format;

type Names = &'static [&'static str];

#[derive(Clone, Copy)]
pub(super) enum Step {
    /// Into an option or a newtype.
    Inner,
    Element(usize),
    Key,
    Value,
    Field(&'static str),
    Variant(&'static str),
}

#[derive(Clone, PartialEq)]
pub(super) struct Finding {
    pub(super) asked: Asked,
    pub(super) name: Option<&'static str>,
    /// The Rust type of the visitor, which tells `Pair<u8>` from `Pair<String>`.
    visitor: &'static str,
}

#[derive(Clone, PartialEq)]
pub(super) enum Asked {
    Leaf(Format),
    Newtype,
    Option,
    List,
    Set,
    Tuple(usize),
    Map,
    Struct(Names),
    Enum(Names),
    /// It is a variant that holds nothing.
    NoContents,
    /// What a struct says to [`Probe::fields`].
    Missing(&'static str),
    Duplicate(&'static str),
    NothingMore,
}

#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    pub(super) path: &'a [Step],
    /// If set, the struct at the end of the path is given these fields.
    pub(super) fields: Option<&'a [&'static str]>,
    pub(super) samples: &'a Samples,
    /// This is no part of the error, which a type may swallow.
    pub(super) found: &'a Cell<Option<Finding>>,
}

impl Probe<'_> {
    fn note<V, T>(self, name: Option<&'static str>, asked: Asked) -> Result<T, Stop> {
        self.found.set(Some(Finding { asked, name, visitor: type_name::<V>() }));
        Err(Stop::Other)
    }

    fn meet<'de, V: Visitor<'de>>(
        self,
        name: Option<&'static str>,
        asked: Asked,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        let Some((&step, path)) = self.path.split_first() else {
            let Some(names) = self.fields else { return self.note::<V, _>(name, asked) };
            let reaction = match visitor.visit_map(Filled { names, samples: self.samples }) {
                Err(Stop::Missing(field)) => Asked::Missing(field),
                Err(Stop::Duplicate(field)) => Asked::Duplicate(field),
                _ => Asked::NothingMore,
            };
            return self.note::<V, _>(name, reaction);
        };
        let next = Self { path, ..self };
        match step {
            Step::Inner if asked == Asked::Option => visitor.visit_some(next),
            Step::Inner => visitor.visit_newtype_struct(next),
            Step::Element(before) => visitor.visit_seq(Elements { before, next }),
            Step::Key | Step::Value | Step::Field(_) => visitor.visit_map(Entry { step, next }),
            Step::Variant(name) => visitor.visit_enum(Chosen { name, next }),
        }
    }
}

macro_rules! unnamed {
    ($($method:ident => $asked:expr,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
            self.meet(None, $asked, visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Stop;

    unnamed! {
        deserialize_any => Asked::Leaf(Format::Opaque),
        deserialize_identifier => Asked::Leaf(Format::Opaque),
        deserialize_ignored_any => Asked::Leaf(Format::Opaque),
        deserialize_unit => Asked::Leaf(Format::Unit),
        deserialize_bool => Asked::Leaf(Format::Bool),
        deserialize_u8 => Asked::Leaf(Format::Unsigned(8)),
        deserialize_u16 => Asked::Leaf(Format::Unsigned(16)),
        deserialize_u32 => Asked::Leaf(Format::Unsigned(32)),
        deserialize_u64 => Asked::Leaf(Format::Unsigned(64)),
        deserialize_u128 => Asked::Leaf(Format::Unsigned(128)),
        deserialize_i8 => Asked::Leaf(Format::Signed(8)),
        deserialize_i16 => Asked::Leaf(Format::Signed(16)),
        deserialize_i32 => Asked::Leaf(Format::Signed(32)),
        deserialize_i64 => Asked::Leaf(Format::Signed(64)),
        deserialize_i128 => Asked::Leaf(Format::Signed(128)),
        deserialize_f32 => Asked::Leaf(Format::Float(32)),
        deserialize_f64 => Asked::Leaf(Format::Float(64)),
        deserialize_char => Asked::Leaf(Format::Char),
        deserialize_str => Asked::Leaf(Format::String),
        deserialize_string => Asked::Leaf(Format::String),
        deserialize_bytes => Asked::Leaf(Format::Bytes),
        deserialize_byte_buf => Asked::Leaf(Format::Bytes),
        deserialize_option => Asked::Option,
        deserialize_map => Asked::Map,
    }

    /// Serde asks for a set as it does for a list, so only the type's name tells.
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Stop> {
        let is_set =
            type_name::<V::Value>().split('<').next().is_some_and(|it| it.ends_with("Set"));
        self.meet(None, if is_set { Asked::Set } else { Asked::List }, visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.meet(Some(name), Asked::Leaf(Format::Unit), visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.meet(Some(name), Asked::Newtype, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Stop> {
        self.meet(None, Asked::Tuple(len), visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.meet(Some(name), Asked::Tuple(len), visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.meet(Some(name), Asked::Struct(fields), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Stop> {
        self.meet(Some(name), Asked::Enum(variants), visitor)
    }
}

/// A list or a tuple that has samples before the element that is looked at.
struct Elements<'a> {
    before: usize,
    next: Probe<'a>,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Stop;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Stop> {
        let Some(before) = self.before.checked_sub(1) else {
            return seed.deserialize(self.next).and(Err(Stop::Other));
        };
        self.before = before;
        self.next.samples.make(seed).map(Some)
    }
}

/// A map or a struct that has only the entry that is looked at.
struct Entry<'a> {
    step: Step,
    next: Probe<'a>,
}

impl<'de> MapAccess<'de> for Entry<'_> {
    type Error = Stop;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Stop> {
        match self.step {
            Step::Field(name) => seed.deserialize(StrDeserializer::new(name)).map(Some),
            Step::Value => self.next.samples.make(seed).map(Some),
            _ => seed.deserialize(self.next).and(Err(Stop::Other)),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Stop> {
        seed.deserialize(self.next).and(Err(Stop::Other))
    }

    /// Most maps ask for both at once, and then need no sample of a key.
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Result<Option<(K::Value, V::Value)>, Stop> {
        if !matches!(self.step, Step::Value) {
            self.next_key_seed(key)?;
        }
        self.next_value_seed(value).and(Err(Stop::Other))
    }
}

/// A struct with a sample for each of these fields.
struct Filled<'a> {
    names: &'a [&'static str],
    samples: &'a Samples,
}

impl<'de> MapAccess<'de> for Filled<'_> {
    type Error = Stop;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Stop> {
        let name = self.names.split_off_first();
        name.map(|name| seed.deserialize(StrDeserializer::new(name))).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Stop> {
        self.samples.make(seed)
    }
}

/// An enum with the variant that is looked at.
struct Chosen<'a> {
    name: &'static str,
    next: Probe<'a>,
}

impl<'de, 'a> EnumAccess<'de> for Chosen<'a> {
    type Error = Stop;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Probe<'a>), Stop> {
        Ok((seed.deserialize(StrDeserializer::new(self.name))?, self.next))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Stop;

    fn unit_variant(self) -> Result<(), Stop> {
        self.note::<(), _>(None, Asked::NoContents)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Stop> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Stop> {
        self.meet(None, Asked::Tuple(len), visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Stop> {
        self.meet(None, Asked::Struct(fields), visitor)
    }
}
