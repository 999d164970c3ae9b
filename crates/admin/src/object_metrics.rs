//! The figures of a node's requests to the object store.

use std::time::Duration;

use decant_core::api::objects::ObjectError;
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

type Labels<const N: usize> = [(&'static str, &'static str); N];

#[derive(Debug, Clone)]
pub(crate) struct ObjectMetrics {
    requests: Family<Labels<1>, Counter>,
    errors: Family<Labels<2>, Counter>,
    bytes: Family<Labels<1>, Counter>,
    seconds: Family<Labels<1>, Histogram>,
}

impl Default for ObjectMetrics {
    fn default() -> Self {
        let from_a_millisecond_to_a_minute = || Histogram::new(exponential_buckets(0.001, 4.0, 9));
        let metrics = Self {
            requests: Family::default(),
            errors: Family::default(),
            bytes: Family::default(),
            seconds: Family::new_with_constructor(from_a_millisecond_to_a_minute),
        };
        // An alert on a rate misses the first error, unless the counter was there before it.
        for kind in ["put", "get", "list", "delete"].map(|kind| ("request", kind)) {
            metrics.requests.get_or_create(&[kind]).inc_by(0);
            metrics.bytes.get_or_create(&[kind]).inc_by(0);
            metrics.errors.get_or_create(&[kind, ("error", "unavailable")]).inc_by(0);
        }
        metrics.errors.get_or_create(&[("request", "get"), ("error", "missing")]).inc_by(0);
        metrics
    }
}

impl ObjectMetrics {
    pub(crate) fn observe(
        &self,
        kind: &'static str,
        error: Option<&ObjectError>,
        bytes: u64,
        took: Duration,
    ) {
        let kind = ("request", kind);
        self.requests.get_or_create(&[kind]).inc();
        self.bytes.get_or_create(&[kind]).inc_by(bytes);
        self.seconds.get_or_create(&[kind]).observe(took.as_secs_f64());
        let error = match error {
            None => return,
            Some(ObjectError::Missing) => "missing",
            Some(ObjectError::Unavailable(_) | ObjectError::Replaced) => "unavailable",
        };
        self.errors.get_or_create(&[kind, ("error", error)]).inc();
    }

    pub(crate) fn register(&self, registry: &mut Registry) {
        let Self { requests, errors, bytes, seconds } = self.clone();
        registry.register("object_requests", "Requests to the object store that ended", requests);
        registry.register("object_errors", "Those of them that failed", errors);
        registry.register("object_bytes", "The bytes that they stored or read", bytes);
        registry.register("object_request_seconds", "How long they took", seconds);
    }
}
