//! A node's side of a shared front, whose packets the network spreads over all nodes that are ready.
//!
//! Every node steers. So every node must take this one's packets before it is ready, and must have a
//! door's new route before that door's source lets go.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::net::Ipv4Addr;

use super::ebb::Ebb;
use super::kernel::Kernel;
use super::routes::Routes;
use super::{host_of, listed};
use crate::api::door::{DoorEvent, DoorId};
use crate::api::front::{FrontAction, Steering};
use crate::api::tuning::doors::{SHARED_QUIET_TIME, SLOW_STEP};
use crate::api::tuning::liveness::PING_INTERVAL;
use crate::context::Context;
use crate::doors::Doors;
use crate::driver::Action;
use crate::ids::NodeId;
use crate::partitions::Partitions;
use crate::peer::Traffic;
use crate::peer::front::{Fact, FrontMessage};
use crate::time::Instant;

/// A fact that this node tells all nodes, itself among them.
#[derive(Debug)]
struct Circular {
    fact: Fact,
    confirmed: BTreeSet<NodeId>,
    since: Instant,
    repeat_at: Instant,
}

impl Circular {
    fn awaited(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        listed(&cx.view).map(|it| it.id).filter(|node| !self.confirmed.contains(node))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Sharer {
    pub(super) kernel: Kernel,
    routes: Routes,
    /// The nodes that have named themselves as senders. The view may not show them yet.
    senders: BTreeMap<NodeId, Ipv4Addr>,
    /// Whether something has happened that the steering depends on.
    resteer: bool,
    /// The facts that it has yet to confirm, each with the node that waits.
    owed: Vec<(NodeId, Fact)>,
    circulars: Vec<Circular>,
    /// Whether all nodes take its packets.
    pub(super) is_admitted: bool,
    /// In a drain, once the balancer has had time to notice that.
    pub(super) ebb: Option<(Ebb, Instant)>,
}

impl Sharer {
    /// Follows changes in the directory: of its members, or of these doors' records.
    pub(super) fn learn(&mut self, cx: &Context, doors: &[DoorId]) {
        self.routes.follow(&cx.view, doors);
        self.senders.retain(|node, _| !cx.view.is_dead(*node));
        self.resteer = true;
    }

    pub(super) fn hear(&mut self, from: NodeId, message: &FrontMessage) {
        match *message {
            FrontMessage::Heed(fact) if !self.owed.contains(&(from, fact)) => {
                self.owed.push((from, fact));
                self.resteer |= match fact {
                    Fact::Sender(host) => self.senders.insert(from, host).is_none(),
                    Fact::Route(ownership, host) => self.routes.announced(ownership, host),
                };
            }
            FrontMessage::Confirmed(fact) => {
                let circulars = self.circulars.iter_mut().filter(|it| it.fact == fact);
                circulars.for_each(|it| _ = it.confirmed.insert(from));
            }
            _ => {}
        }
    }

    pub(super) fn tick(&mut self, cx: &mut Context, is_shunned: bool) {
        self.ebb = is_shunned.then(|| self.ebb.unwrap_or((Ebb::Unknown, cx.now.instant)));
        if let Some((ebb @ Ebb::Unknown, _)) = &mut self.ebb {
            *ebb = Ebb::Listening;
            cx.act(Action::Front(FrontAction::Listen(SHARED_QUIET_TIME)));
        }
    }

    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        doors: &mut Doors,
        partitions: &mut Partitions,
    ) {
        if !cx.view.is_founded() || cx.view.member(cx.me.id).is_none() {
            return;
        }
        if mem::take(&mut self.resteer) {
            self.steer(cx);
        }
        let applied = &self.kernel.applied;
        let is_heeded = |(_, fact): &mut (NodeId, Fact)| match *fact {
            Fact::Sender(host) => applied.senders.contains(&host),
            Fact::Route(ownership, _) => self.routes.has_moved(ownership, applied),
        };
        for (node, fact) in self.owed.extract_if(.., is_heeded) {
            cx.send(node, Traffic::Front(FrontMessage::Confirmed(fact)));
        }
        self.circulate(cx, doors);
        for circular in &self.circulars {
            let awaited = circular.awaited(cx).next().map(|node| cx.view.name(node));
            match circular.fact {
                Fact::Sender(_) => self.is_admitted = awaited.is_none(),
                Fact::Route(ownership, _) if doors.awaiting_probes().any(|it| it == ownership) => {
                    let failure =
                        awaited.map(|name| format!("{name} doesn't send its packets there yet"));
                    doors.handle(
                        cx,
                        partitions,
                        ownership,
                        DoorEvent::Probed(failure.map_or(Ok(()), Err)),
                    );
                }
                Fact::Route(..) => {}
            }
        }
    }

    fn steer(&mut self, cx: &mut Context) {
        // The cluster's key is secret, and never changes.
        let seed = xxhash_rust::xxh3::xxh3_64(&cx.view.address_key().0.to_le_bytes()) as u32;
        let senders =
            listed(&cx.view).filter_map(host_of).chain(self.senders.values().copied()).collect();
        let steering = Steering {
            senders,
            seed: Some(seed),
            owners: self.routes.owners(),
            ..Steering::default()
        };
        self.kernel.want(steering).into_iter().for_each(|action| cx.act(action));
    }

    fn circulate(&mut self, cx: &mut Context, doors: &Doors) {
        let route = |(ownership, target)| {
            Some(Fact::Route(ownership, host_of(cx.view.member(target)?.identity())?))
        };
        let myself = (!self.is_admitted).then(|| host_of(&cx.me)).flatten().map(Fact::Sender);
        let (facts, now) =
            (Vec::from_iter(doors.handed_on().filter_map(route).chain(myself)), cx.now.instant);
        self.circulars.retain(|it| facts.contains(&it.fact));
        for fact in facts {
            if self.circulars.iter().all(|it| it.fact != fact) {
                self.circulars.push(Circular {
                    fact,
                    confirmed: BTreeSet::new(),
                    since: now,
                    repeat_at: now,
                });
            }
        }
        for circular in self.circulars.iter_mut().filter(|it| now >= it.repeat_at) {
            circular.repeat_at = now + PING_INTERVAL;
            for node in Vec::from_iter(circular.awaited(cx)) {
                cx.send(node, Traffic::Front(FrontMessage::Heed(circular.fact)));
            }
        }
    }

    pub(super) fn problem(&self, cx: &Context) -> Option<String> {
        let own = self.circulars.iter().find(|it| matches!(it.fact, Fact::Sender(_)));
        let node = own.filter(|it| cx.is_past(it.since + SLOW_STEP))?.awaited(cx).next()?;
        Some(format!(
            "it isn't ready, since {} doesn't take its packets from the tunnel; look at that node and at their link",
            cx.view.name(node)
        ))
    }

    pub(super) fn obstacle(&self, cx: &Context) -> Option<String> {
        let (ebb, since) = self.ebb?;
        (ebb != Ebb::Quiet && cx.is_past(since + SHARED_QUIET_TIME + SLOW_STEP)).then(|| {
            "the balancer still sends clients' packets here; it must check /readyz, and must move open \
             connections off a node that fails that".into()
        })
    }
}
