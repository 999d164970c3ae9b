//! What a type looks like in MessagePack with named fields.
//!
//! A cluster stores the shapes of each release, so these types must go on reading what they once wrote.

use std::any::TypeId;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Data, codec};

/// The format of one type, with the named types that it is made of.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The type itself.
    pub root: Format,
    /// What [`Format::Named`] points to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub types: Vec<Definition>,
}

/// A struct or an enum, or an array, whose name is empty.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// Its name in Rust, which is no part of its values. Two definitions may share one.
    pub name: String,
    /// Its contents. A newtype has the format of what it wraps.
    pub format: Format,
    /// The fields that it, or a variant of it, once had. They are dropped when read.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<String>,
}

/// The format of a value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "these are the terms of serde's data model")]
pub enum Format {
    /// Any value.
    Opaque,
    Unit,
    Bool,
    /// With this many bits, as are the next two.
    Unsigned(u8),
    Signed(u8),
    Float(u8),
    Char,
    String,
    Bytes,
    Option(Box<Format>),
    List(Box<Format>),
    /// It is written as a list, in any order.
    Set(Box<Format>),
    Tuple(Vec<Format>),
    Map(Box<Format>, Box<Format>),
    Struct(Vec<Field>),
    Enum(Vec<Variant>),
    /// The named type takes only some values of the format, as a `Uuid` takes only some strings.
    Restricted(String, Box<Format>),
    /// An index into [`Shape::types`].
    Named(usize),
}

/// A field of a struct.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// The name that it is written under.
    pub name: String,
    /// Whether a value without it can't be read. An option and an added field are not required.
    pub required: bool,
    /// For an added field, the MessagePack of the value that it has while it is unused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added: Option<Vec<u8>>,
    /// Its format.
    pub format: Format,
}

/// A variant of an enum.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variant {
    /// The name that it is written under.
    pub name: String,
    /// What it holds, if anything.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<Format>,
}

impl Shape {
    /// The shape of a type.
    pub fn of<T: Data>() -> Self {
        let mut builder = Builder::default();
        Self { root: T::format(&mut builder), types: builder.types }
    }

    /// The same. It doesn't compile for a type with a `Local` field, which a message would lose.
    pub fn of_message<T: Data>() -> Self {
        let mut builder = Builder::default();
        Self { root: builder.of::<T>(), types: builder.types }
    }

    /// Looks through names.
    pub fn resolve<'a>(&'a self, format: &'a Format) -> &'a Format {
        match format {
            Format::Named(_) => self.definition(format).map_or(&Format::Opaque, |it| &it.format),
            _ => format,
        }
    }

    /// The innermost definition that a name stands for.
    pub fn definition<'a>(&'a self, format: &Format) -> Option<&'a Definition> {
        let named = |format: &Format| match format {
            Format::Named(index) => self.types.get(*index),
            _ => None,
        };
        let chain = std::iter::successors(named(format), |it| named(&it.format));
        chain.take(self.types.len()).find(|it| !matches!(it.format, Format::Named(_)))
    }
}

/// Collects the definitions of a [`Shape`].
#[derive(Default)]
pub struct Builder {
    types: Vec<Definition>,
    ids: Vec<TypeId>,
    /// The types whose formats are being made, outermost first.
    open: Vec<Open>,
    largest_link: usize,
}

struct Open {
    /// The index of its definition, if it has one.
    index: Option<usize>,
    /// Its size in memory, or that of a larger part which is on the stack while it is read.
    size: usize,
    /// Whether it lies on the way from a type to itself.
    is_link: bool,
}

impl Builder {
    /// The format of a part of a type.
    pub fn of<T: Data>(&mut self) -> Format {
        const {
            assert!(
                !T::HAS_LOCAL,
                "a type with a `Local` field can only be an actor's own struct; move the field there"
            );
        }
        self.measure::<T>()
    }

    fn measure<T: Data>(&mut self) -> Format {
        self.open.push(Open { index: None, size: size_of::<T>(), is_link: false });
        let format = T::format(self);
        let Open { size, is_link, .. } = self.open.pop().expect("it was pushed");
        if is_link {
            self.largest_link = self.largest_link.max(size);
        }
        // What a pointer holds is read in its owner's frame, but a collection has a frame of its own.
        if let Some(outer) = self.open.last_mut()
            && !matches!(format, Format::List(_) | Format::Set(_) | Format::Map(..))
        {
            outer.size = outer.size.max(size);
        }
        format
    }

    /// A field. An added one has a function that gives its `unused` value.
    pub fn field<T: Data>(&mut self, name: &str, unused: Option<fn() -> T>) -> Field {
        let added = unused.map(|unused| {
            let mut bytes = Vec::new();
            codec::save(&mut bytes, &unused(), usize::MAX).expect("a constant can be saved");
            bytes
        });
        let format = self.of::<T>();
        let required = added.is_none() && !matches!(format, Format::Option(_));
        Field { name: name.into(), required, added, format }
    }

    /// Defines `T`, unless that has begun already, and returns a name for it.
    pub fn define<T: 'static>(
        &mut self,
        name: &str,
        retired: &[&str],
        format: impl FnOnce(&mut Self) -> Format,
    ) -> Format {
        if let Some(index) = self.ids.iter().position(|it| *it == TypeId::of::<T>()) {
            let cycle = self.open.iter_mut().skip_while(|it| it.index != Some(index));
            cycle.for_each(|it| it.is_link = true);
            return Format::Named(index);
        }
        let (index, retired) = (self.types.len(), retired.iter().map(|&it| it.into()).collect());
        self.ids.push(TypeId::of::<T>());
        self.types.push(Definition { name: name.into(), format: Format::Opaque, retired });
        if let Some(own) = self.open.last_mut() {
            own.index = Some(index);
        }
        self.types[index].format = format(self);
        Format::Named(index)
    }

    /// What the names in its formats point to.
    pub fn into_types(self) -> Vec<Definition> {
        self.types
    }

    /// The size in memory of the largest type within `T` that contains itself.
    pub(crate) fn largest_link<T: Data>() -> usize {
        let mut builder = Self::default();
        builder.measure::<T>();
        builder.largest_link
    }
}

impl Format {
    /// The values of this format that the type of this name takes.
    pub fn restricted(self, name: impl Into<String>) -> Self {
        Self::Restricted(name.into(), self.into())
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Unsigned(bits) => return write!(f, "u{bits}"),
            Self::Signed(bits) => return write!(f, "i{bits}"),
            Self::Float(bits) => return write!(f, "f{bits}"),
            Self::Tuple(elements) => return write!(f, "a tuple of {}", elements.len()),
            Self::Restricted(name, _) => name,
            Self::Opaque => "an opaque value",
            Self::Unit => "nothing",
            Self::Bool => "bool",
            Self::Char => "char",
            Self::String => "a string",
            Self::Bytes => "bytes",
            Self::Option(_) => "an option",
            Self::List(_) => "a list",
            Self::Set(_) => "a set",
            Self::Map(..) => "a map",
            Self::Struct(_) => "a struct",
            Self::Enum(_) => "an enum",
            Self::Named(_) => "a named type",
        })
    }
}
