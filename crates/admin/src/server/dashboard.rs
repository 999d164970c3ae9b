//! The dashboard's files. They hold no data: the page asks for the token, and uses the API.

use axum::{Router, http::header, routing::get};

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 11] = [
    ("/", HTML, include_str!("../../dashboard/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../../dashboard/style.css")),
    ("/main.js", SCRIPT, include_str!("../../dashboard/main.js")),
    ("/actor.js", SCRIPT, include_str!("../../dashboard/actor.js")),
    ("/chart.js", SCRIPT, include_str!("../../dashboard/chart.js")),
    ("/nodes.js", SCRIPT, include_str!("../../dashboard/nodes.js")),
    ("/panels.js", SCRIPT, include_str!("../../dashboard/panels.js")),
    ("/roster.js", SCRIPT, include_str!("../../dashboard/roster.js")),
    ("/tail.js", SCRIPT, include_str!("../../dashboard/tail.js")),
    ("/top.js", SCRIPT, include_str!("../../dashboard/top.js")),
    ("/view.js", SCRIPT, include_str!("../../dashboard/view.js")),
];

/// Actors' names come from players, so the page may run and load nothing but its own files.
const POLICY: &str =
    "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

pub(super) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
