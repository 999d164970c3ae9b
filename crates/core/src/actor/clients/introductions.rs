//! What the game has yet to hear of its clients.
//!
//! A client may join an actor that doesn't exist, since it needs a session to create it. Such a client is
//! *early*: only the default state has admitted it. Once the actor is created, each early client but the
//! creator is *introduced*, in a turn of its own that has all the rules of a join. Until then it is sent
//! nothing, and none of its messages runs. What was broadcast meanwhile is kept for it, or dropped if it is
//! refused.
//!
//! The game may also have missed a change of a client's presence. An introduction then tells it that.

use decant_wire::Failure;
use serde::{Deserialize, Serialize};

use super::presence::Attendance;
use super::roster::RosterAt;
use super::session::Session;
use super::sessions::Sessions;
use crate::actor::image::interruption::VOID;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::image::state::{Culprit, State};
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::Input;
use crate::api::client::Presence;
use crate::api::game::{Call, Output, Turn};
use crate::ids::SessionId;
use crate::mail::{News, Outgoing};

/// Where a session stands with the game. The first two are stored as an `Option` is, as they were up to format 11.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::actor) enum Acquaintance {
    /// It is open, and the game knows its client's presence.
    Known,
    /// A closed session stays for a while, so that a late copy of its join opens no new one.
    Closed(Box<Failure>),
    /// It is open, and the created actor has yet to admit it.
    Early,
    /// Only up to format 13: the game takes its client for present though it is away, or the other way round.
    Mistaken,
    /// It is open, and this is the last that the game has heard of its client.
    TakenFor(Presence),
}

impl Session {
    pub(in crate::actor) fn is_early(&self) -> bool {
        self.acquaintance == Acquaintance::Early
    }

    /// What the game takes its client for, if it knows of an open session.
    pub(in crate::actor) fn belief(&self) -> Option<Presence> {
        match self.acquaintance {
            Acquaintance::Closed(_) | Acquaintance::Early => None,
            Acquaintance::Known => Some(self.presence()),
            Acquaintance::Mistaken if self.is_away() => Some(Presence::Present),
            Acquaintance::Mistaken => Some(Presence::Away),
            Acquaintance::TakenFor(belief) => Some(belief),
        }
    }

    fn set_belief(&mut self, belief: Presence) {
        let is_right = belief == self.presence();
        self.acquaintance =
            if is_right { Acquaintance::Known } else { Acquaintance::TakenFor(belief) };
    }

    pub(in crate::actor) fn is_mistaken(&self) -> bool {
        self.belief().is_some_and(|it| it != self.presence())
    }

    /// The call that takes the game from its belief towards this presence. `on_away` and `on_back` alternate,
    /// whatever doubts come between them.
    fn call_towards(&self, session: SessionId, presence: Presence) -> Option<Call<'_>> {
        let client = &self.client;
        Some(match (self.belief().filter(|it| *it != presence)?, presence) {
            (_, Presence::Away) => Call::Away { session, client },
            (Presence::Away, _) => Call::Back { session, client },
            (_, Presence::InDoubt) => Call::Doubt { session, client },
            (_, Presence::Present) => Call::Heard { session, client },
        })
    }

    /// The call for a change to this presence. A game that is mistaken gets an introduction instead.
    pub(in crate::actor) fn news(&self, id: SessionId, presence: Presence) -> Option<Call<'_>> {
        self.call_towards(id, presence).filter(|_| !self.is_mistaken())
    }

    /// The call that the game is owed, if there is one.
    pub(in crate::actor) fn introduction(&self, session: SessionId) -> Option<Call<'_>> {
        let join = self.is_early().then_some(Call::Join { session, client: &self.client });
        // One from before an interruption is only left to leave.
        join.or_else(|| {
            self.call_towards(session, self.presence()).filter(|_| self.binding != VOID)
        })
    }

    /// Applies a change of its client's presence. A game that was mistaken may be right again.
    pub(in crate::actor) fn set_attendance(&mut self, attendance: Attendance) {
        let (belief, was_mistaken) = (self.belief(), self.is_mistaken());
        self.attendance = attendance;
        if let Some(belief) = belief {
            self.set_belief(if was_mistaken { belief } else { self.presence() });
        }
    }

    /// Changes its client's presence, and leaves the game's belief as it is.
    pub(in crate::actor) fn set_attendance_untold(&mut self, attendance: Attendance) {
        let belief = self.belief();
        self.attendance = attendance;
        belief.into_iter().for_each(|belief| self.set_belief(belief));
    }

    /// Notes that the game has had its join, and so takes its client for present.
    fn note_join(&mut self) {
        self.set_belief(Presence::Present);
    }
}

