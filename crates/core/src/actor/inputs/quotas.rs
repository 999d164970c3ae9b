//! What an actor keeps of the work that each player has started: timers, effects and parked inputs.
//!
//! None of it may be dropped, so it is bounded at its source. A turn that would add to it fails while
//! the actor has no room, unless its player has little on its *quota*. So whoever fills a shared actor
//! stops nobody else. It also fails if its player has spread too much over the node's actors.

use std::collections::BTreeMap;

use decant_wire::{Address, Code, Failure, Message};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::turns::turn::Input;
use crate::actor::{Setup, Terms};
use crate::api::access::SubjectId;
use crate::api::game::{Call, Output, Repeat};
use crate::api::tuning::credit::{
    BOOKKEEPING_BYTES, QUOTA_ALLOWANCE_BYTES, RECEIVERS_TO_FILL_PARKING,
};
use crate::mail::{Originator, message_weight};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(in crate::actor) struct Quotas {
    each: BTreeMap<Box<str>, usize>,
    total: usize,
}

impl Quotas {
    pub(in crate::actor) fn add(&mut self, originator: &Originator, bytes: usize) {
        let Some(player) = originator.payer() else { return };
        self.total += bytes;
        match self.each.get_mut(player) {
            Some(quota) => *quota += bytes,
            None => _ = self.each.insert(player.into(), bytes),
        }
    }

    pub(in crate::actor) fn remove(&mut self, originator: &Originator, bytes: usize) {
        let Some(player) = originator.payer() else { return };
        let quota = self.each.get_mut(player).expect("it was counted");
        (*quota, self.total) = (*quota - bytes, self.total - bytes);
        if self.total == 0 {
            *self = Self::default();
        } else if *quota == 0 {
            self.each.remove(player);
        }
    }

    fn of(&self, player: &str) -> usize {
        self.each.get(player).copied().unwrap_or(0)
    }
}

/// What a timer or an effect counts as.
pub(in crate::actor) fn kept_weight(message: &Message) -> usize {
    message_weight(message) + BOOKKEEPING_BYTES
}

/// Whether the failure of this input's turn would reach a player, or the actor that has sent it.
fn can_be_told((input, call): (&Input, Call), is_a_players: bool) -> bool {
    match input {
        Input::Letter(letter) => letter.content.can_go_back(),
        Input::Send { .. } => is_a_players,
        _ => is_a_players && matches!(call, Call::Join { .. }),
    }
}

impl RuntimeState {
    /// The weight of its players' timers and effects, and of all parked inputs that can't go back.
    pub(in crate::actor) fn lingering_bytes(&self) -> usize {
        self.quotas.total + self.parking.stranded_bytes()
    }

    /// Its players' quotas. A player comes twice if some of its work is parked.
    pub(in crate::actor) fn each_quota(&self) -> impl Iterator<Item = (&str, usize)> {
        let all = self.quotas.each.iter().chain(&self.parking.quotas.each);
        all.map(|(player, bytes)| (&**player, *bytes))
    }

    /// The receivers that a turn for this `player` may send no more to: those that are behind, and those
    /// whose letters keep coming back to be parked, unless that is other players' doing.
    pub(in crate::actor) fn backlogged(&self, player: Option<&str>, terms: &Terms) -> Vec<Address> {
        let mut all = self.letters.backlogged(&terms.room_for_letters);
        let limit = terms.room_to_linger / RECEIVERS_TO_FILL_PARKING;
        if self.parked_for_nobody() >= limit
            || player.is_some_and(|it| self.parking.quotas.of(it) > QUOTA_ALLOWANCE_BYTES)
        {
            all.extend(self.parking.backlogged(limit).cloned());
        }
        all
    }

