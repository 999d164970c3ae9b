//! How a node measures its pressure, and paces bulk work by it.

use std::time::Duration;

use super::{ms, secs};

/// Work may wait this much longer than usual before bulk work backs off.
pub const WAIT_TOLERANCE: Duration = ms(3);
/// A slow commit says that this node is loaded only up to here. Beyond it, a replica is in trouble.
pub(crate) const SLOWEST_COMMIT: Duration = ms(50);
/// At each tick, the recorded peak wait shrinks by itself divided by this number.
pub(crate) const PEAK_DECAY: u32 = 32;
/// The peak rises by at most this much in a tick. One very late pass is a freeze, not an overload,
/// and must not delay the recovery of a node that dies soon after.
pub(crate) const PEAK_RISE: Duration = ms(300);
/// A deadline is longer by this many times the longest recent wait.
pub(crate) const PEAKS_PER_DEADLINE: u32 = 5;
/// The most times as long that it gets.
pub(crate) const MOST_STRETCH: u32 = 4;
/// Bulk work begins at the top pace halved this many times.
pub(crate) const FIRST_HALVINGS: u32 = 2;
/// Routine work, which nobody waits for, is limited to the top pace halved this many times.
pub(crate) const ROUTINE_HALVINGS: u32 = 3;
/// Under pressure the top pace is halved this many times at most.
pub(crate) const MOST_HALVINGS: u32 = 6;
/// Drains that run together each speed up by this factor in a tick without pressure. That doubles their
/// pace in about half a second, which is long enough for them to feel what they cause.
pub(crate) const SPEED_UP_TOGETHER: f64 = 1.17;
/// Whatever the pressure, copying all of a node's awake actors takes no longer than this, unless a
/// deadline says how long it may take.
pub(crate) const LONGEST_COPY: Duration = secs(12);
/// At the top pace, a drain begins its moves over this time.
pub(crate) const QUICKEST_DRAIN: Duration = secs(1);
/// A node that has very many clients has a top pace at which they leave in this time.
pub(crate) const QUICKEST_CLIENTS: Duration = secs(4);
/// A drain copies this many times as fast as its bytes need to be gone with its clients, since moves have other steps too.
pub(crate) const COPY_MARGIN: f64 = 1.5;
/// An overloaded node plans its drain for this time, times the number of drains.
pub(crate) const OVERLOADED_DRAIN: Duration = secs(6);
/// A node counts as having this share at least, since that of a single actor's shard is next to
/// none.
pub(crate) const LEAST_SHARE: f64 = 1e-6;
/// Bulk work never gets slower than this.
pub(crate) const LEAST_BYTES_PER_SECOND: f64 = 256.0 * 1024.0;
/// How many bytes of unused budget may build up, and half of how far the budget may be overdrawn.
pub(crate) const BURST_BYTES: f64 = 128.0 * 1024.0;
/// A node is overloaded once players' work has waited at least this long, for all of this span. It then
/// refuses new logins, until the waits have been shorter for such a span.
pub(crate) const OVERLOAD_WAIT: Duration = ms(250);
pub(crate) const OVERLOAD_SPAN: Duration = ms(2000);
