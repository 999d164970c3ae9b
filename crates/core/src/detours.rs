//! Finds a way through a third node, between two that have lost only each other.
//!
//! Neither is declared dead, since the rest reach both. A node whose mail gets no answer asks its kernel whether
//! the link's packets are acknowledged. If they are, the peer is only late, and nothing is sent. Otherwise the node *knocks*
//! over the link, and a moment later also through a random third node. If that is answered twice and the
//! link not at all, mail and the moves of doors take this *detour*, both ways, until a knock over the link
//! is answered. Each change of the way is like a new link: what is unacknowledged is sent again. So a
//! node that is only slow must start none.
//!
//! The collector of garbage needs every node's answer, and an upload most verifiers', so they take detours too. Logs and handoffs choose
//! another node. A log takes one only if it would else have a replica too few, or hold a drain up.
//! A handoff takes one only to even out shares, since its target is then the one node that lacks its share.

use std::time::Duration;

use crate::api::tuning::detours::{ANSWERS_APART, HEAD_START, KNOCK_EVERY, NO_WAY_FOR};
use crate::cluster::view::Member;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::detour::{DetourMessage, Freight};
use crate::time::Instant;

#[derive(Debug, Default)]
pub(crate) struct Detours {
    next_knock: Instant,
}

impl Detours {
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        cx.paths.poll_silent(now).into_iter().for_each(|node| cx.check_path(node));
        if !cx.is_past(self.next_knock) {
            return;
        }
        self.next_knock = cx.after(KNOCK_EVERY);
        for node in Vec::from_iter(cx.paths.doubts.keys().copied()) {
            let doubt = &cx.paths.doubts[&node];
            let (since, detour) = (doubt.since, doubt.working_detour(now));
            let has_detour = doubt.detour.is_some();
            // One that died before this node started is neither listed nor known to be dead.
            let is_unlisted = cx.view.reachable && cx.view.member(node).is_none();
            if cx.view.is_dead(node)
                || is_unlisted
                || (detour.is_none() && cx.is_past(doubt.needed_at + NO_WAY_FOR))
            {
                cx.paths.doubts.remove(&node);
                continue;
            }
            cx.send(node, Traffic::Detour(DetourMessage::Knock));
            if cx.is_past(since + head_start(cx)) {
                let via = detour.filter(|via| stays(cx, *via)).or_else(|| draw_a_third(cx, node));
                // A node isn't given up while its log commits, however few others reach it.
                let lost = cx.view.member(node).filter(|_| cx.paths.has_lost(node, now));
                let replica_nodes = lost.into_iter().flat_map(Member::replica_nodes);
                for via in Vec::from_iter(replica_nodes.filter(|it| *it != cx.me.id).chain(via)) {
                    cx.send(via, Freight::Knock { has_detour }.to(node));
                }
            }
        }
    }
}

/// Only one end of a detour has this link, but both must send again what it may have lost. A client
/// that only listens would else miss its last deliveries until its session is next refreshed.
pub(crate) fn link_up(cx: &mut Context, via: NodeId) {
    let doubts = cx.paths.doubts.iter();
    let behind = doubts.filter(|(_, it)| it.detour.is_some_and(|(node, _)| node == via));
    for node in Vec::from_iter(behind.map(|(node, _)| *node)) {
        cx.routes.link_reset(node);
        cx.send(via, Freight::LinkUp.to(node));
    }
}

/// Sends by the detour to that node, if there is one. Unlike mail, this never begins one.
pub(crate) fn send(cx: &mut Context, to: NodeId, traffic: Traffic) {
    match cx.paths.doubts.get(&to).and_then(|it| it.working_detour(cx.now.instant)) {
        Some(via) => cx.send(via, traffic.for_detour(to)),
        None => cx.send(to, traffic),
    }
}

/// Whether a log could reach that node through a third, which it can't through one that drains.
pub(crate) fn would_carry_a_log(cx: &Context, to: NodeId) -> Option<bool> {
    let via = cx.paths.doubts.get(&to)?.working_detour(cx.now.instant)?;
    Some(stays(cx, via))
}

/// Returns the traffic that has come by a detour, with its sender.
pub(crate) fn handle(
    cx: &mut Context,
    peer: NodeId,
    message: DetourMessage,
) -> Option<(NodeId, Traffic)> {
    match message {
        DetourMessage::Knock => cx.send(peer, Traffic::Detour(DetourMessage::Answer)),
        DetourMessage::Answer => {
            if cx.paths.doubts.remove(&peer).is_some_and(|it| it.detour.is_some()) {
                cx.routes.link_reset(peer);
            }
        }
        // Its writer would move the log behind this node, which would then be called safe to switch off.
        DetourMessage::To(_, freight)
            if matches!(*freight, Freight::ToReplica(_)) && cx.is_cordoned() => {}
        DetourMessage::To(to, freight) => {
            cx.send(to, Traffic::Detour(DetourMessage::From(peer, freight)))
        }
        DetourMessage::From(from, _) if cx.view.is_dead(from) => {}
        DetourMessage::From(from, freight) => {
            return unpack(cx, from, peer, *freight).map(|traffic| (from, traffic));
        }
    }
    None
}

