//! A stand-in for etcd, for development on one machine.
//!
//! It is durable, but it is one process with one disk, and it asks for no credentials. So it
//! listens on loopback only. Requests and answers are lines of JSON.

mod client;
mod keyspace;
mod server;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    net::TcpStream,
};

pub(crate) use self::client::Embedded;
pub use self::server::Server;
use crate::{Error, store::Write};

/// Each is answered by one line, but `Watch`, which gets a line for each change.
#[derive(Serialize, Deserialize)]
enum Request {
    Head,
    Snapshot,
    Commit(Write),
    Watch(u64),
}

pub(crate) struct Connection(Lines<BufReader<TcpStream>>);

impl Connection {
    fn new(stream: TcpStream) -> Result<Self, Error> {
        stream.set_nodelay(true).map_err(Error::unreachable)?;
        Ok(Self(BufReader::new(stream).lines()))
    }

    async fn send(&mut self, value: &impl Serialize) -> Result<(), Error> {
        self.0.get_mut().write_all(&line(value)).await.map_err(Error::unreachable)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let line = self.0.next_line().await.map_err(Error::unreachable)?;
        let line = line.ok_or_else(|| Error::Unreachable("the connection was closed".into()))?;
        serde_json::from_str(&line).map_err(Error::unreachable)
    }
}

fn line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("plain data");
    line.push(b'\n');
    line
}
