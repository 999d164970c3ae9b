//! What the log gets in place of a real-time actor's save, while a slow turn holds that up.
//!
//! The actor is with its worker then, so its host logs its own copy of the unsaved turns, as a *fallback*. That
//! counts only as the last entry of an image. So the actor's own save, which knows nothing of it, replaces it.
//! Whoever does find it there saves those turns properly, and then rewinds to them.

use std::sync::Arc;

use bytes::Bytes;
use decant_wire::Address;

use super::state::GameRunner;
use crate::actor::turns::turn::Entry;
use crate::actor::{Actor, Draft, Report, Setup, UnsavedTurns};
use crate::api::errors::Halt;
use crate::api::game::Frozen;
use crate::api::tuning::log::PIECE_BYTES;
use crate::api::work::Worker;
use crate::encoding::{encode, take};

struct Whole(Bytes);

impl Frozen for Whole {
    fn write_whole(&self, out: &mut Vec<u8>) -> Result<(), String> {
        out.extend_from_slice(&self.0);
        Ok(())
    }
}

impl UnsavedTurns {
    /// The entries of a fallback, of which each fits into one piece of the log.
    pub(crate) fn into_fallback(
        self,
        (address, most_bytes): (Address, usize),
        setup: &Setup,
        worker: &mut dyn Worker,
    ) -> Result<Vec<Bytes>, Halt> {
        let draft =
            self.state.map(|state| Draft::Frozen { address, life: None, state, most_bytes });
        let state = draft.map(|it| it.write(setup, worker)).transpose()?;
        let all = encode(&(Bytes::from(self.entries), state));
        let parts = all.chunks(PIECE_BYTES / 2).enumerate();
        Ok(parts.map(|(nth, part)| encode(&Entry::Fallback { is_first: nth == 0, part })).collect())
    }
}

impl Actor {
    /// Saves the turns of the fallback that its image ends with, unless the log has only a part of that.
    pub(in crate::actor) fn save_fallback(
        &mut self,
        runner: &mut GameRunner,
        report: &mut Report,
        mut fallback: &[u8],
    ) -> Result<(), Halt> {
        let Ok((entries, state)): Result<(Bytes, Option<Bytes>), _> = take(&mut fallback) else {
            return Ok(());
        };
        let state = state.map(|it| Arc::new(Whole(it)) as Arc<dyn Frozen>);
        self.take_up_unsaved(runner, UnsavedTurns { entries: entries.into(), state, label: None })?;
        self.save_unsaved(runner, report)?;
        self.unsaved = None;
        Ok(())
    }
}