fn unpack(cx: &mut Context, from: NodeId, via: NodeId, freight: Freight) -> Option<Traffic> {
    match freight {
        Freight::ToActor(envelope) => return Some(Traffic::ToActor(envelope)),
        Freight::ToGateway(dispatch) => return Some(Traffic::ToGateway(dispatch)),
        Freight::Redirect(route, mail) => return Some(Traffic::Redirect(route, mail)),
        Freight::Door(ownership, message) => return Some(Traffic::Door(ownership, message)),
        Freight::Announcement(announcement) => return Some(Traffic::Announcement(announcement)),
        Freight::Garbage(message) => return Some(Traffic::Garbage(message)),
        Freight::Proof(message) => return Some(Traffic::Proof(message)),
        Freight::Committed(writer, batch) => return Some(Traffic::Committed(writer, batch)),
        Freight::ToReplica(message) => return Some(Traffic::ToReplica(message)),
        Freight::ToWriter(id, message, room) => return Some(Traffic::ToWriter(id, message, room)),
        Freight::ToSource(id, message) => return Some(Traffic::ToSource(id, message)),
        Freight::ToTarget(id, message) => return Some(Traffic::ToTarget(id, message)),
        Freight::Knock { has_detour } => {
            cx.send(via, Freight::Answer.to(from));
            if has_detour {
                take_detour(cx, from, via);
            }
        }
        Freight::Answer => take_answer(cx, from, via),
        Freight::LinkUp => cx.routes.link_reset(from),
    }
    None
}

/// A slow node answers all knocks at once, and reads all answers at once, in any order.
fn take_answer(cx: &mut Context, from: NodeId, via: NodeId) {
    let (now, head_start) = (cx.now.instant, head_start(cx));
    // The link may have answered since.
    let Some(doubt) = cx.paths.doubts.get_mut(&from) else { return };
    if doubt.detour.is_none() {
        // An answer within the head start is to a knock of an earlier doubt, which the link has ended.
        if now < doubt.since + head_start
            || now.since(*doubt.first_answer.get_or_insert(now)) < ANSWERS_APART
        {
            return;
        }
        cx.send(via, Freight::Knock { has_detour: true }.to(from));
    }
    take_detour(cx, from, via);
}

/// Keeps to a detour that works, since each change has all mail sent again.
fn take_detour(cx: &mut Context, to: NodeId, via: NodeId) {
    let now = cx.now.instant;
    let current = cx.paths.doubt(to, now).working_detour(now);
    if current.is_some_and(|it| it != via && stays(cx, it)) {
        return;
    }
    let last = cx.paths.doubt(to, now).detour.replace((via, now));
    if last.is_none_or(|(last, _)| last != via) {
        cx.routes.link_reset(to);
    }
}

/// A node that is late itself gives the link longer to answer.
fn head_start(cx: &Context) -> Duration {
    cx.pressure.stretch(HEAD_START, Duration::ZERO)
}

fn stays(cx: &Context, node: NodeId) -> bool {
    cx.view.member(node).is_some_and(Member::takes_actors) || may_have_joined_unseen(cx, node)
}

fn may_have_joined_unseen(cx: &Context, node: NodeId) -> bool {
    !cx.view.reachable && cx.view.member(node).is_none()
}

/// Without the directory, the view may list only nodes that have died since. Those that ping this one run.
fn draw_a_third(cx: &mut Context, to: NodeId) -> Option<NodeId> {
    let unlisted = cx.lookups.pinging().filter(|node| may_have_joined_unseen(cx, *node));
    let others = Vec::from_iter(cx.contacts().into_iter().chain(unlisted).filter(|it| *it != to));
    cx.random.choice(others)
}

/// Names the links that mail has to go around.
pub(crate) fn warnings(cx: &Context) -> impl Iterator<Item = String> {
    cx.paths.doubts.iter().filter_map(|(node, doubt)| {
        let (node, via) = (cx.view.name(*node), cx.view.name(doubt.working_detour(cx.now.instant)?));
        Some(format!(
            "it can't reach {node}, and sends its mail through {via}; look at the network between the two"
        ))
    })
}

/// Names the nodes to which mail has long found no way.
pub(crate) fn problem(cx: &Context) -> Option<String> {
    let lost = cx.paths.doubts.iter().filter(|(_, it)| cx.is_past(it.silent_since() + NO_WAY_FOR));
    let names: Vec<_> = lost.map(|(node, _)| cx.view.name(*node)).take(5).collect();
    let advice = match cx.view.reachable {
        true => "look at the network, and whether the directory is there to declare a death",
        false => {
            "that node may only have restarted or died, which this one doesn't hear without the directory"
        }
    };
    (!names.is_empty()).then(|| {
        format!(
            "its mail for {} waits, since no answer comes from there, directly or through another \
             node; {advice}",
            names.join(", ")
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::config::{Config, Identity};
    use crate::time::{Now, WallTime};

    #[test]
    fn late_answers_to_an_earlier_doubt_begin_no_detour() {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        let cx = &mut Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now);
        let (peer, via) = (NodeId(2), NodeId(3));
        cx.paths.doubt(peer, now.instant);
        let has_detour_after_answer = |at| {
            cx.facts_mut().now.instant = now.instant + at;
            handle(cx, via, DetourMessage::From(peer, Box::new(Freight::Answer)));
            cx.paths.has_detours()
        };
        let answers = [Duration::ZERO, ANSWERS_APART, HEAD_START, HEAD_START + ANSWERS_APART];
        assert_eq!(answers.map(has_detour_after_answer), [false, false, false, true]);
    }
}
