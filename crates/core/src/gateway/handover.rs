//! Asks clients to reconnect to another node, when their sockets can't be moved.

use std::collections::BTreeMap;
use std::time::Duration;

use decant_wire::{Code, DoorFrame, Failure};

use super::expiry::Standing;
use super::{Connection, Gateway, other_doors, send, superseded};
use crate::api::Action;
use crate::api::client::ClientAction;
use crate::api::trust::{MAX_TOKEN_BYTES, Pass, Trust};
use crate::context::Context;
use crate::ids::{ConnectionId, NodeId};
use crate::load::{Cargo, Load};
use crate::placer;

/// A client that was asked to hand over, and is still here, is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(3);
/// Each request brings a new pass, so this only has to cover a dial and the nodes' clocks.
const PASS_LIFE: Duration = Duration::from_secs(120);

impl Gateway {
    /// Asks up to `count` clients that can resume to do so elsewhere, unless they were just asked.
    pub(crate) fn hand_over(&mut self, cx: &mut Context, count: usize) {
        let (now, mut targets) = (cx.now.instant, Targets::new(count, cx.drains.size()));
        let able =
            self.connections.iter_mut().filter(|(_, it)| !it.plain && it.ask_again_at <= now);
        for (&id, connection) in able.take(count) {
            (connection.asked, connection.ask_again_at) =
                (connection.asked + 1, cx.after(ASK_AGAIN_AFTER));
            // A client that is asked again may be unable to reach the node that it was sent to.
            let emptiest =
                (connection.asked == 1).then(|| emptiest_node(cx, &mut targets)).flatten();
            let doors = emptiest.map_or_else(|| other_doors(cx), |url| vec![url]);
            let pass = self.trust.as_ref().and_then(|trust| pass_for(cx, connection, trust));
            send(cx, id, DoorFrame::Handover { doors, pass });
        }
    }

    /// Ends a session's old connection in favour of `new`.
    pub(super) fn replace(&mut self, cx: &mut Context, old: ConnectionId, new: ConnectionId) {
        // A load balancer can bring a handover back to the node that asked for it.
        let was_asked = self.connections[&old].asked > 0;
        if let Some(new) = self.connections.get_mut(&new).filter(|_| was_asked) {
            new.ask_again_at = cx.after(ASK_AGAIN_AFTER);
        }
        self.fail(cx, old, superseded());
    }

    /// Closes up to `most` connections because the node must go, and returns how many.
    pub(crate) fn cut(&mut self, cx: &mut Context, most: usize) -> u64 {
        let ids: Vec<_> = self.connections.keys().copied().take(most).collect();
        for &id in &ids {
            self.remove(id).into_iter().for_each(|connection| connection.hang_up(cx));
            let why = Failure::new(Code::Unavailable, "this node is switched off; connect again");
            send(cx, id, DoorFrame::Error { why });
            cx.act(Action::Client(id, ClientAction::Cut));
        }
        ids.len() as u64
    }

    /// Why clients that are to hand over are still here.
    pub(crate) fn obstacle(&self, cx: &Context) -> Option<String> {
        let count =
            |is: fn(&Connection) -> bool| self.connections.values().filter(|it| is(it)).count();
        let why = match (count(|it| it.plain), count(|it| it.asked > 1)) {
            (0, 0) => return None,
            (0, slow) => format!(
                "{slow} clients were asked to hand over and haven't; \
                 `decant doctor` shows whether they can connect elsewhere"
            ),
            (plain, _) => format!(
                "{plain} clients can't hand over and their sockets can't move, \
                 so switching off would cut them"
            ),
        };
        Some(match cx.config.cut_clients_after {
            Some(limit) => format!("{why}; they are cut {limit:?} into the drain"),
            None => format!("{why}; clients.cut_after_ms would end the wait"),
        })
    }
}

/// A pass, unless the client's token is sure to be accepted by the next node.
fn pass_for(cx: &Context, connection: &Connection, trust: &Trust) -> Option<String> {
    let Connection { grant, session, standing, .. } = connection;
    let until = cx.now.wall + PASS_LIFE;
    let may_be_refused = grant.expires < until || grant.key.issuer().is_some();
    let pass = (may_be_refused && *standing == Standing::Admitted)
        .then(|| trust.pass_key.seal(&Pass { grant: grant.clone(), session: *session, until }));
    pass.filter(|text| text.len() <= MAX_TOKEN_BYTES)
}

/// The nodes that one round of requests has sent clients to.
///
/// All nodes that drain at once see the same nodes as the emptiest. So each takes only its part of a
/// round, and together they send a node no more clients at a time than a lone drain would.
struct Targets {
    most_for_each: usize,
    named: BTreeMap<NodeId, usize>,
}

impl Targets {
    fn new(round: usize, drains: usize) -> Self {
        Self { most_for_each: round.div_ceil(drains.max(1)), named: BTreeMap::new() }
    }

    /// Takes the nodes with their counts of connections.
    fn name_emptiest(&mut self, nodes: impl Iterator<Item = (u64, NodeId)>) -> Option<NodeId> {
        let has_room =
            |node: &NodeId| self.named.get(node).is_none_or(|it| *it < self.most_for_each);
        let (_, node) = nodes.filter(|(_, node)| has_room(node)).min()?;
        *self.named.entry(node).or_default() += 1;
        Some(node)
    }
}

/// The URL of the node with the fewest connections, if clients dial nodes directly. In a roll that
/// is the one that has just come back. Sent at random, clients would pile up on the last nodes to
/// go.
fn emptiest_node(cx: &mut Context, targets: &mut Targets) -> Option<String> {
    if cx.config.balancer.is_some() || !cx.config.doors.doors.is_empty() {
        return None;
    }
    let takers = placer::takers(cx, Cargo::Client, |it| it.id != cx.me.id).into_iter();
    let counts = takers.filter_map(|it| Some((cx.peers.report(it.id())?.connections, it.id())));
    let node = targets.name_emptiest(counts)?;
    let url = cx.view.member(node)?.identity().client_url.clone();
    // Every node that drains at this time makes the same choice.
    let connections = cx.drains.size().max(1) as u64;
    cx.peers.add(node, Load::default(), connections);
    Some(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drains_that_run_together_send_an_empty_node_no_more_clients_at_a_time_than_a_lone_one() {
        let sent_to_the_empty_node = |drains| {
            let nodes = || (0..150).map(|node| (if node == 7 { 0 } else { 5000 }, NodeId(node)));
            let mut targets = Targets::new(200, drains);
            let named = (0..200).map(|_| targets.name_emptiest(nodes()).expect("there is room"));
            named.filter(|node| *node == NodeId(7)).count() * drains
        };
        assert_eq!([1, 5, 50].map(sent_to_the_empty_node), [200; 3]);
    }
}
