//! Checks that the protocol and its driver keep their numbers in their tables of tuning.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// Each crate's source, and its table.
const TABLES: &[(&str, &str)] = &[("src", "api/tuning"), ("../node/src", "tuning.rs")];

/// The numbers that are no choice: they belong to a format, a type or the system.
const NO_TUNING: &[(&str, &[&str])] = &[
    ("actor/image/inspection.rs", &["ADDRESS_BYTES"]),
    ("actor/image/interruption.rs", &["AWAY_FOR_GOOD"]),
    ("actor/clients/views/maker.rs", &["VERSIONS"]),
    ("api/disk.rs", &["READ_FORMATS"]),
    ("api/front.rs", &["MAX_DOORS", "PREFIX"]),
    ("host/scheduler/mod.rs", &["SHARED_LANES"]),
    ("host/writes.rs", &["SIZE_CLASSES"]),
    ("ids.rs", &["FIRST_ID", "IN_GROUP", "MOST_PARTS", "PARTITIONS", "PLACE_BITS"]),
    ("peer/mod.rs", &["OF_MARKS"]),
    ("requests.rs", &["WHOLE"]),
    ("version.rs", &["OF_PEERS"]),
    ("encoding.rs", &["VERSION_BYTES"]),
    ("cold_storage/catalog.rs", &["AWAKE", "HAS_ENDED", "LIVES"]),
    ("object_layout/image.rs", &["LEDGER_OFFSET"]),
    ("object_layout/pack.rs", &["CHECKSUM_BYTES"]),
    ("object_layout/place.rs", &["SUCCESSION"]),
    ("allocator.rs", &["SETTINGS"]),
    ("clients/thread.rs", &["SOCKET_TOKENS"]),
    (
        "clients/translator.rs",
        &[
            "STRANGER",
            "SPEAKS_BINARY",
            "SPEAKS_JSON",
            "SPEAKS_HTTP",
            "WELCOMED",
            "RESUMES",
            "TAKES_PIECES",
            "CALL_JOINED",
            "LOT_SHIFT",
        ],
    ),
    ("huge_pages.rs", &["HUGE_BYTES", "OWN_PAGE", "SMALL_PAGES"]),
    ("peers/dictionary.rs", &["KEY_BYTES", "MOST_WORDS", "MULTIPLIER", "SHORT_STRING"]),
    ("peers/frames.rs", &["ABBREVIATED", "HEADER_BYTES"]),
    ("workers/watchdog.rs", &["LOWEST_PRIORITY"]),
];

const NUMERIC_TYPES: &[&str] = &[
    "Duration", "Rate", "usize", "isize", "u8", "u16", "u32", "u64", "u128", "i8", "i16", "i32",
    "i64", "i128", "f32", "f64",
];

#[test]
fn every_number_that_is_a_choice_is_in_a_table() {
    let mut found = BTreeSet::new();
    for (source, table) in TABLES {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(source);
        search(&source, &source, &source.join(table), &mut found);
    }
    let exempt: BTreeSet<_> = NO_TUNING
        .iter()
        .flat_map(|(file, names)| names.iter().map(move |name| format!("{file}: {name}")))
        .collect();
    let strays = Vec::from_iter(found.difference(&exempt));
    assert!(
        strays.is_empty(),
        "move these to their crate's table ({TABLES:?}), or list them in {} if they are no choice: \
         {strays:#?}",
        file!()
    );
    let gone = Vec::from_iter(exempt.difference(&found));
    assert!(gone.is_empty(), "take these out of NO_TUNING in {}: {gone:#?}", file!());
}

#[test]
fn the_check_sees_numbers_wherever_they_are_declared() {
    let code = "
        const A: std::time::Duration = Duration::ZERO;
        impl T { pub(crate) const B: (u32, f64) = (1, 2.0); }
        const fn f<const N: usize>() { static C: [Duration; 2] = [A, A]; const D: u8 = 1; }
        const KEY: &str = \"const E: u32 = 1;\";
        const MAGIC: &[u8; 2] = b\"ab\";
        mod tests { const F: u32 = 1; }
    ";
    assert_eq!(numbers_in(code.parse().unwrap()), ["A", "B", "C", "D"]);
}

fn search(path: &Path, source: &Path, table: &Path, found: &mut BTreeSet<String>) {
    let name = path.file_stem().unwrap();
    if path == table || name == "tests" || name == "formats" {
        return;
    }
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap() {
            search(&entry.unwrap().path(), source, table, found);
        }
    } else if path.extension().is_some_and(|it| it == "rs") {
        let file = path.strip_prefix(source).unwrap().to_str().unwrap().replace('\\', "/");
        let names = numbers_in(fs::read_to_string(path).unwrap().parse().unwrap());
        found.extend(names.iter().map(|name| format!("{file}: {name}")));
    }
}

/// The names of the constants and statics of a numeric type, outside of tests.
fn numbers_in(code: TokenStream) -> Vec<String> {
    let tokens = Vec::from_iter(code);
    let is = |at: usize, words: &[&str]| tokens.get(at).is_some_and(|it| is_any(it, words));
    let mut names = Vec::new();
    for (at, token) in tokens.iter().enumerate() {
        let before = at.wrapping_sub(1);
        if let TokenTree::Group(group) = token {
            if !is(before, &["tests"]) {
                names.extend(numbers_in(group.stream()));
            }
        } else if is(at, &["const", "static"]) && is(at + 2, &[":"]) && !is(before, &["<", ","]) {
            let mut its_type = tokens[at + 3..].iter().take_while(|it| !is_any(it, &["=", ";"]));
            if its_type.any(is_numeric) {
                names.push(tokens[at + 1].to_string());
            }
        }
    }
    names
}

fn is_numeric(token: &TokenTree) -> bool {
    let TokenTree::Group(group) = token else { return is_any(token, NUMERIC_TYPES) };
    let is_bytes = |it: &TokenTree| group.delimiter() == Delimiter::Bracket && is_any(it, &["u8"]);
    group.stream().into_iter().any(|it| is_numeric(&it) && !is_bytes(&it))
}

fn is_any(token: &TokenTree, words: &[&str]) -> bool {
    !matches!(token, TokenTree::Group(_)) && words.contains(&token.to_string().as_str())
}
