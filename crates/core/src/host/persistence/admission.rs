//! The node's one budget of memory. No actor is fetched from the store or has its first turn without room in it.
//!
//! Those that find none wait in a line for their [`Need`]. Players go first, and may use all of the budget.
//! Background work leaves them its last parts, and comes in no faster than the store takes the idle actors back.
//! Beyond a first burst, what nobody waits for also keeps to a pace, which falls when other work waits.
//! An actor is admitted while any room is left, so one of any size gets in.
//!
//! The budget holds up no turn of an actor that is in memory, and no move. It makes room by `crowding`. What that
//! can't free is `lasting`, and the budget always has some room beyond it, so every wait ends once actors are idle.

use std::collections::VecDeque;

use super::Storage;
use crate::api::operator::MemoryStatus;
use crate::api::tuning::memory::{
    BUDGET_PARTS, BYTES_PER_SAVED_BYTE, LEAST_KEPT_BYTES, PACE_STEP, PARTS_TO_KEEP,
    TICKS_TO_SPEED_UP, TIMERS_IN_LINE,
};
use crate::api::tuning::pace::MOST_HALVINGS;
use crate::api::tuning::usage::SLOT_BYTES;
use crate::context::Context;
use crate::host::actors::{Actors, Need, Obstacle, State};
use crate::ids::{ActorId, Range};
use crate::time::Instant;

#[derive(Default)]
pub(super) struct Admission {
    /// The sleepers that wait for room. One that has left its line since is passed over.
    lines: [VecDeque<ActorId>; Need::ALL.len()],
    /// Counts the admissions for background work, whose lines take turns.
    turn: usize,
    /// The budget, as the last measure of the process has corrected it.
    measured_bytes: Option<u64>,
    /// What was in use and not only promised, when that measure came.
    settled_bytes: Option<u64>,
    /// What has been fetched for new work beyond its pace, and when that was last worked off.
    ahead_of_pace: (u64, Instant),
    /// How often that pace is halved, since the node's other work has waited longer than usual.
    halvings: u32,
    calm_ticks: u32,
    /// Whether over half of the budget was in use at the last tick.
    is_half_full: bool,
}

impl Storage {
    fn budget_bytes(&self, cx: &Context, actors: &Actors) -> u64 {
        let least = self.lasting(actors).bytes() + cx.config.least_budget_bytes();
        self.admission.measured_bytes.unwrap_or(cx.config.budget_bytes).max(least)
    }

    /// What is retained for slow clients is left out. It has pools of its own, and must keep no other player out.
    pub(in crate::host) fn own_bytes(&self, actors: &Actors) -> u64 {
        let awake = actors.memory.bytes.saturating_sub(actors.retention.bytes());
        awake + self.own_lasting().bytes()
    }

    /// The same for all hosts, as far as the others have told.
    fn used_bytes(&self, actors: &Actors) -> u64 {
        self.own_bytes(actors) + actors.shares.memory.elsewhere()
    }

    /// The same without what is only promised.
    fn settled_bytes(&self, actors: &Actors) -> u64 {
        let promised = actors.memory.promised_bytes + actors.shares.promised.elsewhere();
        self.used_bytes(actors).saturating_sub(promised)
    }

    /// Whether the room that was promised to the images under way is gone, since those before them have taken more
    /// than their saved sizes let expect.
    pub(super) fn is_overbooked(&self, cx: &Context, actors: &Actors) -> bool {
        self.settled_bytes(actors) >= self.budget_bytes(cx, actors)
    }

    pub(in crate::host) fn tell_of_shares(&self, actors: &mut Actors) {
        let in_line = self.admission.lines.iter().map(VecDeque::len).sum::<usize>();
        let (bytes, Actors { shares, memory, .. }) = (self.own_bytes(actors), actors);
        shares.memory.tell(bytes);
        shares.rows.tell(self.own_lasting().rows);
        shares.tags.tell(self.own_lasting().tags);
        shares.promised.tell(memory.promised_bytes);
        shares.waiting.tell((in_line + memory.unborn) as u64);
        shares.incoming.tell(memory.incoming_bytes);
        shares.idle.tell(self.crowding.bytes);
        shares.unstored.tell(self.checkpoints.awaited_bytes());
    }

    /// Corrects the budget by what the process really takes. A game's structs may be far larger or smaller than
    /// their saved bytes, and connections take memory too.
    ///
    /// What is free is added only to the actors that the measure surely shows. Room that is promised, or that was
    /// taken while the measure was on its way, would else be handed out again.
    pub(in crate::host) fn note_resident(&mut self, cx: &Context, actors: &Actors, resident: u64) {
        let allowed = cx.config.usable_memory_bytes();
        let [allowed, resident] = [allowed, resident].map(|it| it / BYTES_PER_SAVED_BYTE);
        let settled = self.settled_bytes(actors);
        let shown = settled.min(self.admission.settled_bytes.replace(settled).unwrap_or(settled));
        let fitting = (shown + allowed).saturating_sub(resident);
        let usual = cx.config.budget_bytes;
        self.admission.measured_bytes = Some(fitting.min(usual.saturating_add(usual / 2)));
    }

