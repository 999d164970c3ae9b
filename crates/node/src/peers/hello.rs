//! The first frame in each direction.

use std::io;

use decant_core::ids::NodeId;
use serde::{Deserialize, Serialize};

use super::frames::invalid;
use crate::tuning::peers::HELLO_PADDING_BYTES;

/// Like every frame it names its version, so two nodes link only if each can read the other.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    cluster: String,
    pub(super) from: NodeId,
    to: NodeId,
    /// Rises with every hello that `from` sends, so that one that was overtaken can be told.
    pub(super) serial: u64,
    /// Fills the largest packets, so that no link comes up over a path that loses those. Such a link would carry
    /// pings and nothing else, and its node would be given work that it can't do.
    #[serde(skip_deserializing)]
    padding: String,
}

/// Writes this node's hellos, and checks those of others.
pub(crate) struct Greeter {
    cluster: String,
    pub(super) me: NodeId,
    serial: u64,
}

impl Greeter {
    pub(crate) fn new(cluster: String, me: NodeId) -> Self {
        Self { cluster, me, serial: 0 }
    }

    pub(super) fn greet(&mut self, to: NodeId) -> Hello {
        self.serial += 1;
        let cluster = self.cluster.clone();
        let padding = " ".repeat(HELLO_PADDING_BYTES);
        Hello { cluster, from: self.me, to, serial: self.serial, padding }
    }

    pub(super) fn check(&self, hello: &Hello) -> io::Result<()> {
        if hello.cluster != self.cluster {
            return Err(invalid(format!("it belongs to the cluster {:?}", hello.cluster)));
        }
        if hello.to != self.me || hello.from == self.me {
            return Err(io::Error::other("it wants an earlier run of this node"));
        }
        Ok(())
    }
}

#[test]
fn formats_of_links_change_only_with_their_version() {
    use decant_core::version::Version;
    let gates = decant_layouts::check("links", Version::OF_PEERS, |it| {
        Version(it.version)
            .lay_out(|| <(Hello, super::Frame<()>)>::deserialize(it.walker()).unwrap());
    });
    decant_layouts::require_young(&gates, Version::OLDEST.0);
}
