//! How a key's two deduplicators give a call one outcome.
//!
//! They are its *twins*: one for the subject's tokens with `backend`, and one for those without. Each has its own limits
//! and keys. So before a deduplicator makes or refuses a new call, it notes that and has its twin [`Look`] for the very
//! same one. If both do so at once, the player's gives way. And since a salvage can make a twin forget, the call's
//! letter also has the id that the twin would give it, which its receiver knows if it has run.

use bytes::Bytes;
use decant_core::api::calls::{Forwarded, IdempotencyKey, Outcome, deduplicator_of};
use decant_core::api::once::ONCE;
use decant_data::data;
use decant_wire::typed;

use super::{
    Deduplicator, Progress, Waiting, as_second_call, id_of, is_final, is_final_failure, place_for,
    try_again,
};
use crate::{Address, Asker, Client, Code, Context, Failure, HandleLater, Sender, message};

pub(super) const FOUND: &str = "found";

/// Asks a twin what has come of a call.
#[data]
pub(super) struct Look {
    key: IdempotencyKey,
    is_backends: bool,
}
message!(Look, "look" => Found);

#[data]
pub(super) enum Found {
    /// Before version 21, this stands for all outcomes of a call that has run.
    HasRun,
    NotThisCall,
    NoKeys,
    Ended(Outcome),
}

/// A call that is made, or gets its `refusal`, unless it has an outcome at the twin.
#[data]
pub(super) struct Unmade {
    pub(super) key: IdempotencyKey,
    pub(super) to: Address,
    pub(super) name: String,
    pub(super) letter: Bytes,
    #[data(added)]
    pub(super) refusal: Option<Outcome>,
}

impl HandleLater<Look> for Deduplicator {
    fn handle_later(&mut self, look: Look, asker: Asker<Look>, cx: &mut Context<Self>) {
        let Look { key, is_backends } = look;
        if let Sender::Actor(twin) = cx.sender() {
            self.empty_twins.remove(twin);
        }
        let same = [key.text.clone(), as_second_call(&key)].into_iter().find_map(|place| {
            let receipt = self.receipts.get(&place)?;
            let is_same = receipt.fingerprint == key.fingerprint && !receipt.lacks_backend;
            is_same.then_some((place, &receipt.progress))
        });
        match same {
            Some((_, Progress::Ended(outcome))) => answer(asker, Some(outcome), cx),
            Some((place, _)) if !(is_backends && self.looking.contains(&place)) => {
                self.lookers.insert(place, asker);
            }
            _ if self.receipts.is_empty() => cx.answer(asker, Found::NoKeys),
            _ => answer(asker, None, cx),
        }
        // A player's count of actors lasts until the sweep.
        if self.called.is_empty() {
            self.end_if_idle(cx);
        }
    }
}

/// Tells a twin the outcome that is kept for the call, if there is one.
pub(super) fn answer(twin: Asker<Look>, kept: Option<&Outcome>, cx: &mut Context<Deduplicator>) {
    let found = match kept {
        Some(outcome) if cx.version.gate::<21>().is_some() => Found::Ended(outcome.clone()),
        Some(outcome) if !is_final_failure(outcome) => Found::HasRun,
        _ => Found::NotThisCall,
    };
    cx.answer(twin, found);
}

fn twin_of(caller: &Client, key: &str) -> Address {
    deduplicator_of(&caller.subject, !caller.backend, key.as_bytes())
}

impl Deduplicator {
    pub(super) fn twin_to_ask(&self, client: &Client, key: &IdempotencyKey) -> Option<Address> {
        let twin = twin_of(client, &key.text);
        (!self.empty_twins.contains(&twin)).then_some(twin)
    }

    pub(super) fn look(
        &mut self,
        twin: &Address,
        client: &Client,
        call: Unmade,
        cx: &mut Context<Self>,
    ) -> Result<(), Failure> {
        let look = Look { key: call.key.clone(), is_backends: client.backend };
        let look = typed::pack(&look).expect("it is plain data");
        cx.ask_untyped(twin, look, (FOUND, &call)).map_err(try_again)?;
        self.looking.insert(place_for(&call.key, call.refusal.as_ref()));
        Ok(())
    }