    /// What is free of the budget, without the parts that are kept for more urgent needs.
    fn free_bytes(&self, cx: &Context, actors: &Actors, need: Need) -> u64 {
        let kept_parts = match need {
            Need::Erasure | Need::Player => 0,
            Need::Recovery | Need::Letter => 1,
            Need::Job | Need::Timer | Need::Compaction => 2,
        };
        let budget = self.budget_bytes(cx, actors);
        let part = budget.min(cx.config.budget_bytes) / BUDGET_PARTS;
        // New work keeps at least half of the room for awake actors.
        let part = part.min(budget.saturating_sub(self.lasting(actors).bytes()) / 4);
        (budget - kept_parts * part).saturating_sub(self.used_bytes(actors))
    }

    /// Whether there is no room for new work.
    pub(in crate::host) fn is_short(&self, cx: &Context, actors: &Actors) -> bool {
        self.free_bytes(cx, actors, Need::Job) == 0
    }

    /// Whether somebody waits for that reason, at any host.
    pub(in crate::host) fn is_starved(&self, cx: &Context, actors: &Actors) -> bool {
        let waits_here = actors.memory.unborn > 0 || self.is_anyone_waiting();
        self.is_short(cx, actors) && (waits_here || actors.shares.waiting.elsewhere() > 0)
    }

    pub(super) fn has_room_for_regulars(&self) -> bool {
        !self.admission.is_half_full
    }

    fn is_anyone_waiting(&self) -> bool {
        self.admission.lines.iter().any(|line| !line.is_empty())
    }

    pub(in crate::host) fn has_room(&self, cx: &Context, actors: &Actors, need: Need) -> bool {
        // A store that is away won't catch up, so then only the budget counts.
        let is_store_behind = || {
            self.checkpoints.awaited_bytes() + actors.shares.unstored.elsewhere()
                > cx.config.idle_bytes().saturating_mul(2)
                && !cx.store.is_troubled(cx.now.instant)
        };
        // An erasure frees more than it takes, so a few at a time go beyond the budget.
        let goes_beyond = || match need {
            Need::Erasure => !is_crowded(cx, actors),
            // Deleted data leaves the store only once its neighbours have been uploaded anew.
            Need::Compaction => {
                let hosts = cx.config.tuning.hosts.count as u64;
                actors.memory.compacted_bytes <= cx.config.budget_part() / hosts
            }
            _ => false,
        };
        (self.free_bytes(cx, actors, need) > 0 || goes_beyond())
            && !(need.is_background() && is_store_behind())
    }

    /// How much of calls' answers one deduplicator may keep. The more all of them have, the less that is.
    pub(in crate::host) fn room_to_keep(&self, cx: &Context, actors: &Actors) -> u64 {
        (self.free_bytes(cx, actors, Need::Job) / PARTS_TO_KEEP).max(LEAST_KEPT_BYTES)
    }

    /// How many more actors may wait for this need. Its slot takes memory outside the budget.
    pub(in crate::host) fn places_in_line(
        &self,
        cx: &Context,
        actors: &Actors,
        need: Need,
    ) -> usize {
        if !need.is_background() {
            return usize::MAX;
        }
        let waiting = (self.admission.lines[need as usize].len() + actors.memory.unborn) as u64;
        let places = cx.config.budget_part() / 2 / SLOT_BYTES;
        (actors.shares.waiting.of(places) + 1).saturating_sub(waiting) as usize
    }

    /// Whether another sleeper's timer may ring.
    pub(in crate::host) fn takes_timers(&self) -> bool {
        self.admission.lines[Need::Timer as usize].len() < TIMERS_IN_LINE
    }

    pub(super) fn is_anyone_in_line(&self, need: Need) -> bool {
        !self.admission.lines[need as usize].is_empty()
    }

    /// Has an actor that lacks its image wait for room, unless it does so for a more urgent need.
    pub(in crate::host) fn line_up(&mut self, actors: &mut Actors, id: ActorId, need: Need) {
        let need = match actors.get(id).map(|slot| slot.state()) {
            Some(State::Blocked(Obstacle::Unfetched)) if self.was_awake_when_stored(id) => {
                need.min(Need::Recovery)
            }
            Some(State::Blocked(Obstacle::Unfetched)) => need,
            Some(State::Blocked(Obstacle::Memory(known))) if need < known => need,
            Some(State::Blocked(Obstacle::Fetching)) if need.is_awaited() => {
                return self.fetcher.hurry(id);
            }
            _ => return,
        };
        self.join_line(actors, id, need);
    }

