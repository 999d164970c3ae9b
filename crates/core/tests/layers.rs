//! Checks that core's modules form layers: each may use only modules of lower layers.

use decant_layers::{faults, sources};

/// From the bottom to the top. Modules of one layer may not use each other.
const LAYERS: &[&[&str]] = &[
    &["version"],
    &["time", "encoding", "cache"],
    &["ids"],
    &["range_map", "pool"],
    &["api"],
    &["queue", "fair_lines"],
    &["mail", "cluster", "object_layout"],
    &["load", "actor", "requests", "stop_record", "admission"],
    &["peer", "jobs"],
    &["driver"],
    &["context"],
    &[
        "placer",
        "health",
        "liveness",
        "detours",
        "callbacks",
        "relays",
        "directory_updates",
        "cold_storage",
        "hold_points",
        "searches",
    ],
    &["log"],
    &["checkpoints"],
    &["host", "gateway"],
    &["partition"],
    &["partitions"],
    &["handoff", "doors"],
    &["hosts"],
    &["placement", "front"],
    &["recovery"],
    &["backup", "old_log"],
    &["node"],
    &["formats"],
];

#[test]
fn every_module_uses_only_lower_layers() {
    let faults = faults(&sources(env!("CARGO_MANIFEST_DIR")), LAYERS);
    assert!(faults.is_empty(), "see LAYERS in {}:\n{}", file!(), faults.join("\n"));
}

#[test]
fn only_the_node_changes_the_facts() {
    for source in sources(env!("CARGO_MANIFEST_DIR")) {
        let before_tests = source.code.split("#[cfg(test)]\nmod tests").next().unwrap();
        let may = source.path[0] == "node" || source.path.iter().any(|name| name == "tests");
        assert!(may || !before_tests.contains(".facts_mut("), "{}", source.file.display());
    }
}

/// A host's context has these too, but nothing ever happens to them there.
#[test]
fn a_host_uses_nothing_that_only_the_control_loop_has() {
    let parts =
        ["paths", "lookups", "drains", "waits", "request", "writes.abandon", "store.trouble"];
    for source in sources(env!("CARGO_MANIFEST_DIR")) {
        let is_of_a_host = ["host", "handoff"].contains(&&*source.path[0]);
        let used = parts.iter().find(|it| source.code.contains(&format!("cx.{it}")));
        assert!(!is_of_a_host || used.is_none(), "{} uses {used:?}", source.file.display());
    }
}
