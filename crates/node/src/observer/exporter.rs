//! Posts spans to a collector, as OTLP over HTTP. A collector that is slow or away loses spans, and holds
//! up nothing else.

use std::{error::Error, iter, sync::mpsc as blocking};

use decant_admin::Metrics;
use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceRequest,
    common::v1::InstrumentationScope,
    resource::v1::Resource,
    trace::v1::{ResourceSpans, ScopeSpans, Span},
};
use prost::Message;
use reqwest::{Client, header::CONTENT_TYPE, redirect::Policy};
use tokio::{runtime::Handle, sync::mpsc, time::sleep};
use url::Url;

use super::spans::text_attribute;
use crate::config::{Config, ConfigError, Traces};
use crate::tuning::observing::{BATCH_GAP, BATCH_SPANS, FLUSH_TIME, POST_TIME, QUEUED_SPANS};

pub(super) struct Exporter {
    queue: mpsc::Sender<Item>,
    metrics: Metrics,
}

enum Item {
    Span(Box<Span>),
    /// It is dropped once the spans before it have been posted.
    Flush(#[allow(dead_code, reason = "only its drop counts")] blocking::Sender<()>),
}

struct Poster {
    http: Client,
    url: Url,
    resource: Resource,
    metrics: Metrics,
}

impl Exporter {
    pub(super) fn start(
        config: &Config,
        traces: &Traces,
        version: u32,
        metrics: &Metrics,
        runtime: &Handle,
    ) -> Result<Self, ConfigError> {
        let attributes = vec![
            text_attribute("service.name", traces.service.as_ref().unwrap_or(&config.cluster)),
            text_attribute("service.instance.id", &config.name),
            text_attribute("service.version", &version.to_string()),
        ];
        let (url, resource) = (traces.url()?, Resource { attributes, ..Resource::default() });
        let mut http = crate::http::builder().timeout(POST_TIME).redirect(Policy::none());
        if url.scheme() == "http" {
            // A small image may have no authorities, and the client would then refuse to be built.
            http = http.tls_certs_only([]);
        }
        let http = http.build().map_err(|why| ConfigError::key("traces.collector", why))?;
        let (queue, items) = mpsc::channel(QUEUED_SPANS);
        runtime.spawn(Poster { http, url, resource, metrics: metrics.clone() }.run(items));
        Ok(Self { queue, metrics: metrics.clone() })
    }

    pub(super) fn submit(&self, span: Box<Span>) {
        if self.queue.try_send(Item::Span(span)).is_err() {
            self.metrics.count_spans(1, false);
        }
    }

    pub(super) fn flush(&self) {
        let (sender, dropped) = blocking::channel();
        drop(self.queue.try_send(Item::Flush(sender)));
        let _ = dropped.recv_timeout(FLUSH_TIME);
    }
}

impl Poster {
    async fn run(self, mut queue: mpsc::Receiver<Item>) {
        let (mut items, mut was_taken) = (Vec::new(), true);
        while queue.recv_many(&mut items, BATCH_SPANS).await > 0 {
            let is_full = items.len() == BATCH_SPANS;
            let spans = Vec::from_iter(items.iter_mut().filter_map(|item| match item {
                Item::Span(span) => Some(std::mem::take(&mut **span)),
                Item::Flush(_) => None,
            }));
            let count = spans.len() as u64;
            let posted = self.post(spans).await;
            self.metrics.count_spans(count, posted.is_ok());
            match &posted {
                Err(why) if was_taken => {
                    let causes = iter::successors(Some(why as &dyn Error), |it| (*it).source());
                    let why = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
                    tracing::warn!(why, "spans are dropped until `traces.collector` takes them");
                }
                Ok(()) if !was_taken => tracing::info!("the collector takes spans again"),
                _ => {}
            }
            was_taken = posted.is_ok();
            items.clear();
            if !is_full || !was_taken {
                sleep(BATCH_GAP).await;
            }
        }
    }

    async fn post(&self, spans: Vec<Span>) -> reqwest::Result<()> {
        let (name, version) = ("decant".into(), env!("CARGO_PKG_VERSION").into());
        let scope = Some(InstrumentationScope { name, version, ..Default::default() });
        let resource_spans = vec![ResourceSpans {
            resource: Some(self.resource.clone()),
            scope_spans: vec![ScopeSpans { scope, spans, ..ScopeSpans::default() }],
            ..ResourceSpans::default()
        }];
        let body = ExportTraceServiceRequest { resource_spans }.encode_to_vec();
        let request =
            self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/x-protobuf");
        // The URL may hold a password.
        let answer = request.body(body).send().await.and_then(|it| it.error_for_status());
        answer.map(drop).map_err(reqwest::Error::without_url)
    }
}
