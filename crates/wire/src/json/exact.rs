//! Any MessagePack as JSON that gives the same value back, for exports.
//!
//! It is what a JSON client gets, with three more tags: `{"$bytes": BASE64}`, `{"$ext": BASE64}`,
//! and `{"$map": [[KEY, VALUE], …]}` for a map whose keys are not all texts. A NaN with a sign or a payload has its bits: `{"$float": "0xffc00000"}`.

use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER_PERMISSIVE};
use decant_data::codec::MAX_LEVELS;
use rmp::Marker;

use super::pack::{Dialect, pack_in};
use super::tagged::{BYTES, EXTENSION, FLOAT, FLOATS, MAP, SOME};
use crate::DecodeError;
use crate::item::{self, Item};

/// A list or a map that is being written.
struct Open {
    /// How many keys and values it has, and how many of those have begun.
    items: u64,
    begun: u64,
    style: Style,
}

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Array,
    Object,
    Pairs,
}

/// Writes one whole value. Returns nothing if the bytes are no MessagePack.
pub fn write(mut bytes: &[u8]) -> Option<String> {
    let (mut out, mut open) = (Vec::with_capacity(bytes.len() * 2), Vec::<Open>::new());
    loop {
        let mut is_only_key = false;
        if let Some(Open { items, begun, style }) = open.last_mut() {
            out.extend_from_slice(match (*style, *begun, *begun % 2) {
                (_, 0, _) => b"",
                (Style::Object, _, 1) => b":",
                (Style::Pairs, _, 0) => b"],[",
                _ => b",",
            });
            is_only_key = (*style, *items, *begun) == (Style::Object, 2, 0);
            *begun += 1;
        }
        match item::take(&mut bytes)? {
            Item::List(count) => {
                out.push(b'[');
                open.push(Open { items: count.into(), begun: 0, style: Style::Array });
            }
            Item::Map(count) => {
                let style =
                    if has_only_texts(bytes, count)? { Style::Object } else { Style::Pairs };
                out.extend(
                    if style == Style::Pairs { format!("{{\"{MAP}\":[[") } else { "{".into() }
                        .bytes(),
                );
                open.push(Open { items: 2 * u64::from(count), begun: 0, style });
            }
            Item::Text(key @ [b'$', ..]) if is_only_key => {
                write_scalar(&mut out, Item::Text(&[b"$", key].concat()))?
            }
            scalar => write_scalar(&mut out, scalar)?,
        }
        while let Some(ended) = open.pop_if(|it| it.begun == it.items) {
            out.extend_from_slice(match ended.style {
                Style::Array => b"]",
                Style::Object => b"}",
                Style::Pairs => b"]]}",
            });
        }
        if open.is_empty() {
            return String::from_utf8(out).ok().filter(|_| bytes.is_empty());
        }
    }
}

fn has_only_texts(mut entries: &[u8], count: u32) -> Option<bool> {
    for left in (0..count).rev() {
        if !matches!(item::take(&mut entries)?, Item::Text(_)) {
            return Some(false);
        } else if left > 0 {
            item::take_value(&mut entries)?;
        }
    }
    Some(true)
}

