//! Writing to the directory.

use std::time::Duration;

use super::ms;

/// How many transactions a node has under way at most. Later writes wait and then share one, so a
/// directory that is slow gets fewer and larger transactions.
pub(crate) const TXNS_AT_ONCE: usize = 4;
/// The most conditions, and the most writes, in a transaction. By default etcd allows 128 of each.
pub const ENTRIES_IN_A_TXN: usize = 100;
/// Writes share a transaction only up to this size. By default etcd takes 1.5 MiB in a request.
pub(crate) const BYTES_IN_A_TXN: usize = 256 << 10;
/// The wait before a write without an outcome is sent again. It doubles from the first to the second.
pub(crate) const BACKOFF: (Duration, Duration) = (ms(100), ms(1600));
