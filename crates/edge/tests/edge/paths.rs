//! A moved connection is as good as before: it keeps what it agreed on and learned about its path.

use std::{process::Command, thread};

use nix::{
    sched::{CloneFlags, unshare},
    unistd::gettid,
};

use crate::{
    clients::{self, Client, assert_echoes},
    network::{DOOR, Host, shell, two_hosts},
};

/// One of the numbers that `ss` shows for the only connection of this thread's network.
fn socket_number(name: &str) -> u64 {
    let output = Command::new("ss").args(["-tiH", "state", "established"]).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let number = text.split_whitespace().find_map(|it| it.strip_prefix(name)?.strip_prefix(':'));
    number.unwrap_or_else(|| panic!("no {name} in {text}")).parse().unwrap()
}

fn socket_number_at(host: &Host, name: &'static str) -> u64 {
    host.0.with(|_| socket_number(name))
}

fn assert_echoes_in_bulk(client: &mut Client) {
    assert_echoes(client, vec![7; 500_000]);
}

/// Moves a connection back and forth, and demands the same segments and as large a window.
fn assert_as_good_after_moves(client_settings: &str) {
    let Some([a, b]) = two_hosts(None) else { return };
    shell(client_settings);
    // Whenever a client's window grows, the host works the size of its segments out again.
    shell("echo 4096 65536 65536 > /proc/sys/net/ipv4/tcp_rmem");
    let mut client = clients::connect(DOOR);
    // The size of the segments that the client gets, and of the window that it is offered.
    let mut measure = || {
        assert_echoes_in_bulk(&mut client);
        assert_echoes(&mut client, "with nothing unread");
        (socket_number("rcvmss"), socket_number("snd_wnd"))
    };
    let (segment_before, window_before) = measure();
    for (from, to) in [(&a, &b), (&b, &a), (&a, &b)] {
        assert_eq!(from.move_door(to), 1);
        let (segment, window) = measure();
        assert_eq!(segment, segment_before);
        assert!(window >= window_before * 3 / 4, "a window of {window}, after {window_before}");
    }
}

#[test]
fn segments_and_the_window_keep_their_size() {
    assert_as_good_after_moves("true");
}

#[test]
fn a_connection_without_window_scaling_or_timestamps_is_as_good_as_before() {
    assert_as_good_after_moves(
        "cd /proc/sys/net/ipv4; echo 0 > tcp_window_scaling; echo 0 > tcp_timestamps",
    );
}

/// Connects from a network of its own, for which this thread's is the router.
fn connect_through_a_router(hosts: [&Host; 2]) -> Client {
    hosts.iter().for_each(|host| host.0.with(|_| shell("ip route add default via 10.0.0.1")));
    let router = gettid();
    let connect = move || {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        shell(&format!(
            "ip link add eth0 up type veth peer far netns {router}
             ip address add 10.1.0.2/24 dev eth0; ip route add default via 10.1.0.1
             nsenter --net=/proc/{router}/ns/net sh -ec '
                 ip link set far up; ip address add 10.1.0.1/24 dev far
                 echo 1 > /proc/sys/net/ipv4/ip_forward'"
        ));
        clients::connect(DOOR)
    };
    thread::spawn(connect).join().unwrap()
}

/// From now on the router refuses larger packets for the client, and says so by ICMP.
fn narrow_the_path(mtu: u64) {
    shell(&format!("ip route replace 10.1.0.2 dev far mtu lock {mtu}"));
}

#[test]
fn the_mtu_of_the_path_moves_with_the_connection() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = connect_through_a_router([&a, &b]);
    narrow_the_path(1400);
    assert_echoes_in_bulk(&mut client);
    let segment_bytes = socket_number_at(&a, "mss");
    // The target can't find it out for itself.
    shell(
        "nft 'table ip t { chain c { type filter hook output priority 0; ip protocol icmp drop; }; }'",
    );
    assert_eq!(a.move_door(&b), 1);
    assert_echoes_in_bulk(&mut client);
    assert_eq!(socket_number_at(&b, "mss"), segment_bytes);
}

#[test]
fn a_leaving_door_hears_that_a_path_has_narrowed_and_so_does_its_target() {
    let Some([a, b]) = two_hosts(None) else { return };
    let mut client = connect_through_a_router([&a, &b]);
    a.divert_to(&b);
    narrow_the_path(1400);
    assert_echoes_in_bulk(&mut client);
    while a.send_batch(&b).0 == 0 {
        a.release(&b);
    }
    a.release(&b);
    narrow_the_path(1300);
    assert_echoes_in_bulk(&mut client);
    assert_eq!(socket_number_at(&b, "pmtu"), 1300);
}
