//! The connections to the admin port. Those that show no token can't keep an operator or a health
//! check out, and can't use up the node's files.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::Router;
use decant_core::api::{
    access::Refused,
    strangers::{Source, Strangers},
};
use futures_util::TryFutureExt;
use hyper::{
    Request,
    body::Incoming,
    header::{CONNECTION, HeaderValue},
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::{Mutex, OwnedSemaphorePermit, Semaphore},
    task::{AbortHandle, Id, JoinSet},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::IDLE_TIMEOUT;
use crate::{AdminToken, Metrics, Scope};

/// The largest head of a request. Anybody can make a connection hold this much.
const HEAD_BYTES: usize = 64 << 10;

/// The pause between two handshakes from one address. A flood then leaves the thread time for others.
const HANDSHAKE_GAP: Duration = Duration::from_millis(2);

/// The first byte that a client of TLS sends.
const TLS_HANDSHAKE: u8 = 22;

/// What a connection is served with.
#[derive(Clone)]
pub(super) struct Site {
    /// `None` where nobody is more than a stranger.
    pub(super) token: Option<AdminToken>,
    pub(super) tls: Option<TlsAcceptor>,
    pub(super) router: Router,
    /// What is served without TLS although the port has it.
    pub(super) health_checks: Router,
}

/// Whether a connection has shown a token, and so keeps its place.
struct Standing {
    is_kept: AtomicBool,
    /// The places that tokens of a lesser scope may keep. Beyond those they are served as strangers are.
    share: Arc<Semaphore>,
    place: OnceLock<OwnedSemaphorePermit>,
}

type Trust = Arc<Standing>;

impl Standing {
    fn is_kept(&self) -> bool {
        self.is_kept.load(Relaxed)
    }

    fn note_token(&self, scope: Scope) {
        let takes_a_place =
            || self.share.clone().try_acquire_owned().is_ok_and(|it| self.place.set(it).is_ok());
        if !self.is_kept() && (scope == Scope::All || takes_a_place()) {
            self.is_kept.store(true, Relaxed);
        }
    }
}

/// Where the connections from one address wait for their handshakes.
type Line = Mutex<()>;

pub(super) struct Connections {
    most: usize,
    share: Arc<Semaphore>,
    tasks: JoinSet<()>,
    open: HashMap<Id, (AbortHandle, Trust)>,
    /// One that has shown the token since is only taken out when its turn to go comes.
    strangers: Strangers<Id>,
    lines: HashMap<Source, Weak<Line>>,
    metrics: Metrics,
}

impl Connections {
    pub(super) fn new(most: usize, metrics: Metrics) -> Self {
        let (tasks, open, strangers, lines) = Default::default();
        Self {
            most,
            share: Semaphore::new(most / 2).into(),
            tasks,
            open,
            strangers,
            lines,
            metrics,
        }
    }

    /// The limit may be exceeded by one connection, which then displaces one without a token.
    pub(super) fn has_room(&self) -> bool {
        self.tasks.len() <= self.most
    }

    pub(super) fn add(&mut self, stream: TcpStream, from: IpAddr, site: Site) {
        if self.tasks.len() >= self.most {
            self.evict();
        }
        let standing =
            Standing { is_kept: false.into(), share: self.share.clone(), place: OnceLock::new() };
        let (trust, line) = (Trust::new(standing), self.line_of(Source::of(from)));
        let task = self.tasks.spawn(greet(stream, site, trust.clone(), line));
        self.strangers.insert(task.id(), from);
        self.open.insert(task.id(), (task, trust));
    }

    fn line_of(&mut self, source: Source) -> Arc<Line> {
        if self.lines.len() > 2 * self.most {
            self.lines.retain(|_, line| line.strong_count() > 0);
        }
        let line = self.lines.get(&source).and_then(Weak::upgrade).unwrap_or_default();
        self.lines.insert(source, Arc::downgrade(&line));
        line
    }

    fn evict(&mut self) {
        while let Some((task, trust)) = self.strangers.pop().map(|id| &self.open[&id]) {
            if !trust.is_kept() {
                task.abort();
                return self.metrics.count_refusal(Refused::AdminEvicted);
            }
        }
    }

    /// Waits for a connection to end, and for ever if there is none.
    pub(super) async fn forget_next_ended(&mut self) {
        let Some(ended) = self.tasks.join_next_with_id().await else {
            return std::future::pending().await;
        };
        let id = ended.map_or_else(|error| error.id(), |(id, ())| id);
        self.open.remove(&id);
        self.strangers.remove(id);
    }

    pub(super) fn close_all(&mut self) {
        self.tasks.abort_all();
    }
}

async fn greet(stream: TcpStream, site: Site, trust: Trust, line: Arc<Line>) {
    let _ = stream.set_nodelay(true);
    let Some(tls) = &site.tls else { return serve(stream, site, trust).await };
    let mut first = [0];
    let Ok(Ok(_)) = timeout(IDLE_TIMEOUT, stream.peek(&mut first)).await else { return };
    // A busy load balancer puts the handshake of a health check behind those of its clients. The check
    // would then time out, and fail every node just when many clients need one.
    if first != [TLS_HANDSHAKE] {
        let site = Site { router: site.health_checks.clone(), ..site };
        return serve(stream, site, trust).await;
    }
    let turn = line.lock().await;
    sleep(HANDSHAKE_GAP).await;
    drop(turn);
    if let Ok(Ok(stream)) = timeout(IDLE_TIMEOUT, tls.accept(stream)).await {
        serve(stream, site, trust).await;
    }
}

async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, site: Site, trust: Trust) {
    let (router, token) = (TowerToHyperService::new(site.router), site.token);
    let service = service_fn(move |request: Request<Incoming>| {
        if let Some(holder) = token.as_ref().and_then(|it| it.holder(request.headers())) {
            trust.note_token(holder.scope);
        }
        let (is_stranger, response) = (!trust.is_kept(), router.call(request));
        // Otherwise one connection could send requests as fast as they are answered.
        response.map_ok(move |mut response| {
            if is_stranger {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            response
        })
    });
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = served.await {
        tracing::debug!(%error, "an admin connection ended");
    }
}