impl Sessions {
    /// Notes that the next turn creates the actor. That turn includes the join of its `creator`.
    pub(in crate::actor) fn note_creation(&mut self, creator: Option<SessionId>) {
        let open = self.all.values_mut().filter(|it| it.is_open());
        open.for_each(|session| session.acquaintance = Acquaintance::Early);
        creator.into_iter().for_each(|id| self.with(id, |session, _| session.note_join()));
        self.line_up_introductions();
    }

    /// Notes that the game couldn't take news of a client's presence, and keeps its `belief`. The next sweep lines that up again.
    pub(in crate::actor) fn note_missed_news(&mut self, id: SessionId, belief: Presence) {
        self.with(id, |session, _| session.set_belief(belief));
        self.to_introduce
            .iter()
            .position(|it| *it == id)
            .map(|place| self.to_introduce.remove(place));
    }

    pub(in crate::actor) fn owe_introductions(&self) -> bool {
        self.all.current().iter().any(|(id, it)| it.introduction(*id).is_some())
    }

    /// Whoever has waited longest goes first, since a match may have few seats.
    pub(in crate::actor) fn line_up_introductions(&mut self) {
        let owed = self.all.current().iter().filter(|(id, it)| it.introduction(**id).is_some());
        self.to_introduce = owed.map(|(id, _)| *id).collect();
        self.to_introduce.make_contiguous().sort_by_key(|id| self.all[id].ran_at);
    }

    /// The first in line that `may_run`. It stays there until the game knows all of it.
    pub(in crate::actor) fn next_to_introduce(
        &mut self,
        may_run: impl Fn(SessionId) -> bool,
    ) -> Option<SessionId> {
        loop {
            let place = self.to_introduce.iter().position(|id| may_run(*id))?;
            let id = self.to_introduce[place];
            if self.get(id).is_some_and(|it| it.introduction(id).is_some()) {
                return Some(id);
            }
            self.to_introduce.remove(place);
        }
    }

    /// Applies an introduction, however its turn has ended.
    pub(in crate::actor) fn introduce(&mut self, id: SessionId, out: &mut Vec<Outgoing>) {
        self.with(id, |session, feed| match session.belief() {
            None if session.is_early() => {
                session.note_join();
                session.tell(feed, News::Reattach, out);
            }
            None => {}
            // It has had the return, and a doubt may follow.
            Some(Presence::Away) if !session.is_away() => session.set_belief(Presence::Present),
            Some(_) => session.set_belief(session.presence()),
        });
    }
}

/// The turn of this input ends the actor, so its early clients get no join. Returns the outputs that let those whom
/// its last state admits have what was broadcast. Each answers for that call, as for a join.
pub(in crate::actor) fn admit_before_the_end(
    run: &mut Run,
    (runtime, state): (&RuntimeState, &mut State),
    input: &Input,
) -> Vec<Output> {
    let (address, node) = (&runtime.address, &*run.runner.setup.node);
    let is_creator = |id| matches!(*input, Input::Send { session, .. } if session == id);
    let early = runtime.sessions.all.current().iter().filter(|(id, it)| {
        it.is_early() || (!runtime.started && it.is_open() && !is_creator(**id))
    });
    let admitted = early.filter(|(id, it)| {
        let call = Call::Admit { session: **id, client: &it.client };
        let culprit = Culprit { address, handler: call.name(), caller: call.caller() };
        let turn = Turn {
            address,
            time: run.time,
            steady_time: run.terms.steady_time,
            version: run.terms.version,
            node,
            seats: &*run.runner.setup.seating,
            generation: run.generation,
            sessions: &RosterAt { runtime, group: &[], call },
            backlogged: &[],
            refused_by: &Default::default(),
            is_last_call: true,
            room_to_keep: run.runner.setup.room_to_keep,
            remembered: run.runner.setup.remembered(),
            missed_firings: 0,
            random: run.random.fork(),
            outputs: Vec::new(),
        };
        run.runner.admits(address, culprit.handler, culprit.caller) == Ok(true)
            && matches!(state.run_handler(run.runner, culprit, call, turn), Ok(Ok(_)))
    });
    admitted.map(|(id, _)| Output::Admitted(*id)).collect()
}
