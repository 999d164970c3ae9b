//! The directory: the one place where a cluster agrees on its members and on who owns what.
//!
//! [`Directory`] turns etcd, or the [`embedded`] stand-in, into the protocol's
//! [`DirectoryEvent`](decant_core::api::directory::DirectoryEvent)s. It trusts the store with two
//! things only: that a transaction is atomic, and that a commit is durable. A watch that loses
//! events is noticed, and so is a store that was restored from a backup; [`recover`] is the way
//! back from that.

mod driver;
pub mod embedded;
mod error;
mod etcd;
mod files;
mod lineage;
mod memory;
mod recovery;
mod store;
mod watermark;

use std::{net::SocketAddr, path::PathBuf};

pub use driver::Directory;
pub use error::Error;
pub use etcd::check_members;
pub use files::replace as replace_file;
pub use memory::Memory;
pub use recovery::{Recovered, recover};
pub use watermark::Watermark;

/// Which directory a node uses.
#[derive(Debug, Clone)]
pub struct Options {
    /// The store.
    pub backend: Backend,
    /// Where the node notes how far the directory had come, so that it can tell after a restart
    /// that the directory went back. Without one it can tell only while it runs.
    pub data_folder: Option<PathBuf>,
    /// Whether to begin a new directory in an empty store. A forwarder can't tell a new cluster's store from one that replaces a lost one.
    pub may_found: bool,
}

/// A store that can hold the directory.
#[derive(Debug, Clone)]
pub enum Backend {
    /// An etcd cluster.
    Etcd(EtcdOptions),
    /// An [`embedded::Server`] at this address.
    Embedded(SocketAddr),
}

/// How to reach etcd.
#[derive(Debug, Clone)]
pub struct EtcdOptions {
    /// One URL, or `host:port`, for each member.
    pub endpoints: Vec<String>,
    /// What all keys of this cluster start with. A slash is added if it lacks one.
    pub prefix: String,
    /// Without this, the connections are neither encrypted nor authenticated.
    pub tls: Option<EtcdTls>,
}

/// The PEM files for mutual TLS with etcd.
#[derive(Debug, Clone)]
pub struct EtcdTls {
    /// The authority that signed the members' certificates.
    pub ca: PathBuf,
    /// This client's certificate.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}
