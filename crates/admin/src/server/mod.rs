//! The listener, and what the server needs of its node.

mod actors;
mod bans;
mod connections;
mod dashboard;
mod detours;
mod discretion;
mod fleet;
mod forwarder;
mod node;
mod readiness;
mod routes;
mod tail;

use std::{net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use decant_core::api::tuning::operator::ACTOR_COMMAND_TIMEOUT;
use decant_core::api::{
    actors::{ActorPage, ListRequest},
    backup::Manifest,
    operator::{Command, Refusal, Reply},
};
use decant_directory::Directory;
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::{oneshot, watch},
    time::sleep,
};

pub use self::forwarder::serve_forwarder;
use self::{
    connections::{Connections, Site},
    node::Node,
};
use crate::{AdminToken, Checkup, Client, ClientError, Error, Metrics, Tls, tls};

/// How long a connection may go without a whole request.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a move may take.
pub(crate) fn move_time(hold_ms: u64) -> Duration {
    Duration::from_secs(30) + Duration::from_millis(hold_ms)
}

/// How long a command about actors may take: its work, and then the commit of that.
pub(crate) const ACTOR_TIME: Duration =
    ACTOR_COMMAND_TIMEOUT.saturating_mul(3).checked_div(2).unwrap();

/// How much longer than others this command may take.
pub(crate) fn extra_time(command: &Command) -> Duration {
    match *command.bare() {
        Command::Move { hold_ms, .. } => move_time(hold_ms),
        Command::ListActors(_)
        | Command::Find(_)
        | Command::FindFor(..)
        | Command::ShowActor(_)
        | Command::PeekAtActor(_)
        | Command::FinishUpgrade
        | Command::Treat(..) => ACTOR_TIME,
        _ => Duration::ZERO,
    }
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

    /// Whether it has never had the keys of some identity provider, whose users it must refuse.
    fn lacks_keys(&self) -> bool {
        false
    }

    /// Runs the node's trials for `decant doctor`.
    fn checkup(&self) -> Pin<Box<dyn Future<Output = Checkup> + Send>> {
        Box::pin(async { Checkup::default() })
    }

    /// Checks that a new backup may go to `url`. With a manifest, also completes that backup.
    fn close_backup(
        &self,
        _url: String,
        _manifest: Option<Manifest>,
    ) -> Pin<Box<dyn Future<Output = Result<(), ClientError>> + Send>> {
        Box::pin(async { Err(Refusal::BadBackup("this node takes no backups".into()).into()) })
    }

    /// The directory that the node uses now.
    fn directory(&self) -> Option<Directory>;

    /// What will soon need an operator, beyond what the protocol reports.
    fn warnings(&self) -> Vec<String> {
        Vec::new()
    }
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
    /// Beyond this, a new connection takes the place of one that has shown no token, or waits.
    pub most_connections: usize,
}

/// A node's admin API.
pub struct Server {
    listener: TcpListener,
    connections: Connections,
    reloader: Reloader,
}

/// Gives a running [`Server`] other credentials.
#[derive(Clone)]
pub struct Reloader {
    parts: Parts,
    site: watch::Sender<Site>,
}

/// What stays the same when the credentials change.
#[derive(Clone)]
struct Parts {
    address: SocketAddr,
    handle: Arc<dyn NodeHandle>,
    metrics: Metrics,
    /// What serves requests with the newest credentials.
    node: watch::Sender<Option<Arc<Node>>>,
}

impl Parts {
    fn site(&self, token: AdminToken, tls: Option<Tls>) -> Result<Site, Error> {
        let ca = tls.as_ref().map(|tls| &*tls.ca);
        let peers = Client::new(&self.address.to_string(), token.clone(), ca)?;
        let tls = tls.as_ref().map(tls::server_config).transpose()?;
        let node = Arc::new(Node::new(self.handle.clone(), self.metrics.clone(), peers));
        let why = "this port needs TLS for all but health checks".into();
        let refusal =
            ClientError::Unreachable { address: self.address.to_string(), why, never_sent: true };
        let refuse = async move || (axum::http::StatusCode::NOT_FOUND, axum::Json(refusal));
        let health_checks = routes::health_checks(node.clone()).fallback(refuse);
        self.node.send_replace(Some(node.clone()));
        let router = routes::router(node, token.clone());
        Ok(Site {
            token: Some(token),
            tls: tls.map(|tls| Arc::new(tls).into()),
            router,
            health_checks,
        })
    }
}

impl Reloader {
    /// One page of the cluster's actors, for the node's own use.
    pub async fn list_actors(&self, request: ListRequest) -> Result<ActorPage, ClientError> {
        let node = self.parts.node.borrow().clone();
        node.ok_or(Refusal::NotReady)?.list_actors(request).await
    }

    /// Gives the node itself a command.
    pub async fn ask(&self, command: Command) -> Result<Reply, Refusal> {
        self.parts.handle.submit(command).await.unwrap_or(Err(Refusal::NotReady))
    }

    /// New connections get these. If a token is no longer accepted, the open ones are closed.
    pub fn reload(&self, token: AdminToken, tls: Option<Tls>) -> Result<(), Error> {
        self.site.send_replace(self.parts.site(token, tls)?);
        Ok(())
    }
}

/// With the usual short queue, a flood would have the kernel drop a health check's first packet.
fn listen_at(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // On Windows it would let another program take the port.
    socket.set_reuseaddr(cfg!(unix))?;
    socket.bind(address)?;
    socket.listen(u16::MAX.into())
}

impl Server {
    /// Starts to listen. Nothing is answered before [`run`](Self::run).
    pub async fn bind(
        Options { listen, token, tls, most_connections }: Options,
        handle: impl NodeHandle,
        metrics: Metrics,
    ) -> Result<Self, Error> {
        let listener = listen_at(listen).map_err(|e| Error::Listen(listen, e))?;
        let address = listener.local_addr().map_err(|e| Error::Listen(listen, e))?;
        let connections = Connections::new(most_connections, metrics.clone());
        let parts = Parts { address, handle: Arc::new(handle), metrics, node: Default::default() };
        let site = watch::Sender::new(parts.site(token, tls)?);
        Ok(Self { listener, connections, reloader: Reloader { parts, site } })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.reloader.parts.address
    }

    /// A way to change its credentials while it runs.
    pub fn reloader(&self) -> Reloader {
        self.reloader.clone()
    }

    /// Serves until the future is dropped.
    pub async fn run(self) {
        let Self { listener, connections, reloader: Reloader { parts, site } } = self;
        let end_seconds = async {
            let mut seconds = tokio::time::interval(Duration::from_secs(1));
            seconds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            loop {
                seconds.tick().await;
                parts.metrics.end_second();
            }
        };
        tokio::join!(serve(listener, connections, site), end_seconds);
    }
}

async fn serve(listener: TcpListener, mut connections: Connections, sender: watch::Sender<Site>) {
    let mut sites = sender.subscribe();
    let mut site = sites.borrow_and_update().clone();
    loop {
        tokio::select! {
            accepted = listener.accept(), if connections.has_room() => match accepted {
                Ok((stream, from)) => connections.add(stream, from.ip(), site.clone()),
                // Out of files, most likely, which passes.
                Err(_) => sleep(Duration::from_millis(100)).await,
            },
            () = connections.forget_next_ended() => {}
            Ok(()) = sites.changed() => {
                let old = std::mem::replace(&mut site, sites.borrow_and_update().clone());
                if old.token.zip(site.token.as_ref()).is_some_and(|(old, new)| !new.includes(&old)) {
                    connections.close_all();
                }
            }
        }
    }
}
