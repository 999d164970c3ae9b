//! What the command's errors send to a terminal.

use std::process::Command;

#[test]
fn an_error_has_no_escape_sequences() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    let said = command.args(["status", "--credentials", "\x1b[2Jnowhere"]).output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("\u{fffd}[2Jnowhere"));
}
