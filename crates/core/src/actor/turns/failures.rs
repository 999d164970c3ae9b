//! What becomes of an input whose turn fails: its client is told, it goes back to the actor that
//! sent it, or it is [parked](crate::actor::inputs::parking).
//!
//! The log has only the input and the failure, so the choice depends on nothing else. A limit that
//! is passed becomes a failure of its own before the turn is logged.

use decant_wire::{Address, Code, Delivery, Failure};

use super::turn::Input;
use crate::actor::Setup;
use crate::actor::image::runtime_state::{Asker, RuntimeState, Sink};
use crate::actor::inputs::parking::{
    Parked, Unrun, may_have_run, may_run_later, waits_for_room, waits_in_line,
};
use crate::api::game::Repeat;
use crate::api::work::Caller;
use crate::ids::ParkedId;
use crate::mail::{Content, Letter};
use crate::time::WallTime;

const STANDS_STILL: &str = "its later firings are skipped: ";

impl RuntimeState {
    /// Why an input can't be given to its handler now, if that is so.
    pub(in crate::actor) fn obstacle(
        &self,
        setup: &Setup,
        input: &Input,
        (now, steady): (WallTime, WallTime),
    ) -> Option<Failure> {
        let is_orphan = match input {
            _ if self.is_repeat(input, steady) => return Some(crate::api::once::ran_before()),
            Input::Letter(it) if it.may_not_create && !self.started => {
                let reason =
                    "this subject has created too many actors on one node in the last hour";
                return Some(Failure::new(Code::Limited, reason));
            }
            Input::Letter(it) if self.letters.may_have_run(it, now, setup.session_timeout) => {
                let reason = "it may have run already, since a salvage took its sender far back. \
                              Discard it if it has, and retry it if not; that sender's later letters wait";
                return Some(Failure::new(Code::Expired, reason));
            }
            Input::Letter(it) if it.content.can_go_back() && self.letters.may_be_uncounted(it) => {
                let reason = "it may have run already, before an operator gave up this actor's lost state. \
                              Discard it if it has, and retry it if not; that sender's later letters wait";
                return Some(Failure::new(Code::Expired, reason));
            }
            Input::Letter(Letter { content: Content::DoubtfulAnswer { life, .. }, .. })
                if *life == self.life =>
            {
                let reason = "its ask may have been answered already, since a salvage took its sender back. \
                              Discard it if so, and retry it if not";
                return Some(Failure::new(Code::Expired, reason));
            }
            Input::Letter(Letter { from, content, .. }) => {
                if content.keeps_order() && self.parking.has_line_of(from) {
                    return Some(waits_in_line(from));
                }
                content.is_orphan_in(self.life)
            }
            // Only an operator has one of an earlier life tried, and so gives it to this life.
            Input::Retry(id) => !self.started && self.parking.get(*id)?.is_orphan_in(self.life),
            _ => false,
        };
        is_orphan.then(|| Failure::new(Code::Ended, "the actor that it is for has ended"))
    }

    /// Changes the failure of a letter that would be parked, if there is no room for that. Marks that of a
    /// tick which this build can't read, so that one firing is parked for the operator to see, even if it skips.
    pub(in crate::actor) fn refine_failure(&self, setup: &Setup, input: &Input, why: &mut Failure) {
        if let Input::Timer(id) = input
            && self.timers.get(id).is_some_and(|it| matches!(it.repeat, Repeat::Skipping { .. }))
            && matches!(why.code, Code::Unknown | Code::Malformed)
            && !self.parking.has_timer(*id)
        {
            why.reason.insert_str(0, STANDS_STILL);
        }
        if let Input::Letter(Letter { content, .. }) = input
            && content.can_go_back()
            && may_run_later(why)
            && self.parking.line_bytes() + content.weight() > setup.parked_letter_bytes
        {
            let reason = format!("its receiver has no room to park it: {}", why.reason);
            *why = Failure::new(Code::Limited, reason);
        }
    }

    /// Whether the input would have to stay here if it failed, and too much has stayed already.
    pub(in crate::actor) fn has_no_room_for(&self, setup: &Setup, input: &Input) -> bool {
        let would_stay = match input {
            Input::Letter(letter) => !letter.content.can_go_back(),
            _ => matches!(input, Input::EffectDone { .. }),
        };
        would_stay && self.is_parking_full(setup)
    }

    pub(in crate::actor) fn is_parking_full(&self, setup: &Setup) -> bool {
        self.parking.stranded_bytes() >= setup.tuning.credit.stranded_bytes
    }

    /// Puts these `words` in place of a panic's, if a player could get the failure. A panic may quote any part
    /// of the state, and any of the game's actors may pass its failure on. Decant's own pass it only to their callers.
    pub(in crate::actor) fn hide_panic(
        &self,
        setup: &Setup,
        input: &Input,
        why: Failure,
        words: &str,
    ) -> Failure {
        let caller = self.call_for(input).map_or(Caller::Other, |call| self.caller_of(input, call));
        let is_the_games = |sender: &Address| !sender.kind().starts_with(Address::RESERVED);
        let may_reach_a_player =
            caller.player().is_some() || caller.sender().is_some_and(is_the_games);
        let tells_a_player = may_reach_a_player && self.tells_its_sender(input);
        let hides = why.code == Code::Panicked && tells_a_player && !setup.shows_panics;
        if hides { Failure::new(Code::Panicked, words) } else { why }
    }

