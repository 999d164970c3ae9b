//! The nftables rules of a machine behind a front.

use std::io;

use decant_core::api::front::{Layout, Steering};

use super::device_name;
use crate::{
    FrontConfig,
    kernel::{nftables, tunnel},
};

const IP_AND_TCP_HEADER_BYTES: u16 = 40;
const TABLES: [&str; 3] = ["inet decant_front", "ip decant_front", "netdev decant_front"];

/// The rules as they are loaded. One run of `nft` can't list several tables.
pub(super) fn listing() -> io::Result<String> {
    TABLES.iter().map(|table| nftables::run(&format!("list table {table}"))).collect()
}

/// What must come before the first [`script`], and makes the tables anew.
pub(super) fn reset(layout: &Layout) -> String {
    let (device, [.., frames]) = (device_name(layout), TABLES);
    let clear = TABLES
        .map(|table| format!("add table {table}\ndelete table {table}\nadd table {table}\n"))
        .concat();
    // VXLAN drops a frame that has its own address as the source, and all machines have the same.
    format!(
        r#"{clear}
        table {frames} {{
            chain outgoing {{
                type filter hook egress device "{device}" priority 0;
                ether saddr set 02:00:00:00:de:cb
            }}
        }}
        "#
    )
}

/// A script that replaces the rules. It keeps their chains, so each packet meets the old rules or the new.
/// `is_router` says whether the machine forwards for others too.
pub(super) fn script(config: &FrontConfig, steering: &Steering, is_router: bool) -> String {
    let [guard, packets, _] = TABLES;
    let port = config.layout.tunnel_port;
    let senders =
        steering.senders.iter().map(|it| format!("add element {guard} senders {{ {it} }}\n"));
    let senders = String::from_iter(senders);
    let chains = match &config.outside {
        Some(outside) if config.layout.is_shared => {
            sharer(config, steering, &outside.interface, is_router)
        }
        Some(outside) => forwarder(&config.layout, steering, &outside.interface, is_router),
        None => node(&config.layout, steering),
    };
    // VXLAN authenticates nobody, and listens on IPv6 too.
    format!(
        r#"
        flush table {guard}
        flush table {packets}
        table {guard} {{
            set senders {{ type ipv4_addr; }}
            chain incoming {{
                type filter hook input priority raw;
                udp dport {port} ip saddr @senders accept
                udp dport {port} drop
            }}
            chain untracked_in {{
                type filter hook prerouting priority raw;
                udp dport {port} ip saddr @senders notrack
            }}
            chain untracked_out {{
                type filter hook output priority raw;
                udp dport {port} ip daddr @senders notrack
            }}
        }}
        flush set {guard} senders
        {senders}
        table {packets} {{{chains}}}
        "#
    )
}

/// Takes in only packets for doors, and those only from the tunnel. Copies replies while the front moves.
fn node(layout: &Layout, steering: &Steering) -> String {
    let (device, doors, port) = (device_name(layout), network(layout), layout.address.port());
    let copy =
        steering.second_exit.map(|_| format!(r#"dup to {} device "{device}""#, layout.copy_hop()));
    let copy = copy.unwrap_or_default();
    format!(
        r#"
        chain incoming {{
            type filter hook prerouting priority raw;
            iifname "{device}" ip daddr {doors} tcp dport {port} notrack accept
            iifname "{device}" ip daddr {doors} icmp type destination-unreachable notrack accept
            iifname "{device}" drop
            ip daddr {doors} iif != lo drop
        }}
        chain outgoing {{
            type filter hook output priority raw;
            ip saddr {doors} notrack {copy}
            ip daddr {doors} notrack
        }}
        "#
    )
}

/// Turns the public address into a door's on the way in, and back on the way out.
fn forwarder(layout: &Layout, steering: &Steering, outside: &str, is_router: bool) -> String {
    let (device, doors) = (device_name(layout), network(layout));
    let (address, port) = (layout.address.ip(), layout.address.port());
    let (steer, others) = (pick_a_door(layout, steering), drop_others(layout, outside, is_router));
    format!(
        r#"
        chain incoming {{
            type filter hook prerouting priority raw;
            iifname "{device}" ip saddr {doors} tcp sport {port} notrack accept
            iifname "{device}" drop
            {steer}
        }}
        chain passing {{
            type filter hook forward priority raw;
            {others}
        }}
        chain outgoing {{
            type filter hook postrouting priority raw;
            ip saddr {doors} oifname != "{device}" tcp sport {port} ip saddr set {address}
        }}
        "#
    )
}

/// Does the work of both, and sends replies straight to the clients. Only packets from clients pass
/// through the tunnel, so those are told to keep their segments small enough.
fn sharer(config: &FrontConfig, steering: &Steering, outside: &str, is_router: bool) -> String {
    let layout = &config.layout;
    let (device, doors) = (device_name(layout), network(layout));
    let (address, port) = (layout.address.ip(), layout.address.port());
    let (steer, others) = (pick_a_door(layout, steering), drop_others(layout, outside, is_router));
    let segment = config.mtu - tunnel::OVERHEAD_BYTES - IP_AND_TCP_HEADER_BYTES;
    format!(
        r#"
        chain incoming {{
            type filter hook prerouting priority raw;
            iifname "{device}" ip daddr {doors} tcp dport {port} notrack accept
            iifname "{device}" ip daddr {doors} icmp type destination-unreachable notrack accept
            iifname "{device}" drop
            iif lo accept
            {steer}
        }}
        chain passing {{
            type filter hook forward priority raw;
            iifname "{device}" drop
            {others}
        }}
        chain untracked {{
            type filter hook output priority raw;
            ip saddr {doors} notrack tcp flags syn tcp option maxseg size set {segment}
            ip daddr {doors} notrack
        }}
        chain outgoing {{
            type filter hook postrouting priority raw;
            ip saddr {doors} tcp sport {port} ip saddr set {address}
        }}
        "#
    )
}

/// The rules that turn the public address into a door's. Nothing else from outside may reach a door.
fn pick_a_door(layout: &Layout, steering: &Steering) -> String {
    let (doors, address, port) = (network(layout), layout.address.ip(), layout.address.port());
    let steer = steering.seed.map_or("drop".into(), |seed| {
        let map = layout.all_doors().zip(0..).map(|(door, number)| format!("{number} : {}", door.0.ip()));
        let (map, count) = (Vec::from_iter(map).join(", "), layout.doors);
        format!("ip daddr set jhash ip saddr . tcp sport mod {count} seed {seed} map {{ {map} }} notrack accept")
    });
    format!(
        "ip daddr {doors} drop; ip saddr {doors} drop; ip daddr {address} tcp dport {port} {steer}"
    )
}

/// Forwarding is on only for the front's sake, unless the machine was a router before.
fn drop_others(layout: &Layout, outside: &str, is_router: bool) -> String {
    let rule = format!(r#"iifname "{outside}" oifname != "{}" drop"#, device_name(layout));
    if is_router { String::new() } else { rule }
}

fn network(layout: &Layout) -> String {
    format!("{}/{}", layout.network, Layout::PREFIX)
}
