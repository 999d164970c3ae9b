//! Notices that the disks of a log have gone back together, as when machines are restored from snapshots.
//!
//! The replicas then agree with each other, so only others know better:
//!
//! - An index gets its second copy in the object store once the log has committed its checkpoint.
//!   A listing may lag, so the index before it then gets a mark of *succession*, whose key the older log tells.
//! - Each node that is sent an output of a batch is first told that the batch is committed. It is a *witness*.
//!
//! A log that lacks such a checkpoint or batch has lost committed turns.

use std::collections::BTreeSet;

use super::state::RecoveredState;
use crate::api::errors::DataError;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::api::tuning::recovery::WAIT_FOR_SEALS;
use crate::context::Context;
use crate::ids::NodeId;
use crate::object_layout::{ObjectId, PREFIX};
use crate::peer::Traffic;
use crate::peer::log::ToReplica;
use crate::time::Instant;

/// Asks every node how far it knows the log to be committed.
pub(super) struct Witnesses {
    /// The names of those that have yet to answer. Those of dead nodes are among them, since their machines
    /// may be starting.
    awaited: BTreeSet<String>,
    until: Instant,
}

impl Witnesses {
    pub(super) fn new(cx: &Context, has_answered: impl Fn(&str) -> bool) -> Self {
        let names = cx.view.members().map(|it| it.identity().name.clone());
        let awaited = names.filter(|it| !has_answered(it)).collect();
        Self { awaited, until: cx.after(WAIT_FOR_SEALS) }
    }

    pub(super) fn ask(&self, cx: &mut Context, writer: NodeId) {
        for node in Vec::from_iter(self.awaited.iter().filter_map(|it| cx.view.live_id(it))) {
            cx.send(node, Traffic::ToReplica(ToReplica::Seal(writer)));
        }
    }

    pub(super) fn hear(&mut self, name: &str) {
        self.awaited.remove(name);
    }

    /// A node that is gone for good must stop no recovery.
    pub(super) fn are_awaited(&self, cx: &Context) -> bool {
        !self.awaited.is_empty() && !cx.is_past(self.until)
    }
}

/// A look at the objects that a log's writer has stored.
pub(super) struct RollbackCheck {
    listing: RequestId,
    succession: Succession,
    /// A node that knows of a committed batch which no replica has.
    witness: Option<String>,
}

/// What is known of whether the log's last index has a successor.
#[derive(Clone, Copy)]
enum Succession {
    Unasked,
    Reading(RequestId),
    Found(bool),
}

impl RollbackCheck {
    pub(super) fn new(cx: &mut Context, writer: NodeId, witness: Option<String>) -> Self {
        let listing = cx.request(ObjectRequest::List { prefix: format!("{PREFIX}{writer}-") });
        Self { listing, succession: Succession::Unasked, witness }
    }

    /// Judges the `state` that the whole log has given, once the store has answered.
    pub(super) fn poll(
        &mut self,
        cx: &mut Context,
        state: &RecoveredState,
    ) -> Option<Result<(), DataError>> {
        self.succession = match (self.succession, state.last_index) {
            (Succession::Unasked, Some(index)) => {
                let key = index.succession().key();
                Succession::Reading(cx.request(ObjectRequest::Get { key, range: None }))
            }
            (Succession::Unasked, None) => Succession::Found(false),
            (Succession::Reading(get), _) => Succession::Found(cx.store.reply(get)?.is_some()),
            (found, _) => found,
        };
        let Succession::Found(has_successor) = self.succession else { return None };
        let Some(ObjectReply::Listed(objects)) = cx.store.reply(self.listing)? else {
            unreachable!("a list is repeated until it is answered");
        };
        let mut committed = objects.iter().filter_map(|(key, _)| ObjectId::of_copy(key));
        // A log that was only just opened again names none of its earlier checkpoints, and holds no shard.
        let went_back = !state.holds_nothing()
            && (has_successor || committed.any(|index| state.is_older_than(index)));
        let sign = match &self.witness {
            _ if went_back => "the object store has a later checkpoint".into(),
            Some(node) => format!("{node} has heard of later turns"),
            None => return Some(Ok(())),
        };
        Some(Err(DataError::LogWentBack(sign)))
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        cx.store.abandon(self.listing);
        if let Succession::Reading(get) = self.succession {
            cx.store.abandon(get);
        }
    }
}
