//! How long a body is as JSON, without making that.

use crate::item::{self, Item};

/// The longest that a float is written.
const FLOAT_BYTES: usize = "-2.2250738585072014e-308".len();

/// About how many bytes a MessagePack body takes in a JSON frame. That is seldom too few: only if a map's
/// keys are lists or maps, or if JSON can't show the body.
pub fn size_of_body(mut body: &[u8]) -> usize {
    // Each value is followed by a comma, a colon or a bracket.
    std::iter::from_fn(|| item::take(&mut body)).map(|item| size_of_item(item) + 1).sum()
}

fn size_of_item(item: Item) -> usize {
    let digits = |number: u64| number.checked_ilog10().unwrap_or(0) as usize + 1;
    match item {
        Item::Nil | Item::Bool(_) | Item::Reserved => "false".len(),
        Item::SomeNil(somes) => "null".len() + r#"{"$some":}"#.len() * usize::from(somes),
        Item::Unsigned(number) => digits(number),
        Item::Signed(number) => 1 + digits(number.unsigned_abs()),
        Item::F32(_) | Item::F64(_) => FLOAT_BYTES,
        Item::Text(text) => 2 + text.iter().copied().map(size_in_text).sum::<usize>(),
        Item::Bytes(bytes) => 2 + "255,".len() * bytes.len(),
        // The longest is a view's column of floats.
        Item::Extension(bytes) => 2 + (FLOAT_BYTES + 1) * bytes.len() / size_of::<f32>(),
        Item::List(count) => 1 + usize::from(count == 0),
        // A key that is a number gets quotes.
        Item::Map(count) => 2 + 2 * count as usize,
    }
}

fn size_in_text(byte: u8) -> usize {
    match byte {
        b'"' | b'\\' => 2,
        ..b' ' => "\\u0000".len(),
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use rmpv::Value;

    use super::*;
    use crate::json::unpack::unpack;

    #[test]
    fn a_body_is_no_longer_than_its_size_and_not_much_shorter() {
        let values = [
            Value::Nil,
            false.into(),
            7.into(),
            i64::MIN.into(),
            u64::MAX.into(),
            (-0.1_f32).into(),
            (-1e-300_f64 / 3.0).into(),
            "plain, and gr\u{fc}n".into(),
            "\u{1}\"\\".into(),
            Value::Binary(vec![255; 9]),
            Value::Array(Vec::new()),
            Value::Map(vec![(1.into(), 2.into()), ("key".into(), Value::Nil)]),
        ];
        for value in values {
            let mut body = Vec::new();
            rmpv::encode::write_value(&mut body, &Value::Array(vec![value.clone(); 100])).unwrap();
            let (real, size) = (unpack(&body).to_string().len(), size_of_body(&body));
            assert!((real..real * 3 / 2).contains(&size), "{value} takes {real}, and not {size}");
        }
    }
}
