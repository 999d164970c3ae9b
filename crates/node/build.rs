//! Sets `cfg(linux)` when the target is Linux and the feature `linux` is on.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(linux)");
    let is_linux = env::var("CARGO_CFG_TARGET_OS").is_ok_and(|system| system == "linux");
    if is_linux && cfg!(feature = "linux") {
        println!("cargo::rustc-cfg=linux");
    }
}
