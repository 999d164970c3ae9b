//! What the default migration would misread in one stored state.
//!
//! No new build may make the changes that [`versions`](crate::versions) lists, but a cluster may have admitted one under
//! milder rules. Its states still load, but for those that have a value which would change.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use decant_data::codec::MAX_LEVELS;
use decant_data::item::{self, Item};

use crate::versions::{misread_fields, written};
use crate::{Format, History, Part, Schema, Shape};

/// The earlier versions of a build's states that it might misread, each with its last shape and the build's own.
///
/// They are known once a cluster has admitted the build. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct RiskyStates(Arc<OnceLock<BTreeMap<Part, [Shape; 2]>>>);

impl RiskyStates {
    /// Finds them in the history of the cluster that has admitted the build.
    pub fn learn(&self, history: &History, schema: &Schema) {
        let pairs = schema.parts().flat_map(|(part, own)| {
            let risky = history.before(part).filter(|it| !misread_fields(it.1, own).is_empty());
            risky.map(|(part, earlier)| (part.clone(), [earlier.clone(), own.clone()]))
        });
        self.0.get_or_init(|| pairs.collect());
    }

    /// Fails if a value among the `fields` of a state of this `version` would be read as another.
    pub fn check(&self, kind: &str, version: u32, mut fields: &[u8]) -> Result<(), String> {
        let part = Part::State { kind: kind.into(), version };
        let Some([earlier, own]) = self.0.get().and_then(|it| it.get(&part)) else { return Ok(()) };
        Walk { earlier, own }.value([Some(&earlier.root), Some(&own.root)], &mut fields, MAX_LEVELS)
    }
}

struct Walk<'a> {
    earlier: &'a Shape,
    own: &'a Shape,
}

/// The way from a list or a map to one of its parts.
#[derive(Clone, Copy)]
enum Step<'a> {
    Element(u32),
    Key,
    /// A value, with its key if that is a text.
    Member(Option<&'a [u8]>),
}

impl<'a> Walk<'a> {
    /// Takes a value off `rest`. What no build could read is left to the reader.
    fn value(
        &self,
        formats: [Option<&'a Format>; 2],
        rest: &mut &[u8],
        levels: usize,
    ) -> Result<(), String> {
        let ([Some(old), Some(new)], Some(levels)) = (formats, levels.checked_sub(1)) else {
            item::take_value(rest);
            return Ok(());
        };
        let (old, new) = (contents(self.earlier, old), contents(self.own, new));
        let at = |step| [part_of(old, step), part_of(new, step)];
        match item::take(rest) {
            Some(Item::Bytes(bytes)) if changes_meaning(old, new, bytes) => {
                Err(format!("a value was {old}, and would be another as {new}"))
            }
            Some(Item::List(count)) => {
                (0..count).try_for_each(|it| self.value(at(Step::Element(it)), rest, levels))
            }
            Some(Item::Map(count)) => {
                let mut unused = Vec::from_iter(lost_if_unused(old, new));
                for _ in 0..count {
                    let name = match item::take(&mut { *rest }) {
                        Some(Item::Text(name)) => Some(name),
                        _ => None,
                    };
                    unused.retain(|it| Some(it.as_bytes()) != name);
                    self.value(at(Step::Key), rest, levels)?;
                    self.value(at(Step::Member(name)), rest, levels)?;
                }
                match unused.first() {
                    Some(name) => {
                        Err(format!("as {new}, a value would lack its added field `{name}`"))
                    }
                    None => Ok(()),
                }
            }
            _ => Ok(()),
        }
    }
}

/// Looks through options too. One may contain only itself.
fn contents<'a>(shape: &'a Shape, format: &'a Format) -> &'a Format {
    let inner = |it: &&'a Format| match it {
        Format::Option(inner) => Some(written(shape, inner)),
        _ => None,
    };
    let all = std::iter::successors(Some(written(shape, format)), inner);
    all.take(u8::MAX.into()).last().unwrap_or(format)
}

fn part_of<'a>(format: &'a Format, step: Step) -> Option<&'a Format> {
    match (format, step) {
        (Format::Opaque, _) => Some(format),
        (Format::List(of) | Format::Set(of), Step::Element(_))
        | (Format::Map(of, _), Step::Key)
        | (Format::Map(_, of), Step::Member(_)) => Some(of),
        (Format::Tuple(parts), Step::Element(place)) => parts.get(place as usize),
        (Format::Struct(fields), Step::Member(Some(name))) => {
            fields.iter().find(|it| it.name.as_bytes() == name).map(|it| &it.format)
        }
        (Format::Enum(variants), Step::Member(Some(name))) => {
            variants.iter().find(|it| it.name.as_bytes() == name)?.format.as_ref()
        }
        _ => None,
    }
}

/// An integer of 128 bits is stored as bare bytes, the highest first.
fn changes_meaning(old: &Format, new: &Format, bytes: &[u8]) -> bool {
    use Format::*;
    match (old, new) {
        (Signed(128), Unsigned(128)) | (Unsigned(128), Signed(128)) => bytes.first() >= Some(&0x80),
        (Signed(128) | Unsigned(128), Bytes | String | List(_) | Set(_) | Tuple(_))
        | (Bytes, Signed(128) | Unsigned(128)) => true,
        _ => false,
    }
}

/// The added fields of a struct that has become something with a place for each of them, but no value for one that isn't stored.
fn lost_if_unused<'a>(old: &'a Format, new: &Format) -> impl Iterator<Item = &'a str> {
    let fields = match (old, new) {
        (Format::Struct(fields), Format::Map(..) | Format::Opaque) => &fields[..],
        _ => &[],
    };
    fields.iter().filter(|it| it.added.is_some()).map(|it| &*it.name)
}
