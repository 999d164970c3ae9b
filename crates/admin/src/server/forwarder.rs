//! A forwarder's health checks and figures. They hold no secret, so they need neither TLS nor a token.

use std::net::SocketAddr;

use axum::{
    Router,
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
    routing::get,
};
use decant_core::api::front::ForwarderStatus;
use prometheus_client::{encoding::text, metrics::gauge::ConstGauge, registry::Registry};
use tokio::sync::watch;

use super::{
    connections::{Connections, Site},
    listen_at, serve,
};
use crate::{Error, Metrics};

type Statuses = watch::Receiver<ForwarderStatus>;

/// Listens at once, and answers while the future runs. The forwarder sends a status in each pass of its loop.
pub fn serve_forwarder(
    listen: SocketAddr,
    most_connections: usize,
    statuses: Statuses,
) -> Result<impl Future<Output = ()>, Error> {
    let listener = listen_at(listen).map_err(|why| Error::Listen(listen, why))?;
    let router = Router::new()
        .route("/healthz", get(health))
        .route("/readyz", get(readiness))
        .route("/metrics", get(metrics))
        .with_state(statuses);
    let site = Site { token: None, tls: None, router: router.clone(), health_checks: router };
    let connections = Connections::new(most_connections, Metrics::default());
    Ok(serve(listener, connections, watch::Sender::new(site)))
}

/// Waits for a pass of the loop, so that a forwarder that is stuck gives no answer.
async fn next(mut statuses: Statuses) -> Result<ForwarderStatus, StatusCode> {
    statuses.mark_unchanged();
    statuses.changed().await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    Ok(*statuses.borrow())
}

async fn health(State(statuses): State<Statuses>) -> impl IntoResponse {
    next(statuses).await.map(|_| "ok\n")
}

async fn readiness(State(statuses): State<Statuses>) -> impl IntoResponse {
    next(statuses).await.map(|status| match status.is_ready {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "it can't take the address\n"),
    })
}

async fn metrics(State(statuses): State<Statuses>) -> Result<impl IntoResponse, StatusCode> {
    let status = next(statuses).await?;
    let mut registry = Registry::with_prefix("decant_forwarder");
    for (name, help, value) in [
        ("ready", "1 while it could take the address", status.is_ready.into()),
        ("holder", "1 while it has the address", status.is_holder.into()),
        ("directory_reachable", "1 while it reaches the directory", status.has_directory.into()),
        ("nodes", "The nodes whose packets it takes", status.nodes as i64),
        ("doors", "The doors that it has a route to", status.doors as i64),
    ] {
        registry.register(name, help, ConstGauge::<i64>::new(value));
    }
    let mut out = String::new();
    text::encode(&mut out, &registry).expect("a string takes all that is written");
    let open_metrics = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(header::CONTENT_TYPE, open_metrics)], out))
}
