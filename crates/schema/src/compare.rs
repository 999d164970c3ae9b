//! Whether a type's new shape reads all that an old one wrote.

use std::collections::HashSet;
use std::ptr;

use decant_data::codec;

use crate::{Definition, Field, Format, Shape, Variant};

/// What is demanded of the new shape. A key demands all that a state does, and that all that a message does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Hash)]
pub(crate) enum Demand {
    /// It reads every old value, less the fields that it has retired.
    Message,
    /// The same for a message to a handler, which takes a nil for whatever has no contents. So no such part may become an option.
    Letter,
    /// The patches of either apply to the other's bytes.
    State,
    /// An old value keeps its very bytes, since patches find a key by those, and no two keys may become one.
    Key,
}

/// The first difference that breaks the demand, as a sentence.
///
/// An old shape that isn't exact was traced from a serde type. It has `Opaque` wherever the tracer couldn't
/// see, and it knows nothing of added fields and restricted formats.
pub(crate) fn difference(
    old: &Shape,
    is_exact: bool,
    new: &Shape,
    demand: Demand,
) -> Option<String> {
    let (path, met) = Default::default();
    let takes_nils = demand == Demand::Letter && is_exact;
    let mut comparison = Comparison { old, is_exact, takes_nils, new, path, met };
    let swaps = || takes_nils && swaps_empty_bodies(old, new);
    comparison.compare(&old.root, &new.root, demand).err().or_else(|| {
        swaps().then(|| "that version can't tell its `None` from an empty message".into())
    })
}

/// Whether the old shape would misread a whole message of the new one, since `typed::decode_message` tries `null` as `{}`, and the reverse.
fn swaps_empty_bodies(old: &Shape, new: &Shape) -> bool {
    let [was, is] = [old, new].map(|it| [may_be_nil(it.resolve(&it.root)), may_be_empty(it)]);
    was[0] != was[1] && is == [true; 2]
}

fn may_be_empty(shape: &Shape) -> bool {
    let contents = std::iter::successors(Some(shape.resolve(&shape.root)), |it| match it {
        Format::Option(inner) => Some(shape.resolve(inner)),
        _ => None,
    });
    // An option may contain only itself.
    match contents.take(u8::MAX.into()).last() {
        Some(Format::Struct(fields)) => {
            fields.iter().all(|it| !it.required || may_be_nil(shape.resolve(&it.format)))
        }
        Some(Format::Tuple(elements)) => elements.is_empty(),
        other => matches!(other, Some(Format::Map(..))),
    }
}

struct Comparison<'a> {
    old: &'a Shape,
    is_exact: bool,
    takes_nils: bool,
    new: &'a Shape,
    /// Where it is, such as `items[].count`.
    path: String,
    /// The pairs that were compared already, or are being, since types may contain themselves.
    met: HashSet<(*const Format, *const Format, Demand)>,
}

type Verdict = Result<(), String>;

impl<'a> Comparison<'a> {
    fn compare(&mut self, old_name: &'a Format, new_name: &'a Format, demand: Demand) -> Verdict {
        use Format::*;
        let (old, new) = (self.old.resolve(old_name), self.new.resolve(new_name));
        if !self.met.insert((ptr::from_ref(old), ptr::from_ref(new), demand)) {
            return Ok(());
        }
        let retired = || [retired(self.old, old_name), retired(self.new, new_name)];
        match (old, new) {
            (Struct(old), Struct(new)) => self.fields(old, new, retired(), demand),
            // A unit struct is a tuple of nothing.
            (Tuple(old), Struct(new)) if old.is_empty() && demand < Demand::Key => {
                self.fields(&[], new, retired(), demand)
            }
            (Struct(old), Tuple(new)) if new.is_empty() && demand < Demand::Key => {
                self.fields(old, &[], retired(), demand)
            }
            (Enum(old), Enum(new)) => self.variants(old, new, demand),
            (Option(old), Option(new)) => self.compare(old, new, demand),
            (List(old), List(new)) => self.within("[]", old, new, demand),
            (Set(old), Set(new)) => self.within("[key]", old, new, Demand::Key),
            (Map(old_key, old), Map(new_key, new)) => {
                self.within("[key]", old_key, new_key, Demand::Key)?;
                self.within("[]", old, new, demand)
            }
            (Tuple(old), Tuple(new)) if old.len() == new.len() => {
                old.iter().zip(new).try_for_each(|(old, new)| self.within("[]", old, new, demand))
            }
            (Restricted(was, old), Restricted(is, new)) if was == is => {
                self.compare(old, new, demand)
            }
            (Opaque, _) | (_, Opaque) if !self.is_exact => Ok(()),
            // The tracer saw the variants of Decant's own `Code`.
            (Enum(_), Restricted(name, _)) if !self.is_exact && name == "Code" => Ok(()),
            (_, Restricted(_, wider)) if !self.is_exact => self.compare(old_name, wider, demand),
            (Unit, Tuple(new)) if !self.is_exact && new.is_empty() => Ok(()),
            (Unit, Struct(new)) if !self.is_exact => self.fields(&[], new, retired(), demand),
            (_, Option(inner))
                if !self.reads_a_nil(old) && !may_be_nil(self.new.resolve(inner)) =>
            {
                self.compare(old_name, inner, demand)
            }
            _ if fits(old, new, demand) => Ok(()),
            _ if self.path.is_empty() => Err(format!("it was {old}, and is {new}")),
            _ => Err(format!("the field `{}` was {old}, and is {new}", self.path)),
        }
    }

