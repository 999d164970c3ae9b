//! Shows a studio what its game does: each turn and effect is counted, named in its log lines, and
//! perhaps traced or recorded for `decant actor tail`.
//!
//! A turn that succeeds in time, and is neither traced nor followed, allocates nothing and takes no lock.

mod effects;
mod exporter;
mod handlers;
mod moves;
mod spans;
mod turns;

use std::{sync::Arc, time::Duration};

use decant_admin::Metrics;
use decant_schema::Schema;
use tokio::runtime::Handle;

pub(crate) use self::{effects::EffectObserver, moves::MoveSpans, turns::TurnObserver};
use self::{handlers::Handlers, spans::Tracer};
use crate::config::{Config, ConfigError};

/// What all of a node's threads observe with. Clones share it.
#[derive(Clone)]
pub(crate) struct Observer(Arc<Shared>);

struct Shared {
    node: String,
    metrics: Metrics,
    handlers: Handlers,
    slow_turn: Duration,
    slow_effect: Duration,
    tracer: Option<Tracer>,
}

impl Observer {
    /// Spans are sent from `runtime`.
    pub(crate) fn new(
        config: &Config,
        (schema, version): (&Schema, u32),
        metrics: &Metrics,
        runtime: &Handle,
    ) -> Result<Self, ConfigError> {
        let tracer = config.traces.as_ref().map(|traces| {
            exporter::Exporter::start(config, traces, version, metrics, runtime)
                .map(|exporter| Tracer::new(exporter, traces.sample))
        });
        Ok(Self(Arc::new(Shared {
            node: config.name.clone(),
            metrics: metrics.clone(),
            handlers: Handlers::of(schema),
            slow_turn: Duration::from_millis(config.log.slow_turn_ms),
            slow_effect: Duration::from_millis(config.log.slow_effect_ms),
            tracer: tracer.transpose()?,
        })))
    }

    /// Gives the last spans a moment to reach the collector, before the process ends.
    pub(crate) fn flush(&self) {
        self.0.tracer.iter().for_each(|tracer| tracer.exporter.flush());
    }
}
