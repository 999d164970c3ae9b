//! Holds `docs/tutorial.md` to its word: its Rust is that of `examples/auction`, and its commands work.

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::{env, fs, path::Path, process::Command};

const TUTORIAL: &str = include_str!("../../../docs/tutorial.md");
/// In the tutorial's order.
const SOURCES: [&str; 5] = [
    include_str!("../../../examples/auction/src/lib.rs"),
    include_str!("../../../examples/auction/src/main.rs"),
    include_str!("../../../examples/auction/tests/rules.rs"),
    include_str!("../../../examples/auction/src/bin/bidder.rs"),
    include_str!("../../../examples/auction/src/bin/onlooker.rs"),
];

fn blocks(language: &str) -> Vec<&'static str> {
    let fenced = TUTORIAL.split("```").skip(1).step_by(2);
    let blocks: Vec<_> =
        fenced.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n')).collect();
    assert!(!blocks.is_empty());
    blocks
}

#[test]
fn the_tutorial_has_every_line_of_the_auction() {
    let code = |texts: &[&'static str]| -> Vec<&str> {
        let lines = texts.iter().flat_map(|text| text.lines());
        lines.filter(|line| !line.is_empty() && !line.starts_with("//!")).collect()
    };
    assert_eq!(code(&blocks("rust")), code(&SOURCES));
}

/// A hundred free ports in place of the tutorial's 74xx, below those that the kernel hands out.
fn free_hundred() -> u16 {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let first = 200 + (std::process::id() % 100) as u16;
    (first..327).find(|hundred| (0..100).all(|n| is_free(hundred * 100 + n))).expect("free ports")
}

#[test]
fn the_tutorials_commands_take_the_auction_through_a_drain_and_a_crash() {
    let programs = Path::new(env!("CARGO_BIN_EXE_scenario-node")).parent().unwrap();
    // `cargo test --workspace` builds them. They are the programs that a reader would run.
    for program in ["auction", "bidder", "onlooker", "decant"] {
        assert!(
            programs.join(program).exists(),
            "first run `cargo build -p auction -p decant-cli`"
        );
    }
    let folder = tempfile::tempdir().unwrap();
    let commands = blocks("sh").concat().replace(":74", &format!(":{}", free_hundred()));
    let script = format!("trap 'kill -9 $(jobs -p) || true' EXIT\n{commands}cp bids ..\n");

    // At its limit, `timeout` signals the whole process group.
    let output = Command::new("timeout")
        .args(["100", "bash", "-euc", &script])
        .env("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap()))
        .env("TMPDIR", folder.path())
        .process_group(0)
        .output()
        .unwrap();
    let (printed, errors) = (output.stdout, output.stderr);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[printed, errors].concat()));

    let bids = fs::read_to_string(folder.path().join("bids")).unwrap();
    let mut nodes = Vec::new();
    for (price, line) in (1..).zip(bids.lines()) {
        nodes.push(line.strip_prefix(&format!("{price}: Leading")).expect(&bids));
    }
    nodes.dedup();
    assert!(nodes.len() >= 3, "{bids}");
}
