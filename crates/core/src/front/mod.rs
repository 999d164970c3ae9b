//! A front: one public address that a [`Forwarder`] holds, with the doors in a tunnel behind it.
//! A front may also be shared by all nodes, as `sharer` describes.
//!
//! A door moves as it does anywhere. Its target announces it by telling the forwarders, and its
//! source is done once every forwarder sends the door's packets there.
//!
//! The address moves by the front's record:
//!
//! ```text
//! (holder A) ─▶ (holder A, leaving) ─▶ (holder B, source A) ─▶ (holder B)
//!            A is told to stop      B claims               packets come to B, and none to A
//! ```
//!
//! A cloud moves an address at a moment that nobody is told, and lets only its present machine send
//! from it. So while the record names two forwarders, nodes send each reply to both, and B announces
//! only once all nodes do, and answer through its tunnel. Between the last two writes a move needs no directory.
//!
//! A forwarder that most nodes no longer hear is removed by another. It announces only while most
//! nodes have heard it within the lease, which is shorter than that. See `docs/fronts.md`.

mod announcement;
mod backend;
mod ebb;
mod forwarder;
mod kernel;
mod node_side;
mod nodes;
mod routes;
mod sharer;

pub use self::forwarder::{Ending, Forwarder};
pub(crate) use self::node_side::Front;
use crate::api::config::Identity;
use crate::api::directory::FRONT;
use crate::api::front::FrontStatus;
use crate::api::operator::Standing;
use crate::cluster::front_record::FrontRecord;
use crate::cluster::view::View;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::NodeId;

pub(crate) fn status(cx: &Context) -> Option<FrontStatus> {
    let layout = cx.config.front?;
    let record = cx.view.value(FRONT).unwrap_or(FrontRecord::new(layout, 0));
    Some(FrontStatus {
        address: layout.address,
        is_shared: layout.is_shared,
        forwarders: record.forwarders.iter().map(|it| it.name.clone()).collect(),
        holder: record.name(record.holder),
        moving_from: record.name(record.source),
        runs: record.forwarders.iter().map(|it| (it.id, it.address)).collect(),
    })
}

/// The live nodes that are behind a front.
fn listed(view: &View) -> impl Iterator<Item = &Identity> {
    let live = view.members().filter(|it| it.standing != Standing::Dead);
    live.map(|it| it.identity()).filter(|it| it.terms.front.is_some())
}

/// Those of them that have a say in a forwarder's lease and its removal. A drained one may be switched off at any time.
fn voters(view: &View) -> impl Iterator<Item = NodeId> {
    let is_drained = |id| view.member(id).is_some_and(|it| it.standing == Standing::Drained);
    listed(view).map(|it| it.id).filter(move |id| !is_drained(*id))
}

/// A node's end of the tunnel.
fn host_of(node: &Identity) -> Option<std::net::Ipv4Addr> {
    node.peer_address.parse().ok().map(|address: std::net::SocketAddrV4| *address.ip())
}

/// Links to the forwarders that `new` adds, and drops the links to those that it removes.
fn relink(me: NodeId, old: &FrontRecord, new: &FrontRecord) -> Vec<Action> {
    let gone = old.forwarders.iter().filter(|it| it.id != me && new.listing(it.id).is_none());
    let come = new.forwarders.iter().filter(|it| it.id != me && old.listing(it.id).is_none());
    let links = come.map(|it| Action::Link { node: it.id, address: it.address.to_string() });
    gone.map(|it| Action::Unlink(it.id)).chain(links).collect()
}
