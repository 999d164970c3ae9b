//! Decides when a sender that gets no answer sends again.
//!
//! This is the last resort, since a new route or a new link makes senders resend at once. Silence
//! therefore mostly means overload, and resending must not make that worse.

use crate::api::tuning::mail::{MOST_TICKS_TO_RESEND, RESENDS_PER_TICK, TICKS_TO_RESEND};

/// Keeps the cost of resending the same however many senders wait. When too many are due, it picks
/// among them at random, so that a sender whose mail really was lost gets its turn.
#[derive(Debug, Default)]
pub(crate) struct ResendLimiter {
    due_now: u32,
    /// The most senders that were due in a recent tick. It decays slowly, since senders that began
    /// to wait together fall due together.
    due_lately: u32,
    /// How many times as patient as usual the node is.
    stretch: u32,
}

impl ResendLimiter {
    /// On a late node, mail that isn't lost takes longer too. So its senders wait longer before they
    /// resend, and fewer of them may.
    pub(crate) fn tick(&mut self, stretch: u32) {
        self.stretch = stretch;
        self.due_lately = self.due_now.max(self.due_lately - self.due_lately.div_ceil(8));
        self.due_now = 0;
    }

    /// Whether a sender is due that has waited for so many ticks.
    pub(crate) fn is_due(&self, silent_ticks: u32) -> bool {
        is_due(silent_ticks) && silent_ticks >= TICKS_TO_RESEND * self.stretch
    }

    pub(crate) fn grants(&mut self, random: &mut fastrand::Rng) -> bool {
        self.due_now += 1;
        let rivals = self.due_now.max(self.due_lately) * self.stretch.max(1);
        rivals <= RESENDS_PER_TICK || random.u32(..rivals) < RESENDS_PER_TICK
    }
}

/// Whether it is time to send again after this many ticks of silence. The waits double, up to a
/// limit.
pub(crate) fn is_due(silent_ticks: u32) -> bool {
    let doubled = silent_ticks.is_multiple_of(TICKS_TO_RESEND)
        && (silent_ticks / TICKS_TO_RESEND).is_power_of_two();
    doubled || silent_ticks.is_multiple_of(MOST_TICKS_TO_RESEND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_senders_resend_little_and_each_gets_a_turn() {
        let (mut resend_limiter, mut random) =
            (ResendLimiter::default(), fastrand::Rng::with_seed(1));
        let mut grants = [0; 1000];
        for _ in 0..1000 {
            resend_limiter.tick(1);
            grants
                .iter_mut()
                .for_each(|count| *count += u32::from(resend_limiter.grants(&mut random)));
        }
        assert!(grants.iter().sum::<u32>() < 2 * RESENDS_PER_TICK * 1000);
        assert!(grants.iter().all(|count| *count > 0));
    }

    #[test]
    fn a_late_node_resends_later_and_less() {
        let (mut limiter, random) = (ResendLimiter::default(), &mut fastrand::Rng::with_seed(1));
        let mut grants = 0;
        for _ in 0..100 {
            limiter.tick(4);
            grants += (0..1000).filter(|_| limiter.grants(random)).count() as u32;
        }
        assert!(grants < 100 * RESENDS_PER_TICK / 3, "{grants}");
        assert_eq!((1..).find(|ticks| limiter.is_due(*ticks)), Some(4 * TICKS_TO_RESEND));
    }
}
