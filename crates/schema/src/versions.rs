//! What a state must keep even when its `VERSION` rises.
//!
//! A migration fails on whatever it finds and can't read. But an unused added field isn't stored, so it would take
//! any new value unnoticed, and a map or an `Opaque` would lack it. So would a new field take the value of a retired one of its name.

use std::collections::HashSet;
use std::ptr;

use decant_data::codec;

use crate::compare::{is_same_value, retired};
use crate::{Field, Format, Shape};

/// MessagePack's nil, which is what a missing option is read as.
const NONE: &[u8] = &[0xc0];

/// The first field that a later version would misread in an earlier one's state, as a sentence.
pub(crate) fn misread_field(earlier: &Shape, later: &Shape) -> Option<String> {
    Walk { earlier, later, met: HashSet::new() }.visit("", &earlier.root, &later.root, &[]).err()
}

/// Visits the places that both shapes have, and passes over all other differences.
struct Walk<'a> {
    earlier: &'a Shape,
    later: &'a Shape,
    met: HashSet<(*const Format, *const Format)>,
}

impl<'a> Walk<'a> {
    /// A variant's fields are retired by its enum, whose list is `of_enum`.
    fn visit(
        &mut self,
        path: &str,
        old_name: &'a Format,
        new_name: &'a Format,
        of_enum: &[String],
    ) -> Result<(), String> {
        use Format::{Enum, List, Map, Opaque, Option, Set, Struct, Tuple};
        let (old, new) = (self.earlier.resolve(old_name), self.later.resolve(new_name));
        if !self.met.insert((ptr::from_ref(old), ptr::from_ref(new))) {
            return Ok(());
        }
        let gone = if let Struct(_) = old_name { of_enum } else { retired(self.earlier, old_name) };
        let member = |name: &str| format!("{path}{}{name}", if path.is_empty() { "" } else { "." });
        let mut element = |old, new| self.visit(&format!("{path}[]"), old, new, &[]);
        match (old, new) {
            (Option(old), _) => self.visit(path, old, new_name, &[]),
            (_, Option(new)) => self.visit(path, old_name, new, of_enum),
            (List(old) | Set(old), List(new) | Set(new)) => element(old, new),
            (Map(old_key, old), Map(new_key, new)) => {
                element(old_key, new_key).and_then(|()| element(old, new))
            }
            (Tuple(old), Tuple(new)) => old.iter().zip(new).try_for_each(|it| element(it.0, it.1)),
            (Tuple(old), List(new) | Set(new)) => old.iter().try_for_each(|old| element(old, new)),
            (List(old) | Set(old), Tuple(new)) => new.iter().try_for_each(|new| element(old, new)),
            (Enum(old), Enum(new)) => old.iter().try_for_each(|old| {
                let new = new.iter().find(|it| it.name == old.name);
                match (&old.format, new.and_then(|it| it.format.as_ref())) {
                    (Some(was), Some(is)) => self.visit(&member(&old.name), was, is, gone),
                    _ => Ok(()),
                }
            }),
            (Struct(old), Struct(new)) => new.iter().try_for_each(|new| {
                let path = member(&new.name);
                match old.iter().find(|it| it.name == new.name) {
                    Some(old) if changes_while_unused(old, new) => {
                        Err(format!("the field `{path}` has another `#[data(added)]` value"))
                    }
                    Some(old) => self.visit(&path, &old.format, &new.format, &[]),
                    None if gone.contains(&new.name) => {
                        Err(format!("the field `{path}` was retired for good"))
                    }
                    None => Ok(()),
                }
            }),
            // All three are written as maps, so each might read another's bytes.
            (Struct(_) | Enum(_) | Map(..), Struct(_) | Enum(_) | Map(..)) | (_, Opaque) => {
                let Some(name) = added_field(self.earlier, old, &mut HashSet::new()) else {
                    return Ok(());
                };
                let place =
                    if path.is_empty() { "it".into() } else { format!("the field `{path}`") };
                Err(format!("{place} was {old}, and as {new} would lack the added field `{name}`"))
            }
            _ => Ok(()),
        }
    }
}

/// The name of an added field anywhere within a format.
fn added_field<'a>(
    shape: &'a Shape,
    format: &'a Format,
    met: &mut HashSet<*const Format>,
) -> Option<&'a str> {
    let format = Some(shape.resolve(format)).filter(|it| met.insert(ptr::from_ref(*it)))?;
    let mut within = |part| added_field(shape, part, met);
    match format {
        Format::Option(part) | Format::List(part) | Format::Set(part) => within(part),
        Format::Map(_, value) => within(value),
        Format::Tuple(parts) => parts.iter().find_map(within),
        Format::Enum(variants) => variants.iter().find_map(|it| within(it.format.as_ref()?)),
        Format::Struct(fields) => fields
            .iter()
            .find_map(|it| if it.added.is_some() { Some(&*it.name) } else { within(&it.format) }),
        _ => None,
    }
}

/// A field that has become required is safe, since a state without it isn't read at all.
fn changes_while_unused(old: &Field, new: &Field) -> bool {
    let Some(was) = old.added.as_deref().filter(|_| !new.required) else { return false };
    let is = new.added.as_deref().unwrap_or(NONE);
    // An integer that was widened to 128 bits has other bytes.
    let is_same_integer = codec::read::<i128>(was).is_ok_and(|was| codec::read(is) == Ok(was));
    !is_same_integer && !is_same_value(Some(was), Some(is))
}
