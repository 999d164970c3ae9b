//! What actors owe each other and themselves: letters, answers, timers and effects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use decant_core::api::game::Output;
use decant_core::ids::{EffectId, SessionId, TimerId};
use decant_core::time::WallTime;

use super::letters::Post;
use super::{History, Input, Record, TurnId, Verdict, Violation, ensure};
use crate::game::{Note, Stamp};

/// What one life of an actor still waits for.
#[derive(Default)]
struct Pending {
    timers: BTreeMap<TimerId, (WallTime, Option<Duration>, Stamp)>,
    effects: BTreeMap<EffectId, Stamp>,
    sessions: BTreeSet<SessionId>,
    away: BTreeSet<SessionId>,
    doubted: BTreeSet<SessionId>,
    /// All that have joined, though they may have left.
    admitted: BTreeSet<SessionId>,
}

/// Checks the turns that were seen. With `at_rest`, nothing may still be on its way, and with
/// `expired`, no session may be left either. Returns how many letters there were.
pub(crate) fn check_actors(
    history: &History,
    at_rest: bool,
    expired: bool,
) -> Result<usize, Violation> {
    let (mut post, parked) = (Post::default(), &history.parked);
    let mut given = history.given.clone();
    for (actor, turns) in history.seen() {
        let (mut pending, mut outlived) = (Pending::default(), Pending::default());
        let mut ended = true;
        for &(id, turn) in &turns {
            ensure!(ended || !turn.starts() || !at_rest, NothingLost, "{actor} restarted: {id:?}");
            for output in &turn.outputs {
                let Output::Effect { id: effect, .. } = output else { continue };
                let has_run = history.effects.contains(effect);
                ensure!(has_run || !at_rest, NothingLost, "{actor}'s effect of {id:?} never ran");
            }
            if turn.starts() {
                let Pending { timers, effects, .. } = std::mem::take(&mut pending);
                outlived.timers.extend(timers);
                outlived.effects.extend(effects);
            }
            // Only an operator may give a later life what an earlier one had parked.
            let key = outlived.stamp_of(&turn.input).map(|stamp| (actor.clone(), stamp));
            match key.and_then(|it| given.get_mut(&it)) {
                Some(left @ 1..) => *left -= 1,
                _ => pending.take(id, turn)?,
            }
            pending.add(turn);
            post.add(history, turn)?;
            ended = turn.ends();
        }
        if at_rest && !ended {
            let Pending { mut timers, mut effects, sessions, .. } = pending;
            let is_missing = |stamp| !parked.has(actor, stamp) && !parked.partial.contains(actor);
            timers.retain(|_, (_, _, stamp)| is_missing(*stamp));
            effects.retain(|_, stamp| is_missing(*stamp));
            ensure!(timers.is_empty(), Timers, "{actor}'s timers never fired: {timers:?}");
            ensure!(effects.is_empty(), Progress, "{actor}'s effects never ended: {effects:?}");
            // The one session is the one that asked for the last turn.
            ensure!(
                !expired || sessions.len() <= 1,
                Progress,
                "{actor} still has sessions: {sessions:?}"
            );
        }
    }
    post.check(parked, at_rest)
}

impl Pending {
    fn stamp_of(&self, input: &Input) -> Option<Stamp> {
        match input {
            Input::Timer(timer) => self.timers.get(timer).map(|it| it.2),
            Input::Effect(effect) => self.effects.get(effect).copied(),
            _ => None,
        }
    }

    fn take(&mut self, id: TurnId, turn: &Record) -> Verdict {
        let Record { actor, input, time, .. } = turn;
        let expected = match input {
            Input::Timer(timer) => {
                let set = self.timers.remove(timer);
                let on_time = set.is_some_and(|(due, ..)| due <= *time);
                ensure!(on_time, Timers, "{actor}'s timer fired in {id:?} at {time:?}: {set:?}");
                if let Some((due, Some(every), stamp)) = set {
                    self.timers.insert(*timer, (due + every, Some(every), stamp));
                }
                true
            }
            Input::Effect(effect) => self.effects.remove(effect).is_some(),
            Input::Join { session, .. } => {
                self.sessions.insert(*session);
                self.admitted.insert(*session)
            }
            Input::Away(session) => {
                self.doubted.remove(session);
                self.sessions.contains(session) && self.away.insert(*session)
            }
            Input::Doubt(session) => {
                let is_here = self.sessions.contains(session) && !self.away.contains(session);
                is_here && self.doubted.insert(*session)
            }
            Input::Heard(session) => {
                self.sessions.contains(session) && self.doubted.remove(session)
            }
            Input::Back(session) => self.sessions.contains(session) && self.away.remove(session),
            Input::Leave(session) => self.sessions.remove(session),
            Input::Client { session, .. } => self.sessions.contains(session),
            Input::Letter { .. } | Input::Answer { .. } | Input::Undelivered { .. } => true,
        };
        ensure!(expected, OnceInOrder, "{actor} didn't expect {input:?} in {id:?}");
        Ok(())
    }

    fn add(&mut self, turn: &Record) {
        for output in &turn.outputs {
            match output {
                Output::SetTimer { id, after, repeat, message } => {
                    let stamp = Note::read(&message.body).stamp;
                    self.timers.insert(*id, (turn.time + *after, repeat.period(), stamp));
                }
                Output::CancelTimer(id) => _ = self.timers.remove(id),
                Output::Effect { id, work } => {
                    _ = self.effects.insert(*id, Note::read(&work.body).stamp)
                }
                Output::Close { session, .. } => _ = self.sessions.remove(session),
                _ => {}
            }
        }
    }
}
