//! What doors ask of Linux.
//!
//! A door's address is never given to an interface. A routing rule delivers its TCP packets, its
//! sockets are transparent, and this process answers ARP for it. So when the process is dead or
//! frozen the address is nobody's, and a kernel can't send a reset from an address that isn't its
//! own.

pub(crate) mod arp;
pub(crate) mod netlink;
pub(crate) mod nftables;
pub(crate) mod repair;
pub(crate) mod sockets;
mod syscalls;
pub(crate) mod tap;
pub(crate) mod tunnel;

pub(crate) use syscalls::{
    grow_file_table, kill_group, knows_round_trip, probe_at_least_every, quiet_for, sending,
    unanswered, wait_for_packets_in_flight,
};
