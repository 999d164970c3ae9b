//! Messages, joins, leaves and news of presence that wait together run as a *group*, whose changes to the state make one patch.
//!
//! To find a patch costs by the size of the state's standard collections, and by the parts of its other
//! collections that were copied. So the further an actor falls behind, the less each of its turns costs.
//! If it waits for the log, its groups grow further, since turns that overwrite each other then log less.
//!
//! 1. The handlers run one after another, and the runtime state learns nothing of them yet. So a group goes
//!    on only while none of its turns could change whether, or how, the next may run.
//! 2. The state is saved, and only then are the turns logged and their outputs made.
//! 3. If the state has to be undone, that takes back the whole group, of which nothing has left. Its
//!    inputs run again in smaller groups, until the faulty one is alone and fails.

use std::time::Duration;

use smallvec::SmallVec;

use super::run::{Ran, Run};
use super::turn::{Input, TurnRecord};
use crate::actor::Actor;
use crate::actor::clients::sessions::Sessions;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::image::state::Culprit;
use crate::api::access::SubjectId;
use crate::api::game::Output;
use crate::api::tuning::credit::{BOOKKEEPING_BYTES, DELIVERIES_PER_VISIT};
use crate::api::tuning::mail::OVERHEAD_BYTES;
use crate::api::tuning::turns::{
    GROUP_PATCH_BYTES, GROUP_TIME, LONGEST_SLICE, SHARED_PATCH_BYTES, WORTH_A_GROUP,
};
use crate::api::work::{Admission, Caller, DROP};
use crate::encoding::encoded_len;
use crate::ids::SessionId;
use crate::time::Instant;

/// What an actor has learnt from its saves. It is lost in a move.
pub(in crate::actor) struct Grouping {
    /// About how long one takes.
    save_time: Duration,
    /// How long its next group may go on in any case.
    least_time: Duration,
    /// The size of its next group at most. An undo lowers that, and each save raises it again.
    most_turns: usize,
}

impl Default for Grouping {
    fn default() -> Self {
        Self { save_time: Duration::ZERO, least_time: GROUP_TIME.0, most_turns: usize::MAX }
    }
}

impl Grouping {
    /// A save's time rises only by steps, since one slow save may only have had to wait for a core.
    fn note_save(&mut self, took: Duration, patch_bytes: usize, is_log_behind: bool) {
        let (bytes, longest) = match is_log_behind {
            true => (SHARED_PATCH_BYTES, LONGEST_SLICE),
            false => (GROUP_PATCH_BYTES, GROUP_TIME.1),
        };
        let time = if patch_bytes < bytes { self.least_time * 2 } else { self.least_time / 2 };
        self.least_time = time.clamp(GROUP_TIME.0, longest);
        self.save_time = took.min(4 * self.save_time + Duration::from_micros(1));
    }
}

/// Turns whose handlers have run, and that are yet to be saved and logged.
#[derive(Default)]
pub(in crate::actor) struct Group {
    turns: SmallVec<[TurnRecord; 1]>,
    /// The sessions whose join, leave or news of presence is among them, with their subjects.
    changed: Vec<(SessionId, SubjectId)>,
    /// Whether the last of them has failed after it may have changed the state.
    needs_undo: bool,
    /// About what their outputs weigh, and those among them that the actor will keep.
    bytes: usize,
    kept_bytes: usize,
}

impl Group {
    /// Whether this input may run before the group is logged. The sessions don't show the group's joins, leaves
    /// and news yet, so nothing may run that depends on one of those.
    pub(in crate::actor) fn takes(&self, input: &Input, sessions: &Sessions) -> bool {
        let is_unchanged = |id| self.changed.iter().all(|it| it.0 != id);
        match *input {
            _ if self.turns.is_empty() => true,
            // A repeated join is an attach, and a new one is refused if its subject has too many sessions.
            Input::Join { session, ref client, .. } => {
                let subject = SubjectId::of(&client.subject);
                sessions.get(session).is_none() && self.changed.iter().all(|it| it.1 != subject)
            }
            Input::Send { session, .. } => is_unchanged(session),
            Input::Letter(_) => true,
            _ => session_changed_by(input).is_some_and(is_unchanged),
        }
    }

    /// The number of a session's last message among the turns.
    pub(in crate::actor) fn last_of(&self, id: SessionId) -> Option<u64> {
        self.turns.iter().rev().find_map(|turn| match turn.input {
            Input::Send { session, seq, .. } if session == id => Some(seq),
            _ => None,
        })
    }

