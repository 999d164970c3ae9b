//! How long a move waits for effects that are under way.

use std::time::Duration;

use super::ms;

/// How long an effect has to end at its actor's old node, before the new one starts it again.
pub const TIME_TO_FINISH: Duration = ms(5000);
/// How many effects one message names, so that it stays small.
pub(crate) const MOST_NAMED: usize = 4096;
