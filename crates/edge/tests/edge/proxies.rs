//! The client's address, when proxies stand in between.

use std::{
    io::Write,
    net::{IpAddr, TcpStream},
    thread,
    time::Duration,
};

use decant_edge::{EdgeConfig, EdgeEvent, Forwarding, Limits, Proxies};
use decant_wire::ADDRESS_HEADER;
use rustls::{StreamOwned, version::TLS13};
use tungstenite::client::IntoClientRequest;

use crate::{
    clients,
    server::{Server, config},
};

const VERSION_1: &[u8] = b"PROXY TCP4 192.0.2.7 192.0.2.1 50000 443\r\n";
const SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

fn server(trusted: &[&str], forwarding: Forwarding) -> Server {
    let trusted = trusted.iter().map(|network| network.parse().unwrap()).collect();
    let proxies = Proxies { trusted, forwarding };
    Server::start(EdgeConfig { proxies, ..config(Limits::default()) })
}

/// Sends a byte at a time, as a network may deliver them.
fn dial_with(server: &Server, preamble: &[u8]) -> TcpStream {
    let mut socket = clients::dial(server.address);
    for byte in preamble {
        let _ = socket.write_all(&[*byte]);
        thread::sleep(Duration::from_micros(300));
    }
    socket
}

/// The address that the edge takes for the client's, unless it refuses the connection.
fn seen(server: &Server, preamble: &[u8], headers: &[(&'static str, &str)]) -> Option<String> {
    let mut request = "ws://door/".into_client_request().unwrap();
    for (name, value) in headers {
        request.headers_mut().append(*name, value.parse().unwrap());
    }
    let stream = StreamOwned::new(clients::tls(&TLS13), dial_with(server, preamble));
    let (mut client, answer) = tungstenite::client(request, stream).ok()?;
    clients::assert_echoes(&mut client, "hello");
    let id = loop {
        if let EdgeEvent::Message { connection, .. } = server.next() {
            break connection;
        }
    };
    let told = answer.headers()[ADDRESS_HEADER].to_str().unwrap().to_owned();
    let address: IpAddr = told.split(';').next().unwrap().parse().unwrap();
    assert_eq!(server.with(move |edge| edge.client_address(id)), Some(address));
    Some(told)
}

#[test]
fn a_trusted_proxy_names_the_client_in_either_version_of_the_proxy_protocol() {
    let server = server(&["127.0.0.0/8"], Forwarding::ProxyProtocol);
    let ends = [192, 0, 2, 8, 192, 0, 2, 1, 0xc3, 0x50, 1, 0xbb];
    let extension = [0xea, 0, 1, 7];
    let version_2 = [SIGNATURE, &[0x21, 0x11, 0, 16], &ends, &extension].concat();
    let health_check = [SIGNATURE, &[0x20, 0, 0, 0]].concat();
    let cases: [(&[u8], _); 4] = [
        (VERSION_1, "192.0.2.7; from=proxy"),
        (b"PROXY TCP6 2001:db8::7 2001:db8::1 50000 443\r\n", "2001:db8::7; from=proxy"),
        (&version_2, "192.0.2.8; from=proxy"),
        (&health_check, "127.0.0.1; from=socket"),
    ];
    for (preamble, expected) in cases {
        let forged = [("x-forwarded-for", "203.0.113.9")];
        assert_eq!(seen(&server, preamble, &forged).unwrap(), expected);
    }
    assert_eq!(seen(&server, b"", &[]), None, "a trusted proxy must say whose connection it is");
    assert_eq!(seen(&server, &VERSION_1.repeat(2), &[]), None, "the client adds its own");
}

#[test]
fn the_client_is_the_last_address_in_the_header_that_is_no_trusted_proxy() {
    let forwarding = Forwarding::Header("X-Forwarded-For".into());
    let server = server(&["127.0.0.1/32", "10.0.0.0/8"], forwarding);
    let cases: [(&[&str], _); 9] = [
        (&["192.0.2.7"], "192.0.2.7; from=proxy"),
        (&["203.0.113.9, 192.0.2.7"], "192.0.2.7; from=proxy"),
        (&["203.0.113.9", "192.0.2.7, 10.1.1.1"], "192.0.2.7; from=proxy"),
        (&["192.0.2.7:50000"], "192.0.2.7; from=proxy"),
        (&["proto=https;For=\"[2001:db8::7]:4711\""], "2001:db8::7; from=proxy"),
        (&["::ffff:192.0.2.7"], "192.0.2.7; from=proxy"),
        (&["10.2.2.2"], "10.2.2.2; from=proxy"),
        (&["203.0.113.9, unknown"], "127.0.0.1; from=socket"),
        (&[], "127.0.0.1; from=socket"),
    ];
    for (lines, expected) in cases {
        let headers: Vec<_> = lines.iter().map(|line| ("x-forwarded-for", *line)).collect();
        assert_eq!(seen(&server, b"", &headers).unwrap(), expected, "{lines:?}");
    }
}

#[test]
fn nobody_else_can_claim_an_address() {
    for forwarding in [Forwarding::ProxyProtocol, Forwarding::Header("X-Forwarded-For".into())] {
        let server = server(&["10.0.0.0/8"], forwarding);
        let forged = [("x-forwarded-for", "203.0.113.9")];
        assert_eq!(seen(&server, b"", &forged).unwrap(), "127.0.0.1; from=socket");
        assert_eq!(seen(&server, VERSION_1, &[]), None);
    }
}
