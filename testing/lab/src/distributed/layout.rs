//! The machines' file: which part of a run has which address.

use std::{
    collections::BTreeSet,
    fmt, fs,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    str::FromStr,
};

use anyhow::{Context, Result, bail, ensure};
use decant_credentials::Credentials;
use serde::{Deserialize, Serialize};

use super::garage::REPLICAS;

pub(super) const PEER_PORT: u16 = 7400;
pub(super) const CLIENT_PORT: u16 = 7442;
pub(super) const ADMIN_PORT: u16 = 7480;
pub(super) const DIRECTOR_PORT: u16 = 7390;

/// Where the parts of a run are. Parts of different kinds may share a machine.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Layout {
    /// The folder with the cluster's keys. A relative path starts at the file's folder.
    pub(super) credentials: PathBuf,
    pub(super) director: IpAddr,
    /// One S3 server, or the members of a replicated store.
    pub(super) store: Vec<IpAddr>,
    /// The members of etcd.
    pub(super) directory: Vec<IpAddr>,
    /// Those that the workload adds come last.
    pub(super) nodes: Vec<IpAddr>,
    /// How many machines run clients. They need no address, since nothing connects to them.
    pub(super) loads: usize,
    /// How many failure zones the nodes and the store's members are dealt into, in turn. 0 counts as 1.
    #[serde(default)]
    pub(super) zones: usize,
}

/// What one process of a run does. Numbers start at 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// Keeps the others in step, orders drains and moves, and makes the report.
    Director,
    /// Runs the S3 server, or a member of the replicated store.
    Store(usize),
    /// Runs a member of etcd.
    Directory(usize),
    /// Runs a node.
    Node(usize),
    /// Seeds and checks a share of the actors, and runs a share of the clients.
    Load(usize),
}

impl Layout {
    /// Reads a machines' file.
    pub fn load(path: &Path) -> Result<Self> {
        let read = || {
            let mut layout: Self = toml::from_str(&fs::read_to_string(path)?)?;
            layout.credentials = std::path::absolute(path.with_file_name(&layout.credentials))?;
            ensure!(layout.loads > 0, "loads must be at least 1");
            let Self { store, directory, nodes, .. } = &layout;
            ensure!(
                store.len() == 1 || store.len() >= REPLICAS,
                "store needs one address, or at least {REPLICAS} to be replicated"
            );
            for (key, addresses) in [("store", store), ("directory", directory), ("nodes", nodes)] {
                let distinct = BTreeSet::from_iter(addresses).len();
                ensure!(
                    distinct > 0 && distinct == addresses.len(),
                    "{key} needs one address or more, all different"
                );
            }
            Ok(layout)
        };
        read().with_context(|| path.display().to_string())
    }

    /// Makes the folder of credentials, with a certificate that names every node.
    pub fn write_credentials(&self) -> Result<&Path> {
        let names: Vec<_> = self.nodes.iter().map(ToString::to_string).collect();
        Credentials::generate(&names)?.write(&self.credentials)?;
        Ok(&self.credentials)
    }

    /// All but the director.
    pub(super) fn others(&self) -> impl Iterator<Item = Part> {
        let members = (1..=self.directory.len()).map(Part::Directory);
        let nodes = (1..=self.nodes.len()).map(Part::Node);
        (1..=self.store.len())
            .map(Part::Store)
            .chain(members)
            .chain(nodes)
            .chain((1..=self.loads).map(Part::Load))
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = Part> {
        self.others().chain([Part::Director])
    }

    /// The director and the loads are in none.
    pub(super) fn zone_of(&self, part: Part) -> Option<usize> {
        let (Part::Store(number) | Part::Directory(number) | Part::Node(number)) = part else {
            return None;
        };
        Some(number % self.zones.max(1))
    }

    /// The member of the store that a node uses. If each zone has as many, it is in the node's zone.
    pub(super) fn store_of(&self, node: usize) -> IpAddr {
        self.store[(node - 1) % self.store.len()]
    }

    pub(super) fn node_address(&self, number: usize, port: u16) -> SocketAddr {
        (self.nodes[number - 1], port).into()
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Director => write!(f, "director"),
            Self::Store(number) => write!(f, "store{number}"),
            Self::Directory(number) => write!(f, "etcd{number}"),
            Self::Node(number) => write!(f, "n{number}"),
            Self::Load(number) => write!(f, "load{number}"),
        }
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let kind = name.trim_end_matches(|letter: char| letter.is_ascii_digit());
        Ok(match (kind, name[kind.len()..].parse()) {
            ("director", Err(_)) => Self::Director,
            ("store", Ok(number)) => Self::Store(number),
            ("etcd", Ok(number)) => Self::Directory(number),
            ("n", Ok(number)) => Self::Node(number),
            ("load", Ok(number)) => Self::Load(number),
            _ => bail!("a part is director, or a name such as store1, etcd1, n1 or load1"),
        })
    }
}