    fn reads_a_nil(&self, old: &Format) -> bool {
        may_be_nil(old) || self.takes_nils && *old == Format::Tuple(Vec::new())
    }

    fn within(&mut self, step: &str, old: &'a Format, new: &'a Format, demand: Demand) -> Verdict {
        self.at(step, |it| it.compare(old, new, demand))
    }

    fn at(&mut self, step: &str, compare: impl FnOnce(&mut Self) -> Verdict) -> Verdict {
        let inner = self.place(step);
        let outer = std::mem::replace(&mut self.path, inner);
        compare(self)?;
        self.path = outer;
        Ok(())
    }

    fn fields(
        &mut self,
        old: &'a [Field],
        new: &'a [Field],
        retired: [&[String]; 2],
        demand: Demand,
    ) -> Verdict {
        let names = |fields: &'a [Field]| fields.iter().map(|it| &it.name);
        if demand == Demand::Key && !names(old).eq(names(new)) {
            return Err(format!(
                "the key `{}` has other fields, or has them in another order",
                self.path
            ));
        }
        for gone in names(old).filter(|old| names(new).all(|new| new != *old)) {
            match retired[1].contains(gone) {
                false => {
                    self.object("field", gone, "is gone, and isn't listed in `#[data(retired)]`")?
                }
                true if demand >= Demand::State => self.object("field", gone, "is retired")?,
                true => {}
            }
        }
        for Field { name, required, added, format } in new {
            match old.iter().find(|old| old.name == *name) {
                Some(old) => {
                    self.within(name, &old.format, format, demand)?;
                    if self.is_exact && !is_same_value(old.added.as_deref(), added.as_deref()) {
                        self.object(
                            "field",
                            name,
                            "has gained, lost or changed its `#[data(added)]`",
                        )?;
                    }
                }
                None if retired[0].contains(name) => {
                    self.object("field", name, "was retired for good")?
                }
                None if *required || (self.is_exact && added.is_none()) => {
                    self.object("field", name, "is new, and lacks `#[data(added)]`")?;
                }
                None => {}
            }
        }
        Ok(())
    }

    fn variants(&mut self, old: &'a [Variant], new: &'a [Variant], demand: Demand) -> Verdict {
        // The tracer took each alias for one more variant with the same contents.
        let is_exact = self.is_exact;
        let may_be_alias = |format: &Option<Format>| {
            !is_exact
                && old
                    .iter()
                    .any(|it| it.format == *format && new.iter().any(|new| new.name == it.name))
        };
        old.iter().try_for_each(|Variant { name, format }| {
            match (format, new.iter().find(|it| it.name == *name).map(|it| &it.format)) {
                (_, None) if may_be_alias(format) => Ok(()),
                (_, None) => self.object("variant", name, "is gone"),
                (None, Some(None)) => Ok(()),
                (Some(old), Some(Some(new))) => self.within(name, old, new, demand),
                _ => self.object("variant", name, "has gained or lost its contents"),
            }
        })
    }

    fn place(&self, step: &str) -> String {
        let dot = if self.path.is_empty() || step.starts_with('[') { "" } else { "." };
        format!("{}{dot}{step}", self.path)
    }

    fn object(&self, sort: &str, name: &str, change: &str) -> Verdict {
        Err(format!("the {sort} `{}` {change}", self.place(name)))
    }
}

/// The fields that a struct has retired. Those of a variant are listed by its enum.
pub(crate) fn retired<'a>(shape: &'a Shape, format: &Format) -> &'a [String] {
    let is_its = |it: &Variant| it.format.as_ref().is_some_and(|it| ptr::eq(it, format));
    let has_it =
        |it: &&Definition| matches!(&it.format, Format::Enum(all) if all.iter().any(is_its));
    shape
        .definition(format)
        .or_else(|| shape.types.iter().find(has_it))
        .map_or(&[], |it| &it.retired)
}

/// An option around such a format would read its nil as `None`.
fn may_be_nil(format: &Format) -> bool {
    match format {
        Format::Restricted(_, wider) => may_be_nil(wider),
        _ => matches!(format, Format::Unit | Format::Option(_) | Format::Opaque),
    }
}

/// A float that was widened has other bytes.
pub(crate) fn is_same_value(old: Option<&[u8]>, new: Option<&[u8]>) -> bool {
    let float = |bytes: Option<&[u8]>| codec::read(bytes?).ok().map(f64::to_bits);
    old == new || float(old).is_some_and(|old| Some(old) == float(new))
}

/// Whether the new format holds every value of the old one.
fn fits(old: &Format, new: &Format, demand: Demand) -> bool {
    use Format::*;
    match (old, new) {
        (Opaque, Opaque)
        | (Unit, Unit)
        | (Bool, Bool)
        | (Bytes, Bytes)
        | (Char, Char)
        | (Char | String, String) => true,
        (Restricted(_, wider), Restricted(..)) => **wider == *new,
        // After a rollback the old build would spell a text its own way, and so change or merge it.
        (Restricted(..), String) => false,
        (Restricted(_, wider), _) => fits(wider, new, demand),
        // A number of 128 bits is written as bytes.
        (Unsigned(..128) | Signed(..128), Unsigned(128) | Signed(128))
            if demand >= Demand::State =>
        {
            false
        }
        (Unsigned(old), Unsigned(new)) | (Signed(old), Signed(new)) | (Float(old), Float(new)) => {
            old <= new
        }
        (Unsigned(old), Signed(new)) => old < new,
        _ => false,
    }
}
