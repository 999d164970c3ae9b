//! The second thread of a busy node, to which it lends its gateway between two passes.

use std::collections::VecDeque;

use decant_core::driver::{Action, Event};
use decant_core::{Node, time::Instant};
use fastrand::Rng;

/// Has the assistant handle some of what clients did and of what is left for it, if the gateway is lent. Returns its
/// actions. The rest of the `inbox` is for the node, in the order that it came.
pub(super) fn shift(
    node: &Node,
    inbox: &mut VecDeque<Event>,
    now: Instant,
    rng: &mut Rng,
) -> Vec<Action> {
    let (assistant, mut actions) = (node.assistant(), Vec::new());
    let Some(mut shift) = assistant.begin_shift(now) else { return actions };
    let act = &mut |action| actions.push(action);
    let is_from_the_edge = |event: &Event| matches!(event, Event::Client(..) | Event::Door(..));
    let (edge, rest): (Vec<_>, Vec<_>) = inbox.drain(..).partition(is_from_the_edge);
    let (mut edge, mut others) = (edge.into_iter(), Vec::new());
    while rng.bool() && shift.deliver(act) {}
    while edge.len() > 0 && shift.handle(&mut edge, &mut others, act) {}
    while shift.deliver(act) {}
    shift.end();
    inbox.extend(others.into_iter().chain(edge).chain(rest));
    actions
}
