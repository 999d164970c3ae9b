//! The embedded directory's server.

use std::{net::SocketAddr, path::Path, sync::Arc, time::Duration};

use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, watch},
    task::{JoinSet, spawn_blocking},
};

use super::{Connection, Request, keyspace::Keyspace};
use crate::{
    Error,
    store::{Committed, Write},
};

/// Serves a directory to the nodes on this machine.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    shared: Arc<Shared>,
}

struct Shared {
    /// `None` once a write has failed.
    keyspace: Arc<Mutex<Option<Keyspace>>>,
    changed: watch::Sender<()>,
}

impl Server {
    /// Opens the directory in `folder`, or makes one, and listens at a loopback address.
    pub async fn bind(address: SocketAddr, folder: &Path) -> Result<Self, Error> {
        if !address.ip().is_loopback() {
            let why = "the embedded directory has no credentials, so it listens on loopback only";
            return Err(Error::Options(format!("{why}; use etcd rather than {address}")));
        }
        Self::bind_privately(address, folder).await
    }

    /// The same at any address, for a caller that knows that nothing outside can reach it, such as
    /// one in a network namespace with no route out.
    pub async fn bind_privately(address: SocketAddr, folder: &Path) -> Result<Self, Error> {
        let busy = |error| Error::Options(format!("can't listen at {address}: {error}"));
        let listener = TcpListener::bind(address).await.map_err(busy)?;
        let address = listener.local_addr().map_err(busy)?;
        let keyspace = Arc::new(Mutex::new(Some(Keyspace::open(folder)?)));
        let shared = Arc::new(Shared { keyspace, changed: watch::Sender::new(()) });
        Ok(Self { listener, address, shared })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the future is dropped.
    pub async fn run(self) {
        let mut connections = JoinSet::new();
        loop {
            match self.listener.accept().await {
                Ok((stream, _)) => drop(connections.spawn(self.shared.clone().serve(stream))),
                // Out of files, most likely. Those that are open go on being served.
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }
}

impl Shared {
    async fn serve(self: Arc<Self>, stream: TcpStream) -> Result<(), Error> {
        let mut connection = Connection::new(stream)?;
        loop {
            match connection.receive().await? {
                Request::Head => {
                    connection.send(&self.read(|l| l.now().head.clone()).await?).await?
                }
                Request::Snapshot => {
                    connection.send(&self.read(|l| l.now().clone()).await?).await?
                }
                Request::Commit(write) => connection.send(&self.commit(write).await?).await?,
                Request::Watch(after) => return self.watch(connection, after).await,
            }
        }
    }

    async fn read<T>(&self, look: impl FnOnce(&Keyspace) -> T) -> Result<T, Error> {
        self.keyspace.lock().await.as_ref().map(look).ok_or_else(failed)
    }

    async fn commit(&self, write: Write) -> Result<Committed, Error> {
        let mut slot = self.keyspace.clone().lock_owned().await;
        let committed = spawn_blocking(move || {
            let committed = slot.as_mut().ok_or_else(failed)?.commit(write);
            if let Err(error) = &committed {
                tracing::error!(%error, "the embedded directory has stopped; restart it");
                *slot = None;
            }
            committed
        });
        let committed = committed.await.map_err(Error::unreachable)?;
        self.changed.send_replace(());
        committed
    }

    async fn watch(&self, mut connection: Connection, mut after: u64) -> Result<(), Error> {
        let mut changed = self.changed.subscribe();
        loop {
            let changes = self.read(|keyspace| keyspace.since(after)).await?;
            if let Some(last) = changes.last() {
                after = last.count;
                connection.send(&changes).await?;
            }
            tokio::select! {
                _ = changed.changed() => {}
                closed = connection.receive::<()>() => return closed,
            }
        }
    }
}

fn failed() -> Error {
    Error::Unreachable("its disk failed".into())
}
