//! Describes a type as text, by walking it as a decoder does, down every variant.
//!
//! Each field and each variant gets one line, in the order in which postcard writes or numbers them.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Deserializer, SeqAccess, Visitor};

/// Each `Gate` and `Since` in some layouts: its version, and the name of the type that has it.
pub type Gates = BTreeSet<(u32, &'static str)>;

/// The text of a gate that the layout's version doesn't open.
const CLOSED: &str = "a closed gate";

/// The structs and enums that the walks have met.
pub struct Layout {
    /// By short and full name. A variant has no line until a walk has taken it.
    types: BTreeMap<(String, &'static str), Vec<Option<String>>>,
    random: fastrand::Rng,
    /// The version whose layout this is.
    pub version: u32,
    gates: Gates,
    /// The structs and enums that the walk is in.
    path: Vec<&'static str>,
}

impl Layout {
    /// Calls `walk` until it has taken every variant.
    pub fn of(walk: impl FnMut(&mut Self)) -> String {
        Self::as_of(u32::MAX, walk).0
    }

    /// The same without all that is newer than `version`. An open gate leaves no trace, so it can be removed.
    pub fn as_of(version: u32, mut walk: impl FnMut(&mut Self)) -> (String, Gates) {
        let (types, gates, path) = Default::default();
        let mut layout = Self { types, random: fastrand::Rng::with_seed(0), version, gates, path };
        while layout.types.is_empty() || layout.types.values().flatten().any(Option::is_none) {
            walk(&mut layout);
        }
        let types = layout.types.into_iter().map(|((name, _), lines)| {
            let mut lines =
                Vec::from_iter(lines.into_iter().flatten().filter(|it| !it.ends_with(": ")));
            // Anywhere but at the end, a new variant changes the numbers of the others.
            while lines.pop_if(|it| it.starts_with("::") && it.contains(CLOSED)).is_some() {}
            String::from_iter(lines.iter().map(|line| format!("{name}{line}\n")))
        });
        (Vec::from_iter(types).join("\n"), layout.gates)
    }

    /// A decoder that makes up a value. Each list has one item, and no option is empty.
    pub fn walker(&mut self) -> Walker<'_> {
        Walker { layout: self, text: None }
    }

    /// Notes a line of `T`, which has `count` of them. Returns the name of `T` without its paths.
    fn note<T>(&mut self, (number, count): (usize, usize), line: String) -> String {
        let words = type_name::<T>().split_inclusive(['<', '(', '[', ' ']);
        let name = String::from_iter(words.filter_map(|it| it.rsplit("::").next()));
        let name = name.replace("<'_>", "");
        let lines = self.types.entry((name.clone(), type_name::<T>()));
        lines.or_insert_with(|| vec![None; count])[number] = Some(line);
        name
    }
}

/// See [`Layout::walker`].
pub struct Walker<'a> {
    layout: &'a mut Layout,
    /// Gets the type of the value that is read.
    text: Option<&'a mut String>,
}

/// The fields of a struct or the items of a list.
struct Items<'a> {
    layout: &'a mut Layout,
    texts: std::slice::IterMut<'a, String>,
}

struct Variant<'a>(Walker<'a>, u32);

impl Walker<'_> {
    fn describe(self, text: String) {
        self.text.into_iter().for_each(|it| it.clone_from(&text));
    }

    /// Has `visit` read `count` items, and returns their types too.
    fn items<T>(&mut self, count: usize, visit: impl FnOnce(Items) -> T) -> (T, Vec<String>) {
        let mut texts = vec![String::new(); count];
        (visit(Items { layout: self.layout, texts: texts.iter_mut() }), texts)
    }
}

