//! Serves the game's page, and stands in for its login service.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::Result;
use axum::{
    Json, Router,
    http::{StatusCode, Uri, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::get,
};
use decant_credentials::Claims;
use decant_harness::cluster::Cluster;
use serde_json::json;
use tokio::net::TcpListener;

/// Returns the page's address on the host.
pub(crate) fn serve(cluster: &Cluster) -> Result<SocketAddr> {
    let door = format!("ws://{}/", cluster.expose(cluster.door_addresses()[0])?);
    let credentials = cluster.credentials().clone();
    let log_in = async move || {
        #[allow(clippy::disallowed_methods, reason = "this is no handler")]
        let name = format!("guest{}", fastrand::u16(..));
        let claims = Claims::new(name, ["room/*"], Duration::from_secs(86_400));
        Json(json!({ "doors": [door], "token": credentials.mint(&claims) }))
    };
    let routes = Router::new().route("/config.json", get(log_in)).fallback(get(file));
    let listener = cluster.wait(TcpListener::bind("127.0.0.1:0"))?;
    let address = cluster.expose(listener.local_addr()?)?;
    cluster.tasks().spawn(async { axum::serve(listener, routes).await });
    Ok(address)
}

async fn file(uri: Uri) -> Result<impl IntoResponse, StatusCode> {
    let name = if uri.path() == "/" { "index.html" } else { &uri.path()[1..] };
    let kind = match name
        .rsplit_once('.')
        .filter(|_| name.split('/').all(|it| !matches!(it, "" | "..")))
    {
        Some((_, "html")) => "text/html",
        Some((_, "css")) => "text/css",
        Some((_, "js")) => "text/javascript",
        _ => return Err(StatusCode::NOT_FOUND),
    };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("web").join(name);
    Ok(([(CONTENT_TYPE, kind)], std::fs::read(path).map_err(|_| StatusCode::NOT_FOUND)?))
}
