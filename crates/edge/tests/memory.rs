//! What an idle connection costs. This reads the size of the process, so it has one to itself.

#![allow(dead_code, reason = "the other tests use the rest of their helpers")]

#[path = "edge/clients.rs"]
mod clients;
#[path = "edge/server.rs"]
mod server;

use std::{fs, net::TcpStream};

use decant_edge::Limits;
use nix::sys::resource::{Resource, getrlimit};
use server::{Server, config};

/// Both ends of them fit under the usual limit of 1,024 open files.
const CONNECTIONS: usize = 400;

fn process_status(key: &str) -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != key);
    words.nth(1).unwrap().parse().unwrap()
}

#[test]
fn the_table_of_open_files_is_grown_before_any_client_comes() {
    let _server = Server::start(config(Limits::default()));
    let (limit, _) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    assert!(process_status("FDSize:") >= Limits::default().max_connections.min(limit as usize));
}

#[test]
fn an_idle_tls_connection_takes_at_most_6_kb() {
    let server = Server::start(config(Limits::default()));
    // The client's TLS state is dropped, and only its socket kept.
    let connect = |_| {
        let (mut client, _) = server.connect();
        clients::assert_echoes(&mut client, vec![0; 100_000]);
        client.into_inner().sock
    };
    let _warm_up: Vec<TcpStream> = (0..50).map(connect).collect();
    let before = process_status("RssAnon:");
    let _sockets: Vec<TcpStream> = (0..CONNECTIONS).map(connect).collect();
    let each = process_status("RssAnon:").saturating_sub(before) as f64 / CONNECTIONS as f64;
    println!("an idle TLS connection takes {each:.1} KB");
    assert!(each <= 6.0);
}
