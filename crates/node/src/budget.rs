//! How a pass of the event loop is shared between the protocol's work and the sockets.

use std::time::{Duration, Instant};

/// How long the protocol may run turns before the sockets are looked at again.
const USUAL: Duration = Duration::from_millis(1);
/// A node is overloaded once no pass has finished its work for this long.
const OVERLOADED_AFTER: Duration = Duration::from_millis(50);
/// Then work gets this many times what the sockets took, up to a limit. With a fixed share, the
/// more there was to read the fewer turns would run, and so the more would be sent again.
const TIMES_THE_SOCKETS: u32 = 3;
const LONGEST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Budget {
    behind_since: Option<Instant>,
    worked_until: Option<Instant>,
}

impl Budget {
    /// The time for this pass's work.
    pub(crate) fn span(&self, now: Instant) -> Duration {
        let overloaded = self.behind_since.is_some_and(|since| now >= since + OVERLOADED_AFTER);
        let sockets = self.worked_until.filter(|_| overloaded).map(|until| now - until);
        (sockets.unwrap_or_default() * TIMES_THE_SOCKETS).clamp(USUAL, LONGEST)
    }

    /// Notes the end of a pass's work.
    pub(crate) fn note(&mut self, now: Instant, ran_out_of_time: bool) {
        self.behind_since = ran_out_of_time.then(|| self.behind_since.unwrap_or(now));
        self.worked_until = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_grows_with_the_reading_only_while_it_stays_behind() {
        let (start, mut budget) = (Instant::now(), Budget::default());
        let at = |ms| start + Duration::from_millis(ms);
        budget.note(at(0), true);
        assert_eq!(budget.span(at(5)), USUAL);
        budget.note(at(60), true);
        assert_eq!(budget.span(at(65)), Duration::from_millis(15));
        budget.note(at(70), false);
        assert_eq!(budget.span(at(75)), USUAL);
    }
}
