//! The handlers' and effects' figures as OpenMetrics.

use std::fmt;

use decant_core::api::{observed::Times, tuning::usage::TIME_BOUNDS_US};
use decant_wire::Code;
use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder, NoLabelSet},
    metrics::{MetricType, TypedMetric, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use super::tally::{Totals, add_failures};
use super::{Tally, Turns, lock};

type Labels = Vec<(&'static str, String)>;

/// Times that have been counted, as a histogram in seconds.
#[derive(Debug)]
pub(crate) struct TimesMetric(pub(crate) Times);

/// One metric's series, as they were at one moment.
#[derive(Debug)]
struct Series<M>(Vec<(Labels, M)>);

impl Turns {
    pub(crate) fn register(&self, registry: &mut Registry) {
        self.register_handlers(registry);
        self.register_effects(registry);
    }

    fn register_handlers(&self, registry: &mut Registry) {
        let all = Vec::from_iter(lock(&self.handlers).iter().map(|((kind, message), it)| {
            (vec![label("kind", kind), label("message", message)], it.totals(Tally::read))
        }));
        let times = |part: fn(&Totals) -> &Times| {
            let used = all.iter().filter(|(_, it)| part(it).count() > 0);
            Series(
                used.map(|(labels, it)| (labels.clone(), TimesMetric(part(it).clone()))).collect(),
            )
        };
        registry.register("turn_seconds", "How long a turn took", times(|it| &it.turns));
        let help = "How long a message waited for its turn, at its actor's node";
        registry.register("mailbox_wait_seconds", help, times(|it| &it.waits));
        let help = "How long a timer was due before its turn";
        registry.register("timer_lateness_seconds", help, times(|it| &it.lateness));

        let bytes = all.iter().map(|(labels, it)| (labels.clone(), ConstCounter::new(it.bytes)));
        let help = "The size of the bodies that turns took and made";
        registry.register("turn_bytes", help, Series(bytes.collect()));
        let failures = all.into_iter().flat_map(|(labels, mut it)| {
            // An alert on a rate misses the first panic, unless the counter was there before it.
            add_failures(&mut it.failures, (Code::Panicked, 0));
            it.failures.into_iter().map(move |(code, count)| {
                let code = serde_json::to_value(code).expect("a code is a word");
                let code = label("code", code.as_str().unwrap_or_default());
                ([labels.clone(), vec![code]].concat(), ConstCounter::new(count))
            })
        });
        registry.register("turn_failures", "Turns that failed", Series(failures.collect()));
    }

    fn register_effects(&self, registry: &mut Registry) {
        let effects = lock(&self.effects).clone();
        let all = || effects.iter().map(|(name, it)| (vec![label("effect", name)], it));
        let times = all().map(|(labels, it)| (labels, TimesMetric(it.times.clone())));
        let help = "How long a try of an effect took";
        registry.register("effect_seconds", help, Series(times.collect()));
        let panics = all().map(|(labels, it)| (labels, ConstCounter::new(it.panics)));
        registry.register("effect_failures", "Tries that panicked", Series(panics.collect()));
        let running = all().map(|(labels, it)| (labels, ConstGauge::new(it.running)));
        registry.register("effects_running", "Tries under way", Series(running.collect()));
    }
}

/// The encoder writes a value as it is, and a game may name a message as it likes.
fn label(key: &'static str, value: &str) -> (&'static str, String) {
    (key, value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
}

impl<M: EncodeMetric + TypedMetric> EncodeMetric for Series<M> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, it)| it.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        M::TYPE
    }
}

impl TypedMetric for TimesMetric {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for TimesMetric {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let bounds = TIME_BOUNDS_US.iter().map(|us| *us as f64 / 1e6).chain([f64::MAX]);
        let buckets = Vec::from_iter(bounds.zip(self.0.counts));
        let (sum, count) = (self.0.total.as_secs_f64(), self.0.count());
        encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

#[test]
fn a_name_stays_inside_its_label() {
    let (turns, took) = (Turns::default(), std::time::Duration::from_millis(3));
    turns.tally(("room", "a\"} 1\n\\")).count(took, super::Wait::Unknown, 0, Some(Code::TooLarge));
    let (mut registry, mut text) = (Registry::default(), String::new());
    turns.register(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let labels = r#"kind="room",message="a\"} 1\n\\""#;
    for line in [
        format!("turn_failures_total{{{labels},code=\"too_large\"}} 1"),
        format!("turn_seconds_bucket{{le=\"0.002\",{labels}}} 0"),
        format!("turn_seconds_bucket{{le=\"0.004\",{labels}}} 1"),
    ] {
        assert!(text.lines().any(|it| it == line), "no {line} in {text}");
    }
}
