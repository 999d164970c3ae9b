//! Splits a file of JSON into its records, however a tool has written it.

use std::io::{self, BufRead};

type Records<'a> = Box<dyn Iterator<Item = io::Result<Vec<u8>>> + 'a>;

/// The lines of JSON Lines, or else the elements of an array, or values that are indented over several lines. A bad
/// record spoils no other, as long as its end can be told. It also returns whether the records are lines.
pub(crate) fn records<'a>(mut text: impl BufRead + 'a) -> io::Result<(Records<'a>, bool)> {
    if !matches!(text.fill_buf()?.trim_ascii_start(), [b'[', ..] | [b'{', b'\n' | b'\r', ..]) {
        return Ok((Box::new(text.split(b'\n')), true));
    }
    let mut values = Values { text, is_in_array: false, line: 1, column: 0 };
    Ok((Box::new(std::iter::from_fn(move || values.next().transpose())), false))
}

/// Finds the ends of values by their brackets alone, since a parser can't go on after a mistake.
struct Values<R> {
    text: R,
    is_in_array: bool,
    /// Those of the next byte.
    line: usize,
    column: usize,
}

#[derive(Clone, Copy)]
enum Within {
    Brackets,
    Text,
    Escape,
}

impl<R: BufRead> Values<R> {
    fn peek(&mut self) -> io::Result<Option<u8>> {
        Ok(self.text.fill_buf()?.first().copied())
    }

    fn pass(&mut self, byte: u8) {
        self.text.consume(1);
        self.line += usize::from(byte == b'\n');
        self.column = if byte == b'\n' { 0 } else { self.column + 1 };
    }

    fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        while let Some(byte) = self.peek()? {
            match (byte, self.is_in_array) {
                (b'[', false) | (b']', true) => self.is_in_array = !self.is_in_array,
                (b' ' | b'\t' | b'\r' | b'\n' | b',', _) => {}
                _ => return self.value().map(Some),
            }
            self.pass(byte);
        }
        if !std::mem::take(&mut self.is_in_array) {
            return Ok(None);
        }
        let why = "the array is cut short, or the record before lacks a bracket and has swallowed the rest";
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, why))
    }

    /// A value without an end takes others with it, so its error names all that was passed over.
    fn value(&mut self) -> io::Result<Vec<u8>> {
        let (first, column) = (self.line, self.column);
        if let Some(value) = self.read_to_its_end()? {
            return Ok(value);
        }
        self.skip_to(column)?;
        let rest = match self.peek()? {
            Some(_) => format!("line {}", self.line - 1),
            None => "its end".into(),
        };
        self.is_in_array &= self.peek()?.is_some();
        let why = format!(
            "it lacks a quote or a bracket, so no record was taken from line {first} of the file to {rest}"
        );
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, why))
    }

    fn read_to_its_end(&mut self) -> io::Result<Option<Vec<u8>>> {
        let (mut value, mut depth, mut within) = (Vec::new(), 0, Within::Brackets);
        while let Some(byte) = self.peek()? {
            within = match (within, byte) {
                (Within::Text | Within::Escape, b'\n') => break,
                (Within::Text, b'\\') => Within::Escape,
                (Within::Text, b'"') => Within::Brackets,
                (Within::Text | Within::Escape, _) | (Within::Brackets, b'"') => Within::Text,
                (Within::Brackets, b',' | b']' | b'\n') if depth == 0 && !value.is_empty() => {
                    return Ok(Some(value));
                }
                (Within::Brackets, _) => Within::Brackets,
            };
            self.pass(byte);
            value.push(byte);
            match (within, byte) {
                (Within::Brackets, b'{' | b'[') => depth += 1,
                (Within::Brackets, b'}' | b']') if depth <= 1 => return Ok(Some(value)),
                (Within::Brackets, b'}' | b']') => depth -= 1,
                _ => {}
            }
        }
        Ok(None)
    }

    /// After a lost quote, brackets mean nothing. The next record begins a line, in the column of the last.
    fn skip_to(&mut self, column: usize) -> io::Result<()> {
        let mut begins_line = false;
        while let Some(byte) = self.peek()? {
            let is_end = byte == b']' && self.column == 0;
            if is_end || begins_line && byte == b'{' && self.column == column {
                break;
            }
            begins_line = byte == b'\n' || begins_line && byte.is_ascii_whitespace();
            self.pass(byte);
        }
        Ok(())
    }
}

#[test]
fn a_bad_element_spoils_no_other() {
    let sound = |text: &str| {
        let all = records(text.as_bytes()).unwrap().0.map(Result::unwrap_or_default);
        Vec::from_iter(all.map(|it| {
            serde_json::from_slice::<serde_json::Value>(&it).is_ok_and(|it| it["a"] == 1)
        }))
    };
    for text in [
        r#"[{"a": 1}, {"a": NaN, "b": "\"}"}, {"a": 1}]"#,
        r#"[{"a": 1}, None, {"a": 1}]"#,
        "[\n{\"a\": 1},\n{\"a: 1, \"b\": {}},\n{\"a\": 1}\n]\n",
        "[\n {\"a\": 1},\n {\n  \"a: [\n   {\"a\": 1}\n  ]\n },\n {\"a\": 1}\n]\n",
    ] {
        assert_eq!(sound(text), [true, false, true], "{text}");
    }
}

#[test]
fn records_that_a_bad_one_takes_with_it_are_named_by_their_lines() {
    let errors = |text: &str| {
        let all = records(text.as_bytes()).unwrap().0.filter_map(Result::err);
        String::from_iter(all.map(|it| it.to_string()))
    };
    let lost_bracket = errors("{\n \"a\": 1\n}\n{\n \"a\": 2\n{\n \"a\": 3\n}\n");
    assert!(lost_bracket.ends_with("from line 4 of the file to its end"), "{lost_bracket}");
    let lost_quote = errors("[{\n \"a\": 1\n}, {\n \"a: 2\n}, {\n \"a\": 3\n}\n]\n");
    assert!(lost_quote.ends_with("from line 3 of the file to line 7"), "{lost_quote}");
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
