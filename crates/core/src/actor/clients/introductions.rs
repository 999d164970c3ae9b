//! What the game has yet to hear of its clients.
//!
//! A client may join an actor that doesn't exist, since it needs a session to create it. Such a client is
//! *early*: only the default state has admitted it. Once the actor is created, each early client but the
//! creator is *introduced*, in a turn of its own that has all the rules of a join. Until then it is sent
//! nothing, and none of its messages runs. What was broadcast meanwhile is kept for it, or dropped if it is
//! refused.
//!
//! The game may also have missed that a client has gone away or come back. An introduction then tells it that.

use decant_wire::Failure;
use serde::{Deserialize, Serialize};

use super::session::Session;
use super::sessions::Sessions;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::image::state::{Culprit, State};
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::Input;
use crate::api::game::{Call, Output, Turn};
use crate::ids::SessionId;
use crate::mail::{News, Outgoing};

/// Where a session stands with the game. The first two are stored as an `Option` is, as they were up to format 11.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::actor) enum Acquaintance {
    /// It is open, and the game knows whether its client is away.
    Known,
    /// A closed session stays for a while, so that a late copy of its join opens no new one.
    Closed(Box<Failure>),
    /// It is open, and the created actor has yet to admit it.
    Early,
    /// It is open, and the game takes its client for present though it is away, or the other way round.
    Mistaken,
}

impl Session {
    pub(in crate::actor) fn is_early(&self) -> bool {
        self.acquaintance == Acquaintance::Early
    }

    pub(in crate::actor) fn is_known(&self) -> bool {
        self.acquaintance == Acquaintance::Known
    }

    /// The call that the game is owed, if there is one.
    pub(in crate::actor) fn introduction(&self, session: SessionId) -> Option<Call<'_>> {
        let client = &self.client;
        match self.acquaintance {
            Acquaintance::Known | Acquaintance::Closed(_) => None,
            Acquaintance::Early => Some(Call::Join { session, client }),
            Acquaintance::Mistaken if self.away.is_some() => Some(Call::Away { session, client }),
            Acquaintance::Mistaken => Some(Call::Back { session, client }),
        }
    }

    /// Notes that its client has gone or come back. If the game had missed the last such change, it is right again.
    pub(in crate::actor) fn set_away(&mut self, is_away: bool) {
        self.away = is_away.then_some(0);
        if self.acquaintance == Acquaintance::Mistaken {
            self.acquaintance = Acquaintance::Known;
        }
    }

    /// Notes that the game has had its join, and so takes its client for present.
    fn note_join(&mut self) {
        self.acquaintance =
            if self.away.is_some() { Acquaintance::Mistaken } else { Acquaintance::Known };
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

    /// Notes that the game couldn't take the news of an absence or a return. The next sweep lines that up again.
    pub(in crate::actor) fn note_missed_news(&mut self, id: SessionId) {
        self.with(id, |session, _| session.acquaintance = Acquaintance::Mistaken);
        self.to_introduce
            .iter()
            .position(|it| *it == id)
            .map(|place| self.to_introduce.remove(place));
    }

    pub(in crate::actor) fn owe_introductions(&self) -> bool {
        self.all.iter().any(|(id, it)| it.introduction(*id).is_some())
    }

    /// Whoever has waited longest goes first, since a match may have few seats.
    pub(in crate::actor) fn line_up_introductions(&mut self) {
        let owed = self.all.iter().filter(|(id, it)| it.introduction(**id).is_some());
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
        self.with(id, |session, feed| match session.acquaintance {
            Acquaintance::Early => {
                session.note_join();
                session.tell(feed, News::Reattach, out);
            }
            Acquaintance::Mistaken => session.acquaintance = Acquaintance::Known,
            Acquaintance::Known | Acquaintance::Closed(_) => {}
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
    let early = runtime.sessions.all.iter().filter(|(id, it)| {
        it.is_early() || (!runtime.started && it.is_open() && !is_creator(**id))
    });
    let admitted = early.filter(|(id, it)| {
        let call = Call::Admit { session: **id, client: &it.client };
        let culprit = Culprit { address, handler: call.name(), caller: call.caller() };
        let turn = Turn {
            address,
            time: run.time,
            steady_time: run.terms.steady_time,
            node,
            generation: run.generation,
            backlogged: &[],
            refused_by: &Default::default(),
            is_last_call: true,
            missed_firings: 0,
            random: run.random.fork(),
            outputs: Vec::new(),
        };
        run.runner.admits(address, culprit.handler, culprit.caller) == Ok(true)
            && matches!(state.run_handler(run.runner, culprit, call, turn), Ok(Ok(_)))
    });
    admitted.map(|(id, _)| Output::Admitted(*id)).collect()
}