    pub(super) fn join_line(&mut self, actors: &mut Actors, id: ActorId, need: Need) {
        actors.enter(id, State::Blocked(Obstacle::Memory(need)));
        actors.weigh(id);
        self.admission.lines[need as usize].push_back(id);
    }

    /// Slows new work down while players' turns wait for the loop or the log, and speeds it up again step by step.
    pub(in crate::host) fn follow_pressure(&mut self, cx: &Context, actors: &Actors) {
        self.admission.is_half_full = self.used_bytes(actors) > self.budget_bytes(cx, actors) / 2;
        let it = &mut self.admission;
        it.calm_ticks = if cx.pressure.is_high() { 0 } else { it.calm_ticks.wrapping_add(1) };
        it.halvings = match it.calm_ticks {
            0 => MOST_HALVINGS.min(it.halvings + 1),
            ticks if ticks.is_multiple_of(TICKS_TO_SPEED_UP) => it.halvings.saturating_sub(1),
            _ => it.halvings,
        };
    }

    /// Lets in as many as there is room for.
    pub(super) fn admit(&mut self, cx: &mut Context, actors: &mut Actors) {
        if actors.memory.unborn == 0 && !self.is_anyone_waiting() {
            return;
        }
        let (ahead, since) = self.admission.ahead_of_pace;
        let rate = cx.config.bulk_bytes_per_second >> self.admission.halvings;
        let rate = actors.shares.waiting.equal_part(rate);
        let earned = (cx.now.instant.since(since).as_secs_f64() * rate as f64) as u64;
        if earned > 0 {
            self.admission.ahead_of_pace = (ahead.saturating_sub(earned), cx.now.instant);
        }
        let took_timers = self.takes_timers();
        let (urgent, background) = Need::ALL.split_at(Need::Letter as usize);
        for &need in urgent {
            while self.admit_next(cx, actors, need) {}
        }
        let mut refused = 0;
        while refused < background.len() {
            self.admission.turn = (self.admission.turn + 1) % background.len();
            let is_admitted = self.admit_next(cx, actors, background[self.admission.turn]);
            refused = if is_admitted { 0 } else { refused + 1 };
        }
        let mut has_news = self.takes_timers() && !took_timers;
        for need in Need::ALL {
            has_news |= actors.memory.unborn > 0
                && self.has_room(cx, actors, need)
                && actors.unblock(Obstacle::Birth(need), Range::ALL);
        }
        if has_news {
            cx.wake_now();
        }
    }

    /// Returns whether the line has moved.
    fn admit_next(&mut self, cx: &mut Context, actors: &mut Actors, need: Need) -> bool {
        let Some(&id) = self.admission.lines[need as usize].front() else { return false };
        if actors.get(id).is_some_and(|it| it.state() == State::Blocked(Obstacle::Memory(need))) {
            let part = cx.config.budget_part();
            if !self.has_room(cx, actors, need) || (need.is_background() && is_crowded(cx, actors))
            {
                return false;
            }
            let is_paced = !need.is_awaited();
            if is_paced && self.admission.ahead_of_pace.0 > actors.shares.waiting.equal_part(part) {
                let next = cx.after(PACE_STEP);
                cx.wake_at(next);
                return false;
            }
            self.ask_for(id, actors.enter(id, State::Blocked(Obstacle::Fetching)), need);
            if self.fetches_in_vain(id) {
                actors.waive(id);
            } else {
                let bytes = actors.reserve(id, need.is_background() || need == Need::Erasure);
                self.admission.ahead_of_pace.0 += if is_paced { bytes } else { 0 };
                // Another host may be letting its own line in at this moment.
                self.tell_of_shares(actors);
            }
        }
        self.admission.lines[need as usize].pop_front();
        true
    }

    pub(in crate::host) fn memory_status(&self, cx: &Context, actors: &Actors) -> MemoryStatus {
        let waiting = |need| {
            let obstacles = [Obstacle::Memory(need), Obstacle::Birth(need)];
            obstacles.map(|it| actors.blocked_by(it).count() as u64).iter().sum::<u64>()
        };
        MemoryStatus {
            budget_bytes: self.budget_bytes(cx, actors),
            used_bytes: self.used_bytes(actors),
            is_short: self.is_short(cx, actors),
            waiting: Need::ALL.map(waiting).iter().sum(),
            waiting_for_players: waiting(Need::Player),
            sleeper_bytes: self.lasting(actors).bytes(),
        }
    }
}

/// Whether enough actors are on their way in that no player waits for.
fn is_crowded(cx: &Context, actors: &Actors) -> bool {
    actors.memory.incoming_bytes > actors.shares.incoming.of(cx.config.budget_part())
}
