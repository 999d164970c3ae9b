//! Finds a way through a third node, between two that have lost only each other.
//!
//! Neither is declared dead, since the rest reach both. A node that has sent a message and hears nothing back asks its kernel whether
//! the link's packets are acknowledged. If they are, the peer is only late, and nothing is sent. Otherwise the node *knocks*
//! over the link, and a moment later also through third nodes. If that is answered twice and the
//! link not at all, both nodes send everything but pings by this *detour*, until a knock over the link is answered.
//!
//! Each change of the way is like a new link: what comes late by the old way is dropped, and both ends send again
//! what is unacknowledged. So a node that is only slow must start none.

use std::time::Duration;

use crate::api::tuning::detours::{ANSWERS_APART, HEAD_START, KNOCK_EVERY, NO_WAY_FOR};
use crate::cluster::paths::{Hop, Way};
use crate::cluster::view::Member;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::NodeId;
use crate::peer::detour::DetourMessage;
use crate::peer::{PeerMessage, Traffic};

pub(crate) fn tick(cx: &mut Context) {
    let now = cx.now.instant;
    cx.paths.poll_silent(now).into_iter().for_each(|node| cx.check_path(node));
    let dead = Vec::from_iter(cx.paths.windows.keys().copied().filter(|it| cx.view.is_dead(*it)));
    dead.iter().for_each(|node| _ = cx.paths.windows.remove(node));
    let mut thirds = None;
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
            end_doubt(cx, node);
            continue;
        } else if !cx.is_past(doubt.next_knock) {
            continue;
        }
        cx.paths.doubt(node, now).next_knock = cx.after(KNOCK_EVERY);
        cx.send(node, Traffic::Detour(DetourMessage::Knock { has_detour: false }));
        if !cx.is_past(since + head_start(cx)) {
            continue;
        }
        let mut vias = match detour.filter(|via| stays(cx, *via)) {
            Some(via) => vec![via],
            None => draw_thirds(cx, node, &mut thirds),
        };
        // A node isn't given up while its log commits, however few others reach it.
        let lost = cx.view.member(node).filter(|_| cx.paths.has_lost(node, now));
        vias.extend(lost.into_iter().flat_map(Member::replica_nodes));
        vias.sort_unstable();
        vias.dedup();
        for via in vias {
            cx.knock_through(via, node, has_detour);
        }
    }
}

/// Only one end of a detour has this link, but both must send again what it may have lost.
pub(crate) fn link_up(cx: &mut Context, via: NodeId) {
    cx.paths.behind(via).into_iter().for_each(|node| begin_way(cx, node));
}

/// Passes a message on that is for another node. Otherwise returns its sender, the third node that it has come
/// through, and its traffic.
pub(crate) fn receive(
    cx: &mut Context,
    peer: NodeId,
    message: PeerMessage,
) -> Option<(NodeId, Option<NodeId>, Traffic)> {
    // Its writer would move the log behind this node, which would then be called safe to switch off.
    if message.is_detoured_log() && cx.is_cordoned() {
        return None;
    }
    let PeerMessage(traffic, cut, Way { hop, number }) = message;
    let (from, via) = match hop {
        Hop::Direct => (peer, None),
        Hop::From(node) | Hop::To(node) if node == cx.me.id => return None,
        Hop::From(from) if cx.view.is_dead(from) => return None,
        Hop::From(from) => (from, Some(peer)),
        Hop::To(to) => {
            let message = PeerMessage(traffic, cut, Way { hop: Hop::From(peer), number });
            cx.act(Action::Send { to, message });
            return None;
        }
    };
    (traffic.keeps_its_way() || cx.paths.admits(from, via, number)).then_some((from, via, traffic))
}

/// Whether this node `works` is for its watchers, who knock too.
pub(crate) fn handle(
    cx: &mut Context,
    (from, via): (NodeId, Option<NodeId>),
    message: &DetourMessage,
    works: bool,
) {
    let answer = Traffic::Detour(DetourMessage::Answer { works });
    match (message, via) {
        (DetourMessage::Knock { .. }, None) => cx.send(from, answer),
        (DetourMessage::Knock { has_detour }, Some(via)) => {
            cx.send_through(via, from, answer);
            if *has_detour {
                take_detour(cx, from, via);
            }
        }
        (DetourMessage::Answer { .. }, None) => end_doubt(cx, from),
        (DetourMessage::Answer { .. }, Some(via)) => take_answer(cx, from, via),
        (DetourMessage::NewWay, _) => {}
    }
}

