//! Sending messages through a third node, between two that have lost only each other.

use std::time::Duration;

use super::{ms, secs};

/// A link is checked if its peer has said nothing for this long after it was sent a message. By then TCP has
/// sent a lost packet again twice.
pub(crate) const SILENCE_TO_DOUBT: Duration = ms(500);
/// It is tried even though TCP is acknowledged, if its peer owes an answer and has said nothing for this long.
pub(crate) const SILENCE_DESPITE_TCP: Duration = ms(1800);
/// The link has this long to answer before a detour is tried too. A peer that is only slow then
/// answers over the link first. All these times together stay near a second, since a recovery may need several
/// new detours in turn.
pub(crate) const HEAD_START: Duration = ms(200);
/// A detour is taken once it has brought two answers this far apart, and the link none.
pub(crate) const ANSWERS_APART: Duration = ms(150);
/// How often each way is tried meanwhile.
pub(crate) const KNOCK_EVERY: Duration = ms(200);
/// Another detour is looked for if this one hasn't answered for so long.
pub(crate) const DETOUR_LASTS: Duration = secs(1);
/// Mail that has found no way for this long is a problem. A peer for which there has been none for
/// as long is no longer tried.
pub(crate) const NO_WAY_FOR: Duration = secs(10);
/// While more than this of deliveries is on its way over a detour, the actors that deliver much over it wait.
pub(crate) const DETOUR_WINDOW_BYTES: u64 = 2 << 20;
/// Their receiver confirms them in steps of this much.
pub(crate) const BYTES_BETWEEN_MARKS: u64 = DETOUR_WINDOW_BYTES / 8;
