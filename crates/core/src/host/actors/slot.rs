//! What the host keeps for each actor that is awake.

use decant_wire::Address;

use super::credit::Account;
use super::groups::Existence;
use super::memory::Charge;
use super::state::{Need, Obstacle, State};
use super::usage::Usage;
use crate::actor::{Actor, Chores, Counted, UnsavedTurns};
use crate::api::actors::{OrderedRemedy, Remedy};
use crate::api::tuning::actors::TIME_TO_NAME_HOLDERS;
use crate::api::tuning::mail::LONGEST_RESEND;
use crate::api::work::JobId;
use crate::encoding::Rope;
use crate::host::outflow::Audience;
use crate::host::shard::Queue;
use crate::log::ChunkNumber;
use crate::object_layout::{Image, Label, Snapshot, Wake};
use crate::time::{Instant, WallTime};

pub(in crate::host) struct Slot {
    /// Only [`Actors`](super::Actors) changes it, which keeps an index of it.
    pub(super) state: State,
    /// Whether the table has a [`Skip`](super::Skip) for it.
    pub(super) is_skipped: bool,
    /// Absent while a worker has it, and until it is restored from the image.
    pub(in crate::host) actor: Option<Box<Actor>>,
    /// Known from its first visit on.
    pub(in crate::host) address: Option<Address>,
    /// As its row or its last visit has given it.
    pub(in crate::host) label: Option<Label>,
    /// Always in step with the log, whatever a worker is doing.
    pub(in crate::host) image: Image,
    /// The work that waits for its next visit.
    pub(in crate::host) mail: Queue,
    pub(in crate::host) followed: Rope,
    pub(in crate::host) chores: Chores,
    /// Whether a client or a move waits for it. If not, its visits are background work.
    pub(in crate::host) is_urgent: bool,
    /// Whether it is ready, and waits for the log's next batch before it joins a lane.
    pub(in crate::host) is_gathered: bool,
    /// When that batch is cut, until its visit is back. It is never if the visit didn't wait. Mail that is late
    /// for another reason counts as having waited for a cut that is past.
    pub(in crate::host) waited_for_cut: Instant,
    /// Whether a call has made it. If that doesn't create the actor, the first join counts as for a new one.
    pub(in crate::host) is_made_by_a_call: bool,
    /// Whether one of its effects was not started, because of a quarantine.
    pub(in crate::host) holds_back_effects: bool,
    /// Until then a client's new node may still send an attach that was dropped while the actor was stopped.
    pub(in crate::host) awaits_holders_until: Instant,
    /// What an operator has ordered, until a visit has done it.
    pub(in crate::host) remedy: Option<std::sync::Arc<OrderedRemedy>>,
    /// Whether the remedy is tried again only with what else is postponed.
    pub(in crate::host) remedy_waits: bool,
    /// A copy of [`Actor::holds_ended_state`], because a busy actor is usually with a worker.
    pub(in crate::host) holds_ended_state: bool,
    /// Copies of [`Actor::is_loaded`] and [`Actor::is_tombstone`], which spare the loop a look at cold memory.
    /// Before the first visit, the second is what its row says.
    pub(in crate::host) is_loaded: bool,
    pub(in crate::host) is_tombstone: bool,
    /// Whether its image has turns that neither a row nor a visit has told of, so that `is_tombstone` is a guess.
    pub(in crate::host) is_unread: bool,
    /// The agenda's count of sweeps when it fell asleep as a tombstone, until its first visit.
    pub(super) slept_since: Option<u32>,
    /// The batch with its last entries, which its outputs wait for.
    pub(in crate::host) last_batch: ChunkNumber,
    /// The batch that even a real-time actor's deliveries wait for, behind outputs that needed it.
    pub(in crate::host) shown_after: ChunkNumber,
    /// A copy of what a real-time actor has yet to save, which outlasts a visit that is given up.
    pub(in crate::host) unsaved: Option<UnsavedTurns>,
    /// Whether a turn of its own has had those taken back.
    pub(in crate::host) was_taken_back: bool,
    /// When its next timer is due, as the agenda has it.
    pub(super) alarm: Option<WallTime>,
    /// The checkpoint that is to upload its changes.
    pub(in crate::host) dirty_for: Option<u32>,
    pub(in crate::host) is_in_catalog: bool,
    pub(in crate::host) stay: Stay,
    pub(in crate::host) snapshot_job: SnapshotJob,
    pub(in crate::host) usage: Usage,
    pub(in crate::host) audience: Audience,
    pub(in crate::host) sessions: Counted,
    pub(super) account: Account,
    pub(super) charge: Charge,
}

/// How long the actor may stay in memory. See `persistence::crowding`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::host) enum Stay {
    /// It has yet to become idle.
    New,
    /// It has become idle, and may stay until too many others have.
    Listed,
    /// It sleeps as soon as the store has it.
    CrowdedOut,
    /// The same, and it has been told to close its streams, or else to take its last snapshot. It has had no turn since.
    Shrinking,
    /// It was needed again soon after it became idle, so it may stay.
    Regular,
    /// It still sleeps, and is only here so that its image can be uploaded anew.
    Asleep(Wake),
}

/// The job that writes a large snapshot while its actor goes on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::host) enum SnapshotJob {
    None,
    Running(JobId),
    /// The actor writes its next snapshot itself, and halts if that fails too.
    Failed,
}

