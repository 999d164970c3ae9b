//! The front's record in the directory. Only forwarders write it.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use serde::{Deserialize, Serialize};

use crate::api::front::Layout;
use crate::ids::{Generation, NodeId};
use crate::version::Versions;

/// One run of a forwarder.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub(crate) id: NodeId,
    pub(crate) name: String,
    /// Where peers connect. The tunnel ends at the same host.
    pub(crate) address: SocketAddrV4,
    /// Whether it waits for another forwarder to take the front.
    pub(crate) is_leaving: bool,
    #[serde(default)]
    pub(crate) versions: Versions,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FrontRecord {
    /// Rises with every write, so that a copy from a peer can be ranked.
    pub(crate) version: u64,
    pub(crate) layout: Layout,
    /// It is secret, so that nobody can aim many connections at one door.
    pub(crate) seed: u32,
    pub(crate) forwarders: Vec<Listing>,
    /// The forwarder that has the address, or is taking it.
    pub(crate) holder: Option<NodeId>,
    /// Rises whenever the holder changes.
    pub(crate) generation: Generation,
    /// During a move, the forwarder that the address comes from.
    pub(crate) source: Option<NodeId>,
    /// The nodes that the holder doesn't reach, though it reaches most. They give their doors away.
    #[serde(default)]
    pub(crate) unreached: BTreeSet<NodeId>,
}

impl FrontRecord {
    pub(crate) fn new(layout: Layout, seed: u32) -> Self {
        let (forwarders, generation, unreached) = (Vec::new(), Generation(0), BTreeSet::new());
        Self {
            version: 0,
            layout,
            seed,
            forwarders,
            holder: None,
            generation,
            source: None,
            unreached,
        }
    }

    pub(crate) fn listing(&self, id: NodeId) -> Option<&Listing> {
        self.forwarders.iter().find(|it| it.id == id)
    }

    pub(crate) fn host(&self, id: Option<NodeId>) -> Option<Ipv4Addr> {
        Some(*self.listing(id?)?.address.ip())
    }

    pub(crate) fn name(&self, id: Option<NodeId>) -> Option<String> {
        Some(self.listing(id?)?.name.clone())
    }

    /// Whether the address waits for a new holder.
    pub(crate) fn is_vacant(&self) -> bool {
        let holder = self.holder.and_then(|id| self.listing(id));
        self.source.is_none() && holder.is_none_or(|it| it.is_leaving)
    }

    pub(crate) fn claim(&mut self, id: NodeId) {
        assert!(self.is_vacant() && self.listing(id).is_some(), "{id} can't claim the front");
        self.source = self.holder.replace(id);
        self.generation.0 += 1;
    }

    /// If the forwarder was taking the address, its source has that again.
    pub(crate) fn remove(&mut self, id: NodeId) {
        self.forwarders.retain(|it| it.id != id);
        self.source.take_if(|source| *source == id);
        if self.holder == Some(id) {
            self.holder = self.source.take();
            self.generation.0 += 1;
        }
    }
}
