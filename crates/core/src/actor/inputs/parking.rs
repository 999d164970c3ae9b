//! The inputs whose turns couldn't run, and that nobody could be told of.
//!
//! An input leaves an actor only by running, by going back to its sender, or by an operator's word.
//! Until then it is *parked* here, in the runtime state, and so goes wherever the actor goes. It is
//! tried again whenever the actor is loaded, since that may be by another build of the game. Only a
//! letter that may have run already is not, nor an *orphan*, which was meant for an earlier life of the actor.
//!
//! A letter that this build can't run, or that may have run, waits *in line*: later letters from its sender are parked
//! behind it, so that they keep their order. Their wait is bounded in size and in time. All other parked
//! inputs hold up nothing, and stay for as long as it takes. So they are bounded at their source, by
//! [quotas](super::quotas).
//!
//! An input whose turn has met a backlogged receiver only *waits for room*, and is tried again by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use decant_wire::{Address, Code, Failure, Message};
use serde::{Deserialize, Serialize};

use super::quotas::Quotas;
use crate::actor::turns::turn::Input;
use crate::api::actors::ParkedAction;
use crate::api::game::Client;
use crate::api::tuning::credit::BOOKKEEPING_BYTES;
use crate::ids::{EffectId, Life, ParkedId, SessionId, TimerId};
use crate::mail::{Content, Originator, message_weight};
use crate::time::WallTime;

