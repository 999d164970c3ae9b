//! The first frame in each direction.

use std::io;

use decant_core::{driver::PEER_VERSIONS, ids::NodeId};
use serde::{Deserialize, Serialize};

use super::frames::invalid;
use crate::tuning::peers::HELLO_PADDING_BYTES;

/// Later versions may only add fields at the end.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    versions: (u16, u16),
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
        Hello { versions: PEER_VERSIONS, cluster, from: self.me, to, serial: self.serial, padding }
    }

    pub(super) fn check(&self, hello: &Hello) -> io::Result<()> {
        let (oldest, newest) = hello.versions;
        if newest < PEER_VERSIONS.0 || oldest > PEER_VERSIONS.1 {
            return Err(invalid(format!(
                "it speaks versions {oldest} to {newest} of the peer protocol, and this node {} to \
                 {}; stop all nodes to change between these releases of Decant",
                PEER_VERSIONS.0, PEER_VERSIONS.1
            )));
        }
        if hello.cluster != self.cluster {
            return Err(invalid(format!("it belongs to the cluster {:?}", hello.cluster)));
        }
        if hello.to != self.me || hello.from == self.me {
            return Err(io::Error::other("it wants an earlier run of this node"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_taken_only_if_it_shares_a_version() {
        let (oldest, newest) = PEER_VERSIONS;
        let check = |versions| {
            let hello = Greeter::new("test".into(), NodeId(1)).greet(NodeId(2));
            Greeter::new("test".into(), NodeId(2)).check(&Hello { versions, ..hello })
        };
        assert!(check((newest, newest + 1)).is_ok() && check((0, oldest)).is_ok());
        for versions in [(0, oldest - 1), (newest + 1, newest + 1)] {
            assert!(check(versions).unwrap_err().to_string().contains("stop all nodes"));
        }
    }
}
