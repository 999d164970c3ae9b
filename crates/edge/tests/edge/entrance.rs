//! An edge that stops accepting refuses a connection or serves it, and never resets one.

use std::{io::ErrorKind, net::TcpStream};

use decant_edge::Limits;
use rustls::version::TLS13;
use socket2::{Domain, SockFilter, Socket, Type};

use crate::{
    clients::{self, PATIENCE, assert_echoes},
    server::{Server, config},
};

#[test]
fn a_tcp_handshake_that_is_under_way_as_the_entrance_closes_is_served() {
    let server = Server::start(config(Limits::default()));
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    // BPF's "return 0" loses the edge's answer, so that its kernel waits for the last packet.
    socket.attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket.connect(&server.address.into()).unwrap_err();
    // The first packet has arrived by the time that a later connection is served.
    server.connect();

    server.with(|edge| edge.set_accepting(false)).unwrap();
    let refusal = TcpStream::connect(server.address).unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::ConnectionRefused);
    socket.detach_filter().unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut client = clients::upgrade(clients::tls(&TLS13), socket.into());
    assert_echoes(&mut client, "just in time");

    server.with(|edge| edge.set_accepting(true)).unwrap();
    assert_echoes(&mut clients::connect(server.address), "open again");
    assert_echoes(&mut client, "still here");
}