/// An input, with all that its handler needs.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) enum Unrun {
    /// A repeating timer is parked once, however often it fails.
    Timer {
        id: TimerId,
        message: Message,
        firings: u64,
    },
    Result {
        effect: EffectId,
        result: Message,
    },
    Letter {
        from: Address,
        content: Content,
    },
    Leave {
        session: SessionId,
        client: Client,
        why: Failure,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::actor) struct Parked {
    pub(in crate::actor) input: Unrun,
    pub(in crate::actor) originator: Originator,
    pub(in crate::actor) since: WallTime,
    /// Why it didn't run the last time.
    pub(in crate::actor) why: Failure,
    /// Whether an operator has ordered a try that it would not get by itself, and that is yet to come.
    is_ordered: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Parking {
    last: ParkedId,
    inputs: BTreeMap<ParkedId, Parked>,
    /// The letters that wait in line, by their senders, and all of them by age.
    lines: BTreeMap<Address, BTreeSet<ParkedId>>,
    in_line: BTreeSet<ParkedId>,
    /// The weight of those.
    line_bytes: usize,
    /// The weight of the inputs that have nowhere to go back to, and of the letters among them by whom
    /// they came from.
    stranded_bytes: usize,
    stranded_from: BTreeMap<Address, usize>,
    /// The same by the players who have set them off.
    pub(in crate::actor) quotas: Quotas,
    timers: BTreeMap<TimerId, ParkedId>,
    /// The inputs that are to be tried. After a load that is all of them, which `None` stands for.
    #[serde(skip)]
    to_try: Option<BTreeSet<ParkedId>>,
    /// Those whose try has to wait for overdue turns. That is no failure, so nothing gives them up.
    #[serde(skip)]
    postponed: BTreeSet<ParkedId>,
    /// Those that wait for room, by their reasons, which name the receivers.
    #[serde(skip)]
    waits_for_room: BTreeMap<String, WaitForRoom>,
    /// The weight of the answers and returned letters among those, by whom they came from.
    #[serde(skip)]
    waiting_from: BTreeMap<Address, usize>,
    /// What an operator wants done with the letters in line up to this one, if they can't run.
    order: Option<(ParkedId, ParkedAction)>,
}

/// The inputs that wait for room at one receiver. They are tried one by one, until one finds none.
#[derive(Debug, Default)]
struct WaitForRoom {
    inputs: BTreeSet<ParkedId>,
    may_be_over: bool,
}

/// Whether no handler ran, so that another build or a lifted quarantine may run the input.
pub(in crate::actor) fn may_run_later(why: &Failure) -> bool {
    matches!(why.code, Code::Unknown | Code::Malformed | Code::Halted)
        && *why != crate::api::game::no_such_actor()
}

/// Why a timer or a result is parked that has had no try yet.
pub(in crate::actor) fn waits_for_its_turn() -> Failure {
    Failure::new(Code::Halted, "it waits, since many turns of its handler are overdue")
}

const WAITS_FOR_ROOM: &str = "it waits for a receiver that is halted or far behind: ";
const BEHIND_ANSWERS: &str = "one that holds up the answers of ";

/// Why an input is parked whose turn couldn't write to this receiver.
pub(in crate::actor) fn waits_for_room_at(receiver: &Address) -> Failure {
    Failure::new(Code::Limited, format!("{WAITS_FOR_ROOM}{receiver}"))
}

/// The same if that is only because this one's earlier answers wait for room elsewhere.
pub(in crate::actor) fn waits_behind_answers_of(receiver: &Address) -> Failure {
    Failure::new(Code::Limited, format!("{WAITS_FOR_ROOM}{BEHIND_ANSWERS}{receiver}"))
}

pub(in crate::actor) fn waits_for_room(why: &Failure) -> bool {
    why.code == Code::Limited && why.reason.starts_with(WAITS_FOR_ROOM)
}

/// How the reason of an orphan begins, unless that is a letter which has come back, and so names its life.
const OUTLIVED: &str = "it has outlived its actor: ";

fn outlived(why: &Failure) -> Failure {
    Failure::new(Code::Ended, format!("{OUTLIVED}{}", why.reason))
}

/// Why a letter is parked that has had no try yet.
pub(in crate::actor) fn waits_in_line(from: &Address) -> Failure {
    Failure::new(Code::Halted, format!("it waits behind an earlier letter from {from}"))
}

/// Whether a letter's turn was refused because its receiver can't know if it has had one before.
pub(in crate::actor) fn may_have_run(why: &Failure) -> bool {
    why.code == Code::Expired
}

impl Parked {
    /// Such a letter neither runs nor goes back, until an operator says so.
    pub(in crate::actor) fn may_have_run(&self) -> bool {
        matches!(self.input, Unrun::Letter { .. }) && may_have_run(&self.why)
    }

    /// Whether it is a timer, a result, an answer or a leave, and no orphan yet.
    pub(in crate::actor) fn is_for_this_life_only(&self) -> bool {
        !self.input.can_go_back() && !self.has_come_back() && !self.has_outlived_its_actor()
    }

    fn has_come_back(&self) -> bool {
        matches!(self.input, Unrun::Letter { content: Content::Undelivered { .. }, .. })
    }

    pub(in crate::actor) fn has_outlived_its_actor(&self) -> bool {
        self.why.code == Code::Ended && self.why.reason.starts_with(OUTLIVED)
    }

    pub(in crate::actor) fn is_orphan_in(&self, life: Life) -> bool {
        self.has_outlived_its_actor()
            || matches!(&self.input, Unrun::Letter { content, .. } if content.is_orphan_in(life))
    }

    /// Whether it has come back, and the game has said that its handler isn't meant. A later build might not know.
    fn is_turned_down(&self) -> bool {
        self.has_come_back() && self.why.code == Code::Denied
    }

    fn needs_order(&self, life: Life) -> bool {
        !self.is_ordered
            && (self.may_have_run() || self.is_orphan_in(life) || self.is_turned_down())
    }
}

impl Unrun {
    /// Whether its sender can take it back.
    pub(in crate::actor) fn can_go_back(&self) -> bool {
        matches!(self, Self::Letter { content, .. } if content.can_go_back())
    }

    /// What it counts as, unless it can go back. Most are small, and come with a reason.
    fn stranded_weight(&self) -> Option<usize> {
        let weight = match self {
            Self::Letter { content, .. } if content.can_go_back() => return None,
            Self::Letter { content, .. } => content.weight(),
            Self::Timer { message, .. } | Self::Result { result: message, .. } => {
                message_weight(message)
            }
            Self::Leave { client, .. } => client.claims.len(),
        };
        Some(weight + BOOKKEEPING_BYTES)
    }

    /// Whether it keeps its place after this failure. An answer waits its turn in a line, but holds up none by failing.
    fn stays_in_line(&self, why: &Failure) -> bool {
        match self {
            Self::Letter { from, content: Content::Answer { .. } } => *why == waits_in_line(from),
            _ => may_run_later(why) || may_have_run(why),
        }
    }

    /// Its sender and its weight, if it is a letter that keeps its place among that sender's.
    fn place_in_line(&self) -> Option<(&Address, usize)> {
        let Self::Letter { from, content } = self else { return None };
        content.keeps_order().then(|| (from, content.weight()))
    }
}

impl Parking {
    pub(in crate::actor) fn len(&self) -> usize {
        self.inputs.len()
    }

    pub(in crate::actor) fn get(&self, id: ParkedId) -> Option<&Parked> {
        self.inputs.get(&id)
    }

    pub(in crate::actor) fn iter(&self) -> impl Iterator<Item = (ParkedId, &Parked)> {
        self.inputs.iter().map(|(id, parked)| (*id, parked))
    }

    pub(in crate::actor) fn line_bytes(&self) -> usize {
        self.line_bytes
    }

    pub(in crate::actor) fn stranded_bytes(&self) -> usize {
        self.stranded_bytes
    }

    /// The receivers from which `limit` bytes or more have come back, as letters or as answers.
    pub(in crate::actor) fn backlogged(&self, limit: usize) -> impl Iterator<Item = &Address> {
        let all = (self.stranded_bytes >= limit).then_some(&self.stranded_from);
        all.into_iter().flatten().filter(move |(_, bytes)| **bytes >= limit).map(|(from, _)| from)
    }

    /// Whether a new letter from this sender must wait behind an earlier one.
    pub(in crate::actor) fn has_line_of(&self, sender: &Address) -> bool {
        self.lines.contains_key(sender)
    }

    /// The end of the oldest letter's wait in line, and when that is due. One that may have run waits for an operator.
    pub(in crate::actor) fn next_end(&self, timeout: Duration) -> Option<(WallTime, Input)> {
        let waiting = || self.in_line.iter().filter(|id| !self.inputs[id].may_have_run());
        let is_ordered_back = |id: &&ParkedId| {
            self.order.is_some_and(|(last, action)| action == ParkedAction::Return && **id <= last)
        };
        // One that is still held up has had no try.
        let ordered = waiting().take_while(is_ordered_back).find(|id| self.is_first_in_line(**id));
        let id = *ordered.or_else(|| waiting().next()).filter(|id| !self.postponed.contains(id))?;
        let due = if ordered.is_some() { WallTime(0) } else { self.inputs[&id].since + timeout };
        Some((due, Input::GiveUp(id)))
    }

    fn is_first_in_line(&self, id: ParkedId) -> bool {
        let sender = self.inputs[&id].input.place_in_line();
        sender.is_some_and(|(from, _)| self.lines[from].first() == Some(&id))
    }

    /// After an order to return, the letters that are in line now get one try, and wait no longer.
    /// Returns the inputs that have had a try, and must get no other. A letter that may have run is
    /// not to be returned with all the others, since its sender would hear that it never ran.
    pub(in crate::actor) fn clear_lines(&mut self, action: ParkedAction) -> Vec<ParkedId> {
        if action == ParkedAction::Return {
            self.order = Some((self.last, action));
        }
        let waits = waits_for_its_turn();
        let is_held_up = |id, it: &Parked| {
            let sender = it.input.place_in_line().filter(|_| self.in_line.contains(&id));
            it.why == waits
                || (action == ParkedAction::Discard && waits_for_room(&it.why))
                || sender.is_some_and(|(from, _)| it.why == waits_in_line(from))
        };
        let failed = self.iter().filter(|(id, it)| !is_held_up(*id, it));
        let meant = failed.filter(|(_, it)| action != ParkedAction::Return || !it.may_have_run());
        meant.map(|(id, _)| id).collect()
    }

    pub(in crate::actor) fn add(
        &mut self,
        input: Unrun,
        originator: Originator,
        why: Failure,
        since: WallTime,
    ) {
        let mut id = ParkedId(self.last.0 + 1);
        if let Unrun::Timer { id: timer, .. } = input {
            id = *self.timers.entry(timer).or_insert(id);
        }
        if why == waits_for_its_turn() {
            self.postpone(id);
        }
        if let Some(Parked { input: Unrun::Timer { firings, .. }, .. }) = self.inputs.get_mut(&id) {
            *firings += 1;
            return self.change_reason(id, why);
        }
        if let Some((sender, weight)) = input.place_in_line().filter(|_| input.stays_in_line(&why))
        {
            self.lines.entry(sender.clone()).or_default().insert(id);
            self.in_line.insert(id);
            self.line_bytes += weight;
        }
        if let Some(weight) = input.stranded_weight() {
            self.stranded_bytes += weight;
            self.quotas.add(&originator, weight);
        }
        self.last = id;
        self.inputs.insert(id, Parked { input, originator, since, why, is_ordered: false });
        self.list_by_reason(id);
    }

    /// An answer that only waits for room must not make its sender backlogged, since it may wait for that very one.
    fn list_by_reason(&mut self, id: ParkedId) {
        let Some(Parked { input, why, .. }) = self.inputs.get(&id) else { return };
        if waits_for_room(why) {
            let wait = self.waits_for_room.entry(why.reason.clone()).or_default();
            wait.inputs.insert(id);
            wait.may_be_over = false;
            if let (Unrun::Letter { from, .. }, Some(weight)) = (input, input.stranded_weight()) {
                *self.waiting_from.entry(from.clone()).or_default() += weight;
            }
        } else if let (Unrun::Letter { from, .. }, Some(weight)) = (input, input.stranded_weight())
        {
            *self.stranded_from.entry(from.clone()).or_default() += weight;
        }
    }

    fn unlist_by_reason(&mut self, id: ParkedId) {
        let Some(Parked { input, why, .. }) = self.inputs.get(&id) else { return };
        let mut weights = &mut self.stranded_from;
        if waits_for_room(why) {
            // One that came with the image is listed only by its next try.
            let wait = self.waits_for_room.get_mut(&why.reason);
            let Some(wait) = wait.filter(|it| it.inputs.contains(&id)) else { return };
            wait.inputs.remove(&id);
            if wait.inputs.is_empty() {
                self.waits_for_room.remove(&why.reason);
            }
            weights = &mut self.waiting_from;
        }
        if let (Unrun::Letter { from, .. }, Some(weight)) = (input, input.stranded_weight()) {
            let bytes = weights.get_mut(from).expect("it was counted");
            *bytes -= weight;
            if *bytes == 0 {
                weights.remove(from);
            }
        }
    }

    fn change_reason(&mut self, id: ParkedId, why: Failure) {
        self.unlist_by_reason(id);
        self.inputs.entry(id).and_modify(|parked| parked.why = why);
        self.list_by_reason(id);
    }

    /// Takes out an input that has run. Of a repeating timer that is one firing.
    pub(in crate::actor) fn finish(&mut self, id: ParkedId) -> Option<Unrun> {
        // What it asks for takes room only once it has come, so the next such input waits for another visit.
        let reason = &self.inputs.get(&id)?.why.reason;
        let wait = self.waits_for_room.get_mut(reason).filter(|_| reason.contains(BEHIND_ANSWERS));
        wait.into_iter().for_each(|it| it.may_be_over = false);
        if let Unrun::Timer { firings: firings @ 2.., .. } = &mut self.inputs.get_mut(&id)?.input {
            *firings -= 1;
            return None;
        }
        self.remove(id).map(|parked| parked.input)
    }

    /// Notes that an input has failed again, and stays.
    pub(in crate::actor) fn note_failure(&mut self, id: ParkedId, why: Failure) {
        self.end_try(id);
        let is_orphan = self.get(id).is_some_and(Parked::has_outlived_its_actor);
        let why = if is_orphan { outlived(&why) } else { why };
        if self.get(id).is_some_and(|it| !it.input.stays_in_line(&why)) {
            self.leave_line(id);
        }
        self.inputs.entry(id).and_modify(|parked| parked.is_ordered = false);
        self.change_reason(id, why);
    }

    pub(in crate::actor) fn remove(&mut self, id: ParkedId) -> Option<Parked> {
        self.leave_line(id);
        self.end_try(id);
        self.unlist_by_reason(id);
        let parked = self.inputs.remove(&id)?;
        // An import may have given an orphan's number to a timer of this life.
        if let Unrun::Timer { id: timer, .. } = parked.input
            && !parked.has_outlived_its_actor()
        {
            self.timers.remove(&timer);
        }
        if let Some(weight) = parked.input.stranded_weight() {
            self.stranded_bytes -= weight;
            self.quotas.remove(&parked.originator, weight);
        }
        Some(parked)
    }

    pub(in crate::actor) fn has_timer(&self, timer: TimerId) -> bool {
        self.timers.contains_key(&timer)
    }

    pub(in crate::actor) fn cancel_timer(&mut self, timer: TimerId) {
        self.timers.get(&timer).copied().map(|id| self.remove(id));
    }

    /// Makes orphans of the timers, results, answers and leaves, as their actor ends.
    pub(in crate::actor) fn outlive_the_actor(&mut self) {
        let its = self.iter().filter(|(_, it)| it.is_for_this_life_only());
        for (id, why) in Vec::from_iter(its.map(|(id, it)| (id, outlived(&it.why)))) {
            self.leave_line(id);
            self.change_reason(id, why);
        }
        self.timers.clear();
    }

    /// Takes out the inputs that `is_picked` picks, the oldest first.
    pub(in crate::actor) fn remove_all(
        &mut self,
        is_picked: impl Fn(&Parked) -> bool,
    ) -> Vec<Parked> {
        let picked = self.iter().filter(|(_, it)| is_picked(it)).map(|(id, _)| id);
        picked.collect::<Vec<_>>().into_iter().filter_map(|id| self.remove(id)).collect()
    }

    /// Lets the letters behind this one go on.
    pub(in crate::actor) fn leave_line(&mut self, id: ParkedId) {
        let place = self.inputs.get(&id).and_then(|parked| parked.input.place_in_line());
        let Some((sender, weight)) = place.filter(|_| self.in_line.remove(&id)) else { return };
        self.line_bytes -= weight;
        let line = self.lines.get_mut(sender).expect("a letter in line has a line");
        line.remove(&id);
        match line.first() {
            Some(next) if self.inputs[next].may_have_run() && !self.inputs[next].is_ordered => {}
            Some(&next) => self.to_try.iter_mut().for_each(|to_try| _ = to_try.insert(next)),
            None => _ = self.lines.remove(sender),
        }
    }

    fn end_try(&mut self, id: ParkedId) {
        self.to_try.iter_mut().for_each(|to_try| _ = to_try.remove(&id));
        self.postponed.remove(&id);
    }

    pub(in crate::actor) fn postpone(&mut self, id: ParkedId) {
        if let Some(to_try) = &mut self.to_try {
            to_try.remove(&id);
            self.postponed.insert(id);
        }
    }

    pub(in crate::actor) fn has_postponed(&self) -> bool {
        !self.postponed.is_empty()
    }

    pub(in crate::actor) fn resume_postponed(&mut self) {
        self.to_try.iter_mut().for_each(|to_try| to_try.append(&mut self.postponed));
    }

    pub(in crate::actor) fn has_waits_for_room(&self) -> bool {
        !self.waits_for_room.is_empty()
    }

    pub(in crate::actor) fn note_room_but_at(&mut self, full: &[Address], most_waiting: usize) {
        let behind = self.senders_of_waiting(most_waiting).map(waits_behind_answers_of);
        let full = BTreeSet::from_iter(
            full.iter().map(waits_for_room_at).chain(behind).map(|it| it.reason),
        );
        self.waits_for_room.iter_mut().for_each(|(why, it)| it.may_be_over = !full.contains(why));
    }

    /// The actors from which `limit` bytes or more wait for room, as answers or as letters that have come back.
    pub(in crate::actor) fn senders_of_waiting(
        &self,
        limit: usize,
    ) -> impl Iterator<Item = &Address> {
        self.waiting_from.iter().filter(move |(_, bytes)| **bytes >= limit).map(|(from, _)| from)
    }

    /// The inputs that wait for room, whether or not they have had a try since the actor was loaded.
    pub(in crate::actor) fn waiting_for_room(&self) -> impl Iterator<Item = ParkedId> {
        self.iter().filter(|(_, it)| waits_for_room(&it.why)).map(|(id, _)| id)
    }

    pub(in crate::actor) fn is_postponed(&self, id: ParkedId) -> bool {
        self.postponed.contains(&id)
    }

    /// Gives the inputs that wait for room another reason, so that room no longer has them tried.
    pub(in crate::actor) fn give_up_waits_for_room(&mut self, why: &Failure) {
        let waiting = self.iter().filter(|(_, it)| waits_for_room(&it.why)).map(|(id, _)| id);
        Vec::from_iter(waiting).into_iter().for_each(|id| self.change_reason(id, why.clone()));
    }

    fn next_with_room(&self) -> Option<ParkedId> {
        let waits = self.waits_for_room.values().filter(|it| it.may_be_over);
        waits
            .filter_map(|it| it.inputs.first())
            .filter(|id| !self.postponed.contains(id))
            .min()
            .copied()
    }

    pub(in crate::actor) fn try_all_again(&mut self) {
        (self.to_try, self.postponed) = Default::default();
    }

    /// Has all inputs tried again, or `only` one. A letter that is held up still waits for those before it.
    pub(in crate::actor) fn order_retry(&mut self, only: Option<ParkedId>, life: Life) {
        let meant = self.inputs.iter_mut().filter(|(id, _)| only.is_none_or(|it| it == **id));
        meant.for_each(|(_, parked)| parked.is_ordered |= parked.needs_order(life));
        let Some(id) = only else { return self.try_all_again() };
        if self.not_held_up().any(|it| it == id) {
            self.to_try.iter_mut().for_each(|to_try| _ = to_try.insert(id));
        }
    }

    /// Has all inputs tried again, but for the orphans.
    pub(in crate::actor) fn order_retry_of(&mut self, life: Life) {
        let meant = self.inputs.values_mut().filter(|it| !it.is_orphan_in(life));
        meant.for_each(|parked| parked.is_ordered |= parked.needs_order(life));
        self.try_all_again();
    }

    /// An order holds only for the life that it was given in.
    pub(in crate::actor) fn cancel_retries(&mut self) {
        self.inputs.values_mut().for_each(|parked| parked.is_ordered = false);
        self.try_all_again();
    }

    fn not_held_up(&self) -> impl Iterator<Item = ParkedId> {
        let alone = self.inputs.keys().filter(|id| !self.in_line.contains(id));
        alone.chain(self.lines.values().filter_map(BTreeSet::first)).copied()
    }

    /// How many inputs are to be tried now.
    pub(in crate::actor) fn untried(&self) -> usize {
        let with_room = usize::from(self.next_with_room().is_some());
        self.to_try.as_ref().map_or(self.inputs.len(), |it| it.len() + with_room)
    }

    pub(in crate::actor) fn next_to_try(&mut self, life: Life) -> Option<ParkedId> {
        if self.to_try.is_none() {
            let to_try = self.not_held_up().filter(|id| !self.inputs[id].needs_order(life));
            self.to_try = Some(to_try.collect());
        }
        self.to_try.as_ref()?.first().copied().or_else(|| self.next_with_room())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message() -> Message {
        Message { name: "gift".into(), body: Default::default() }
    }

    fn park_letter(parking: &mut Parking, from: &str) {
        let letter = Unrun::Letter {
            from: from.parse().unwrap(),
            content: Content::Tell(message(), Life::default()),
        };
        parking.add(letter, Originator::default(), Failure::new(Code::Unknown, ""), WallTime(0));
    }

    #[test]
    fn a_letter_holds_up_only_the_later_ones_of_its_sender() {
        let parking = &mut Parking::default();
        ["hero/ann", "hero/ann", "hero/bob"].iter().for_each(|from| park_letter(parking, from));
        assert_eq!(parking.next_to_try(Life::default()), Some(ParkedId(1)));
        parking.note_failure(ParkedId(1), Failure::new(Code::Unknown, ""));
        assert_eq!(parking.next_to_try(Life::default()), Some(ParkedId(3)));
        parking.finish(ParkedId(3));
        assert_eq!(parking.next_to_try(Life::default()), None);
        parking.remove(ParkedId(1));
        assert_eq!(parking.next_to_try(Life::default()), Some(ParkedId(2)));
        parking.finish(ParkedId(2));
        assert_eq!((parking.len(), parking.line_bytes(), parking.lines.len()), (0, 0, 0));
    }

    #[test]
    fn an_answer_waits_in_a_line_and_holds_up_none() {
        let (parking, from): (_, Address) = (&mut Parking::default(), "hero/ann".parse().unwrap());
        let (life, unknown) = (Life::default(), Failure::new(Code::Unknown, ""));
        let park_answer = |parking: &mut Parking, why| {
            let content = Content::Answer { then: message(), answer: Ok(Default::default()), life };
            parking.add(
                Unrun::Letter { from: from.clone(), content },
                Originator::default(),
                why,
                WallTime(0),
            );
        };
        park_answer(parking, unknown.clone());
        assert!(!parking.has_line_of(&from));
        park_letter(parking, "hero/ann");
        park_answer(parking, waits_in_line(&from));
        assert!(parking.not_held_up().all(|id| id != ParkedId(3)));
        parking.finish(ParkedId(2));
        parking.note_failure(ParkedId(3), unknown);
        assert!(!parking.has_line_of(&from));
    }

    #[test]
    fn an_order_to_discard_takes_the_letter_that_has_failed_at_once_and_not_those_behind_it() {
        let (parking, from) = (&mut Parking::default(), "hero/ann".parse().unwrap());
        park_letter(parking, "hero/ann");
        let why = waits_in_line(&from);
        let letter = Unrun::Letter { from, content: Content::Tell(message(), Life::default()) };
        parking.add(letter, Originator::default(), why, WallTime(0));
        assert_eq!(parking.clear_lines(ParkedAction::Discard), [ParkedId(1)]);
    }

    #[test]
    fn letters_that_may_have_run_are_retried_in_order_and_each_by_an_order_for_itself() {
        let (parking, life) = (&mut Parking::default(), Life::default());
        for _ in 0..3 {
            let (from, content) = ("hero/ann".parse().unwrap(), Content::Tell(message(), life));
            let (letter, why) = (Unrun::Letter { from, content }, Failure::new(Code::Expired, ""));
            parking.add(letter, Originator::default(), why, WallTime(0));
        }
        park_letter(parking, "hero/ann");
        assert!(matches!(parking.next_end(Duration::ZERO), Some((_, Input::GiveUp(ParkedId(4))))));
        let mut run_after = |id| {
            parking.order_retry(Some(ParkedId(id)), life);
            let next = || parking.next_to_try(life).inspect(|id| _ = parking.finish(*id));
            Vec::from_iter(std::iter::from_fn(next).map(|id| id.0))
        };
        assert_eq!([2, 1, 3].map(&mut run_after), [vec![], vec![1, 2], vec![3, 4]]);
    }

    #[test]
    fn a_letter_that_may_have_run_keeps_its_place_and_is_tried_only_by_order() {
        let (parking, from) = (&mut Parking::default(), "hero/ann".parse().unwrap());
        let letter = Unrun::Letter { from, content: Content::Tell(message(), Life::default()) };
        parking.add(letter, Originator::default(), Failure::new(Code::Expired, ""), WallTime(0));
        parking.try_all_again();
        assert_eq!((parking.next_to_try(Life::default()), parking.lines.len()), (None, 1));
        parking.order_retry(None, Life::default());
        parking.try_all_again();
        assert_eq!(parking.next_to_try(Life::default()), Some(ParkedId(1)));
    }

    #[test]
    fn an_order_to_return_spares_a_letter_behind_one_that_may_have_run() {
        let (parking, timeout) = (&mut Parking::default(), Duration::from_secs(60));
        let [ann, bob]: [Address; 2] = ["hero/ann", "hero/bob"].map(|it| it.parse().unwrap());
        for (from, why) in [
            (&ann, Failure::new(Code::Expired, "")),
            (&ann, waits_in_line(&ann)),
            (&bob, Failure::new(Code::Unknown, "")),
            (&bob, waits_in_line(&bob)),
        ] {
            let content = Content::Tell(message(), Life::default());
            let letter = Unrun::Letter { from: from.clone(), content };
            parking.add(letter, Originator::default(), why, WallTime(0));
        }
        assert_eq!(parking.clear_lines(ParkedAction::Return), [ParkedId(3)]);
        parking.remove(ParkedId(3));
        let end = parking.next_end(timeout);
        assert!(matches!(end, Some((WallTime(0), Input::GiveUp(ParkedId(4))))));
        parking.remove(ParkedId(4));
        assert_eq!(parking.next_end(timeout).map(|it| it.0), Some(WallTime(0) + timeout));
    }

    #[test]
    fn an_order_to_retry_one_input_has_no_other_tried_and_passes_no_letter_in_line() {
        let (parking, life) = (&mut Parking::default(), Life::default());
        ["hero/ann", "hero/ann", "hero/bob"].iter().for_each(|from| park_letter(parking, from));
        let mut tried_after = |only| {
            parking.order_retry(only, life);
            Vec::from_iter(std::iter::from_fn(|| {
                let id = parking.next_to_try(life)?;
                parking.note_failure(id, Failure::new(Code::Unknown, ""));
                Some(id.0)
            }))
        };
        assert_eq!(tried_after(None), [1, 3]);
        assert_eq!(tried_after(Some(ParkedId(3))), [3]);
        assert!([2, 4].into_iter().all(|id| tried_after(Some(ParkedId(id))).is_empty()));
    }

    #[test]
    fn answers_that_wait_for_room_at_their_sender_are_tried_in_turn_and_never_take_that_room() {
        let (parking, bank): (_, Address) = (&mut Parking::default(), "bank/1".parse().unwrap());
        let (life, why) = (Life::default(), waits_for_room_at(&bank));
        assert_eq!(parking.next_to_try(life), None);
        for _ in 0..3 {
            let content = Content::Answer { then: message(), answer: Ok(Default::default()), life };
            let answer = Unrun::Letter { from: bank.clone(), content };
            parking.add(answer, Originator::default(), why.clone(), WallTime(0));
        }
        parking.note_room_but_at(&[bank], 1);
        assert_eq!((parking.next_to_try(life), parking.backlogged(1).count()), (None, 0));
        parking.note_room_but_at(&[], 1);
        parking.postpone(ParkedId(1));
        assert_eq!(parking.next_to_try(life), None);
        parking.resume_postponed();
        assert_eq!(parking.next_to_try(life), Some(ParkedId(1)));
        parking.note_failure(ParkedId(1), Failure::new(Code::Panicked, ""));
        assert_eq!(parking.next_to_try(life), Some(ParkedId(2)));
        parking.note_failure(ParkedId(2), why);
        assert_eq!((parking.next_to_try(life), parking.backlogged(1).count()), (None, 1));
        parking.remove_all(|_| true);
        assert!(!parking.has_waits_for_room() && parking.stranded_from.is_empty());
    }

    #[test]
    fn a_repeating_timer_is_parked_once_and_runs_as_often_as_it_failed() {
        let parking = &mut Parking::default();
        for _ in 0..3 {
            let timer = Unrun::Timer { id: TimerId(7), message: message(), firings: 1 };
            parking.add(
                timer,
                Originator::default(),
                Failure::new(Code::Panicked, ""),
                WallTime(0),
            );
        }
        assert_eq!(parking.len(), 1);
        let runs = std::iter::from_fn(|| {
            parking.next_to_try(Life::default()).map(|id| parking.finish(id))
        });
        assert_eq!(runs.count(), 3);
    }
}
