//! Nodes that have all the connections that they can hold.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use decant_harness::{cluster::Cluster, raw::RawClient};

use crate::{eventually, start};

/// The body of the answer to a load balancer's health check.
fn readiness(cluster: &Cluster, node: &str) -> String {
    let mut socket = TcpStream::connect(cluster.admin_address(node)).unwrap();
    socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    answer.lines().last().unwrap().into()
}

#[test]
fn a_full_node_is_not_ready_for_a_balancer_but_still_takes_commands() {
    let cluster = start(1, &["limits.connections=2"]);
    let log_in = |name| {
        let mut client = RawClient::stranger_at(&cluster, &cluster.client_url("n1"));
        client.hello(&cluster.token(name, &["*"], false), None).unwrap();
        client
    };
    let _first = log_in("first");
    assert_eq!(readiness(&cluster, "n1"), "ready");
    let second = log_in("second");
    assert_eq!(readiness(&cluster, "n1"), "full");
    let admin = cluster.admin("n1");
    assert_eq!(cluster.wait(async move { admin.ready().await }), Ok(true));
    assert!(cluster.status("n1").unwrap().warnings.iter().any(|it| it.contains("refuses logins")));
    drop(second);
    eventually("it is ready", || (readiness(&cluster, "n1") == "ready").then_some(()));
}
