//! Which turns are traced, and the spans that they become.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use decant_core::api::{
    game::{Call, Sender},
    observed::{Trace, TurnStart},
};
use decant_wire::TraceContext;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, KeyValue, any_value::Value},
    trace::v1::{Span, Status, span::Event, span::SpanKind, status::StatusCode},
};

use super::exporter::Exporter;
use crate::{clock::Clock, tuning::observing::PLAYERS_TRACES_A_SECOND};

pub(super) struct Tracer {
    pub(super) exporter: Exporter,
    sample: f64,
    /// The second, times [`PLAYERS_TRACES_A_SECOND`], plus the traces that players have had in it.
    players_traces: AtomicU64,
}

/// A span that has begun.
pub(super) struct OpenSpan {
    pub(super) context: Trace,
    span: Box<Span>,
}

impl Tracer {
    pub(super) fn new(exporter: Exporter, sample: f64) -> Self {
        Self { exporter, sample, players_traces: AtomicU64::new(0) }
    }

    /// A turn is traced if its input is. Else one that begins something new is, by chance.
    pub(super) fn open_turn(&self, turn: &TurnStart) -> Option<OpenSpan> {
        let by_chance = || fastrand::f64() < self.sample;
        let Some(parent) = turn.trace else {
            let follows = matches!(
                turn.call,
                Call::Message { from: Sender::Actor(_) | Sender::Effect(_), .. }
                    | Call::Answer { .. }
                    | Call::Undelivered { .. }
            );
            let root = || OpenSpan::new(fastrand::u128(1..), fastrand::u64(1..), None);
            return (!follows && by_chance()).then(root);
        };
        let is_granted = || !turn.caller.is_direct() || self.grants_a_player() || by_chance();
        (parent.is_sampled && is_granted()).then(|| OpenSpan::under(parent))
    }

    /// Any player can ask for a trace, and must not be able to flood the collector.
    fn grants_a_player(&self) -> bool {
        let first = Clock::wall().0 / 1_000_000 * PLAYERS_TRACES_A_SECOND;
        let next = |used: u64| {
            Some(used.max(first) + 1).filter(|it| it - first <= PLAYERS_TRACES_A_SECOND)
        };
        self.players_traces.fetch_update(Relaxed, Relaxed, next).is_ok()
    }

    /// Sends the span off, and returns its context.
    pub(super) fn close(&self, OpenSpan { context, mut span }: OpenSpan, took: Duration) -> Trace {
        span.end_time_unix_nano = span.start_time_unix_nano + took.as_nanos() as u64;
        self.exporter.submit(span);
        context
    }
}

impl OpenSpan {
    pub(super) fn new(trace: u128, span: u64, parent: Option<[u8; 8]>) -> Self {
        let (trace, span) = (trace.to_be_bytes(), span.to_be_bytes());
        let context = Trace::new(TraceContext { trace, span, is_sampled: true });
        let span = Box::new(Span {
            trace_id: trace.into(),
            span_id: span.into(),
            parent_span_id: parent.map(Vec::from).unwrap_or_default(),
            kind: SpanKind::Internal.into(),
            start_time_unix_nano: now_in_nanos(),
            ..Span::default()
        });
        Self { context, span }
    }

    pub(super) fn under(parent: &TraceContext) -> Self {
        Self::new(u128::from_be_bytes(parent.trace), fastrand::u64(1..), Some(parent.span))
    }

    pub(super) fn named(mut self, name: String) -> Self {
        self.span.name = name;
        self
    }

    pub(super) fn with_text(mut self, key: &str, text: &str) -> Self {
        self.span.attributes.push(text_attribute(key, text));
        self
    }

    pub(super) fn with_number(mut self, key: &str, number: Option<u64>) -> Self {
        self.span.attributes.extend(number.map(|it| attribute(key, Value::IntValue(it as i64))));
        self
    }

    pub(super) fn failed_if(mut self, why: Option<String>) -> Self {
        self.span.status = why.map(|message| Status { message, code: StatusCode::Error.into() });
        self
    }

    pub(super) fn add_event(&mut self, name: &str) {
        let (name, time_unix_nano) = (name.into(), now_in_nanos());
        self.span.events.push(Event { name, time_unix_nano, ..Event::default() });
    }
}

pub(super) fn text_attribute(key: &str, text: &str) -> KeyValue {
    attribute(key, Value::StringValue(text.into()))
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

fn now_in_nanos() -> u64 {
    Clock::wall().0.saturating_mul(1000)
}
