//! Results go to standard output, for people or as JSON. Progress goes to standard error.

use std::{
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use decant_core::time::WallTime;
use serde::Serialize;
use tabwriter::TabWriter;

#[derive(Clone, Copy)]
pub(crate) struct Output {
    pub(crate) json: bool,
}

impl Output {
    /// Prints the result. Tabs in the text line up as columns.
    pub(crate) fn result(self, value: &impl Serialize, text: impl FnOnce() -> String) {
        let text = if self.json { as_json(value) } else { text() };
        // A reader that has seen enough, such as `head`, is no failure.
        let _ = print(&text);
    }

    /// Prints a part of a long result, with a line for each row. Returns whether anyone still reads.
    pub(crate) fn rows<T: Serialize>(self, rows: &[T], text: impl Fn(&T) -> String) -> bool {
        let line = |row| match self.json {
            true => as_json(row),
            false => text(row),
        };
        rows.is_empty() || print(&rows.iter().map(line).collect::<Vec<_>>().join("\n")).is_ok()
    }
}

fn print(text: &str) -> io::Result<()> {
    let mut columns = TabWriter::new(io::stdout());
    writeln!(columns, "{}", printable(text)).and_then(|()| columns.flush())
}

/// Makes text safe to print. Players choose actors' names, and must not be able to send control
/// sequences to an operator's terminal.
pub(crate) fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n' && c != '\t', "\u{fffd}")
}

fn as_json(value: &impl Serialize) -> String {
    printable_json(&serde_json::to_string(value).expect("plain data"))
}

/// Makes JSON safe to print, and keeps its values. These characters can occur only within its texts.
pub(crate) fn printable_json(json: &str) -> String {
    let (mut printable, mut copied) = (String::with_capacity(json.len()), 0);
    for (at, control) in json.char_indices().filter(|(_, it)| ('\u{7f}'..='\u{9f}').contains(it)) {
        printable.extend([&json[copied..at], &format!("\\u{:04x}", control as u32)]);
        copied = at + control.len_utf8();
    }
    printable + &json[copied..]
}

/// Writes a line of progress, or an error, to standard error. It may quote a player.
macro_rules! note {
    ($($text:tt)*) => {
        eprintln!("{}", $crate::output::printable(&format!($($text)*)))
    };
}

/// Writes 1234567 as 1,234,567.
pub(crate) fn count(number: u64) -> String {
    indicatif::HumanCount(number).to_string()
}

/// Writes a time as 2027-01-04T21:10:46Z.
pub(crate) fn time(time: WallTime) -> String {
    /// The format ends with the year 9999.
    const LAST: Duration = Duration::from_secs(253_402_300_799);
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(time.0).min(LAST))
        .to_string()
}

/// Writes microseconds as 250 µs, 1.5 ms or 2.0 s.
pub(crate) fn micros(us: u64) -> String {
    match us {
        ..1_000 => format!("{us} µs"),
        1_000..1_000_000 => format!("{:.1} ms", us as f64 / 1e3),
        _ => format!("{:.1} s", us as f64 / 1e6),
    }
}

#[test]
fn printed_json_keeps_its_texts() {
    let text = "a\u{7f}\u{80}\u{9b}\u{1b}é\\\u{85}";
    assert_eq!(serde_json::from_str::<String>(&printable(&as_json(&text))).unwrap(), text);
}

#[test]
fn any_time_can_be_printed() {
    assert_eq!(time(WallTime(u64::MAX)), "9999-12-31T23:59:59Z");
}
