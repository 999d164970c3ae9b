//! `decant actor call` at a door that is slow to answer.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;

const SEVEN: &str = "200 OK\r\nConnection: close\r\nContent-Length: 1\r\n\r\n7";
const FAILURE: &str = "422 Failed\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";

/// The door gives these responses to the second try and then to the first. Returns what the command prints.
fn call(responses: &'static [&str]) -> Vec<u8> {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", door.local_addr().unwrap());
    let door = std::thread::spawn(move || {
        let mut tries = [(); 2].map(|()| door.accept().unwrap().0);
        for (stream, response) in tries.iter_mut().rev().zip(responses) {
            stream.read_exact(&mut [0]).unwrap();
            write!(stream, "HTTP/1.1 {response}").unwrap();
            let _ = stream.read_to_end(&mut Vec::new());
        }
        tries
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    command.args(["actor", "call", "table/1", "pay", "--token", "any", "--url", &url]);
    let printed = command.output().unwrap().stdout;
    drop(door);
    printed
}

#[test]
fn a_call_is_tried_again_while_its_first_try_is_silent() {
    assert_eq!(call(&[SEVEN]), b"7\n");
}

#[test]
fn a_failure_is_not_final_while_another_try_may_run() {
    assert_eq!(call(&[FAILURE, SEVEN]), b"7\n");
}

/// The door ends the first try with this response, and refuses the second. Returns whether the command is in doubt.
fn is_in_doubt_after(status: &'static str, body: &'static str) -> bool {
    let door = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", door.local_addr().unwrap());
    std::thread::spawn(move || {
        let head = format!("Connection: close\r\nContent-Length: {}", body.len());
        for response in [&format!("{status}\r\n{head}\r\n\r\n{body}"), FAILURE] {
            let mut stream = door.accept().unwrap().0;
            stream.read_exact(&mut [0]).unwrap();
            write!(stream, "HTTP/1.1 {response}").unwrap();
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });
    let mut command = Command::new(env!("CARGO_BIN_EXE_decant"));
    command.args(["actor", "call", "table/1", "pay", "--token", "any", "--url", &url]);
    String::from_utf8(command.output().unwrap().stderr).unwrap().contains("It may have run")
}

#[test]
fn a_failure_is_not_final_after_a_try_that_no_node_has_ended() {
    assert!(is_in_doubt_after("504 Gateway Time-out", "<html>"));
    assert!(is_in_doubt_after("broken", ""));
    assert!(!is_in_doubt_after("503 Busy", r#"{"code": "unavailable", "reason": ""}"#));
}
