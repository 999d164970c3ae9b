//! What a node tells operators after another program has deleted its doors' rules or routes.

use crate::api::tuning::doors::{REPAIR_SHOWN_FOR, SLOW_STEP};
use crate::api::warning::Warning;
use crate::context::Context;
use crate::time::Instant;

/// The driver's last report of a repair, and until when it is shown.
#[derive(Debug, Default)]
pub(crate) struct Repairs(Option<(Warning, Instant)>);

impl Repairs {
    /// The driver repeats a repair that fails, so a failure is shown only while its reports go on.
    pub(crate) fn note(&mut self, cx: &mut Context, result: Result<(), String>) {
        let (warning, span) = match result {
            Ok(()) => (Warning::RoutingRestored, REPAIR_SHOWN_FOR),
            Err(why) => (Warning::RoutingLost { why }, SLOW_STEP),
        };
        // Each door reports the same repair, and one line in the log will do for all.
        let is_repeat = |(last, until): &(Warning, Instant)| {
            *last == warning && cx.after(span).since(*until) < SLOW_STEP
        };
        if !self.0.as_ref().is_some_and(is_repeat) {
            cx.warn(warning.clone());
        }
        self.0 = Some((warning, cx.after(span)));
    }

    pub(crate) fn warning(&self, cx: &Context) -> Option<String> {
        self.shown(cx).filter(|it| **it == Warning::RoutingRestored).map(ToString::to_string)
    }

    pub(crate) fn problem(&self, cx: &Context) -> Option<String> {
        self.shown(cx).filter(|it| **it != Warning::RoutingRestored).map(ToString::to_string)
    }

    fn shown(&self, cx: &Context) -> Option<&Warning> {
        self.0.as_ref().filter(|(_, until)| !cx.is_past(*until)).map(|(warning, _)| warning)
    }
}