    /// The actors that a call may send no more to, since much that has come from them waits for room. The handler
    /// of an answer may, or it could wait for itself.
    pub(in crate::actor) fn overanswered(
        &self,
        call: Call,
        terms: &Terms,
    ) -> impl Iterator<Item = &Address> {
        let is_spared = matches!(call, Call::Answer { .. } | Call::Undelivered { .. });
        let limit = terms.room_to_linger / RECEIVERS_TO_FILL_PARKING;
        let any = !is_spared && self.parking.stranded_bytes() >= limit;
        any.then(|| self.parking.senders_of_waiting(limit)).into_iter().flatten()
    }

    /// Has the inputs tried again whose receivers have room now. Whether one has, whose letters keep coming
    /// back, depends on the input's player. So that is left to a try in each sweep.
    pub(in crate::actor) fn end_waits_for_room(&mut self, terms: &Terms, is_sweep: bool) {
        if self.parking.has_waits_for_room() {
            let mut full = self.letters.backlogged(&terms.room_for_letters);
            let limit = terms.room_to_linger / RECEIVERS_TO_FILL_PARKING;
            full.extend(self.parking.backlogged(limit).filter(|_| !is_sweep).cloned());
            self.parking.note_room_but_at(&full, limit);
        }
    }

    /// What is parked and on no quota, so that any turn may be its source.
    fn parked_for_nobody(&self) -> usize {
        self.parking.stranded_bytes() - self.parking.quotas.total
    }

    /// Fails a turn that would wind a clock which its player's bar stops at once, if its sender can be told
    /// so. Others may depend on that clock, and the next of them can then wind it.
    pub(in crate::actor) fn check_clocks(
        &self,
        setup: &Setup,
        (input, call): (&Input, Call),
        outputs: &[Output],
    ) -> Result<(), Failure> {
        let bar = outputs.iter().find_map(|output| match output {
            Output::SetTimer { repeat, message, .. } if *repeat != Repeat::Never => {
                setup.bar(self.caller_of(input, call), &message.name)
            }
            _ => None,
        });
        let Some(ban) = bar.filter(|_| can_be_told((input, call), true)) else { return Ok(()) };
        let reason = format!("it sets a timer whose handler is barred: {}", ban.reason);
        Err(Failure::new(Code::Denied, reason))
    }

    /// Fails a turn that starts work for which there is no `room`, if its sender can be told so. A
    /// backend's is let through, so that it can help.
    pub(in crate::actor) fn check_quotas(
        &self,
        (room, overspent): (usize, &FxHashSet<SubjectId>),
        (input, call): (&Input, Call),
        outputs: &[Output],
    ) -> Result<(), Failure> {
        let player = self.caller_of(input, call).player();
        let (stranded, parked) = (self.parking.stranded_bytes(), &self.parking.quotas);
        let each = outputs.iter().map(|output| match output {
            Output::SetTimer { message, .. } | Output::Effect { work: message, .. } => {
                kept_weight(message)
            }
            // A letter stays only if it comes back, so it counts only once many have.
            Output::Tell { message, .. }
            | Output::TellWithNamesake { message, .. }
            | Output::Ask { message, .. }
                if stranded >= room =>
            {
                kept_weight(message)
            }
            _ => 0,
        });
        let bytes: usize = each.sum();
        // What a game makes of a small message is its own choice, and counts from the next turn on.
        let is_full = self.lingering_bytes() + bytes.min(input.weight()) > room;
        let is_over = |it| self.quotas.of(it) + parked.of(it) + bytes > QUOTA_ALLOWANCE_BYTES;
        let what = if bytes == 0 || !can_be_told((input, call), player.is_some()) {
            return Ok(());
        } else if self.parked_for_nobody() >= room {
            "parked inputs"
        } else if is_full && player.is_some_and(is_over) {
            "timers, effects and parked inputs of this player"
        } else if !overspent.is_empty()
            && player.is_some_and(|it| overspent.contains(&SubjectId::of(it)))
        {
            "timers, effects and parked inputs of this player on its node"
        } else {
            return Ok(());
        };
        let reason = format!(
            "{} has too many {what} to start a letter, a timer or an effect; \
             `decant parked` shows those that are parked",
            self.address
        );
        Err(Failure::new(Code::Limited, reason))
    }
}
