//! Whether an actor's clients are present, in doubt or away.
//!
//! A client is away only on somebody's word: its holder's, the directory's that the holder has crashed, or that of
//! all members that they lack it. Without such a word, a client that isn't heard of is in doubt. Only an absence expires.

use serde::{Deserialize, Serialize};

use super::session::{Contact, Session};
use super::sessions::Sessions;
use crate::actor::Setup;
use crate::actor::turns::turn::Input;
use crate::api::client::Presence;
use crate::ids::SessionId;

/// A session's [`Presence`], as it is stored. The first two are stored as an `Option` is, as they were up to format 13.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Attendance {
    Present,
    /// For so many milliseconds. That is the sum of the sweeps' periods, which unlike a time stays right when the
    /// actor moves or the clock jumps.
    Away(u64),
    InDoubt,
}

/// What an actor's node has yet to find out about its sessions' holders.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Inquiry {
    /// Whether the actor has only just arrived or gone on, so that any holder may be out of date.
    pub(crate) awaits_holders: bool,
    /// Whether some member has yet to say that it lacks the clients of the deserted sessions.
    pub(crate) awaits_members: bool,
}

impl Session {
    pub(in crate::actor) fn presence(&self) -> Presence {
        match self.attendance {
            Attendance::Present => Presence::Present,
            Attendance::InDoubt => Presence::InDoubt,
            Attendance::Away(_) => Presence::Away,
        }
    }

    pub(in crate::actor) fn is_away(&self) -> bool {
        self.presence() == Presence::Away
    }

    /// Returns the inputs that bring its holder's word to the game. Each is dropped if it is no news by its turn.
    pub(in crate::actor) fn announce(
        &mut self,
        id: SessionId,
        presence: Presence,
    ) -> impl Iterator<Item = Input> + use<> {
        let known = [std::mem::replace(&mut self.last_announced, presence), self.presence()];
        let is_back = match presence {
            Presence::Present => known != [Presence::Present; 2],
            Presence::InDoubt => known.contains(&Presence::Away),
            Presence::Away => false,
        };
        let news = match presence {
            Presence::Present => None,
            Presence::InDoubt => Some(Input::Doubt(id)),
            Presence::Away => Some(Input::Away(id)),
        };
        is_back.then_some(Input::Back(id)).into_iter().chain(news)
    }

    /// Returns the input for a doubt of the actor's own, which unlike its holder's ends no absence.
    pub(in crate::actor) fn doubt(&mut self, id: SessionId) -> Option<Input> {
        if self.last_announced == Presence::Present {
            self.last_announced = Presence::InDoubt;
        }
        (self.presence() == Presence::Present).then_some(Input::Doubt(id))
    }

    /// If the node `knows_holders`, one that it doesn't list has died, perhaps before it started.
    fn is_holder_gone(&self, setup: &Setup, knows_holders: bool) -> bool {
        let holder = &self.holder.node;
        let may_be_unlisted = knows_holders && self.contact != Contact::Attached;
        setup.dead.contains(holder) || (may_be_unlisted && !setup.members.contains(holder))
    }
}

impl Sessions {
    /// The open sessions that don't count as away.
    pub(in crate::actor) fn not_away(&self) -> impl Iterator<Item = &Session> {
        self.all.current().values().map(Box::as_ref).filter(|it| it.is_open() && !it.is_away())
    }

    /// Marks those as deserted whose holders are gone without a crash. Returns whether there are new ones.
    pub(in crate::actor) fn note_desertions(&mut self, setup: &Setup, knows_holders: bool) -> bool {
        let mut has_found = false;
        for (_, session) in self.all.current_mut().filter(|(_, it)| it.is_open() && !it.is_away()) {
            let has_crashed = setup.crashed.contains(&session.holder.node);
            if session.is_holder_gone(setup, knows_holders) && !has_crashed {
                has_found |= !std::mem::replace(&mut session.is_deserted, true);
            }
        }
        has_found
    }

    /// Returns the turns of the sessions that have turned out to be away, or in doubt if the kind `watches_presence`.
    pub(in crate::actor) fn call_the_roll(
        &mut self,
        setup: &Setup,
        (knows_holders, inquiry): (bool, Inquiry),
        watches_presence: bool,
    ) -> Vec<Input> {
        let mut inputs = Vec::new();
        for (&id, session) in self.all.current_mut().filter(|(_, it)| it.is_open() && !it.is_away())
        {
            let is_lost = session.is_deserted || session.is_holder_gone(setup, knows_holders);
            let may_turn_up =
                inquiry.awaits_holders || (session.is_deserted && inquiry.awaits_members);
            let is_unheard = session.contact == Contact::Missed
                || setup.recently_dead.contains(&session.holder.node);
            if is_lost && !may_turn_up {
                inputs.extend(session.announce(id, Presence::Away));
            } else if (is_lost || is_unheard) && watches_presence {
                inputs.extend(session.doubt(id));
            }
        }
        inputs
    }

    /// Counts one more sweep for the sessions that are away. Returns whether there are any.
    pub(in crate::actor) fn age_absent(&mut self, sweep_ms: u16) -> bool {
        let mut has_any = false;
        for (_, session) in self.all.current_mut() {
            if let Attendance::Away(ms) = &mut session.attendance {
                (*ms, has_any) = (*ms + u64::from(sweep_ms), true);
            }
        }
        has_any
    }
}
