//! Writing to the directory, and spreading its changes.

use std::time::Duration;

use super::{ms, secs, us, variable};

/// How many transactions a node has under way at most. Later writes wait and then share one, so a
/// directory that is slow gets fewer and larger transactions.
pub(crate) const TXNS_AT_ONCE: usize = 4;
/// The most conditions, and the most writes, in a transaction. By default etcd allows 128 of each.
pub const ENTRIES_IN_A_TXN: usize = 100;
/// Writes share a transaction only up to this size. By default etcd takes 1.5 MiB in a request.
pub(crate) const BYTES_IN_A_TXN: usize = 256 << 10;
/// The wait before a write without an outcome is sent again. It doubles from the first to the second.
pub(crate) const BACKOFF: (Duration, Duration) = (ms(100), ms(1600));
/// A node that watches for others gathers changes for this long for each member, so that the cluster
/// handles few large updates when it is busy. The first change after a lull goes at once.
pub(crate) const GATHER_PER_MEMBER: Duration = us(200);
/// It stays well below the lull by which nodes tell that a burst of drains has ended.
pub(crate) const LONGEST_GATHERING: Duration = ms(50);
/// A node that shuns this many relays watches the directory itself.
pub(crate) const RELAYS_TRIED: usize = 2;
/// How long a new relay has for its first answer, which may need a new link.
pub(crate) const TIME_TO_ANSWER: Duration = secs(3);

variable! { Directory:
    /// In a cluster of up to this many nodes, each watches the directory.
    all_watch_up_to: usize = 16;
    /// In a larger one, this many in each zone do.
    roots: usize = 3, drawn from 1 => 3;
    /// How many followers a relay has on average. With 16, a zone of 800 nodes has two levels of relays.
    fan_out: usize = 16, drawn from 1 => 16;
    /// For how many ticks a view may lack a change that the directory is known to have, before its relay is shunned.
    ticks_to_catch_up: u32 = 3, drawn from 2 => 5;
    /// How long that relay is then avoided.
    shun_for: Duration = secs(10), drawn from secs(1) => secs(20);
    /// How long a node keeps each update, for followers that come to it from another relay.
    keep_updates: Duration = secs(5), drawn from ms(0) => secs(5);
}
