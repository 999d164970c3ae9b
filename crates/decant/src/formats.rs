//! Pins the bytes of a game's states and patches, which the release before must be able to read.

use decant_core::version::Version;
use decant_data::{Blob, List, Map, Set, codec, data, header::header, patch};

#[data]
#[derive(Default)]
struct Sample {
    number: i64,
    text: Option<String>,
    phase: Phase,
    rows: Map<u32, Row>,
    list: List<f64>,
    keys: Set<String>,
    bytes: Blob,
}

#[data]
#[derive(Default)]
enum Phase {
    #[default]
    Waiting,
    Playing(u8),
}

#[data]
struct Row {
    score: u32,
    is_ready: bool,
}

/// The changes need every sort of step that a patch has.
fn samples() -> [Sample; 2] {
    let old = Sample {
        rows: (0..5).map(|key| (key, Row { score: key, is_ready: false })).collect(),
        list: (0..9).map(f64::from).collect(),
        keys: ["a", "b", "c", "d"].map(String::from).into_iter().collect(),
        bytes: (0..64).collect(),
        ..Sample::default()
    };
    let mut new = old.clone();
    (new.number, new.text, new.phase) = (-300, Some("new".into()), Phase::Playing(2));
    new.rows.remove(&0);
    (1..4).for_each(|key| new.rows.get_mut(&key).unwrap().score += 10);
    *new.list.get_mut(1).unwrap() = 0.5;
    new.list.push(9.0);
    new.keys.remove("a");
    new.keys.insert("e".into());
    new.bytes.write(7, b"xy");
    [old, new]
}

#[test]
fn states_and_patches_change_only_with_the_version() {
    let [old, new] = samples();
    let (mut whole, mut patch) = (header(3, true).to_vec(), header(3, true).to_vec());
    codec::save(&mut whole, &old, usize::MAX).unwrap();
    patch::diff(&mut patch, &new, &old, usize::MAX).unwrap();
    let text = format!("{}\n\n{}\n", whole.escape_ascii(), patch.escape_ascii());
    decant_layouts::check_text("states", Version::OF_PEERS, |_| text.clone());
}
