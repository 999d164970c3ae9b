//! Keeps the stored bytes of whatever an update of an [`Opaque`](crate::Opaque) has left as it was.
//!
//! A build may read a part as less than it is, as with `#[serde(other)]` or an `f32` for an `f64`. Writing that back would change it for good.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rmp::encode::{write_array_len, write_map_len};

use crate::item::{self, Item};

/// Appends `after`, with the parts of `stored` where it equals `before`. That is `stored` as this build writes it.
///
/// A map's members are paired by their keys. A list's elements have no names, so they are paired only if it has just grown at its end.
pub(crate) fn keep(out: &mut Vec<u8>, stored: &[u8], [before, after]: [&[u8]; 2]) -> Option<()> {
    let [mut old, mut was, mut is] = [stored, before, after];
    match (item::take(&mut old)?, item::take(&mut was)?, item::take(&mut is)?) {
        _ if before == after => out.extend(stored),
        (Item::Map(_), Item::Map(_), Item::Map(count)) => {
            let [old, was] = [old, was].map(|it| HashMap::<_, _>::from_iter(entries(it)));
            write_map_len(out, count).ok()?;
            for (key, is) in entries(is) {
                out.extend(key);
                match old.get(key).zip(was.get(key)) {
                    Some((old, was)) => keep(out, old, [was, is])?,
                    None => out.extend(is),
                }
            }
        }
        (Item::List(had), Item::List(seen), Item::List(count))
            if had == seen && is.starts_with(was) =>
        {
            write_array_len(out, count).ok()?;
            out.extend(old.iter().chain(&is[was.len()..]));
        }
        _ => out.extend(after),
    }
    Some(())
}

fn entries(mut rest: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || item::take_value(&mut rest).zip(item::take_value(&mut rest)))
}

/// Whether two values have the same parts. A hashed collection may have changed their order.
pub(crate) fn are_alike(mut one: &[u8], mut other: &[u8]) -> bool {
    one == other || take_digest(&mut one) == take_digest(&mut other)
}

fn take_digest(rest: &mut &[u8]) -> u64 {
    let (hasher, start) = (BuildHasherDefault::<DefaultHasher>::new(), *rest);
    let item = item::take(rest);
    let head = &start[..start.len() - rest.len()];
    let parts = match item {
        Some(Item::List(count)) => (0..count).map(|_| take_digest(rest)).fold(0, u64::wrapping_add),
        Some(Item::Map(count)) => (0..count)
            .map(|_| hasher.hash_one((take_digest(rest), take_digest(rest))))
            .fold(0, u64::wrapping_add),
        _ => 0,
    };
    hasher.hash_one((head, parts))
}
