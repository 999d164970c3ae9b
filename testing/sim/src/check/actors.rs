//! What actors owe each other and themselves: letters, answers, timers and effects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use decant_core::api::game::Output;
use decant_core::ids::{EffectId, SessionId, TimerId};
use decant_core::time::WallTime;
use decant_wire::Address;

use super::{History, Input, Record, TurnId, Verdict, Violation, ensure, same_order};
use crate::game::{Note, Stamp};

/// All that went from one actor to another.
#[derive(Default)]
struct Mail {
    sent: Vec<Stamp>,
    run: Vec<Stamp>,
    asked: Vec<Stamp>,
    answered: Vec<Stamp>,
    failing_tells: usize,
    undelivered: usize,
    /// Whether the sender ended, after which it need not hear what became of its letters.
    sender_ended: bool,
}

/// What one life of an actor still waits for.
#[derive(Default)]
struct Pending {
    timers: BTreeMap<TimerId, (WallTime, Option<Duration>)>,
    effects: BTreeSet<EffectId>,
    sessions: BTreeSet<SessionId>,
    away: BTreeSet<SessionId>,
}

/// Checks the turns that were seen. With `at_rest`, nothing may still be on its way, and with
/// `expired`, no session may be left either. Returns how many letters there were.
pub(crate) fn check_actors(
    history: &History,
    at_rest: bool,
    expired: bool,
) -> Result<usize, Violation> {
    let mut mail: BTreeMap<(&Address, &Address), Mail> = BTreeMap::new();
    for (actor, turns) in history.seen() {
        let mut pending = Pending::default();
        let mut ended = true;
        for &(id, turn) in &turns {
            ensure!(ended || !turn.starts() || !at_rest, NothingLost, "{actor} restarted: {id:?}");
            for output in &turn.outputs {
                let Output::Effect { id: effect, .. } = output else { continue };
                let has_run = history.effects.contains(effect);
                ensure!(has_run || !at_rest, NothingLost, "{actor}'s effect of {id:?} never ran");
            }
            if turn.starts() {
                pending = Pending::default();
            }
            pending.take(id, turn)?;
            pending.add(turn);
            sort_mail(history, &mut mail, turn)?;
            ended = turn.ends();
        }
        if turns.iter().any(|(_, turn)| turn.ends()) {
            let sent = mail.iter_mut().filter(|((from, _), _)| *from == actor);
            sent.for_each(|(_, mail)| mail.sender_ended = true);
        }
        if at_rest && !ended {
            let Pending { timers, effects, sessions, .. } = pending;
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
    for ((from, to), mail) in &mail {
        same_order(format_args!("letters from {from} to {to}"), &mail.sent, &mail.run, at_rest)?;
        let what = format_args!("answers from {to} to {from}");
        let mut asked = mail.asked.clone();
        asked.retain(|ask| !mail.sender_ended || mail.answered.contains(ask));
        same_order(what, &asked, &mail.answered, at_rest)?;
        let (failed, told) = (mail.failing_tells, mail.undelivered);
        let right = told == failed || (told < failed && (mail.sender_ended || !at_rest));
        ensure!(
            right,
            OnceInOrder,
            "{failed} tells from {from} to {to} failed; it heard of {told}"
        );
    }
    Ok(mail.values().map(|mail| mail.run.len() + mail.answered.len()).sum())
}

fn sort_mail<'a>(
    history: &History,
    mail: &mut BTreeMap<(&'a Address, &'a Address), Mail>,
    turn: &'a Record,
) -> Verdict {
    let me = &turn.actor;
    match &turn.input {
        Input::Letter { from, stamp } => mail.entry((from, me)).or_default().run.push(*stamp),
        Input::Undelivered(to) => mail.entry((me, to)).or_default().undelivered += 1,
        Input::Answer { from, to, answer } => {
            if let Some(Stamp::Turn(answer, _)) = answer {
                let question = Input::Letter { from: me.clone(), stamp: *to };
                let fits = history.get(*answer).input == question;
                ensure!(fits, OnceInOrder, "{me} got {answer:?} as the answer to {to:?}");
            }
            mail.entry((me, from)).or_default().answered.push(*to);
        }
        _ => {}
    }
    for output in &turn.outputs {
        let (Output::Tell { to, message } | Output::Ask { to, message, .. }) = output else {
            continue;
        };
        let (Note { stamp, deed }, mail) = (Note::read(&message.body), mail.entry((me, to)));
        let (mail, ask) = (mail.or_default(), matches!(output, Output::Ask { .. }));
        mail.asked.extend(ask.then_some(stamp));
        mail.sent.extend((!deed.fails()).then_some(stamp));
        mail.failing_tells += usize::from(deed.fails() && !ask);
    }
    Ok(())
}

impl Pending {
    fn take(&mut self, id: TurnId, turn: &Record) -> Verdict {
        let Record { actor, input, time, .. } = turn;
        let expected = match input {
            Input::Timer(timer) => {
                let set = self.timers.remove(timer);
                let on_time = set.is_some_and(|(due, _)| due <= *time);
                ensure!(on_time, Timers, "{actor}'s timer fired in {id:?} at {time:?}: {set:?}");
                if let Some((due, Some(every))) = set {
                    self.timers.insert(*timer, (due + every, Some(every)));
                }
                true
            }
            Input::Effect(effect) => self.effects.remove(effect),
            Input::Join { session, .. } => {
                self.away.remove(session);
                self.sessions.insert(*session)
            }
            Input::Away(session) => self.sessions.contains(session) && self.away.insert(*session),
            Input::Back(session) => self.sessions.contains(session) && self.away.remove(session),
            Input::Leave(session) => self.sessions.remove(session),
            Input::Client { session, .. } => self.sessions.contains(session),
            Input::Letter { .. } | Input::Answer { .. } | Input::Undelivered(_) => true,
        };
        ensure!(expected, OnceInOrder, "{actor} didn't expect {input:?} in {id:?}");
        Ok(())
    }

    fn add(&mut self, turn: &Record) {
        for output in &turn.outputs {
            match output {
                Output::SetTimer { id, after, every, .. } => {
                    self.timers.insert(*id, (turn.time + *after, *every));
                }
                Output::CancelTimer(id) => _ = self.timers.remove(id),
                Output::Effect { id, .. } => _ = self.effects.insert(*id),
                Output::Close { session, .. } => _ = self.sessions.remove(session),
                _ => {}
            }
        }
    }
}