    fn add(&mut self, Ran { turn, needs_undo }: Ran, sessions: &Sessions) {
        if let Some(id) = session_changed_by(&turn.input) {
            let client = match &turn.input {
                Input::Join { client, .. } => Some(client),
                _ => sessions.get(id).map(|it| &it.client),
            };
            self.changed.extend(client.map(|it| (id, SubjectId::of(&it.subject))));
        }
        let answer = turn.result.as_ref().ok().and_then(|it| it.answer.as_ref());
        // The answer to a letter takes its `then` along.
        let answer = answer.map(|body| match &turn.input {
            Input::Letter(letter) => (body.len() + letter.content.weight(), true),
            _ => (body.len(), false),
        });
        let outputs = turn.outputs().iter().map(|it| (encoded_len(it), it.starts_work()));
        for (bytes, is_kept) in outputs.chain(answer) {
            self.bytes += bytes;
            self.kept_bytes += if is_kept { bytes + OVERHEAD_BYTES + BOOKKEEPING_BYTES } else { 0 };
        }
        self.bytes += OVERHEAD_BYTES;
        self.needs_undo = needs_undo;
        self.turns.push(turn);
    }

    /// Who answers for the game's code that a save or an undo runs, which only drops parts of the state. Among
    /// several callers that is nobody. After a hang or an abort the actor runs no groups, so the next names a turn.
    fn culprit<'a>(&'a self, runtime: &'a RuntimeState) -> Culprit<'a> {
        let mut calls = self.turns.iter().rev().filter_map(|TurnRecord { input, .. }| {
            runtime.call_for(input).map(|call| (call.name(), runtime.caller_of(input, call)))
        });
        let only = calls.next().filter(|(_, caller)| {
            calls.all(|other| caller.player().is_some() && other.1 == *caller)
        });
        let (handler, caller) = only.unwrap_or((DROP, Caller::Other));
        Culprit { address: &runtime.address, handler, caller }
    }
}

fn session_changed_by(input: &Input) -> Option<SessionId> {
    match *input {
        Input::Join { session, .. }
        | Input::Leave { session, .. }
        | Input::Away(session)
        | Input::Doubt(session)
        | Input::Back(session) => Some(session),
        _ => None,
    }
}

fn may_be_followed(input: &Input) -> bool {
    matches!(input, Input::Send { .. } | Input::Letter(_)) || session_changed_by(input).is_some()
}

impl Actor {
    /// Runs an input, and until then those that may follow it in its group.
    pub(in crate::actor) fn run_group(&mut self, run: &mut Run, first: Input, until: Instant) {
        let (mut group, mut next) = (Group::default(), Some(first));
        let until =
            until.min(run.lap_began + self.grouping.least_time.max(2 * self.grouping.save_time));
        while let Some(input) = next.take() {
            if let Some(ran) = self.run_turn(run, input, &group.turns) {
                group.add(ran, &self.runtime.sessions);
            }
            if self.may_go_on(run, &group) && run.lap() < until {
                next = self.next_input(run, &group);
            }
        }
        let count = group.turns.len();
        let ends_too_soon =
            group.needs_undo && group.turns.last().is_some_and(TurnRecord::ends_actor);
        let began = (self.mailbox.len() > 0).then(|| run.runner.worker.now());
        let bytes_before = run.report.entries.len();
        let saved = self.save(run, &mut group);
        if let Some(began) = began {
            let (took, bytes) = (run.runner.worker.now().since(began), run.report.entries.len());
            self.grouping.note_save(took, bytes - bytes_before, run.terms.is_log_behind);
        }
        self.grouping.most_turns = saved.err().unwrap_or(self.grouping.most_turns.max(2 * count));
        if saved.is_err() && count > 1 {
            return self.put_back(group);
        }
        if ends_too_soon {
            self.runtime.begin_last_call(&group.turns[0].input);
            // If anything ran between that call and this input, it could come to wait too, and so on for ever.
            self.mailbox.rotate_to(&group.turns[0].input);
            return self.put_back(group);
        }
        for turn in group.turns {
            self.book(run, turn);
            run.lap();
        }
    }

    /// Queues the inputs of a group that was undone, ahead of all that was postponed or dropped meanwhile.
    fn put_back(&mut self, group: Group) {
        self.mailbox.resume_postponed();
        for TurnRecord { input, .. } in group.turns.into_iter().rev() {
            // New claims must find them there, or they would run under those.
            if let Input::Send { session, seq, .. } = input {
                self.runtime.sessions.with(session, |it, _| it.queued = it.queued.max(seq));
            }
            self.mailbox.put_back(input);
        }
    }

    /// Step 1.
    fn may_go_on(&self, run: &mut Run, group: &Group) -> bool {
        let (Self { runtime, mailbox, .. }, setup) = (self, run.runner.setup);
        let Some(last) = group.turns.last().filter(|_| mailbox.len() > 0) else { return false };
        let closes = |it: &Output| matches!(it, Output::Close { .. } | Output::End);
        let room_to_keep = || {
            let for_letters =
                run.terms.room_for_letters.least.saturating_sub(runtime.letters.backlog_bytes());
            for_letters.min(run.terms.room_to_linger.saturating_sub(runtime.lingering_bytes()))
        };
        runtime.started
            && may_be_followed(&last.input)
            && last.ran_handler()
            && !last.outputs().iter().any(closes)
            && !mailbox.sheds()
            && !runtime.is_parking_full(setup)
            && group.turns.len() < self.grouping.most_turns
            && group.bytes < setup.tuning.turns.group_bytes
            && group.kept_bytes <= room_to_keep() / 2
            && run.report.deliveries < DELIVERIES_PER_VISIT
            && (group.turns.len() > 1 || self.may_begin_a_group(run))
    }

