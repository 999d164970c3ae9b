//! The listener, and what the server needs of its node.

mod dashboard;
mod node;
mod routes;

use std::{net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use axum::Router;
use decant_core::api::operator::{Command, Refusal, Reply};
use decant_directory::Directory;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use self::node::Node;
use crate::{AdminToken, Checkup, Client, Error, Metrics, Tls, tls};

/// How long a connection may go without a whole request.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond this, connections wait, so that a flood can't take the players' file descriptors.
const MOST_CONNECTIONS: usize = 512;

/// How long a move may take.
pub(crate) fn move_time(hold_ms: u64) -> Duration {
    Duration::from_secs(30) + Duration::from_millis(hold_ms)
}

/// The way into a node's event loop. No method may block.
pub trait NodeHandle: Send + Sync + 'static {
    /// Hands the protocol a command. The sender may be dropped, as it is when the node restarts.
    fn submit(&self, command: Command) -> oneshot::Receiver<Result<Reply, Refusal>>;

    /// What the loop is stuck in, if it is.
    fn stuck(&self) -> Option<String>;

    /// What needs an operator, beyond what the protocol and the directory report.
    fn problems(&self) -> Vec<String> {
        Vec::new()
    }

    /// Runs the node's trials for `decant doctor`.
    fn checkup(&self) -> Pin<Box<dyn Future<Output = Checkup> + Send>> {
        Box::pin(async { Checkup::default() })
    }

    /// The directory that the node uses now.
    fn directory(&self) -> Option<Directory>;
}

/// How the API is served. All nodes of a cluster have the same token, and all or none use TLS.
#[derive(Debug, Clone)]
pub struct Options {
    /// Where it listens.
    pub listen: SocketAddr,
    /// What a request must carry.
    pub token: AdminToken,
    /// Without this the token crosses the network in the clear.
    pub tls: Option<Tls>,
}

/// A node's admin API.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
    router: Router,
}

impl Server {
    /// Starts to listen. Nothing is answered before [`run`](Self::run).
    pub async fn bind(
        Options { listen, token, tls }: Options,
        handle: impl NodeHandle,
        metrics: Metrics,
    ) -> Result<Self, Error> {
        let listener = TcpListener::bind(listen).await.map_err(|e| Error::Listen(listen, e))?;
        let address = listener.local_addr().map_err(|e| Error::Listen(listen, e))?;
        let ca = tls.as_ref().map(|tls| &*tls.ca);
        let peers = Client::new(&address.to_string(), token.clone(), ca)?;
        let tls = tls.as_ref().map(tls::server_config).transpose()?;
        let router = routes::router(Node::new(Box::new(handle), metrics, peers), token);
        Ok(Self { listener, address, tls: tls.map(|tls| Arc::new(tls).into()), router })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the future is dropped.
    pub async fn run(self) {
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                accepted = self.listener.accept(), if connections.len() < MOST_CONNECTIONS => {
                    match accepted {
                        Ok((stream, _)) => {
                            connections.spawn(greet(stream, self.tls.clone(), self.router.clone()));
                        }
                        // Out of files, most likely, which passes.
                        Err(_) => sleep(Duration::from_millis(100)).await,
                    }
                }
                Some(_) = connections.join_next() => {}
            }
        }
    }
}

async fn greet(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router) {
    let _ = stream.set_nodelay(true);
    let Some(tls) = tls else { return serve(stream, router).await };
    if let Ok(Ok(stream)) = timeout(IDLE_TIMEOUT, tls.accept(stream)).await {
        serve(stream, router).await;
    }
}

async fn serve(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Err(error) = served.await {
        tracing::debug!(%error, "an admin connection ended");
    }
}
