//! Notices that the disks of a log have gone back together, as when machines are restored from snapshots.
//!
//! The replicas then agree with each other, so only the object store knows better. An index gets its
//! second copy once the log has committed its checkpoint. So a log that lacks the checkpoint of any such
//! copy has lost committed batches.

use super::state::RecoveredState;
use crate::api::errors::DataError;
use crate::api::objects::{ObjectReply, ObjectRequest, RequestId};
use crate::context::Context;
use crate::ids::NodeId;
use crate::stored::{ObjectId, PREFIX};

/// A listing of the objects that a log's writer has stored.
pub(super) struct RollbackCheck(RequestId);

impl RollbackCheck {
    pub(super) fn new(cx: &mut Context, writer: NodeId) -> Self {
        Self(cx.request(ObjectRequest::List { prefix: format!("{PREFIX}{writer}-") }))
    }

    /// Judges the `state` that the whole log has given, once the listing has come.
    pub(super) fn poll(
        &self,
        cx: &mut Context,
        state: &RecoveredState,
    ) -> Option<Result<(), DataError>> {
        let Some(ObjectReply::Listed(objects)) = cx.store.reply(self.0)? else {
            unreachable!("a list is repeated until it is answered");
        };
        let mut committed = objects.iter().filter_map(|(key, _)| ObjectId::of_copy(key));
        // A log that was only just opened again names none of its earlier checkpoints, and holds no shard.
        let went_back = !state.holds_nothing() && committed.any(|index| state.is_older_than(index));
        Some(if went_back { Err(DataError::LogWentBack) } else { Ok(()) })
    }

    pub(super) fn stop(&self, cx: &mut Context) {
        cx.store.abandon(self.0);
    }
}