fn end_doubt(cx: &mut Context, node: NodeId) {
    if cx.paths.doubts.remove(&node).is_some_and(|it| it.detour.is_some()) {
        begin_way(cx, node);
    }
}

fn begin_way(cx: &mut Context, to: NodeId) {
    cx.paths.renumber(to);
    if !cx.view.is_dead(to) {
        cx.send(to, Traffic::Detour(DetourMessage::NewWay));
    }
}

/// Whether a log could reach that node through a third, which it can't through one that drains.
pub(crate) fn would_carry_a_log(cx: &Context, to: NodeId) -> Option<bool> {
    let via = cx.paths.doubts.get(&to)?.working_detour(cx.now.instant)?;
    Some(stays(cx, via))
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
        cx.knock_through(via, from, true);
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
        begin_way(cx, to);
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

/// Draws any node, and one of a third zone, since two whole zones may have lost each other. The `candidates` are
/// listed only once in a tick.
fn draw_thirds(cx: &mut Context, to: NodeId, candidates: &mut Option<Vec<NodeId>>) -> Vec<NodeId> {
    // Without the directory, the view may list only nodes that have died since. Those that ping this one run.
    let unlisted = cx.lookups.pinging().filter(|node| may_have_joined_unseen(cx, *node));
    let all = candidates.get_or_insert_with(|| cx.contacts().into_iter().chain(unlisted).collect());
    let others = Vec::from_iter(all.iter().copied().filter(|it| *it != to));
    let is_apart = |it: &NodeId| cx.view.is_in_a_third_zone(*it, [cx.me.id, to]);
    let apart = Vec::from_iter(others.iter().copied().filter(is_apart));
    [apart, others].into_iter().filter_map(|nodes| cx.random.choice(nodes)).collect()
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
    use crate::time::{Instant, Now, WallTime};

    const PEER: NodeId = NodeId(2);
    const THIRD: NodeId = NodeId(3);

    fn context() -> Context {
        let now = Now { instant: Instant(0), wall: WallTime(0) };
        Context::new(Config::default(), Identity::for_test(NodeId(1)), 0, now)
    }

    /// Whether a message of the peer's is handled that has come by the way with this number.
    fn arrives(cx: &mut Context, via: Option<NodeId>, number: u32) -> bool {
        let way = Way { hop: via.map_or(Hop::Direct, |_| Hop::From(PEER)), number };
        let message = PeerMessage(Traffic::Stopping, Default::default(), way);
        receive(cx, via.unwrap_or(PEER), message).is_some()
    }

    #[test]
    fn a_new_way_is_a_new_link_and_nothing_of_the_old_way_follows_it() {
        let (cx, detour) = (&mut context(), Some(THIRD));
        let ways = [(None, 0), (detour, 1), (None, 0), (detour, 1), (None, 2), (detour, 1)];
        let outcomes = ways.map(|(via, number)| {
            match (arrives(cx, via, number), cx.paths.resets.remove(&PEER)) {
                (true, true) => "new link",
                (true, false) => "handled",
                (false, _) => "dropped",
            }
        });
        assert_eq!(outcomes, ["handled", "new link", "dropped", "handled", "new link", "dropped"]);
    }

    #[test]
    fn a_peer_is_told_of_a_new_link_on_its_way_here_though_the_way_there_is_another() {
        let cx = &mut context();
        arrives(cx, Some(THIRD), 1);
        link_up(cx, THIRD);
        let Some(Action::Send { to: PEER, message }) = cx.poll_action() else {
            panic!("it is told nothing")
        };
        assert_eq!(message.2.number, 1);
    }

    #[test]
    fn late_answers_to_an_earlier_doubt_begin_no_detour() {
        let cx = &mut context();
        let now = cx.now;
        cx.paths.doubt(PEER, now.instant);
        let has_detour_after_answer = |at| {
            cx.facts_mut().now.instant = now.instant + at;
            handle(cx, (PEER, Some(THIRD)), &DetourMessage::Answer { works: true }, true);
            cx.paths.has_detours()
        };
        let answers = [Duration::ZERO, ANSWERS_APART, HEAD_START, HEAD_START + ANSWERS_APART];
        assert_eq!(answers.map(has_detour_after_answer), [false, false, false, true]);
    }
}
