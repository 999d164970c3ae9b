//! Reads a state whose types were edited in ways that no cluster admits. It is for development only.

use rmp::encode::{write_array_len, write_map_len};

use super::{MAX_LEVELS, load, write};
use crate::item::{self, Item};
use crate::shape::{Field, Format, Shape};
use crate::{Data, Error, Result};

/// Drops the fields that `T` lacks. One that the bytes lack starts as zero, as empty, or as its first variant.
pub fn load_edited<T: Data>(bytes: &[u8]) -> Result<T> {
    let shape = Shape::of::<T>();
    let mut refit = Refit { shape: &shape, out: Vec::new() };
    refit
        .value(&shape.root, Some(bytes), MAX_LEVELS)
        .ok_or_else(|| Error::new("its types have changed in more than their fields"))?;
    load(&refit.out)
}

struct Refit<'a> {
    shape: &'a Shape,
    out: Vec<u8>,
}

impl Refit<'_> {
    /// Appends the `old` value with the format's fields, or a blank one.
    fn value(&mut self, format: &Format, old: Option<&[u8]>, levels: usize) -> Option<()> {
        let (levels, rest) = (levels.checked_sub(1)?, &mut old.unwrap_or_default());
        match (self.shape.resolve(format), item::take(rest)) {
            (Format::Struct(fields), Some(Item::Map(count))) => {
                self.fields(fields, count, rest, levels)
            }
            (Format::Struct(fields), None) => self.fields(fields, 0, rest, levels),
            (Format::Option(_), Some(Item::Nil | Item::SomeNil(_))) => self.keep(old),
            (Format::Option(inner), Some(_)) | (Format::Restricted(_, inner), _) => {
                self.value(inner, old, levels)
            }
            (Format::List(of) | Format::Set(of), Some(Item::List(count))) => {
                write_array_len(&mut self.out, count).ok()?;
                (0..count).try_for_each(|_| self.next(of, rest, levels))
            }
            (Format::Tuple(parts), None) => {
                write_array_len(&mut self.out, parts.len() as u32).ok()?;
                parts.iter().try_for_each(|part| self.value(part, None, levels))
            }
            (Format::Tuple(parts), Some(Item::List(count))) if count as usize == parts.len() => {
                write_array_len(&mut self.out, count).ok()?;
                parts.iter().try_for_each(|part| self.next(part, rest, levels))
            }
            (Format::Map(key, value), head @ (None | Some(Item::Map(_)))) => {
                let count = if let Some(Item::Map(count)) = head { count } else { 0 };
                write_map_len(&mut self.out, count).ok()?;
                (0..count).flat_map(|_| [key, value]).try_for_each(|it| self.next(it, rest, levels))
            }
            (Format::Enum(variants), head @ (None | Some(Item::Map(1)))) => {
                let name = head.and_then(|_| take_name(rest));
                let variant = variants.iter().find(|it| name.is_none_or(|name| name == it.name))?;
                let Some(contents) = &variant.format else { return self.put(&variant.name) };
                write_map_len(&mut self.out, 1).ok()?;
                self.put(&variant.name)?;
                self.value(contents, item::take_value(rest), levels)
            }
            (_, Some(_)) => self.keep(old),
            (Format::Opaque | Format::Unit | Format::Option(_), None) => self.put(&()),
            (Format::Bool, None) => self.put(&false),
            (Format::Unsigned(_) | Format::Signed(_) | Format::Float(_), None) => self.put(&0),
            (Format::Char, None) => self.put(&'\0'),
            (Format::String | Format::Bytes, None) => self.put(&""),
            (Format::List(_) | Format::Set(_), None) => self.put(&Vec::<()>::new()),
            (Format::Named(_), None) => None,
        }
    }

    fn fields(
        &mut self,
        fields: &[Field],
        count: u32,
        rest: &mut &[u8],
        levels: usize,
    ) -> Option<()> {
        let entry = |_| take_name(rest).zip(item::take_value(rest));
        let entries = (0..count).map(entry).collect::<Option<Vec<_>>>()?;
        let old = |field: &Field| entries.iter().find(|it| it.0 == field.name).map(|it| it.1);
        let kept = Vec::from_iter(fields.iter().filter(|it| it.required || old(it).is_some()));
        write_map_len(&mut self.out, kept.len() as u32).ok()?;
        kept.into_iter().try_for_each(|field| {
            self.put(&field.name)?;
            self.value(&field.format, old(field), levels)
        })
    }

    fn next(&mut self, format: &Format, rest: &mut &[u8], levels: usize) -> Option<()> {
        self.value(format, Some(item::take_value(rest)?), levels)
    }

    fn keep(&mut self, old: Option<&[u8]>) -> Option<()> {
        old.map(|it| self.out.extend(it))
    }

    fn put(&mut self, value: &impl serde::Serialize) -> Option<()> {
        write(&mut self.out, value).ok()
    }
}

fn take_name<'a>(rest: &mut &'a [u8]) -> Option<&'a str> {
    let Item::Text(name) = item::take(rest)? else { return None };
    str::from_utf8(name).ok()
}
