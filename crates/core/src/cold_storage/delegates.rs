//! Carries the collector's questions down a tree, and each answer back the way that its question came.
//!
//! So no node needs a link to every other. A delegate keeps nothing, and one that fails only drops a round.

use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::{GarbageAnswer, GarbageMessage, GarbageQuestion};

/// Asks each of `nodes`. The question has come by `way`, which begins with the collector and ends with this node.
pub(crate) fn ask(cx: &mut Context, way: &[NodeId], nodes: &[NodeId], question: &GarbageQuestion) {
    for group in nodes.chunks(nodes.len().div_ceil(cx.config.tuning.fleet.delegates).max(1)) {
        let (way, onward, question) = (way.to_vec(), group[1..].to_vec(), question.clone());
        cx.send(group[0], Traffic::Garbage(GarbageMessage::Ask { way, onward, question }));
    }
}

/// Sends the answer of `member` one step back.
pub(crate) fn answer(
    cx: &mut Context,
    mut way: Vec<NodeId>,
    member: NodeId,
    answer: GarbageAnswer,
) {
    if let Some(next) = way.pop() {
        cx.send(next, Traffic::Garbage(GarbageMessage::Answer { way, member, answer }));
    }
}
