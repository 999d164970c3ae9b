//! How long a door's batches were held, which sizes the next one and goes in the log.

use std::fmt;
use std::time::Duration;

use crate::time::Instant;

/// A player waits for the whole of its batch, on both nodes, so a batch is small. But where most of
/// that wait is for the network or for a busy machine, a larger one adds little and ends sooner.
const BATCH_SIZES: (usize, usize) = (12, 128);
const HOLD_PER_SOCKET: Duration = Duration::from_micros(400);
/// The shortest hold of this many batches counts, so that one stall changes nothing.
const RECENT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Tally {
    sockets: usize,
    /// When each released batch was picked, and for how long the source held it.
    batches: Vec<(Instant, Duration)>,
}

impl Tally {
    pub(super) fn next_batch_size(&self) -> usize {
        let recent = self.batches.last_chunk::<RECENT>().into_iter().flatten();
        let hold = recent.map(|&(_, held)| held).min().unwrap_or_default();
        (hold.div_duration_f64(HOLD_PER_SOCKET) as usize).clamp(BATCH_SIZES.0, BATCH_SIZES.1)
    }

    pub(super) fn add(&mut self, sockets: usize, picked: Instant, released: Instant) {
        if sockets > 0 {
            self.sockets += sockets;
            self.batches.push((picked, released.since(picked)));
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Some(&(first, _)), Some(&(last, held))) = (self.batches.first(), self.batches.last())
        else {
            return write!(f, "no sockets");
        };
        let mut holds: Vec<_> = self.batches.iter().map(|&(_, held)| held).collect();
        holds.sort_unstable();
        let (sockets, count, took) = (self.sockets, holds.len(), last.since(first) + held);
        let (median, longest) = (holds[count / 2], holds[count - 1]);
        write!(
            f,
            "{sockets} sockets in {took:.0?}; its {count} batches were held {median:.1?}, at most {longest:.1?}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size_after(holds_ms: &[u64]) -> usize {
        let mut tally = Tally::default();
        holds_ms.iter().for_each(|ms| tally.add(1, Instant(0), Instant(ms * 1000)));
        tally.next_batch_size()
    }

    #[test]
    fn batches_grow_only_while_every_one_is_slow() {
        assert_eq!(size_after(&[90]), 12);
        assert_eq!(size_after(&[90, 2, 90]), 12);
        assert_eq!(size_after(&[2, 20, 30, 90]), 50);
        assert_eq!(size_after(&[90, 90, 90]), 128);
    }
}
