//! What operators are told after another program has deleted the doors' rules or routes.

use crate::api::tuning::doors::{REPAIR_SHOWN_FOR, SLOW_STEP};
use crate::api::warning::Warning;
use crate::time::Instant;

/// The driver's last report of a repair, and until when it is shown.
#[derive(Debug, Default)]
pub(crate) struct Repairs(Option<(Warning, Instant)>);

impl Repairs {
    /// Returns what to log. The driver repeats a repair that fails, so a failure is shown only while
    /// its reports go on.
    pub(crate) fn note(&mut self, now: Instant, result: Result<(), String>) -> Option<Warning> {
        let (warning, span) = match result {
            Ok(()) => (Warning::RoutingRestored, REPAIR_SHOWN_FOR),
            Err(why) => (Warning::RoutingLost { why }, SLOW_STEP),
        };
        let last = self.0.replace((warning.clone(), now + span));
        // Each door reports the same repair, and one line in the log will do for all.
        let is_repeat = last
            .is_some_and(|(last, until)| last == warning && (now + span).since(until) < SLOW_STEP);
        (!is_repeat).then_some(warning)
    }

    pub(crate) fn warning(&self, now: Instant) -> Option<String> {
        self.shown(now).filter(|it| **it == Warning::RoutingRestored).map(ToString::to_string)
    }

    pub(crate) fn problem(&self, now: Instant) -> Option<String> {
        self.shown(now).filter(|it| **it != Warning::RoutingRestored).map(ToString::to_string)
    }

    fn shown(&self, now: Instant) -> Option<&Warning> {
        self.0.as_ref().filter(|(_, until)| now < *until).map(|(warning, _)| warning)
    }
}
