//! Applies patches to a value's MessagePack, without the value's type.
//!
//! The value is read once, from start to end. At each container that patches reach into, their steps are first sorted out by
//! the part that they change. Then each part is copied as it is, or folded with the steps that are its own.

use std::collections::HashMap;

use crate::codec::cut_short;
use crate::item::{self, Item};
use crate::patch::{self, Deferred, Element, Patch, Sort, span};
use crate::{Error, List, Result};

/// The MessagePack of `value` after these patches, in time and memory that are linear in both.
///
/// Keys that are new to a map or a set come after the others, so the bytes may differ from those that its type would write.
pub fn fold<'a>(
    mut value: &'a [u8],
    patches: impl IntoIterator<Item = &'a [u8]>,
) -> Result<Vec<u8>> {
    let (mut changes, mut most_bytes) = (Changes::default(), value.len());
    for bytes in patches {
        patch::read(bytes, |patch| changes.add(patch))?;
        most_bytes += bytes.len();
    }
    let mut out = Vec::with_capacity(most_bytes);
    changes.write(&mut value, &mut out)?;
    if !value.is_empty() {
        return Err(Error::new("more bytes follow the value"));
    }
    out.shrink_to_fit();
    Ok(out)
}

/// What the patches do to one value: the last of them that replaces it, and the edits after that.
#[derive(Default)]
struct Changes<'a> {
    replacement: Option<&'a [u8]>,
    edits: Vec<Deferred<'a>>,
}

impl<'a> Changes<'a> {
    fn add(&mut self, patch: Patch<'_, 'a>) -> Result {
        match patch {
            Patch::Set(value) => {
                self.replacement = Some(value.bytes());
                self.edits.clear();
            }
            Patch::Edit(edit) => self.edits.push(edit.defer()?),
        }
        Ok(())
    }

    /// Takes one value from `base`, and writes what becomes of it.
    fn write(self, base: &mut &'a [u8], out: &mut Vec<u8>) -> Result {
        if self.replacement.is_none() {
            return write_edited(&self.edits, base, out);
        }
        take_value(base)?;
        self.write_new(out)
    }

    /// Writes a value that the base doesn't have.
    fn write_new(self, out: &mut Vec<u8>) -> Result {
        write_edited(&self.edits, &mut self.replacement.ok_or_else(Error::wrong_base)?, out)
    }
}

fn write_edited<'a>(edits: &[Deferred<'a>], base: &mut &'a [u8], out: &mut Vec<u8>) -> Result {
    let Some(first) = edits.first() else { return copy_value(base, out) };
    match (first.sort(), item::take(base).ok_or_else(cut_short)?) {
        // A unit struct is an empty list, and a release may add fields to it.
        (Sort::Members, Item::Map(count) | Item::List(count @ 0)) => {
            write_members(edits, count, base, out)
        }
        (Sort::Keys, Item::List(count)) => write_keys(edits, count, base, out),
        (Sort::Elements, Item::List(count)) => write_elements(edits, count, base, out),
        (Sort::Bytes, Item::Bytes(bytes)) => write_bytes(edits, bytes, out),
        _ => Err(Error::wrong_base()),
    }
}

/// What the patches do to one key of a map or a struct.
struct Member<'a> {
    /// The first step edits or removes it, so the base must have it.
    must_exist: bool,
    /// `None` while it is removed.
    changes: Option<Changes<'a>>,
}

fn write_members<'a>(
    edits: &[Deferred<'a>],
    count: u32,
    base: &mut &'a [u8],
    out: &mut Vec<u8>,
) -> Result {
    let mut members = HashMap::new();
    for edit in edits {
        edit.read(|edit| {
            edit.members(|key, patch| {
                let must_exist = !matches!(patch, Some(Patch::Set(_)));
                let untouched = Member { must_exist, changes: Some(Changes::default()) };
                let changes = &mut members.entry(key.bytes()).or_insert(untouched).changes;
                ensure_fit(changes.is_some() || !must_exist)?;
                match patch {
                    Some(patch) => changes.get_or_insert_default().add(patch)?,
                    None => *changes = None,
                }
                Ok(())
            })
        })?;
    }
    with_head(rmp::encode::write_map_len, count as usize, out, |len, out| {
        for _ in 0..count {
            let key = take_value(base)?;
            match members.remove(key).map_or(Some(Changes::default()), |member| member.changes) {
                Some(changes) => {
                    out.extend_from_slice(key);
                    changes.write(base, out)?;
                }
                None => {
                    take_value(base)?;
                    *len -= 1;
                }
            }
        }
        for (key, member) in sorted(members) {
            ensure_fit(!member.must_exist)?;
            if let Some(changes) = member.changes {
                out.extend_from_slice(key);
                changes.write_new(out)?;
                *len += 1;
            }
        }
        Ok(())
    })
}