    /// Whether its sender hears of it if the input's handler panics.
    pub(in crate::actor) fn tells_its_sender(&self, input: &Input) -> bool {
        match input {
            Input::Letter(letter) => letter.content.can_go_back(),
            Input::Retry(id) => self.parking.get(*id).is_some_and(|it| it.input.can_go_back()),
            Input::Introduce(id) => self.sessions.get(*id).is_some_and(|it| it.is_early()),
            _ => matches!(input, Input::Send { .. } | Input::Join { .. }),
        }
    }

    /// Applies a turn that has failed.
    pub(in crate::actor) fn fail(&mut self, input: Input, why: Failure, sink: &mut Sink) {
        let (unrun, originator) = (self.unrun(&input), self.originator_of(&input));
        let missed = self.missed_firings(&input, self.time);
        if let Input::Introduce(session) = input
            && self.tells_its_sender(&input)
        {
            return self.sessions.abandon(session, why, sink.out);
        }
        let news_of = match input {
            Input::Away(id) | Input::Back(id) | Input::Doubt(id) | Input::Introduce(id) => Some(id),
            _ => None,
        };
        let belief = news_of.and_then(|id| Some((id, self.sessions.get(id)?.belief()?)));
        self.consume(&input, sink);
        if let Some((id, belief)) = belief.filter(|_| waits_for_room(&why)) {
            self.sessions.note_missed_news(id, belief);
        }
        if let Input::Timer(id) = input
            && let Some(Repeat::Skipping { failed, .. }) =
                self.timers.get_mut(&id).map(|timer| &mut timer.repeat)
        {
            let is_parked = may_run_later(&why) && why.reason.starts_with(STANDS_STILL);
            *failed = missed + u64::from(!is_parked);
            if !is_parked {
                return;
            }
        }
        let goes_back = |unrun: &Unrun| unrun.can_go_back() && !may_run_later(&why);
        match (input, unrun) {
            (Input::Send { session, seq: to, .. }, _) => {
                self.sessions.deliver(session, Delivery::Failed { to, why }, sink.out);
            }
            (Input::Retry(id), _) => {
                if !self.parking.get(id).is_some_and(|parked| goes_back(&parked.input)) {
                    self.parking.note_failure(id, why);
                } else if let Some(parked) = self.parking.remove(id) {
                    self.send_back(parked.input, why, sink);
                }
            }
            (Input::Letter(letter), Some(unrun)) if may_have_run(&why) => {
                self.letters.note_may_have_run(letter.stream);
                self.parking.add(unrun, originator, why, self.time);
            }
            (_, Some(unrun)) if goes_back(&unrun) => self.send_back(unrun, why, sink),
            (_, Some(unrun)) => self.parking.add(unrun, originator, why, self.time),
            // Later news of a client's presence says all that late news would.
            (_, None) => {}
        }
    }

    fn unrun(&self, input: &Input) -> Option<Unrun> {
        Some(match input.clone() {
            Input::Timer(id) => {
                Unrun::Timer { id, message: self.timers.get(&id)?.message.clone(), firings: 1 }
            }
            Input::EffectDone { effect, result, .. } => Unrun::Result { effect, result },
            Input::Letter(Letter { from, content, .. }) => Unrun::Letter { from, content },
            Input::Leave { session, why } => {
                Unrun::Leave { session, client: self.sessions.get(session)?.client.clone(), why }
            }
            _ => return None,
        })
    }

    /// Ends a letter's wait in line. An answer can't go back, so it only lets the others go on.
    pub(in crate::actor) fn give_up_on(&mut self, id: ParkedId, sink: &mut Sink) {
        if !self.parking.get(id).is_some_and(|parked| parked.input.can_go_back()) {
            self.parking.leave_line(id);
        } else if let Some(Parked { input, why, .. }) = self.parking.remove(id) {
            let reason = format!("it was parked, and never ran: {}", why.reason);
            self.send_back(input, Failure::new(Code::Expired, reason), sink);
        }
    }

    /// Drops a parked input. An actor that has asked is told so, since it waits for an answer.
    pub(in crate::actor) fn discard(&mut self, id: ParkedId, sink: &mut Sink) {
        if let Some(Parked { input, .. }) = self.parking.remove(id)
            && matches!(input, Unrun::Letter { content: Content::Ask { .. }, .. })
        {
            self.send_back(input, Failure::new(Code::Halted, "an operator discarded it"), sink);
        }
    }

    /// Parked letters go back when their actor ends, unless they may have run. What can't go back stays for an operator.
    ///
    /// After the [last call](super::last_call), what still waits for room came later than the turn that ends the actor.
    /// It ends as it would have if neither had had to wait.
    pub(in crate::actor) fn end_parking(&mut self, sink: &mut Sink) {
        let ends = |it: &Parked| match it.input.can_go_back() {
            true => !it.may_have_run(),
            false => waits_for_room(&it.why) && it.is_for_this_life_only(),
        };
        for Parked { input, why, .. } in self.parking.remove_all(ends) {
            let reason = format!("its receiver ended while it was parked: {}", why.reason);
            self.send_back(input, Failure::new(Code::Ended, reason), sink);
        }
        self.parking
            .give_up_waits_for_room(&Failure::new(Code::Ended, "its sender has ended since"));
        self.parking.outlive_the_actor();
        // None of those that stay is to be tried any more.
        self.parking.cancel_retries();
    }

    fn send_back(&mut self, input: Unrun, why: Failure, sink: &mut Sink) {
        match input {
            Unrun::Letter { from, content: Content::Tell(message, life) } => {
                self.write(from, Content::Undelivered { message, why, life }, sink);
            }
            Unrun::Letter { from: address, content: Content::Ask { then, life, .. } } => {
                self.answer(Asker::Actor { address, then, life }, Err(why), sink);
            }
            _ => {}
        }
    }
}
