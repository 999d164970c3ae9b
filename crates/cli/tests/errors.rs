//! What the command's errors send to a terminal.

use std::process::Command;

#[test]
fn an_error_has_no_escape_sequences() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    let said = command.args(["status", "--credentials", "\x1b[2Jnowhere"]).output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("\u{fffd}[2Jnowhere"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_forwarder_that_fails_ends_though_nobody_reads_its_log() {
    use std::{io::Write, os::fd::OwnedFd, os::unix::net::UnixStream, sync::mpsc, time::Duration};

    let (_unread, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 1024]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    command.args(["forward", "--config", "nowhere"]).stderr(OwnedFd::from(log));
    let (end, ended) = mpsc::channel();
    std::thread::spawn(move || end.send(command.status().unwrap().code()));
    assert_eq!(ended.recv_timeout(Duration::from_secs(30)), Ok(Some(2)));
}
