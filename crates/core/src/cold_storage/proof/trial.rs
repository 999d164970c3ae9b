//! Finds out whether only this node can't upload objects of some size, as behind a proxy that limits them.
//!
//! Probes are small, and pass. So a node whose large upload keeps failing stores as many bytes on trial, which rules
//! out the object's own fault. If that fails too, its neighbours try. Only if they succeed would its actors be better off elsewhere.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::api::objects::ObjectRequest;
use crate::api::tuning::limits::{MAX_RUNTIME_BYTES, MAX_STATE_BYTES};
use crate::api::tuning::objects::{OBJECT_BYTES, PROOF_BYTES, TRIAL_EVERY, TRIAL_NEIGHBOURS};
use crate::context::Context;
use crate::ids::NodeId;
use crate::peer::Traffic;
use crate::peer::store::ProofMessage;
use crate::time::Instant;

#[derive(Debug, Default)]
pub(super) struct Trials {
    /// The trial that is under way: for whom, and of how many bytes.
    running: Option<(NodeId, u64)>,
    next: Instant,
    /// How large the node's last trial for itself was, if that has failed.
    refused: Option<u64>,
    /// The neighbours that have stored as much since its trials began to fail.
    abler: BTreeSet<NodeId>,
    /// Whether one has failed after those have passed.
    is_alone: bool,
}

impl Trials {
    /// The size of the uploads that only this node fails at.
    pub(super) fn lacks(&self) -> Option<u64> {
        self.refused.filter(|_| self.is_alone)
    }

    /// Returns the size of a trial that this node needs for itself.
    pub(super) fn tick(
        &mut self,
        cx: &mut Context,
        neighbours: impl Iterator<Item = NodeId>,
    ) -> Option<u64> {
        if let Some(has_passed) = cx.store.take_trial_outcome()
            && let Some((asker, bytes)) = self.running.take()
        {
            if asker != cx.me.id {
                if has_passed {
                    cx.send(asker, Traffic::Proof(ProofMessage::Stored(bytes)));
                }
            } else if has_passed {
                *self = Self { next: self.next, ..Self::default() };
            } else {
                (self.refused, self.is_alone) = (Some(bytes), self.abler.len() >= TRIAL_NEIGHBOURS);
                for node in neighbours.filter(|_| !self.is_alone) {
                    cx.send(node, Traffic::Proof(ProofMessage::TryToStore(bytes)));
                }
            }
        }
        // Once it has given its actors away, it may have nothing else to upload.
        let wanted = self.lacks().or(cx.store.refused_bytes(cx.now.instant));
        if wanted.is_none() {
            (self.refused, self.abler) = Default::default();
        }
        wanted
    }

    pub(super) fn hear(&mut self, from: NodeId, bytes: u64) {
        self.abler.extend(self.refused.is_some_and(|it| it <= bytes).then_some(from));
    }

    /// Returns whether it has begun. A store that fails small uploads too gets no more load.
    pub(super) fn begin(&mut self, cx: &mut Context, key: &str, asker: NodeId, bytes: u64) -> bool {
        let now = cx.now.instant;
        let is_free = self.running.is_none() && cx.is_past(self.next);
        // An object has its usual size, and one more actor at most.
        let could_be_stored = bytes <= (OBJECT_BYTES + MAX_STATE_BYTES + MAX_RUNTIME_BYTES) as u64;
        if !is_free || !could_be_stored || !cx.store.is_usable() || !cx.store.still_stores(now) {
            return false;
        }
        let parts = (0..bytes as usize).step_by(PROOF_BYTES).map(|start| {
            Bytes::from_static(&[0; PROOF_BYTES]).slice(..PROOF_BYTES.min(bytes as usize - start))
        });
        let put = ObjectRequest::Put { key: key.into(), parts: parts.collect() };
        let id = cx.request_for_proof(put);
        cx.store.take_for_trial(id);
        (self.running, self.next) = (Some((asker, bytes)), now + TRIAL_EVERY);
        true
    }
}
