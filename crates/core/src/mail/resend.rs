//! Decides when a sender that gets no answer sends again.
//!
//! This is the last resort, since a new route or a new link makes senders resend at once. Silence
//! therefore mostly means overload, and resending must not make that worse.

use crate::api::tuning::liveness::TICK;
use crate::api::tuning::mail::{
    MOST_TICKS_TO_RESEND, RESENDS_PER_TICK, TICKS_BETWEEN_CALLS, TICKS_TO_RESEND,
};
use crate::api::tuning::operator::STANDSTILL;

/// What the node must do about senders whose mail has no answer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Silence {
    /// Whether one is due to send again.
    pub(crate) is_due: bool,
    pub(crate) stands_still: bool,
    /// Whether their shard is [noted](super::waits), and whether its owner is called too.
    pub(crate) is_noted: bool,
    pub(crate) calls_owner: bool,
}

impl Silence {
    pub(crate) fn add(&mut self, other: Self) {
        self.is_due |= other.is_due;
        self.stands_still |= other.stands_still;
        self.is_noted |= other.is_noted;
        self.calls_owner |= other.calls_owner;
    }
}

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
    /// Each of those is taken to have as many senders due.
    pub(crate) other_partitions: u32,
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
    fn is_due(&self, silent_ticks: u32) -> bool {
        is_due(silent_ticks) && silent_ticks >= TICKS_TO_RESEND * self.stretch
    }

    /// Judges a sender that had waited for `silent_ticks`, at a look that counts for so many `ticks` more.
    pub(crate) fn judge(
        &self,
        (silent_ticks, ticks): (u32, u32),
        notes_waits: bool,
        names_a_holder: bool,
    ) -> Silence {
        let is_noted = notes_waits && silent_ticks + ticks > TICKS_BETWEEN_CALLS;
        Silence {
            is_due: (1..=ticks).any(|tick| self.is_due(silent_ticks + tick)),
            stands_still: TICK * silent_ticks >= STANDSTILL,
            is_noted,
            calls_owner: is_noted && names_a_holder,
        }
    }

    /// Counts the `ticks` of that look, and says whether the sender sends again.
    pub(crate) fn lets_resend(
        &mut self,
        silence: Silence,
        (silent_ticks, ticks): (&mut u32, u32),
        random: &mut fastrand::Rng,
    ) -> bool {
        if silence.is_due && !self.grants(random) {
            // It stays due. Senders that began to wait together would else meet again each time.
            return false;
        }
        *silent_ticks += ticks;
        silence.is_due
    }

    fn grants(&mut self, random: &mut fastrand::Rng) -> bool {
        self.due_now += 1;
        let rivals =
            self.due_now.max(self.due_lately) * self.stretch.max(1) * (self.other_partitions + 1);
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
