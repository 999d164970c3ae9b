//! What a state must keep even when its `VERSION` rises.
//!
//! A migration fails on whatever it finds and can't read. So these rules cover only what the bytes don't show:
//!
//! - An unused added field isn't stored. It would take any new value unnoticed, and a type without the field would lose it.
//! - A new field would take the value of a retired one of its name.
//! - An integer of 128 bits is stored as bare bytes, without its sign.

use std::collections::HashSet;
use std::ptr;

use decant_data::codec;

use crate::compare::{is_same_value, retired};
use crate::{Field, Format, Shape};

/// MessagePack's nil, which is what a missing option is read as.
const NONE: &[u8] = &[0xc0];

/// What a later version would misread in an earlier one's state, as a sentence for each place.
pub(crate) fn misread_fields(earlier: &Shape, later: &Shape) -> Vec<String> {
    let mut walk = Walk { earlier, later, met: HashSet::new(), faults: Vec::new() };
    walk.visit("", &earlier.root, &later.root);
    walk.faults
}

/// Visits the places that both shapes have, and passes over all other differences.
struct Walk<'a> {
    earlier: &'a Shape,
    later: &'a Shape,
    met: HashSet<(*const Format, *const Format)>,
    faults: Vec<String>,
}

impl<'a> Walk<'a> {
    fn visit(&mut self, path: &str, old_name: &'a Format, new_name: &'a Format) {
        use Format::*;
        let (old, new) = (written(self.earlier, old_name), written(self.later, new_name));
        if !self.met.insert((ptr::from_ref(old), ptr::from_ref(new))) {
            return;
        }
        let place = || if path.is_empty() { "it".into() } else { format!("the field `{path}`") };
        let mut element = |old, new| self.visit(&format!("{path}[]"), old, new);
        match (old, new) {
            (Option(_) | Opaque, _) if [Unit, Tuple(Vec::new())].contains(new) => {
                self.faults
                    .push(format!("{} was {old}, whose nil would pass for no contents", place()));
            }
            (Option(old), Option(new)) => self.visit(path, old, new),
            (Option(old), _) => self.visit(path, old, new_name),
            (_, Option(new)) => self.visit(path, old_name, new),
            (Struct(old), Struct(new)) => self.fields(path, (old_name, old), (new_name, new)),
            (Struct(old), Tuple(new)) if new.is_empty() => {
                self.fields(path, (old_name, old), (new_name, &[]))
            }
            (Tuple(old), Struct(new)) if old.is_empty() => {
                self.fields(path, (old_name, &[]), (new_name, new))
            }
            (List(old) | Set(old), List(new) | Set(new)) => element(old, new),
            (Map(old_key, old), Map(new_key, new)) => {
                element(old_key, new_key);
                element(old, new);
            }
            (Tuple(old), Tuple(new)) => old.iter().zip(new).for_each(|it| element(it.0, it.1)),
            (Tuple(old), List(new) | Set(new)) => old.iter().for_each(|old| element(old, new)),
            (List(old) | Set(old), Tuple(new)) => new.iter().for_each(|new| element(old, new)),
            (Enum(_), Enum(_)) => self.members(path, old, new),
            // All three are written as maps, so each might read another's bytes.
            (Struct(_) | Enum(_) | Map(..), Struct(_) | Enum(_) | Map(..)) | (_, Opaque) => {
                let Some(name) = added_field(self.earlier, old, &mut HashSet::new()) else {
                    return self.members(path, old, new);
                };
                self.faults.push(format!(
                    "{} was {old}, and as {new} would lack the added field `{name}`",
                    place()
                ))
            }
            (Signed(128) | Bytes, Unsigned(128))
            | (Unsigned(128) | Bytes, Signed(128))
            | (Signed(128) | Unsigned(128), Bytes | String | List(_) | Set(_) | Tuple(_)) => {
                self.faults.push(format!("{} was {old}, whose bytes would pass for {new}", place()))
            }
            _ => {}
        }
    }

    fn fields(&mut self, path: &str, (old_name, old): Fields<'a>, (new_name, new): Fields<'a>) {
        for old in old {
            let path = member(path, &old.name);
            match new.iter().find(|it| it.name == old.name) {
                Some(new) if self.changes_while_unused(old, new) => {
                    self.faults
                        .push(format!("the field `{path}` has another `#[data(added)]` value"));
                }
                Some(new) => self.visit(&path, &old.format, &new.format),
                None if old.added.is_none()
                    || retired(self.later, new_name).contains(&old.name) => {}
                None => {
                    self.faults.push(format!(
                        "the later one lacks the added field `{path}`, and doesn't list it in `#[data(retired)]`"
                    ));
                }
            }
        }
        let gone = retired(self.earlier, old_name);
        let is_back =
            |new: &&Field| gone.contains(&new.name) && old.iter().all(|it| it.name != new.name);
        for new in new.iter().filter(is_back) {
            self.faults
                .push(format!("the field `{}` was retired for good", member(path, &new.name)));
        }
    }

    /// Visits each pair of members that may have the same key.
    fn members(&mut self, path: &str, old: &'a Format, new: &'a Format) {
        let news = members(new);
        members(old).into_iter().for_each(|(was, old)| {
            let alike = news.iter().filter(|(is, _)| was.zip(*is).is_none_or(|it| it.0 == it.1));
            alike.for_each(|(is, new)| {
                self.visit(&member(path, was.or(*is).unwrap_or("")), old, new)
            })
        })
    }

    /// A field that has become required is safe, since a state without it isn't read at all.
    fn changes_while_unused(&self, old: &Field, new: &Field) -> bool {
        // Serde reads a missing option as `None` also through a newtype.
        let is_option = matches!(written(self.later, &new.format), Format::Option(_));
        let is = new.added.as_deref().or(is_option.then_some(NONE));
        let Some((was, is)) = old.added.as_deref().zip(is) else { return false };
        // An integer that was widened to 128 bits has other bytes.
        let is_same_integer = codec::read::<i128>(was).is_ok_and(|was| codec::read(is) == Ok(was));
        !is_same_integer && !is_same_value(Some(was), Some(is))
    }
}

/// The name of a struct or a variant, and its fields.
type Fields<'a> = (&'a Format, &'a [Field]);

fn member(path: &str, name: &str) -> String {
    format!("{path}{}{name}", if path.is_empty() { "" } else { "." })
}

/// The values of what is written as a map, each with its key if that is fixed.
fn members(format: &Format) -> Vec<(Option<&str>, &Format)> {
    match format {
        Format::Struct(fields) => fields.iter().map(|it| (Some(&*it.name), &it.format)).collect(),
        Format::Enum(variants) => variants
            .iter()
            .map(|it| (Some(&*it.name), it.format.as_ref().unwrap_or(&Format::Unit)))
            .collect(),
        Format::Map(_, value) => vec![(None, value)],
        _ => Vec::new(),
    }
}

/// Looks through names and restrictions, neither of which is in the bytes.
pub(crate) fn written<'a>(shape: &'a Shape, format: &'a Format) -> &'a Format {
    match shape.resolve(format) {
        Format::Restricted(_, wider) => written(shape, wider),
        plain => plain,
    }
}

/// The name of an added field anywhere within a format.
fn added_field<'a>(
    shape: &'a Shape,
    format: &'a Format,
    met: &mut HashSet<*const Format>,
) -> Option<&'a str> {
    let format = Some(written(shape, format)).filter(|it| met.insert(ptr::from_ref(*it)))?;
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
