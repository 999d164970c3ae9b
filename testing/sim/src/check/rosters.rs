//! An actor's list of sessions agrees with what its hooks have been told.

use std::collections::BTreeMap;
use std::sync::Arc;

use decant_core::api::client::Presence;
use decant_core::api::game::{Output, Turn};
use decant_core::ids::SessionId;
use rustc_hash::FxHashMap;

use super::{Input, TurnId, Verdict, ensure};

/// A larger actor is no longer followed, since each look walks over all its sessions.
const MOST_SESSIONS: usize = 32;

/// The sessions that each turn has left open.
#[derive(Default)]
pub(crate) struct Rosters(FxHashMap<TurnId, Arc<BTreeMap<SessionId, Presence>>>);

impl Rosters {
    /// A session may vanish, since its `on_leave` may have failed. But it comes back only by a join.
    pub(crate) fn check(
        &mut self,
        (parent, id): (Option<TurnId>, TurnId),
        input: &Input,
        turn: &Turn<'_>,
    ) -> Verdict {
        let before = parent.map_or(Some(Arc::default()), |it| self.0.get(&it).cloned());
        let Some(before) = before.filter(|it| it.len() <= MOST_SESSIONS) else { return Ok(()) };
        let mut told = (*before).clone();
        match *input {
            Input::Join { session, .. } | Input::Back(session) | Input::Heard(session) => {
                told.insert(session, Presence::Present)
            }
            Input::Doubt(session) => told.insert(session, Presence::InDoubt),
            Input::Away(session) => told.insert(session, Presence::Away),
            Input::Leave(session) => told.remove(&session),
            _ => None,
        };
        let listed = turn.sessions.list().into_iter().map(|it| (it.id, it.presence));
        let (mut listed, actor) = (BTreeMap::from_iter(listed), turn.address);
        let is_told = listed.iter().all(|(id, presence)| told.get(id) == Some(presence));
        let has_sender = match input {
            Input::Join { session, .. } | Input::Client { session, .. } => {
                listed.contains_key(session)
            }
            _ => true,
        };
        ensure!(
            is_told && has_sender,
            SameState,
            "{actor} lists {listed:?} at {input:?}, and was told {told:?}"
        );
        for output in &turn.outputs {
            if let Output::Close { session, .. } = output {
                listed.remove(session);
            }
        }
        self.0.insert(id, if listed == *before { before } else { listed.into() });
        Ok(())
    }
}
