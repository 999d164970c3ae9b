//! An actor's list of sessions agrees with what its hooks have been told.

use std::collections::BTreeSet;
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
pub(crate) struct Rosters(FxHashMap<TurnId, Arc<BTreeSet<SessionId>>>);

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
        let (sessions, actor) = (turn.sessions.list(), turn.address);
        let mut listed = BTreeSet::from_iter(sessions.iter().map(|it| it.id));
        let is = |id, presence| sessions.iter().any(|it| (it.id, it.presence) == (id, presence));
        let shows_its_call = match *input {
            Input::Join { session: id, .. } | Input::Back(id) | Input::Heard(id) => {
                is(id, Presence::Present)
            }
            Input::Doubt(id) => is(id, Presence::InDoubt),
            Input::Away(id) => is(id, Presence::Away),
            Input::Client { session, .. } => listed.contains(&session),
            _ => true,
        };
        let is_joining = |id| matches!(input, Input::Join { session, .. } if session == id);
        let have_joined = listed.difference(&before).all(is_joining);
        ensure!(
            shows_its_call && have_joined,
            SameState,
            "{actor} lists {sessions:?} at {input:?}, after {before:?}"
        );
        if let Input::Leave(session) = input {
            listed.remove(session);
        }
        for output in &turn.outputs {
            if let Output::Close { session, .. } = output {
                listed.remove(session);
            }
        }
        self.0.insert(id, if listed == *before { before } else { listed.into() });
        Ok(())
    }
}
