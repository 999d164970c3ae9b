//! The nftables rules of a machine behind a front.
//!
//! Every packet of the machine visits each chain on its way, and a tunnelled one does so twice. So there are few chains.

use std::io;

use decant_core::api::front::{Layout, Steering};

use super::device_name;
use crate::{
    FrontConfig,
    kernel::{nftables, tunnel},
};

const IP_AND_TCP_HEADER_BYTES: u16 = 40;
/// A chain's priority. A firewall knows a reply by its door's address, so it must see the reply before that is replaced.
const AFTER_FIREWALLS: i32 = i32::MAX;
const TABLES: [&str; 2] = ["inet decant_front", "ip decant_front"];

/// The rules as they are loaded. One run of `nft` can't list several tables.
pub(super) fn listing() -> io::Result<String> {
    TABLES.iter().map(|table| nftables::run(&format!("list table {table}"))).collect()
}

/// What must come before the first [`script`], and makes the tables anew.
pub(super) fn reset() -> String {
    TABLES
        .map(|table| format!("add table {table}\ndelete table {table}\nadd table {table}\n"))
        .concat()
}

/// A script that replaces the rules. It keeps their chains, so each packet meets the old rules or the new.
/// `is_router` says whether the machine forwards for others too.
pub(super) fn script(config: &FrontConfig, steering: &Steering, is_router: bool) -> String {
    let [guard, packets] = TABLES;
    let port = config.layout.tunnel_port;
    let admit = for_members(&config.layout, steering, "saddr", "accept");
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
            chain incoming {{
                type filter hook input priority raw;
                {admit}
                udp dport {port} drop
            }}
        }}
        table {packets} {{{chains}}}
        "#
    )
}

/// A rule for the tunnel's outer packets that have a member's address in `field`. Without members there is none.
fn for_members(layout: &Layout, steering: &Steering, field: &str, action: &str) -> String {
    let members = Vec::from_iter(steering.senders.iter().map(ToString::to_string)).join(", ");
    let rule = format!("udp dport {} ip {field} {{ {members} }} {action}", layout.tunnel_port);
    if members.is_empty() { String::new() } else { rule }
}

/// The rules that keep the tunnel's outer packets from being tracked, on their way in and out.
fn untrack_tunnel(layout: &Layout, steering: &Steering) -> [String; 2] {
    ["saddr", "daddr"].map(|field| for_members(layout, steering, field, "notrack"))
}

/// Takes in only packets for doors, and those only from the tunnel. Copies replies while the front moves.
fn node(layout: &Layout, steering: &Steering) -> String {
    let (device, doors, port) = (device_name(layout), network(layout), layout.address.port());
    let copy =
        steering.second_exit.map(|_| format!(r#"dup to {} device "{device}""#, layout.copy_hop()));
    let copy = copy.unwrap_or_default();
    let [outer_in, outer_out] = untrack_tunnel(layout, steering);
    format!(
        r#"
        chain incoming {{
            type filter hook prerouting priority raw;
            {outer_in}
            iifname "{device}" ip daddr {doors} tcp dport {port} notrack accept
            iifname "{device}" ip daddr {doors} icmp type destination-unreachable notrack accept
            iifname "{device}" drop
            ip daddr {doors} iif != lo drop
        }}
        chain outgoing {{
            type filter hook output priority raw;
            {outer_out}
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
    let [outer_in, outer_out] = untrack_tunnel(layout, steering);
    format!(
        r#"
        chain incoming {{
            type filter hook prerouting priority raw;
            {outer_in}
            iifname "{device}" ip saddr {doors} tcp sport {port} notrack accept
            iifname "{device}" drop
            {steer}
        }}
        chain passing {{
            type filter hook forward priority {AFTER_FIREWALLS};
            iifname "{device}" oifname != "{device}" ip saddr set {address} accept
            {others}
        }}
        chain untracked {{
            type filter hook output priority raw;
            {outer_out}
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
    let [outer_in, outer_out] = untrack_tunnel(layout, steering);
    let segment = config.mtu - tunnel::OVERHEAD_BYTES - IP_AND_TCP_HEADER_BYTES;
    format!(
        r#"
        chain incoming {{
            type filter hook prerouting priority raw;
            {outer_in}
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
            {outer_out}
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
