//! Splits a file of JSON into its records, however a tool has written it.

use std::io::{self, BufRead};

use serde::Deserialize;
use serde_json::value::RawValue;

type Records<'a> = Box<dyn Iterator<Item = io::Result<Vec<u8>>> + 'a>;

/// The lines of JSON Lines, of which a bad one spoils no other. Or else the elements of an array, or values that
/// are indented over several lines. It also returns whether the records are lines.
pub(crate) fn records<'a>(mut text: impl BufRead + 'a) -> io::Result<(Records<'a>, bool)> {
    if !matches!(text.fill_buf()?.trim_ascii_start(), [b'[', ..] | [b'{', b'\n' | b'\r', ..]) {
        return Ok((Box::new(text.split(b'\n')), true));
    }
    let mut is_in_array = false;
    let values = std::iter::from_fn(move || next_value(&mut text, &mut is_in_array).transpose());
    Ok((Box::new(values), false))
}

fn next_value(text: &mut impl BufRead, is_in_array: &mut bool) -> io::Result<Option<Vec<u8>>> {
    loop {
        match (text.fill_buf()?.first(), *is_in_array) {
            (None, false) => return Ok(None),
            (None, true) => return Err(io::Error::other("the array is cut short")),
            (Some(b'['), false) | (Some(b']'), true) => *is_in_array = !*is_in_array,
            (Some(b' ' | b'\t' | b'\r' | b'\n' | b','), _) => {}
            _ => break,
        }
        text.consume(1);
    }
    let value = Box::<RawValue>::deserialize(&mut serde_json::Deserializer::from_reader(text))?;
    Ok(Some(value.get().into()))
}

#[test]
fn an_array_and_indented_values_have_the_records_that_lines_have() {
    let read = |text: &str| {
        let all: io::Result<Vec<_>> = records(text.as_bytes())?.0.collect();
        let parse = |it: &Vec<u8>| serde_json::from_slice::<serde_json::Value>(it).unwrap();
        io::Result::Ok(Vec::from_iter(all?.iter().map(parse)))
    };
    let lines = read("{\"a\": [1]}\n{\"b\": \"]\"}\n").unwrap();
    for text in [
        r#"[{"a": [1]},{"b": "]"}]"#,
        "\r\n[\r\n  {\r\n    \"a\": [1]\r\n  },\r\n  {\"b\": \"]\"}\r\n]\r\n",
        "{\n  \"a\": [\n1]\n}\n{\n  \"b\": \"]\"\n}\n",
    ] {
        assert_eq!(read(text).unwrap(), lines, "{text}");
    }
    assert!(read("[]").unwrap().is_empty());
    assert!(read(r#"[{"a": 1},"#).is_err() && read(r#"[{"a": 1}, {"b"#).is_err());
}