fn write_scalar(out: &mut Vec<u8>, scalar: Item) -> Option<()> {
    let mut tagged = |tag: &str, text: &str| out.extend(format!(r#"{{"{tag}":"{text}"}}"#).bytes());
    match scalar {
        Item::Nil => out.extend(b"null"),
        Item::SomeNil(somes) => {
            let (opening, somes) = (format!("{{\"{SOME}\":"), somes.into());
            out.extend([&opening.repeat(somes), "null", &"}".repeat(somes)].concat().bytes());
        }
        Item::Bool(flag) => serde_json::to_writer(out, &flag).ok()?,
        Item::Unsigned(number) => serde_json::to_writer(out, &number).ok()?,
        Item::Signed(number) => serde_json::to_writer(out, &number).ok()?,
        Item::F32(number) if number.is_nan() && number.to_bits() != f32::NAN.to_bits() => {
            tagged(FLOAT, &format!("{:#x}", number.to_bits()))
        }
        Item::F64(number) if number.is_nan() && number.to_bits() != f64::NAN.to_bits() => {
            tagged(FLOAT, &format!("{:#x}", number.to_bits()))
        }
        Item::F32(number) => write_scalar(out, Item::F64(number.into()))?,
        Item::F64(number) => {
            match FLOATS.iter().find(|it| it.1 == number || it.1.is_nan() && number.is_nan()) {
                Some((name, _)) => tagged(FLOAT, name),
                None => serde_json::to_writer(out, &number).ok()?,
            }
        }
        Item::Text(text) => serde_json::to_writer(out, str::from_utf8(text).ok()?).ok()?,
        Item::Bytes(bytes) => tagged(BYTES, &BASE64.encode(bytes)),
        Item::Extension(bytes) => tagged(EXTENSION, &BASE64.encode(bytes)),
        Item::List(_) | Item::Map(_) | Item::Reserved => return None,
    }
    Some(())
}

/// Reads what [`write()`] wrote. It takes a thread with [`STACK_BYTES`](crate::typed::STACK_BYTES).
pub fn read(text: &str) -> Result<Bytes, DecodeError> {
    let mut reader = serde_json::Deserializer::from_str(text);
    reader.disable_recursion_limit();
    // A map takes three levels as pairs, and each `Some` around a nil takes one.
    let dialect = Dialect { most_levels: 3 * MAX_LEVELS + usize::from(u8::MAX), is_exact: true };
    let value = pack_in(dialect, &mut reader)?;
    reader.end().map(|()| value).map_err(super::bad_json)
}

/// The value that an object stands for whose only key is this tag, unless it is a tag of every dialect.
pub(super) fn untag(tag: &[u8], mut value: &[u8]) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    match (str::from_utf8(tag).ok()?, item::take(&mut value)?) {
        (BYTES, Item::Text(text)) => {
            rmp::encode::write_bin(&mut out, &BASE64.decode(text).ok()?).ok()?
        }
        (FLOAT, Item::Text([b'0', b'x', digits @ ..])) => {
            let marker = match digits.len() {
                8 => Marker::F32,
                16 => Marker::F64,
                _ => return None,
            };
            out = [vec![marker.to_u8()], HEXLOWER_PERMISSIVE.decode(digits).ok()?].concat();
        }
        (EXTENSION, Item::Text(text)) => {
            out = BASE64.decode(text).ok()?;
            matches!(item::take(&mut &out[..])?, Item::Extension(it) if it == out).then_some(())?;
        }
        (MAP, Item::List(count)) => {
            rmp::encode::write_map_len(&mut out, count).ok()?;
            for _ in 0..count {
                matches!(item::take(&mut value)?, Item::List(2)).then_some(())?;
                out.extend_from_slice(item::take_value(&mut value)?);
                out.extend_from_slice(item::take_value(&mut value)?);
            }
        }
        _ => return None,
    }
    Some(out)
}

#[cfg(test)]
mod tests {
    use rmpv::Value;

    use super::*;

    fn draw(random: &mut fastrand::Rng, levels: u32) -> Value {
        let texts =
            ["", "a", "$", "$map", "$$bytes", "$float", "$some", "NaN", "\"\\\n\u{1f600}", "1"];
        match random.u32(..if levels > 0 { 12 } else { 8 }) {
            0 => Value::Nil,
            1 => random.u64(..).into(),
            2 => random.i64(..0).into(),
            3 => random.choice([0.1, -0.0, 1.0, 1e300, f64::INFINITY, f64::NAN]).unwrap().into(),
            4 => Value::Binary(vec![random.u8(..); random.usize(..4)]),
            5 => Value::Ext(random.choice([item::SOME_NIL, 3]).unwrap(), vec![random.u8(1..4)]),
            6 | 7 => random.choice(texts).unwrap().into(),
            8 => (0..random.u32(..3)).map(|_| draw(random, levels - 1)).collect(),
            9 => Value::Map(vec![(random.choice(texts).unwrap().into(), draw(random, levels - 1))]),
            _ => Value::Map(Vec::from_iter(
                (0..random.u32(..3)).map(|_| (draw(random, levels - 1), draw(random, levels - 1))),
            )),
        }
    }

    #[test]
    fn every_value_comes_back_byte_for_byte() {
        let random = &mut fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut bytes = Vec::new();
            rmpv::encode::write_value(&mut bytes, &draw(random, 4)).unwrap();
            let json = write(&bytes).unwrap();
            assert_eq!(read(&json).unwrap(), bytes, "{json}");
            assert_eq!(write(&bytes[..bytes.len() - 1]), None);
        }
    }

    #[test]
    fn a_nan_keeps_its_bits() {
        let nans = (
            -f64::NAN,
            f64::from_bits(0x7ff0_0000_0000_0001),
            -f32::NAN,
            f32::from_bits(0x7f80_0001),
        );
        let bytes = crate::typed::encode(&nans).unwrap();
        assert_eq!(read(&write(&bytes).unwrap()).unwrap(), bytes);
    }

    #[test]
    fn a_tag_with_a_wrong_value_is_an_error() {
        for text in
            [r#"{"$bytes": "?"}"#, r#"{"$map": [[1]]}"#, r#"{"$typo": 1}"#, r#"{"$ext": "AQ=="}"#]
        {
            assert!(read(text).unwrap_err().to_string().contains('$'), "{text}");
        }
    }
}
