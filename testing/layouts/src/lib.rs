//! Ties the layout of what nodes send and store to the versions that name it.
//!
//! Postcard writes no names, so one more field would make another release read nonsense. Each crate has its
//! layouts in `formats/`, beside `src/`. `PIN_FORMATS=1 cargo test --workspace --lib formats` writes those of
//! the newest version anew, which is right only until that version is released.

mod walker;

use std::ops::RangeInclusive;

pub use walker::{Gates, Layout, Walker};

const RECIPE: &str = "see \"Changing what nodes send or store\" in CONTRIBUTING.md";

/// Pins the layout of the newest of these versions, and demands that it has only gained gated parts since each other.
pub fn check(
    name: &str,
    versions: RangeInclusive<u32>,
    mut walk: impl FnMut(&mut Layout),
) -> Gates {
    let mut gates = Gates::new();
    check_text(name, versions, |version| {
        let text;
        (text, gates) = Layout::as_of(version, &mut walk);
        text
    });
    gates
}

/// The same for what is packed by hand. `text_of` gives a paragraph for each example that a version has.
pub fn check_text(
    name: &str,
    versions: RangeInclusive<u32>,
    mut text_of: impl FnMut(u32) -> String,
) {
    let (oldest, newest) = versions.into_inner();
    for version in oldest..newest {
        // No release had a version that has no file.
        let Ok(pinned) = std::fs::read_to_string(path_of(&format!("{name}-{version}"))) else {
            continue;
        };
        if let Some(changed) = first_changed(&pinned, &text_of(version)) {
            panic!(
                "version {version} has the following, which has changed without a gate; {RECIPE}\n{changed}"
            );
        }
    }
    pin(&format!("{name}-{newest}"), &text_of(newest), RECIPE);
}

/// The first type of the `old` layout that the `new` one doesn't have as it was.
pub fn first_changed<'a>(old: &'a str, new: &str) -> Option<&'a str> {
    let kept = Vec::from_iter(new.split("\n\n").map(str::trim_end));
    old.split("\n\n").map(str::trim_end).find(|it| !kept.contains(it))
}

/// Fails on a gate of the wire that is from before the `oldest` version of this build.
pub fn require_young(gates: &Gates, oldest: u32) {
    let old = Vec::from_iter(gates.iter().filter(|(version, _)| *version < oldest));
    assert!(
        old.is_empty(),
        "these gates are older than one release, so remove them; {RECIPE}: {old:?}"
    );
}

/// The folder of the crate whose test runs.
pub fn path_of(name: &str) -> String {
    let folder = std::env::var("CARGO_MANIFEST_DIR").expect("cargo runs the test");
    format!("{folder}/formats/{name}.txt")
}

/// Fails unless the file of this name has this layout, or `PIN_FORMATS` is set.
pub fn pin(name: &str, layout: &str, advice: &str) {
    if std::env::var_os("PIN_FORMATS").is_some() {
        std::fs::write(path_of(name), layout).expect("the folder exists");
    }
    compare(name, layout, &format!("if it is released, {advice}; then set PIN_FORMATS=1"));
}

/// Fails unless the file of this name has this layout.
pub fn compare(name: &str, layout: &str, advice: &str) {
    let pinned = std::fs::read_to_string(path_of(name)).unwrap_or_default();
    let difference = pinned.lines().zip(layout.lines()).find(|(was, is)| was != is);
    assert!(pinned.lines().eq(layout.lines()), "{name} has changed ({difference:?}): {advice}");
}
