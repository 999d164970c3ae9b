//! A router that spreads one address's packets over the nodes that are ready, and remembers no flow.

use std::{
    io::{Read, Write},
    net::{Ipv4Addr, TcpStream},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use super::{Namespace, network::ADMIN_PORT};

const CHECK_EVERY: Duration = Duration::from_millis(200);
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// It notices a drain within this time.
pub(super) const NOTICE_MS: i64 = 1500;

/// Starts the health checks. They cover each node that is sent, and end when the sender is dropped.
pub(super) fn start(router: Namespace, address: Ipv4Addr) -> mpsc::Sender<Ipv4Addr> {
    let (enrol, enrolled) = mpsc::channel();
    thread::spawn(move || {
        router.enter().expect("we made this namespace");
        let (mut nodes, mut in_use) = (Vec::new(), String::new());
        loop {
            match enrolled.recv_timeout(CHECK_EVERY) {
                Ok(node) => nodes.push(node),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let hops: String = thread::scope(|scope| {
                let check = |node| {
                    scope.spawn(move || is_ready(node).then(|| format!(" nexthop via {node}")))
                };
                let checks = Vec::from_iter(nodes.iter().copied().map(check));
                checks
                    .into_iter()
                    .filter_map(|it| it.join().expect("a check doesn't panic"))
                    .collect()
            });
            if hops != in_use
                && router.run("ip", &format!("route replace {address}{hops}\n")).is_ok()
            {
                in_use = hops;
            }
        }
    });
    enrol
}

fn is_ready(node: Ipv4Addr) -> bool {
    let ask = || {
        let mut socket = TcpStream::connect_timeout(&(node, ADMIN_PORT).into(), CHECK_TIMEOUT)?;
        socket.set_read_timeout(Some(CHECK_TIMEOUT))?;
        socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
        let mut status = [0; "HTTP/1.0 200".len()];
        socket.read_exact(&mut status).map(|()| status.ends_with(b"200"))
    };
    ask().unwrap_or(false)
}
