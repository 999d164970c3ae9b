//! What became of each letter: it ran, it went back, or it is parked.

use std::collections::{BTreeMap, BTreeSet};

use decant_core::api::game::Output;
use decant_wire::Address;

use super::{History, Input, Leftovers, Record, Verdict, ensure, same_order};
use crate::game::{Deed, Note, Stamp};

struct Letter {
    stamp: Stamp,
    deed: Deed,
    is_ask: bool,
}

/// All that went from one actor to another.
#[derive(Default)]
struct Mail {
    sent: Vec<Letter>,
    run: Vec<Stamp>,
    /// The asks whose answers ran, failures included.
    answered: Vec<Stamp>,
    /// The letters of which the sender learnt that they failed.
    returned: BTreeSet<Stamp>,
    /// Whether a letter or an answer may have been parked, and so may have held up others.
    may_park: bool,
}

#[derive(Default)]
pub(super) struct Post<'a> {
    mail: BTreeMap<(&'a Address, &'a Address), Mail>,
    /// The actors that have ended, after which they need not get their answers.
    ended: BTreeSet<&'a Address>,
}

impl<'a> Post<'a> {
    pub(super) fn add(&mut self, history: &History, turn: &'a Record) -> Verdict {
        let me = &turn.actor;
        self.ended.extend(turn.ends().then_some(me));
        let is_its_own = |letter: &Stamp| matches!(letter, Stamp::Turn(sent, _) if history.get(*sent).life == turn.life);
        match &turn.input {
            Input::Letter { from, stamp } => self.between(from, me).run.push(*stamp),
            Input::Undelivered { to, stamp } => {
                let is_new = self.between(me, to).returned.insert(*stamp);
                ensure!(is_new, OnceInOrder, "{stamp:?} came back to {me} twice");
                // Only an operator may give it to a later life.
                let is_due = is_its_own(stamp) || history.retried.contains(me);
                ensure!(is_due, OnceInOrder, "{stamp:?} came back to {me} in a later life");
            }
            Input::Answer { from, to, answer } => {
                if let Some(Stamp::Turn(answer, _)) = answer {
                    let question = Input::Letter { from: me.clone(), stamp: *to };
                    let fits = history.get(*answer).input == question;
                    ensure!(fits, OnceInOrder, "{me} got {answer:?} as the answer to {to:?}");
                }
                let is_due = is_its_own(to) || history.given.contains_key(&(me.clone(), *to));
                ensure!(is_due, OnceInOrder, "{me} got the answer to {to:?} in a later life");
                let mail = self.between(me, from);
                mail.returned.extend(answer.is_none().then_some(*to));
                mail.answered.push(*to);
            }
            _ => {}
        }
        turn.outputs.iter().for_each(|output| self.send(me, output));
        Ok(())
    }

    fn send(&mut self, me: &'a Address, output: &'a Output) {
        let (to, message, then) = match output {
            Output::Tell { to, message } => (to, message, None),
            Output::Ask { to, message, then } => (to, message, Some(Note::read(&then.body).deed)),
            _ => return,
        };
        let Note { stamp, deed } = Note::read(&message.body);
        if matches!(deed, Deed::Hang | Deed::OnlyIn(_)) || then.as_ref().is_some_and(Deed::may_fail)
        {
            self.between(me, to).may_park = true;
            self.between(to, me).may_park = true;
        }
        self.between(me, to).sent.push(Letter { stamp, deed, is_ask: then.is_some() });
    }

    fn between(&mut self, from: &'a Address, to: &'a Address) -> &mut Mail {
        self.mail.entry((from, to)).or_default()
    }

    /// With `at_rest`, nothing may still be on its way. Returns how many letters and answers ran.
    pub(super) fn check(
        &self,
        parked: &Leftovers,
        at_rest: bool,
    ) -> Result<usize, super::Violation> {
        for (&(from, to), mail) in &self.mail {
            let is_whole =
                at_rest && !parked.partial.contains(from) && !parked.partial.contains(to);
            mail.check_order((from, to), self.ended.contains(from), at_rest)?;
            mail.check_fates((from, to), parked, self.ended.contains(from), is_whole)?;
        }
        Ok(self.mail.values().map(|mail| mail.run.len() + mail.answered.len()).sum())
    }
}

impl Mail {
    /// Those that ran did so once and in order, and skipped none that had no reason to fail.
    fn check_order(
        &self,
        (from, to): (&Address, &Address),
        has_ended: bool,
        at_rest: bool,
    ) -> Verdict {
        let run: BTreeSet<_> = self.run.iter().collect();
        let is_due = |it: &&Letter| {
            !(self.may_park || it.deed.may_fail())
                || (run.contains(&it.stamp) && !it.deed.always_fails())
        };
        let due: Vec<_> = self.sent.iter().filter(is_due).map(|it| it.stamp).collect();
        same_order(format_args!("letters from {from} to {to}"), &due, &self.run, at_rest)?;

        let answered: BTreeSet<_> = self.answered.iter().collect();
        ensure!(answered.len() == self.answered.len(), OnceInOrder, "{to} answered {from} twice");
        if self.may_park {
            // An answer that failed is overtaken, and so is a letter by one that finds no room.
            return Ok(());
        }
        let is_due = |it: &&Letter| it.is_ask && (!has_ended || answered.contains(&it.stamp));
        let due: Vec<_> = self.sent.iter().filter(is_due).map(|it| it.stamp).collect();
        same_order(format_args!("answers from {to} to {from}"), &due, &self.answered, at_rest)
    }

    fn check_fates(
        &self,
        (from, to): (&Address, &Address),
        parked: &Leftovers,
        has_ended: bool,
        is_whole: bool,
    ) -> Verdict {
        let run: BTreeSet<_> = self.run.iter().collect();
        let answered: BTreeSet<_> = self.answered.iter().collect();
        let mut is_held_up = false;
        for Letter { stamp, deed, is_ask } in &self.sent {
            let what = format_args!("{deed:.40?} as {stamp:?} from {from} to {to}");
            let (ran, waits) = (run.contains(stamp), parked.has(to, *stamp));
            ensure!(!(ran && is_held_up), OnceInOrder, "{what} overtook a parked letter");
            is_held_up |= waits;
            let reply_waits = parked.has_reply(from, *stamp);
            let went_back = self.returned.contains(stamp) || (reply_waits && !(*is_ask && ran));
            let fates = [ran, waits, went_back].into_iter().filter(|it| *it).count();
            ensure!(fates <= 1, OnceInOrder, "{what}: ran {ran}, parked {waits}, back {went_back}");
            ensure!(
                !went_back || self.may_park || deed.may_fail(),
                NothingLost,
                "{what} went back"
            );
            let may_go_unheard = !is_whole || (*is_ask && has_ended);
            ensure!(fates == 1 || may_go_unheard, NothingLost, "{what} was dropped");
            let is_answered = answered.contains(stamp) || reply_waits;
            ensure!(
                !is_ask || waits || is_answered || may_go_unheard,
                NothingLost,
                "{what} has no answer"
            );
        }
        Ok(())
    }
}