macro_rules! leaves {
    ($($read:ident => $name:literal, $visit:ident($($value:expr)?),)*) => {$(
        fn $read<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.describe($name.into());
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Walker<'_> {
    type Error = Error;

    // No flag or tag is 200, so a conversion that puts a number in the wrong place fails to decode.
    leaves! {
        deserialize_unit => "()", visit_unit(),
        deserialize_bool => "bool", visit_bool(true),
        deserialize_u8 => "u8", visit_u8(200),
        deserialize_u16 => "u16", visit_u16(200),
        deserialize_u32 => "u32", visit_u32(200),
        deserialize_u64 => "u64", visit_u64(200),
        deserialize_i32 => "i32", visit_i32(200),
        deserialize_i64 => "i64", visit_i64(200),
        deserialize_f64 => "f64", visit_f64(0.0),
        deserialize_str => "string", visit_str("an/address"),
        deserialize_string => "string", visit_str("an/address"),
        deserialize_bytes => "bytes", visit_borrowed_bytes(&[]),
        deserialize_byte_buf => "bytes", visit_borrowed_bytes(&[]),
    }

    serde::forward_to_deserialize_any! {
        i8 i16 f32 char unit_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("no format had such a type yet; teach it to the walker"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut text = String::new();
        let value = visitor.visit_some(Walker { layout: self.layout, text: Some(&mut text) });
        self.describe(format!("Option<{text}>"));
        value
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let (value, texts) = self.items(1, |items| visitor.visit_seq(items));
        self.describe(format!("[{}]", texts[0]));
        value
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let (value, texts) = self.items(2, |items| visitor.visit_map(items));
        self.describe(format!("{{{}}}", texts.join(": ")));
        value
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        mut self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, mut texts) = self.items(len, |items| visitor.visit_seq(items));
        texts.retain(|it| !it.is_empty());
        let len = texts.len();
        self.describe(match len > 2 && texts.iter().all(|it| *it == texts[0]) {
            true => format!("[{}; {len}]", texts[0]),
            false => format!("({})", texts.join(", ")),
        });
        value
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
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let mut text = String::new();
        let inner = Walker { layout: self.layout, text: Some(&mut text) };
        let value = visitor.visit_newtype_struct(inner);
        if let Some((_, rest)) = type_name::<V::Value>().split_once(&format!("version::{name}<")) {
            let version = rest.split([',', '>']).next().and_then(|it| it.parse().ok());
            let version = version.expect("a gate's first parameter is its version");
            self.layout.gates.extend(self.layout.path.last().map(|it| (version, *it)));
            if name == "Gate" {
                text = if version > self.layout.version { CLOSED.into() } else { String::new() };
            }
            self.describe(text);
            return value;
        }
        let name = self.layout.note::<V::Value>((0, 1), format!("({text})"));
        self.describe(name);
        value
    }

    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.layout.path.push(type_name::<V::Value>());
        let (value, texts) = self.items(fields.len(), |items| visitor.visit_seq(items));
        self.layout.path.pop();
        let mut name = String::new();
        for (number, (field, text)) in fields.iter().zip(texts).enumerate() {
            let line = format!(".{field}: {text}");
            name = self.layout.note::<V::Value>((number, fields.len()), line);
        }
        self.describe(name);
        value
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (number, mut text) = (self.layout.random.usize(..variants.len()), String::new());
        self.layout.path.push(type_name::<V::Value>());
        let inner = Walker { layout: self.layout, text: Some(&mut text) };
        let value = visitor.visit_enum(Variant(inner, number as u32));
        self.layout.path.pop();
        let line = format!("::{}{text}", variants[number]);
        let name = self.layout.note::<V::Value>((number, variants.len()), line);
        self.describe(name);
        value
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
        let Some(text) = self.texts.next() else { return Ok(None) };
        seed.deserialize(Walker { layout: self.layout, text: Some(text) }).map(Some)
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
        let mut text = String::new();
        let value = seed.deserialize(Walker { layout: self.0.layout, text: Some(&mut text) });
        self.0.describe(if text.is_empty() { text } else { format!("({text})") });
        value
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        mut self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, texts) = self.0.items(fields.len(), |items| visitor.visit_seq(items));
        let fields = fields
            .iter()
            .zip(texts)
            .filter(|(_, text)| !text.is_empty())
            .map(|(field, text)| format!("{field}: {text}"));
        self.0.describe(format!(" {{ {} }}", Vec::from_iter(fields).join(", ")));
        value
    }
}
