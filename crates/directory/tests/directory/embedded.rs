//! The embedded directory, as a fixture.

use std::{fs, net::SocketAddr, path::PathBuf, time::Duration};

use decant_directory::{Backend, Directory, Options, embedded::Server};
use tempfile::TempDir;
use tokio::task::JoinSet;

use crate::{Fixture, node::Node, relay::private_address};

pub(crate) struct Embedded {
    folder: TempDir,
    address: SocketAddr,
    server: JoinSet<()>,
    backup: Vec<u8>,
}

impl Embedded {
    fn file(&self) -> PathBuf {
        self.folder.path().join("directory.jsonl")
    }
}

impl Fixture for Embedded {
    async fn start() -> Self {
        let (folder, address) = (tempfile::tempdir().unwrap(), private_address());
        let mut fixture = Self { folder, address, server: JoinSet::new(), backup: Vec::new() };
        fixture.restart().await;
        fixture
    }

    fn backend(&self) -> Backend {
        Backend::Embedded(self.address)
    }

    async fn stop(&mut self) {
        self.server.shutdown().await;
    }

    async fn restart(&mut self) {
        // The last server's connections hold its folder's lock until they have been dropped.
        for _ in 0..1000 {
            if let Ok(server) = Server::bind(self.address, self.folder.path()).await {
                self.server.spawn(server.run());
                return;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("the embedded directory doesn't start");
    }

    async fn lose(&mut self) {
        self.stop().await;
        fs::remove_file(self.file()).unwrap();
        self.restart().await;
    }

    async fn back_up(&mut self) {
        self.backup = fs::read(self.file()).unwrap();
    }

    async fn restore(&mut self) {
        self.stop().await;
        fs::remove_file(self.file()).unwrap();
        fs::write(self.file(), &self.backup).unwrap();
        self.restart().await;
    }
}

#[tokio::test]
async fn the_embedded_directory_stays_on_this_machine() {
    let folder = tempfile::tempdir().unwrap();
    let refused = Server::bind("0.0.0.0:0".parse().unwrap(), folder.path()).await.err().unwrap();
    assert!(refused.to_string().contains("loopback only"));
}

/// An empty store may be the one that is to replace a lost directory.
#[tokio::test]
async fn a_forwarder_uses_an_empty_store_only_once_a_node_has() {
    let fixture = Embedded::start().await;
    let options = Options { backend: fixture.backend(), data_folder: None, may_found: false };
    let forwarder = Directory::start(options, drop).unwrap();
    let pause = || tokio::time::sleep(Duration::from_millis(20));
    while !forwarder.problem().expect("it has founded a directory").contains("no node has used it")
    {
        pause().await;
    }
    let node = Node::start(fixture.backend(), None);
    while forwarder.cluster().and(node.directory.cluster()).is_none() {
        pause().await;
    }
    assert_eq!(forwarder.cluster(), node.directory.cluster());
}