fn write_keys<'a>(
    edits: &[Deferred<'a>],
    count: u32,
    base: &mut &'a [u8],
    out: &mut Vec<u8>,
) -> Result {
    // For each key that a patch names, whether the set has it before all patches, and after.
    let mut keys = HashMap::new();
    for edit in edits {
        edit.read(|edit| {
            edit.keys(|key, is_inserted| {
                let (_, is_there) = keys.entry(key.bytes()).or_insert((!is_inserted, !is_inserted));
                ensure_fit(std::mem::replace(is_there, is_inserted) != is_inserted)
            })
        })?;
    }
    with_head(rmp::encode::write_array_len, count as usize, out, |len, out| {
        for _ in 0..count {
            let key = take_value(base)?;
            let (was_there, is_there) = keys.remove(key).unwrap_or((true, true));
            ensure_fit(was_there)?;
            if is_there { out.extend_from_slice(key) } else { *len -= 1 }
        }
        for (key, (was_there, is_there)) in sorted(keys) {
            ensure_fit(!was_there)?;
            if is_there {
                out.extend_from_slice(key);
                *len += 1;
            }
        }
        Ok(())
    })
}

fn write_elements<'a>(
    edits: &[Deferred<'a>],
    count: u32,
    base: &mut &'a [u8],
    out: &mut Vec<u8>,
) -> Result {
    if count as usize > base.len() {
        return Err(cut_short());
    }
    // The steps are played on a list of numbers. The base's elements have the first `count`, and spliced ones the next.
    let mut order: List<u32> = (0..count).collect();
    let (mut spliced, mut changes) = (Vec::new(), HashMap::<u32, Changes>::new());
    for edit in edits {
        edit.read(|edit| {
            edit.elements(|element| match element {
                Element::Edit { at, patch } => changes
                    .entry(*order.get(at).ok_or_else(Error::wrong_base)?)
                    .or_default()
                    .add(patch),
                Element::Splice { at, removed, new } => {
                    let first = length(count as usize + spliced.len())?;
                    spliced.extend(new.map(patch::Value::bytes));
                    order.splice(
                        span(at, removed, order.len())?,
                        first..length(count as usize + spliced.len())?,
                    );
                    Ok(())
                }
            })
        })?;
    }
    rmp::encode::write_array_len(out, length(order.len())?).map_err(Error::new)?;
    // No step reorders, so the base's elements come in their old order.
    let mut unread = 0;
    for number in order {
        let changes = changes.remove(&number).unwrap_or_default();
        if let Some(index) = number.checked_sub(count) {
            changes.write(&mut spliced[index as usize], out)?;
        } else {
            skip_values(number - unread, base)?;
            unread = number + 1;
            changes.write(base, out)?;
        }
    }
    skip_values(count - unread, base)
}

fn write_bytes(edits: &[Deferred], base: &[u8], out: &mut Vec<u8>) -> Result {
    with_head(rmp::encode::write_bin_len, base.len(), out, |len, out| {
        let start = out.len();
        out.extend_from_slice(base);
        edits.iter().try_for_each(|edit| {
            edit.read(|edit| {
                edit.bytes(|at, removed, new| {
                    let range = span(at, removed, *len)?;
                    out.splice(start + range.start..start + range.end, new.iter().copied());
                    *len = out.len() - start;
                    Ok(())
                })
            })
        })
    })
}

/// Writes a container whose `body` may change its length. The body moves only if the head then takes another number of bytes.
fn with_head<E: std::fmt::Display>(
    head: fn(&mut Vec<u8>, u32) -> Result<rmp::Marker, E>,
    old_len: usize,
    out: &mut Vec<u8>,
    body: impl FnOnce(&mut usize, &mut Vec<u8>) -> Result,
) -> Result {
    let (start, mut len) = (out.len(), old_len);
    head(out, length(len)?).map_err(Error::new)?;
    let end = out.len();
    body(&mut len, out)?;
    if len != old_len {
        let mut new_head = Vec::new();
        head(&mut new_head, length(len)?).map_err(Error::new)?;
        out.splice(start..end, new_head);
    }
    Ok(())
}

/// In the order of their keys' bytes, so that a fold always gives the same bytes.
fn sorted<T>(entries: HashMap<&[u8], T>) -> Vec<(&[u8], T)> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable_by_key(|entry| entry.0);
    entries
}

fn ensure_fit(fits: bool) -> Result {
    if fits { Ok(()) } else { Err(Error::wrong_base()) }
}

fn length(len: usize) -> Result<u32> {
    len.try_into().map_err(|_| Error::new("it is too long for MessagePack"))
}

#[inline]
fn take_value<'a>(base: &mut &'a [u8]) -> Result<&'a [u8]> {
    item::take_value(base).ok_or_else(cut_short)
}

fn copy_value(base: &mut &[u8], out: &mut Vec<u8>) -> Result {
    take_value(base).map(|value| out.extend_from_slice(value))
}

fn skip_values(count: u32, base: &mut &[u8]) -> Result {
    (0..count).try_for_each(|_| take_value(base).map(drop))
}
