//! The event loop's CPU time, user and kernel, for each thing that the edge does. Run it as root.

#![allow(dead_code, reason = "the tests use the rest of their helpers")]

#[path = "../tests/edge/clients.rs"]
mod clients;
#[path = "../tests/edge/network.rs"]
mod network;
#[path = "../tests/edge/server.rs"]
mod server;

use std::time::Duration;

use network::{DOOR, Host};
use nix::{
    sys::resource::{Resource, getrlimit, setrlimit},
    time::ClockId,
};

const CONNECTIONS: usize = 5000;

fn cpu(host: &Host) -> Duration {
    host.0.with(|_| ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap().into())
}

fn measure<T>(what: &str, hosts: &[Host; 2], work: impl FnOnce() -> T) -> T {
    let before = hosts.each_ref().map(cpu);
    let result = work();
    let [a, b] = [0, 1].map(|n| (cpu(&hosts[n]) - before[n]) / CONNECTIONS as u32);
    println!("{what:<12} host a {a:>9.1?}, host b {b:>9.1?} for each connection");
    result
}

fn main() {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
    let Some(hosts) = network::two_hosts(None) else { return };
    let connect = || (0..CONNECTIONS).map(|_| clients::connect(DOOR)).collect::<Vec<_>>();
    let mut clients = measure("handshake", &hosts, connect);
    // All send and then all read, so that passes are as long as on a busy node.
    let mut echo = || {
        for group in clients.chunks_mut(50) {
            group.iter_mut().for_each(|client| client.send(vec![0; 64].into()).unwrap());
            group.iter_mut().for_each(|client| assert_eq!(client.read().unwrap().len(), 64));
        }
    };
    echo();
    for (name, from, to) in [("move a to b", 0, 1), ("move b to a", 1, 0)] {
        measure("echo", &hosts, &mut echo);
        assert_eq!(measure(name, &hosts, || hosts[from].move_door(&hosts[to])), CONNECTIONS);
    }
}
