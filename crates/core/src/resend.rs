//! When a sender that hears nothing sends again.
//!
//! This is the last resort. A new route or a new link makes senders resend at once, so silence
//! mostly means overload, which resending must not feed.

use crate::context::Context;
use crate::ids::ActorId;

const FIRST_TICKS: u32 = 5;
const MOST_TICKS: u32 = 40;

/// Whether it is time, after this many ticks of silence from `actor`. If so, peers are also asked
/// where it is, in case it has moved and this node's watch is behind.
pub(crate) fn is_due(cx: &mut Context, actor: ActorId, silent_ticks: u32) -> bool {
    let doubled =
        silent_ticks.is_multiple_of(FIRST_TICKS) && (silent_ticks / FIRST_TICKS).is_power_of_two();
    let due = doubled || silent_ticks.is_multiple_of(MOST_TICKS);
    if due {
        cx.look_up(actor);
    }
    due
}
