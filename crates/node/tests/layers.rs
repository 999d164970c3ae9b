//! Checks that the node's modules form layers: each may use only modules of lower layers.

use decant_layers::{faults, sources};

/// From the bottom to the top. Modules of one layer may not use each other.
const LAYERS: &[&[&str]] = &[
    &["tuning", "allocations", "allocator", "findings", "client_types", "http"],
    &["clock", "config", "resident", "slices", "stalls", "syncs"],
    &["error", "huge_pages", "logging", "peers"],
    &["process", "inbox", "observer"],
    &["features", "files", "health", "sleeper", "workers", "backups"],
    &["admission", "checkup", "clients", "cordon", "effects", "shutdown", "takeover"],
    &["host_threads"],
    &["services", "listing", "event_loop"],
    &["credentials"],
    &["start", "forwarder"],
    &["development"],
];

#[test]
fn every_module_uses_only_lower_layers() {
    let faults = faults(&sources(env!("CARGO_MANIFEST_DIR")), LAYERS);
    assert!(faults.is_empty(), "see LAYERS in {}:\n{}", file!(), faults.join("\n"));
}
