//! What a door's move cost its players, for the log.

use std::fmt;
use std::time::Duration;

use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Tally {
    sockets: usize,
    /// When each released batch was picked, and for how long the source held it.
    batches: Vec<(Instant, Duration)>,
}

impl Tally {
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
