//! Decides when a sender that gets no answer sends again.
//!
//! This is the last resort, since a new route or a new link makes senders resend at once. Silence
//! therefore mostly means overload, and resending must not make that worse.

const FIRST_TICKS: u32 = 5;
const MOST_TICKS: u32 = 40;
/// How many of a node's senders may resend in a tick, on average.
const PER_TICK: u32 = 16;

/// Keeps the cost of resending the same however many senders wait. When too many are due, it picks
/// among them at random, so that a sender whose mail really was lost gets its turn.
#[derive(Debug, Default)]
pub(crate) struct ResendLimiter {
    due_now: u32,
    /// The most senders that were due in a recent tick. It decays slowly, since senders that began
    /// to wait together fall due together.
    due_lately: u32,
}

impl ResendLimiter {
    pub(crate) fn tick(&mut self) {
        self.due_lately = self.due_now.max(self.due_lately - self.due_lately.div_ceil(8));
        self.due_now = 0;
    }

    pub(crate) fn grants(&mut self, random: &mut fastrand::Rng) -> bool {
        self.due_now += 1;
        let rivals = self.due_now.max(self.due_lately);
        rivals <= PER_TICK || random.u32(..rivals) < PER_TICK
    }
}

/// Whether it is time to send again after this many ticks of silence. The waits double, up to a
/// limit.
pub(crate) fn is_due(silent_ticks: u32) -> bool {
    let doubled =
        silent_ticks.is_multiple_of(FIRST_TICKS) && (silent_ticks / FIRST_TICKS).is_power_of_two();
    doubled || silent_ticks.is_multiple_of(MOST_TICKS)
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
            resend_limiter.tick();
            grants
                .iter_mut()
                .for_each(|count| *count += u32::from(resend_limiter.grants(&mut random)));
        }
        assert!(grants.iter().sum::<u32>() < 2 * PER_TICK * 1000);
        assert!(grants.iter().all(|count| *count > 0));
    }
}
