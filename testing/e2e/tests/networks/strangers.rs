//! A drain under attack by somebody who has no token.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use anyhow::Result;
use decant_harness::{check, crowd::Crowd};
use socket2::{Domain, Protocol, Socket, Type};

use crate::{plan, shell, start};

/// Forges SYNs from every port that a client of this network has, and from others.
fn forge_syns(doors: &[SocketAddr], done: &AtomicBool) -> Result<()> {
    let raw = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::TCP))?;
    let sockets = shell("ss -Htn dport 7443")?;
    let port = |line: &str| line.split_whitespace().nth(3)?.rsplit(':').next()?.parse().ok();
    let victims: Vec<u16> = sockets.lines().filter_map(port).collect();
    while !done.load(Relaxed) {
        for door in doors {
            for &victim in &victims {
                for port in [victim, fastrand::u16(1..10_000)] {
                    raw.send_to(&syn(port, *door), &(*door).into())?;
                }
            }
            thread::sleep(Duration::from_millis(10));
        }
    }
    check!(!victims.is_empty(), "there was nobody to attack")
}

/// A SYN from the router's address, with a sound checksum and any sequence number.
fn syn(port: u16, door: SocketAddr) -> Vec<u8> {
    let SocketAddr::V4(door) = door else { unreachable!("doors are IPv4") };
    let mut words = [port, door.port(), fastrand::u16(..), 0, 0, 0, 0x5002, 0xffff, 0, 0];
    let address = door.ip().to_bits();
    let pseudo_header = [0x0a4d, 1, address >> 16, address & 0xffff, 6, 20];
    let sum: u32 = words.iter().map(|&word| u32::from(word)).chain(pseudo_header).sum();
    let folded = (sum & 0xffff) + (sum >> 16);
    words[8] = !((folded + (folded >> 16)) as u16);
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

/// Keeps beginning TLS handshakes that it never finishes.
fn stall_handshakes(doors: &[SocketAddr], done: &AtomicBool) {
    let mut stalled = Vec::new();
    for door in doors.iter().cycle().take(2000).take_while(|_| !done.load(Relaxed)) {
        if let Ok(mut socket) = TcpStream::connect_timeout(door, Duration::from_secs(1)) {
            let _ = socket.write(b"\x16\x03\x01\x00\x01\x01");
            stalled.push(socket);
        }
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn strangers_end_no_connection_and_delay_a_drain_by_seconds_at_most() -> Result<()> {
    let Some(cluster) = start(plan(""))? else { return Ok(()) };
    let doors = cluster.overview()?.doors.into_iter();
    let doors: Vec<_> = doors.filter(|door| door.owner.as_deref() == Some("n1")).collect();
    let urls: Vec<_> = doors.iter().map(|door| &door.url).collect();
    let crowd = Crowd::plain(&cluster, &urls, 200)?;
    // The forged SYNs from free ports stay half open, since their answers draw no reset.
    shell(
        "nft 'table ip quiet { chain out { type filter hook output priority 0; \
         tcp dport 7443 tcp sport < 10000 tcp flags & syn == 0 drop; }; }'",
    )?;
    let addresses: Vec<SocketAddr> = doors.iter().map(|door| door.address.0.into()).collect();
    let done = AtomicBool::new(false);
    let drain = thread::scope(|scope| {
        let forger = scope.spawn(|| forge_syns(&addresses, &done));
        scope.spawn(|| stall_handshakes(&addresses, &done));
        thread::sleep(Duration::from_secs(1));
        let drain = cluster.drain("n1");
        done.store(true, Relaxed);
        forger.join().expect("it doesn't panic").and(drain)
    })?;
    crowd.finish_undisturbed()?;
    println!("the drain took {} ms", drain.elapsed_ms);
    // All four doors wait for handshakes side by side. One after another they would need 28 s.
    check!(drain.elapsed_ms < 15_000, "the drain took {} ms", drain.elapsed_ms)
}