    pub(super) fn take_found(
        &mut self,
        found: Result<Found, &Failure>,
        mut call: Unmade,
        cx: &mut Context<Self>,
    ) {
        let place = place_for(&call.key, call.refusal.as_ref());
        // After a salvage it may be a second answer, or one to a turn that is lost.
        if !self.looking.contains(&place)
            || self.receipts.get(&place).is_none_or(|it| it.fingerprint != call.key.fingerprint)
        {
            return;
        }
        self.looking.remove(&place);
        if let (Ok(Found::NoKeys), Sender::Actor(twin)) = (&found, cx.sender()) {
            self.empty_twins.insert(twin.clone());
        }
        let (outcome, has_run) = match found {
            Ok(Found::HasRun) => (ran_for_twin(), true),
            Ok(Found::Ended(outcome)) if !call.is_unbound_by(&outcome, cx) => {
                let has_run = !is_final_failure(&outcome);
                (if call.is_backends() { outcome } else { for_a_player(outcome) }, has_run)
            }
            Ok(Found::Ended(_) | Found::NotThisCall | Found::NoKeys) => match call.refusal.take() {
                Some(refusal) => (refusal, false),
                None => match call.make(cx) {
                    Ok(()) => return,
                    Err(why) => (Outcome::Failed(why), false),
                },
            },
            Err(why) => (Outcome::Failed(try_again(&why.reason)), false),
        };
        self.end_call(Waiting::Receipt(place), outcome, has_run, cx);
    }
}

impl Unmade {
    pub(super) fn make(self, cx: &mut Context<Deduplicator>) -> Result<(), Failure> {
        let Self { key: IdempotencyKey { text, fingerprint }, to, name, letter, .. } = self;
        let (_, caller, _) = Forwarded::open(&letter)?;
        let [id, twins] =
            [cx.address(), &twin_of(&caller, &text)].map(|it| id_of(it, &text, fingerprint));
        let message = decant_wire::Message { name, body: letter };
        let asked = match cx.version.gate::<21>() {
            Some(_) => cx.ask_untyped(&to, message, (ONCE, &((id, twins), text))),
            None => cx.ask_untyped(&to, message, (ONCE, &(id, text))),
        };
        asked.map_err(try_again)
    }

    /// Whether only a backend may make this call, and the twin's outcome says no more than that a player couldn't.
    fn is_unbound_by(&self, twins: &Outcome, cx: &Context<Deduplicator>) -> bool {
        let is_denial = |why: &Failure| why.code == Code::Denied;
        let is_turned_away = match twins {
            Outcome::Answer(_) => false,
            Outcome::Failed(why) => is_denial(why),
            Outcome::KeyIsTaken => true,
        };
        is_turned_away
            && Forwarded::open(&self.letter).is_ok_and(|(session, caller, body)| {
                let player = Sender::Session(session, &Client::default());
                let checked = cx.game().check(self.to.kind(), (&self.name, &body), player);
                caller.backend && checked.is_err_and(|why| is_denial(&why))
            })
    }

    fn is_backends(&self) -> bool {
        Forwarded::open(&self.letter).is_ok_and(|(_, client, _)| client.backend)
    }
}

/// What the actor has said to a backend, be it in an answer or in a panic, is not for a player to read.
fn for_a_player(outcome: Outcome) -> Outcome {
    match outcome {
        Outcome::Failed(why) if is_final(&why) => {
            let reason = "it has failed before, under a token that differs in `backend`";
            Outcome::Failed(Failure::new(why.code, reason))
        }
        Outcome::KeyIsTaken => outcome,
        Outcome::Answer(_) | Outcome::Failed(_) => ran_for_twin(),
    }
}

fn ran_for_twin() -> Outcome {
    let reason = "it has run before, under a token that differs in `backend`";
    Outcome::Failed(Failure::new(Code::Ended, reason))
}
