//! A node's side of the embedded directory.

use std::{net::SocketAddr, time::Duration};

use serde::de::DeserializeOwned;
use tokio::{net::TcpStream, sync::Mutex};

use super::{Connection, Request};
use crate::{
    Error,
    store::{Change, Committed, Head, Snapshot, Store, Watch, Write, within},
};

const HEAD_DEADLINE: Duration = Duration::from_millis(700);

pub(crate) struct Embedded {
    address: SocketAddr,
    idle: Mutex<Vec<Connection>>,
}

impl Embedded {
    pub(crate) fn new(address: SocketAddr) -> Self {
        Self { address, idle: Mutex::default() }
    }

    async fn connect(&self) -> Result<Connection, Error> {
        Connection::new(TcpStream::connect(self.address).await.map_err(Error::unreachable)?)
    }

    async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        let idle = self.idle.lock().await.pop();
        let mut connection = match idle {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        let answer = async {
            connection.send(&request).await?;
            connection.receive().await
        };
        let answer = answer.await;
        let mut idle = self.idle.lock().await;
        match answer {
            Ok(_) => idle.push(connection),
            // The server has stopped, so the other connections are dead too.
            Err(_) => idle.clear(),
        }
        answer
    }
}

impl Store for Embedded {
    type Watch = Connection;

    async fn head(&self, _: Option<&crate::lineage::Mark>) -> Result<Head, Error> {
        within(HEAD_DEADLINE, self.call(Request::Head)).await
    }

    async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.call(Request::Snapshot).await
    }

    async fn commit(&self, write: &Write) -> Result<Committed, Error> {
        self.call(Request::Commit(write.clone())).await
    }

    async fn watch(&self, revision: u64) -> Result<Connection, Error> {
        let mut connection = self.connect().await?;
        connection.send(&Request::Watch(revision)).await?;
        Ok(connection)
    }
}

impl Watch for Connection {
    async fn next(&mut self) -> Result<Vec<Change>, Error> {
        self.receive().await
    }
}