impl Slot {
    pub(in crate::host) fn new(image: Image, lives: Option<bool>) -> Self {
        Self {
            state: if image.is_loaded() {
                State::Idle
            } else {
                State::Blocked(Obstacle::Unfetched)
            },
            is_skipped: false,
            actor: None,
            address: None,
            label: None,
            image,
            mail: Queue::default(),
            followed: Rope::default(),
            chores: Chores::default(),
            is_urgent: false,
            is_gathered: false,
            waited_for_cut: Instant::NEVER,
            is_made_by_a_call: false,
            holds_back_effects: false,
            awaits_holders_until: Instant::default(),
            remedy: None,
            remedy_waits: false,
            holds_ended_state: false,
            is_loaded: false,
            is_tombstone: lives == Some(false),
            is_unread: lives.is_none(),
            slept_since: None,
            last_batch: ChunkNumber::default(),
            shown_after: ChunkNumber::default(),
            unsaved: None,
            was_taken_back: false,
            alarm: None,
            dirty_for: None,
            is_in_catalog: false,
            stay: Stay::New,
            snapshot_job: SnapshotJob::None,
            usage: Usage::default(),
            audience: Audience::default(),
            sessions: Counted::default(),
            account: Account::default(),
            charge: Charge::default(),
        }
    }

    /// The slot of an actor that has had no turn, and whose image is in `last_batch`.
    pub(in crate::host) fn newborn(
        actor: Actor,
        snapshot: Snapshot,
        last_batch: ChunkNumber,
    ) -> Self {
        Self {
            actor: Some(Box::new(actor)),
            last_batch,
            ..Self::new(Image::new(snapshot), Some(false))
        }
    }

    pub(in crate::host) fn state(&self) -> State {
        self.state
    }

    /// Whether the actor lived at the end of its last visit, if that is known.
    pub(in crate::host) fn lives(&self) -> Option<bool> {
        (!self.is_unread).then_some(!self.is_tombstone)
    }

    pub(in crate::host) fn existence(&self) -> Existence {
        match self.lives() {
            Some(false) if !self.state.is_in_a_visit() => Existence::Absent,
            Some(true) => Existence::Living,
            // No visit will come.
            None if self.is_lost() => Existence::Living,
            _ => Existence::Unsure,
        }
    }

    pub(in crate::host) fn note_dropped_mail(&mut self, now: Instant) {
        self.awaits_holders_until = now + LONGEST_RESEND + TIME_TO_NAME_HOLDERS;
    }

    pub(in crate::host) fn is_lost(&self) -> bool {
        self.state == State::Blocked(Obstacle::Lost)
    }

    pub(in crate::host) fn is_asleep(&self) -> bool {
        matches!(self.stay, Stay::Asleep(_))
    }

    pub(in crate::host) fn is_crowded_out(&self) -> bool {
        matches!(self.stay, Stay::CrowdedOut | Stay::Shrinking)
    }

    /// What it is needed in memory for, unless that is a timer.
    pub(in crate::host) fn need(&self) -> Need {
        let erases = |it: &Remedy| it.ends_actor() && !matches!(it, Remedy::Import(_));
        match &self.remedy {
            Some(ordered) if erases(&ordered.remedy) => Need::Erasure,
            _ if self.is_urgent => Need::Player,
            Some(ordered) if matches!(ordered.remedy, Remedy::Import(_)) => Need::Job,
            Some(_) => Need::Player,
            None if self.is_asleep() => Need::Compaction,
            None => self.mail.envelopes().first().map_or(Need::Job, |it| Need::of(&it.mail)),
        }
    }

    /// The actor, if nothing is being done with it or waits to be.
    pub(in crate::host) fn idle_actor(&self) -> Option<&Actor> {
        self.actor.as_deref().filter(|_| self.state == State::Idle)
    }

    /// Whether the log has all of its turns, as of its last visit.
    pub(in crate::host) fn has_caught_up(&self) -> bool {
        self.is_lost() || (self.unsaved.is_none() && !self.chores.catch_up)
    }

    /// Whether the actor was made here, and has had no visit yet.
    pub(in crate::host) fn is_new(&self) -> bool {
        self.address.is_none() && self.actor.is_some()
    }

    /// Whether mail waits for it, here or at its senders.
    pub(in crate::host) fn is_awaited(&self) -> bool {
        !self.mail.envelopes().is_empty() || self.account.has_turned_away()
    }

    /// Whether it must stay in memory. If it slept, it would turn the same mail away again.
    pub(in crate::host) fn expects_work(&self) -> bool {
        self.has_work() || self.is_awaited() || self.remedy.is_some()
    }

    /// The most clients and other actors that can be waiting for its turns.
    pub(in crate::host) fn waiting_senders(&self) -> u32 {
        let inputs = self.usage.left_waiting as usize + self.mail.len();
        let actor = self.actor.as_ref().filter(|_| inputs > 1);
        actor.map_or(1, |actor| actor.senders().min(inputs) as u32)
    }

    /// Whether a visit would have anything to do, timers aside.
    pub(in crate::host) fn has_work(&self) -> bool {
        !self.mail.envelopes().is_empty()
            || !self.followed.is_empty()
            || (self.remedy.is_some() && !self.remedy_waits)
            || self.chores != Chores::default()
            || self.actor.as_deref().map_or(!self.is_asleep(), Actor::has_turns_to_run)
    }
}
