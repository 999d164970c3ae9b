//! The largest things that a game, a client or an operator may make or ask for.

use std::time::Duration;

use super::{ms, secs};

/// The largest body of a message that a turn may make. A turn that makes a larger one is undone, and
/// fails as too large.
pub const MAX_BODY_BYTES: usize = 4 << 20;
/// The largest result of an effect. Its work is done by then and can't be undone, so it gets all that
/// mail can hold: as much as an ask, which has two bodies.
pub const MAX_RESULT_BYTES: usize = 2 * MAX_BODY_BYTES;
/// The largest state that an actor may have, as saved. A turn that makes a larger one is undone.
pub const MAX_STATE_BYTES: usize = 512 << 20;
/// How much the runtime may keep for one actor: its timers, effects, letters and parked inputs. A
/// turn that would add more is undone. With a state and a log's entries, an image stays under 4 GiB.
pub(crate) const MAX_RUNTIME_BYTES: usize = 1 << 30;
/// A group with so many actors gets no new member, since it can't be spread over nodes.
pub const MAX_GROUP: usize = 1000;
/// About the most that keeping a turn's output takes besides the output itself.
pub(crate) const KEEPING_BYTES: usize = 64;
/// How much of a panic's message is kept. It is logged, and may quote a whole state.
pub const PANIC_CHARS: usize = 1000;
/// Limiting the size of a token or a pass limits what it costs to check one from a stranger.
pub const MAX_TOKEN_BYTES: usize = decant_wire::MAX_TOKEN_BYTES;
/// A timer that repeats comes no more often than this.
pub(crate) const SHORTEST_PERIOD: Duration = ms(1);
/// A drain's deadline is cut to this, so that sums of times can't overflow.
pub(crate) const LONGEST_DEADLINE: Duration = secs(365 * 24 * 60 * 60);
/// The name of a node, a cluster or a pool is no longer than a label in DNS.
pub(crate) const MAX_NAME_BYTES: usize = 63;
