//! How a type's new shape differs from an old one.

use std::collections::HashSet;
use std::ptr;

use crate::shape::{Segment, describe};
use crate::{Field, Format, Shape, Variant};

/// What is demanded of the new shape.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Demand {
    /// Each of the two reads all of what the other writes.
    Same,
    /// It reads what the old one wrote. Whether it may lack a field is for its `Reader` to say.
    Readable,
}

/// The first difference that breaks the demand, as a sentence.
pub(crate) fn difference(old: &Shape, new: &Shape, demand: Demand) -> Option<String> {
    // A body without fields is read in any of its spellings.
    let empty = Format::Struct(Vec::new());
    let [before, after] = [old, new].map(|shape| match shape.resolve(&shape.root) {
        Format::Unit if demand == Demand::Readable => &empty,
        format => format,
    });
    let has_fields = matches!(before, Format::Struct(fields) if !fields.is_empty());
    let after = if has_fields { &new.root } else { after };
    let (path, met) = Default::default();
    Comparison { old, new, demand, path, met }.compare(before, after).err()
}

struct Comparison<'a> {
    old: &'a Shape,
    new: &'a Shape,
    demand: Demand,
    path: Vec<Segment<'a>>,
    /// The pairs that were compared already, or are being, since types may contain themselves.
    met: HashSet<(*const Format, *const Format)>,
}

type Verdict = Result<(), String>;

impl<'a> Comparison<'a> {
    fn compare(&mut self, old: &'a Format, new: &'a Format) -> Verdict {
        use Format::*;
        let (old, new) = (self.old.resolve(old), self.new.resolve(new));
        if !self.met.insert((ptr::from_ref(old), ptr::from_ref(new))) {
            return Ok(());
        }
        let is_lenient = self.demand == Demand::Readable;
        match (old, new) {
            (Struct(old), Struct(new)) => self.fields(old, new),
            (Enum(old), Enum(new)) => self.variants(old, new),
            (Option(old), Option(new)) => self.compare(old, new),
            (List(old), List(new)) | (Set(old), Set(new)) => {
                self.within(Segment::Element(0), old, new)
            }
            (List(old), Set(new)) | (Set(old), List(new)) if is_lenient => {
                self.within(Segment::Element(0), old, new)
            }
            (Map(old_key, old), Map(new_key, new)) => {
                self.within(Segment::Key, old_key, new_key)?;
                self.within(Segment::Value, old, new)
            }
            (Tuple(old), Tuple(new)) if old.len() == new.len() => {
                let mut pairs = old.iter().zip(new);
                pairs.try_for_each(|(old, new)| self.within(Segment::Element(0), old, new))
            }
            (Tuple(old), List(new) | Set(new)) if is_lenient => {
                old.iter().try_for_each(|old| self.within(Segment::Element(0), old, new))
            }
            _ if old == new || (is_lenient && fits(old, new)) => Ok(()),
            (_, Option(new)) if is_lenient => self.compare(old, new),
            _ if self.path.is_empty() => Err(format!("it was {old}, and is {new}")),
            _ => Err(format!("the field `{}` was {old}, and is {new}", describe(&self.path))),
        }
    }

    fn within(&mut self, segment: Segment<'a>, old: &'a Format, new: &'a Format) -> Verdict {
        self.path.push(segment);
        self.compare(old, new)?;
        self.path.pop();
        Ok(())
    }

    fn fields(&mut self, old: &'a [Field], new: &'a [Field]) -> Verdict {
        let is_strict = self.demand == Demand::Same;
        let reads = |new: &Field, old: &Field| match is_strict {
            true => new.name == old.name,
            false => new.is_read_from(&old.name),
        };
        let gone = old.iter().find(|old| is_strict && !new.iter().any(|new| reads(new, old)));
        for field in new {
            match old.iter().find(|old| reads(field, old)) {
                Some(old) => self.within(Segment::Name(&field.name), &old.format, &field.format)?,
                None if is_strict => {
                    let also = gone.map(|it| format!(", and `{}` is gone", it.name));
                    let change = format!("is new{}", also.unwrap_or_default());
                    self.object("field", &field.name, &change)?
                }
                None if field.required => {
                    self.object("field", &field.name, "is new, and has no default")?
                }
                None => {}
            }
        }
        gone.map_or(Ok(()), |field| self.object("field", &field.name, "is gone"))
    }

    fn variants(&mut self, old: &'a [Variant], new: &'a [Variant]) -> Verdict {
        for Variant { name, format } in old {
            match (format, new.iter().find(|it| it.name == *name).map(|it| &it.format)) {
                (_, None) => self.object("variant", name, "is gone")?,
                (None, Some(None)) => {}
                (Some(old), Some(Some(new))) => self.within(Segment::Name(name), old, new)?,
                _ => self.object("variant", name, "has gained or lost its contents")?,
            }
        }
        let is_added = |new: &&Variant| old.iter().all(|old| old.name != new.name);
        let added = new.iter().find(is_added).filter(|_| self.demand == Demand::Same);
        added.map_or(Ok(()), |variant| self.object("variant", &variant.name, "is new"))
    }

    fn object(&self, sort: &str, name: &str, change: &str) -> Verdict {
        let path = [&self.path[..], &[Segment::Name(name)]].concat();
        Err(format!("the {sort} `{}` {change}", describe(&path)))
    }
}

/// Whether the new format holds every value of the old one, or nobody can tell.
fn fits(old: &Format, new: &Format) -> bool {
    use Format::*;
    match (old, new) {
        (Opaque, _) | (_, Opaque) | (Char, String) | (Unit, Option(_)) => true,
        (Unsigned(old), Unsigned(new)) | (Signed(old), Signed(new)) | (Float(old), Float(new)) => {
            old <= new
        }
        (Unsigned(old), Signed(new)) | (Unsigned(old) | Signed(old), Float(new)) => old < new,
        _ => false,
    }
}
