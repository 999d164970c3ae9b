//! `decant actor call` at a door that doesn't answer.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;

#[test]
fn a_call_is_tried_again_while_its_first_try_is_silent() {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", door.local_addr().unwrap());
    std::thread::spawn(move || {
        let (_silent, mut second) = (door.accept().unwrap(), door.accept().unwrap().0);
        second.read_exact(&mut [0]).unwrap();
        second.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7").unwrap();
        second.read_to_end(&mut Vec::new())
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    command.args(["actor", "call", "table/1", "pay", "--token", "any", "--url", &url]);
    assert_eq!(command.output().unwrap().stdout, b"7\n");
}
