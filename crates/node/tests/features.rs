//! What a game's build may not have is refused by its name.

use std::{fs, path::Path, process::Command};

/// Compiles the node's checks alone, since all of it would take minutes for each manifest. Returns the errors.
fn errors_with(more: &str) -> Option<String> {
    let home = Path::new(env!("CARGO_MANIFEST_DIR"));
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("features");
    fs::create_dir_all(folder.join("src")).unwrap();
    let head = "[workspace]\n[package]\nname = 'game'\nedition = '2024'\n[dependencies.serde_json]\nversion = '1'";
    fs::write(folder.join("Cargo.toml"), format!("{head}\n{more}")).unwrap();
    fs::copy(home.join("../../Cargo.lock"), folder.join("Cargo.lock")).unwrap();
    fs::copy(home.join("src/features.rs"), folder.join("src/lib.rs")).unwrap();
    let arguments = ["check", "--offline", "--target-dir", "target"];
    let outcome = Command::new(env!("CARGO")).args(arguments).current_dir(folder).output().unwrap();
    (!outcome.status.success()).then(|| String::from_utf8_lossy(&outcome.stderr).into())
}

#[test]
fn a_feature_or_a_setting_that_would_break_a_node_is_named() {
    assert_eq!(errors_with(""), None);
    let errors = errors_with("features = ['arbitrary_precision']").unwrap();
    assert!(errors.contains("the feature `arbitrary_precision` of `serde_json`"), "{errors}");
    let errors = errors_with("[profile.dev]\npanic = 'abort'").unwrap();
    assert!(errors.contains("`panic = \"abort\"`"), "{errors}");
}
