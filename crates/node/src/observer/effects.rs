//! What is done about each try of an effect.

use std::{future::poll_fn, pin::pin, time::Instant};

use decant_admin::RunningEffect;
use decant_core::api::observed::Trace;
use decant_wire::Address;

use super::{Observer, spans::OpenSpan};
use crate::logging::{self, Scope};

/// One try, from its start.
pub(crate) struct EffectObserver {
    observer: Observer,
    scope: Scope,
    running: RunningEffect,
    began: Instant,
    span: Option<OpenSpan>,
}

impl EffectObserver {
    pub(crate) fn begin(
        observer: &Observer,
        actor: &Address,
        name: &str,
        parent: Option<&Trace>,
    ) -> Self {
        let shared = &*observer.0;
        let (handler, _) = shared.handlers.effect(name);
        let parent_if_recorded = parent.filter(|it| it.is_sampled && shared.tracer.is_some());
        let span = parent_if_recorded.map(|it| OpenSpan::under(it));
        let trace = span.as_ref().map(|it| &it.context).or(parent).map(|it| **it);
        let (scope, began) = (Scope { actor: actor.clone(), handler, trace }, Instant::now());
        let running = shared.metrics.turns.begin_effect(handler);
        Self { observer: observer.clone(), scope, running, began, span }
    }

    /// Has the effect's log lines name it, on whichever thread it takes a step.
    pub(crate) fn in_scope<F: Future>(
        &self,
        effect: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let scope = self.scope.clone();
        async move {
            let mut effect = pin!(effect);
            poll_fn(|cx| logging::within(scope.clone(), || effect.as_mut().poll(cx))).await
        }
    }

    /// Returns the trace that its result goes on in.
    pub(crate) fn end(self, has_panicked: bool) -> Option<Trace> {
        let Self { observer, scope, running, began, span } = self;
        let (shared, took) = (&*observer.0, began.elapsed());
        running.end(took, has_panicked);
        if took >= shared.slow_effect
            && let Some(left_out) = shared.handlers.effect(scope.handler).1.pass(began + took)
        {
            let ms = took.as_millis() as u64;
            logging::within(scope.clone(), || tracing::warn!(ms, left_out, "an effect was slow"));
        }
        if let Some((tracer, span)) = shared.tracer.as_ref().zip(span) {
            let span = span
                .named(format!("effect {}", scope.handler))
                .with_text("decant.actor", scope.actor.as_str())
                .failed_if(has_panicked.then(|| "Panicked".into()));
            tracer.close(span, took);
        }
        scope.trace.map(Trace::new)
    }
}
