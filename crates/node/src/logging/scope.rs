//! Has each line that is logged during a turn or an effect name its actor, its handler and its trace.
//!
//! A span of `tracing` would do that too, but each turn would pay for it, and few turns log.

use std::{cell::RefCell, fmt};

use decant_wire::{Address, TraceContext};
use tracing::{Event, Subscriber};
use tracing_subscriber::{
    fmt::{FmtContext, FormatEvent, FormatFields, format::Writer},
    registry::LookupSpan,
};

use crate::config::LogFormat;

thread_local! {
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

/// The turn or the effect that a thread is in.
#[derive(Clone)]
pub(crate) struct Scope {
    pub(crate) actor: Address,
    pub(crate) handler: &'static str,
    pub(crate) trace: Option<TraceContext>,
}

pub(crate) fn set_scope(scope: Option<Scope>) {
    SCOPE.set(scope);
}

pub(crate) fn within<T>(scope: Scope, code: impl FnOnce() -> T) -> T {
    /// The code may panic.
    struct Leave;

    impl Drop for Leave {
        fn drop(&mut self) {
            set_scope(None);
        }
    }

    set_scope(Some(scope));
    let _leave = Leave;
    code()
}

pub(crate) fn is_in_scope() -> bool {
    SCOPE.try_with(|scope| scope.borrow().is_some()).unwrap_or(false)
}

/// The place in a trace of the effect or the turn that the calling thread is in.
pub fn current_trace() -> Option<TraceContext> {
    SCOPE.with_borrow(|scope| scope.as_ref()?.trace)
}

/// As collectors show it.
pub(crate) fn trace_id(context: &TraceContext) -> String {
    format!("{:032x}", u128::from_be_bytes(context.trace))
}

/// Adds the scope's fields to the lines of another formatter, which writes this format.
pub(super) struct WithScope<F>(pub(super) F, pub(super) LogFormat);

impl<S, N, F> FormatEvent<S, N> for WithScope<F>
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
    F: FormatEvent<S, N>,
{
    fn format_event(&self, cx: &FmtContext<S, N>, mut out: Writer, event: &Event) -> fmt::Result {
        let Some(scope) = SCOPE.try_with(|it| it.borrow().clone()).ok().flatten() else {
            return self.0.format_event(cx, out, event);
        };
        let mut line = String::new();
        self.0.format_event(cx, Writer::new(&mut line), event)?;
        let end = if matches!(self.1, LogFormat::Json) { "}\n" } else { "\n" };
        out.write_str(line.strip_suffix(end).unwrap_or(&line))?;

        let trace = scope.trace.as_ref().map(trace_id);
        let fields = [("actor", scope.actor.as_str()), ("handler", scope.handler)];
        let fields = fields.into_iter().chain(trace.as_deref().map(|id| ("trace_id", id)));
        for (key, value) in fields.filter(|(key, _)| event.fields().all(|it| it.name() != *key)) {
            match self.1 {
                LogFormat::Text => write!(out, " {key}={value:?}")?,
                LogFormat::Json => write!(out, ",\"{key}\":{}", serde_json::Value::from(value))?,
            }
        }
        out.write_str(end)
    }
}
