//! Ties the layout of what nodes send and store to the versions that name it.
//!
//! Postcard writes no names, so one more field would make another release read nonsense. Each crate has its
//! layouts in `formats/`, beside `src/`. `PIN_FORMATS=1 cargo test --workspace --lib formats` writes those of
//! the newest version anew, which is right only until that version is released.

mod walker;

pub use walker::{Layout, Walker};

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
