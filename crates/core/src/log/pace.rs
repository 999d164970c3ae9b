//! The pace of bulk work, so that a snapshot never queues in front of a player's turn for long.

use std::time::Duration;

use super::record::PIECE_BYTES;
use crate::context::Context;
use crate::time::Instant;

/// However large the node's state is, one pass over it takes no longer than this.
const LONGEST_PASS_SECONDS: u64 = 15;

/// A token bucket of bytes, which may go into debt by one piece.
#[derive(Debug, Default)]
pub(crate) struct Pace {
    credit: i64,
    refilled: Instant,
    /// The node's state, as of the last count.
    pub(crate) state_bytes: u64,
}

impl Pace {
    /// Whether another piece may go now. If not, the node wakes when one may.
    pub(crate) fn allows(&mut self, cx: &mut Context) -> bool {
        let rate = cx.config.bulk_bytes_per_second.max(self.state_bytes / LONGEST_PASS_SECONDS);
        let earned = cx.now.instant.since(self.refilled).as_secs_f64() * rate as f64;
        if earned >= 1.0 {
            self.refilled = cx.now.instant;
            self.earn(earned as usize);
        }
        if self.credit < 0 {
            let wait = Duration::from_secs_f64(-self.credit as f64 / rate as f64);
            cx.wake_at(cx.after(wait + Duration::from_micros(10)));
        }
        self.credit >= 0
    }

    pub(crate) fn spend(&mut self, bytes: usize) {
        self.credit -= bytes as i64;
    }

    /// Busy actors need checkpoints in step with their turns, so turns earn credit too.
    pub(crate) fn earn(&mut self, bytes: usize) {
        self.credit = self.credit.saturating_add_unsigned(bytes as u64).min(PIECE_BYTES as i64 / 2);
    }
}
