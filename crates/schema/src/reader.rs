//! Notices what was lost in reading one value.
//!
//! Serde skips a field that it doesn't know, and inside an opaque type it does so unseen. So the
//! value is written again, and whatever field is then missing was lost.

use std::collections::HashSet;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::OnceLock;

use serde::Serialize;
use serde::de::{self, DeserializeOwned, DeserializeSeed, MapAccess, SeqAccess, Visitor};

use crate::Shape;
use crate::shape::{Segment, describe};

/// One build's type for one [`Part`](crate::Part).
#[derive(Debug)]
pub struct Reader {
    pub(crate) shape: Shape,
    /// The shapes that came before this one. Their fields are dropped on purpose.
    pub(crate) superseded: OnceLock<Vec<Shape>>,
}

impl Reader {
    /// The reader that `T` is.
    pub fn of<T: DeserializeOwned>() -> Self {
        Self { shape: Shape::of::<T>(), superseded: OnceLock::new() }
    }

    /// The type's shape.
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Fails if `bytes` have a field that is not in the `value` that was read from them, unless it
    /// is `None` or was dropped on purpose.
    pub fn require_whole<T: Serialize>(&self, bytes: &[u8], value: &T) -> Result<(), String> {
        let mut again = Vec::with_capacity(bytes.len());
        rmp_serde::encode::write_named(&mut again, value).map_err(|error| error.to_string())?;
        if again == bytes {
            return Ok(());
        }
        let mut kept = HashSet::new();
        walk(&again, &mut |path| {
            kept.insert(fingerprint(path));
            Ok(())
        })?;
        walk(bytes, &mut |path| {
            // A type that has a place for the field may write it under another name, or not at all.
            if kept.contains(&fingerprint(path)) || self.shape.has_place_for(path) {
                return Ok(());
            }
            let mut ways = (1..=path.len()).map(|end| &path[..end]);
            if ways.any(|it| !kept.contains(&fingerprint(it)) && self.has_dropped(it)) {
                return Ok(());
            }
            Err(format!("this build doesn't know its field `{:.100}`", describe(path)))
        })
    }

    fn has_dropped(&self, path: &[Segment]) -> bool {
        let mut superseded = self.superseded.get().into_iter().flatten();
        matches!(path.last(), Some(Segment::Name(_)))
            && !self.shape.has_place_for(path)
            && superseded.any(|old| old.has_place_for(path))
    }
}

/// The order of a set changes when it is read, so positions don't count.
fn fingerprint(path: &[Segment]) -> u64 {
    let mut hasher = DefaultHasher::new();
    for segment in path {
        match segment {
            Segment::Element(_) => Segment::Element(0).hash(&mut hasher),
            other => other.hash(&mut hasher),
        }
    }
    hasher.finish()
}

type Look<'a, 'de> = &'a mut dyn FnMut(&[Segment<'de>]) -> Result<(), String>;

/// Shows `look` the path of each field that is not nil.
fn walk<'de>(bytes: &'de [u8], look: Look<'_, 'de>) -> Result<(), String> {
    let mut from = rmp_serde::Deserializer::from_read_ref(bytes);
    let walked = (&mut Walk { path: Vec::new(), look }).deserialize(&mut from);
    walked.map(drop).map_err(|error| error.to_string())
}

struct Walk<'a, 'de> {
    path: Vec<Segment<'de>>,
    look: Look<'a, 'de>,
}

enum Walked<'de> {
    Nil,
    Text(&'de str),
    Other,
}

impl<'de> DeserializeSeed<'de> for &mut Walk<'_, 'de> {
    type Value = Walked<'de>;

    fn deserialize<D: de::Deserializer<'de>>(self, from: D) -> Result<Self::Value, D::Error> {
        from.deserialize_any(self)
    }
}

macro_rules! skipped {
    ($($method:ident($type:ty)),*) => {$(
        fn $method<E>(self, _: $type) -> Result<Self::Value, E> {
            Ok(Walked::Other)
        }
    )*};
}

impl<'de> Visitor<'de> for &mut Walk<'_, 'de> {
    type Value = Walked<'de>;

    skipped!(visit_bool(bool), visit_u64(u64), visit_i64(i64), visit_f64(f64), visit_bytes(&[u8]));

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any MessagePack")
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(Walked::Nil)
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Self::Value, E> {
        Ok(Walked::Text(text))
    }

    /// This is how an extension comes.
    fn visit_newtype_struct<D: de::Deserializer<'de>>(
        self,
        from: D,
    ) -> Result<Self::Value, D::Error> {
        self.deserialize(from)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        for index in 0.. {
            self.path.push(Segment::Element(index));
            let element = elements.next_element_seed(&mut *self)?;
            self.path.pop();
            if element.is_none() {
                break;
            }
        }
        Ok(Walked::Other)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let keys = &mut Walk { path: Vec::new(), look: &mut |_| Ok(()) };
        while let Some(key) = entries.next_key_seed(&mut *keys)? {
            self.path.push(if let Walked::Text(name) = key {
                Segment::Name(name)
            } else {
                Segment::Key
            });
            if !matches!(entries.next_value_seed(&mut *self)?, Walked::Nil) {
                (self.look)(&self.path).map_err(de::Error::custom)?;
            }
            self.path.pop();
        }
        Ok(Walked::Other)
    }
}
