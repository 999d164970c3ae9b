//! A hash of a message that is the same for equal values, in whatever order their maps and sets were written.

use decant_core::api::once;
use decant_data::item::{self, Item};
use decant_data::shape::{Format, Shape};

/// Without a shape, every list is taken for a set.
pub(super) fn digest(mut body: &[u8], shape: Option<&Shape>) -> Option<u64> {
    take(&mut body, shape, shape.map_or(&Format::Opaque, |it| &it.root))
}

fn take(body: &mut &[u8], shape: Option<&Shape>, format: &Format) -> Option<u64> {
    let (whole, format) = (*body, shape.map_or(format, |shape| written_as(shape, format)));
    let item = item::take(body)?;
    let head = &whole[..whole.len() - body.len()];
    // The order of the entries makes no difference, but that of the values in one does.
    let (entries, values_in_each) = match item {
        Item::List(count) if shape.is_none() || matches!(format, Format::Set(_)) => (count, 1),
        Item::List(count) => (count.min(1), count as usize),
        Item::Map(count) => (count, 2),
        _ => (0, 0),
    };
    let mut sum = 0_u64;
    for _ in 0..entries {
        let (mut entry, first) = (Vec::new(), item::take(&mut &**body));
        for place in 0..values_in_each {
            let format = part_of(format, place, first).unwrap_or(&Format::Opaque);
            entry.extend(take(body, shape, format)?.to_le_bytes());
        }
        sum = sum.wrapping_add(once::id_of(&[&entry]));
    }
    Some(once::id_of(&[head, &sum.to_le_bytes()]))
}

/// Looks through all that has no bytes of its own.
fn written_as<'a>(shape: &'a Shape, format: &'a Format) -> &'a Format {
    let inner = |format: &&'a Format| match shape.resolve(format) {
        Format::Option(inner) | Format::Restricted(_, inner) => Some(&**inner),
        _ => None,
    };
    // An option may contain itself.
    let chain = std::iter::successors(Some(format), inner).take(u8::MAX.into());
    shape.resolve(chain.last().unwrap_or(format))
}

/// The format of the value at this place of an entry, which begins with the item `first`.
fn part_of<'a>(format: &'a Format, place: usize, first: Option<Item>) -> Option<&'a Format> {
    let is_named = |name: &str| matches!(first, Some(Item::Text(it)) if it == name.as_bytes());
    match (format, place) {
        (Format::List(part) | Format::Set(part), _) => Some(part),
        (Format::Tuple(parts), _) => parts.get(place),
        (Format::Map(part, _), 0) | (Format::Map(_, part), _) => Some(part),
        (Format::Struct(all), 1) => all.iter().find(|it| is_named(&it.name)).map(|it| &it.format),
        (Format::Enum(all), 1) => all.iter().find(|it| is_named(&it.name))?.format.as_ref(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use decant_data::data;
    use decant_wire::json;

    use super::*;

    #[data]
    enum Gift {
        Chest { items: Vec<u8>, days: Option<std::collections::HashSet<(u8, u8)>> },
    }

    fn of(items: &str, days: &str, shape: Option<&Shape>) -> Option<u64> {
        let text = format!(r#"{{"Chest": {{"items": {items}, "days": {days}}}}}"#);
        digest(&json::decode_body(text.as_bytes()).unwrap(), shape)
    }

    #[test]
    fn only_a_set_has_no_order() {
        let shape = Some(&Shape::of::<Gift>());
        let first = of("[1, 2]", "[[1, 2], [3, 4]]", shape);
        assert_eq!(of("[1, 2]", "[[3, 4], [1, 2]]", shape), first);
        assert_ne!(of("[2, 1]", "[[1, 2], [3, 4]]", shape), first);
        assert_ne!(of("[1, 2]", "[[2, 1], [3, 4]]", shape), first);
    }

    /// So an order that a salvage loses across the upgrade is still known when it is repeated.
    #[test]
    fn a_message_in_which_nothing_has_an_order_keeps_the_digest_of_version_20() {
        assert_eq!(of("[1]", "[]", Some(&Shape::of::<Gift>())), of("[1]", "[]", None));
    }
}
