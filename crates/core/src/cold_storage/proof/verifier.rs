//! A node's part in the proofs of others.

use std::collections::BTreeMap;

use super::{challenge_key, get, put, receipt_key};
use crate::api::objects::RequestId;
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::{ProofMessage, Testimony};

#[derive(Clone, Copy)]
enum Step {
    Reading(RequestId),
    Writing(RequestId),
    Found(bool),
}

/// For each asker, the number of its last challenge and how far this node has come with it.
#[derive(Default)]
pub(super) struct Verifier(BTreeMap<NodeId, (u32, Step)>);

impl Verifier {
    /// It answers at once, so that a store that hangs for this node alone holds up no other.
    pub(super) fn examine(&mut self, cx: &mut Context, asker: NodeId, number: u32) {
        if cx.store.is_stale() {
            return testify(cx, asker, number, None);
        }
        if self.0.get(&asker).is_none_or(|(last, _)| *last < number) {
            let step = Step::Reading(get(cx, challenge_key(asker, number)));
            self.0.insert(asker, (number, step)).into_iter().for_each(|(_, old)| old.stop(cx));
        }
        answer(cx, asker, self.0[&asker]);
    }

    pub(super) fn advance(&mut self, cx: &mut Context) {
        for (&asker, (number, step)) in &mut self.0 {
            let (Step::Reading(request) | Step::Writing(request)) = *step else { continue };
            let Some(reply) = cx.store.reply(request) else { continue };
            *step = match (*step, reply) {
                (Step::Reading(_), Some(_)) => {
                    Step::Writing(put(cx, receipt_key(asker, *number, cx.me.id)))
                }
                (_, reply) => Step::Found(reply.is_some()),
            };
            answer(cx, asker, (*number, *step));
        }
    }

    pub(super) fn forget_the_dead(&mut self, cx: &mut Context) {
        let dead: Vec<_> = self.0.extract_if(.., |asker, _| cx.view.is_dead(*asker)).collect();
        dead.into_iter().for_each(|(_, (_, step))| step.stop(cx));
    }
}

impl Step {
    fn stop(self, cx: &mut Context) {
        if let Self::Reading(request) | Self::Writing(request) = self {
            cx.store.abandon(request);
        }
    }
}

fn answer(cx: &mut Context, asker: NodeId, (number, step): (u32, Step)) {
    let shares = if let Step::Found(shares) = step { Some(shares) } else { None };
    testify(cx, asker, number, shares);
}

fn testify(cx: &mut Context, asker: NodeId, number: u32, shares: Option<bool>) {
    let testimony = Testimony { is_proven: cx.store.is_proven, shares };
    cx.send(asker, Traffic::Proof(ProofMessage::Answer(number, testimony)));
}