    /// A turn that is saved alone never runs twice, and alone answers for its save. So a group begins only
    /// where saving each turn would hold up the last, and where the game's code has given no trouble.
    fn may_begin_a_group(&self, run: &mut Run) -> bool {
        let (setup, address) = (run.runner.setup, self.address());
        self.grouping.save_time.saturating_mul(self.mailbox.len() as u32) >= WORTH_A_GROUP
            && !setup.quarantined.contains_key(address)
            && !setup.is_wary_of(address)
            && run.runner.worker.admit(address, DROP, Caller::Other) == Admission::Now
    }

    /// Steps 2 and 3. After an undo it returns how many turns to try next, and the last turn has failed.
    fn save(&mut self, run: &mut Run, group: &mut Group) -> Result<(), usize> {
        let Self { runtime, state, unsaved, .. } = self;
        let (culprit, mut hash) = (group.culprit(runtime), runtime.state_hash);
        let has_changes = group.turns.first().is_some_and(TurnRecord::ran_handler);
        let mut unsaveable = None;
        if !has_changes && !group.needs_undo {
            return Ok(());
        } else if group.needs_undo {
            state.undo(run.runner.worker, culprit);
        } else if group.turns.last().is_some_and(TurnRecord::ends_actor) {
            state.unload();
        } else {
            // With the save itself in quarantine, no message of the actor could run any more.
            run.runner.worker.blame(culprit.handler, culprit.caller);
            let saved = match unsaved {
                Some(_) => state.keep(run.runner, culprit.address),
                None => {
                    state.log(run.runner, (culprit.address, &mut hash), &mut run.report.entries)
                }
            };
            unsaveable = saved.inspect_err(|_| state.undo(run.runner.worker, culprit)).err();
        }
        state.drop_unloaded_for(run.runner.worker, culprit);
        let count = group.turns.len();
        if let Some(why) = unsaveable {
            if count == 1 {
                run.runner.worker.note_unsaved(culprit.address, culprit.handler, &why);
            }
            let words = "the handler left a state that can't be saved";
            let why = runtime.hide_panic(run.runner.setup, &group.turns[0].input, why, words);
            group.turns[count - 1].result = Err(why);
            return Err(count / 2);
        }
        runtime.state_hash = hash;
        if group.needs_undo { Err(count - 1) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use decant_wire::{Binding, Message};

    use super::*;
    use crate::actor::clients::session::{Holder, Session};
    use crate::actor::clients::sessions::expired;
    use crate::api::game::Client;
    use crate::ids::NodeId;
    use crate::mail::{Attempt, Epoch};
    use crate::time::WallTime;

    #[test]
    fn a_group_takes_no_input_that_depends_on_a_join_or_a_leave_in_it() {
        let holder = Holder { node: NodeId(1), epoch: Epoch { connection: 1, hops: 0 } };
        let client = |subject: &str| Client { subject: subject.into(), ..Client::default() };
        let (mut sessions, id) = (Sessions::default(), |subject| SessionId::of(subject, "phone"));
        for subject in ["ann", "bob"] {
            let who = (client(subject), Default::default());
            let session = Session::new(id(subject), who, Binding(1), holder, &sessions.feed);
            sessions.all.insert(id(subject), Box::new(session));
        }
        let join = |subject, device| Input::Join {
            session: SessionId::of(subject, device),
            client: client(subject),
            key: Default::default(),
            holder,
            attempt: Attempt { connection: 1, time: WallTime(0) },
        };
        let leave = |subject| Input::Leave { session: id(subject), why: expired() };
        let send = |subject| {
            let message = Message { name: "hi".into(), body: Default::default() };
            Input::Send { session: id(subject), seq: 1, ask: true, message, stamp: <_>::default() }
        };
        let mut group = Group::default();
        for input in [leave("ann"), join("eve", "phone")] {
            let turn = TurnRecord { time: WallTime(0), seed: 0, input, result: Ok(<_>::default()) };
            group.add(Ran { turn, needs_undo: false }, &sessions);
        }
        let takes = |input: &Input| group.takes(input, &sessions);
        let away = |subject| Input::Away(id(subject));
        assert!([send("bob"), leave("bob"), away("bob"), join("bob", "pad")].iter().all(takes));
        assert!(![send("ann"), leave("ann"), away("ann"), join("ann", "pad")].iter().any(takes));
        assert!(![leave("eve"), join("eve", "phone"), join("eve", "pad")].iter().any(takes));
        assert!(!takes(&join("bob", "phone")), "a repeated join would change its session at once");
    }
}
