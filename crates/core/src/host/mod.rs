//! The shards that this node owns, and their actors.
//!
//! An actor is *awake*, and has a `slot`, or it `sleep`s in the object store and is only a row of
//! the catalog. `delivery` gives it mail, which makes it ready; the `scheduler` picks it; `visits`
//! sends it to a worker and takes in the result, which `writes` logs. `checkpoints` uploads what
//! has changed. `leaving` and `arriving` are what a move does to a shard at its two ends, and
//! `operator` lists, shows and treats actors on command.

mod agenda;
mod arriving;
mod backup;
mod checkpoints;
mod crowding;
mod delivery;
mod garbage;
mod hoards;
mod leaving;
mod meter;
mod new_actors;
mod operator;
mod parked;
mod queries;
mod scheduler;
mod shard;
mod sleep;
mod slot;
mod snapshotting;
mod upkeep;
mod visits;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use decant_wire::{Address, Code, Failure};

use self::agenda::Agenda;
use self::arriving::Arriving;
use self::checkpoints::Checkpoints;
use self::crowding::Crowding;
use self::meter::Newcomer;
use self::operator::Commands;
pub(crate) use self::queries::HeadCount;
use self::scheduler::Scheduler;
use self::shard::{Gate, Shards};
pub(crate) use self::shard::{Queue, Shard};
use self::sleep::Compaction;
use self::slot::{Slot, Slots};
pub(crate) use self::upkeep::Census;
use self::upkeep::Sweep;
use self::writes::Writes;
use crate::actor::Setup;
use crate::api::actors::ActorName;
use crate::api::errors::Halt;
use crate::api::game::Game;
use crate::api::warning::Warning;
use crate::cluster::records::ShardRecord;
use crate::context::{Budget, Context};
use crate::ids::{ActorId, Generation, Index, Range};
use crate::jobs::Errand;
use crate::log::{Log, Record};
use crate::mail::{Envelope, Mail, Outgoing};
use crate::range_map::RangeMap;
use crate::snapshots::{Catalog, Fetcher, References};

pub(crate) struct Host {
    setup: Arc<Setup>,
    shards: Shards,
    arriving: Arriving,
    /// For each range that has left this node, the last generation at which this node owned it.
    departed: RangeMap<Generation>,
    slots: Slots,
    catalog: Catalog,
    /// How many actors have both a slot and a row of the catalog.
    awake_in_catalog: usize,
    /// The actors that have runtime state but no game state: they have ended, or no handler has
    /// run.
    tombstones: BTreeSet<ActorId>,
    stopped: BTreeMap<ActorId, Stopped>,
    scheduler: Scheduler,
    /// Actors that are ready, while the log lets no turn start.
    paused: BTreeSet<ActorId>,
    agenda: Agenda,
    new_actors: new_actors::NewActors,
    hoards: hoards::Hoards,
    writes: Writes,
    checkpoints: Checkpoints,
    references: References,
    fetcher: Fetcher,
    /// Actors whose images are yet to be asked for.
    unfetched: BTreeSet<ActorId>,
    /// Actors that were awake on a dead node, and are being fetched. Crowding doesn't delay them.
    recovering: BTreeSet<ActorId>,
    compaction: Compaction,
    crowding: Crowding,
    sweep: Sweep,
    commands: Commands,
    /// What the last whole sweep found.
    pub(crate) census: Census,
    newcomers: Vec<Newcomer>,
}

/// An actor that can't run.
pub(crate) struct Stopped {
    /// If its image can't be read, the address is unknown until a message for the actor arrives.
    pub(crate) address: Option<Address>,
    pub(crate) why: Halt,
}

impl Stopped {
    fn name(&self, id: ActorId) -> ActorName {
        self.address.clone().map_or(ActorName::Id(id), ActorName::Address)
    }

    pub(crate) fn warning(&self, id: ActorId) -> Warning {
        Warning::Halted { actor: self.name(id), why: self.why.clone() }
    }

    /// Describes why the actor can't run, and what an operator can do about it.
    pub(crate) fn advise(&self, id: ActorId) -> String {
        let name = self.name(id);
        let advice = match self.why {
            Halt::WaitsForVersion(version) => format!(
                "start a node of that version with `canary_share = 0`, or run `decant actor accept-replay --version {version}`"
            ),
            Halt::WaitsForReader(_) => {
                "start a node of such a build, and it goes on by itself".into()
            }
            Halt::Unreadable(_) | Halt::Broken(_) => {
                format!("see `decant actor show {name}`, and then resume, reset or delete it")
            }
        };
        format!("{}; {advice}", self.warning(id))
    }

    /// The refusal for a client that tries to join. A client that has already joined waits instead.
    fn refusal(&self, envelope: &Envelope) -> Option<Outgoing> {
        let Mail::Join { actor, .. } = &envelope.mail else { return None };
        envelope.refusal(0, Failure::new(Code::Halted, format!("{actor}: {}", self.why)))
    }
}

impl Host {
    pub(crate) fn new(cx: &Context, game: Arc<dyn Game + Send + Sync>) -> Self {
        let config = &cx.config;
        let setup = Setup {
            game,
            game_version: cx.me.game_version,
            node: cx.me.name.as_str().into(),
            key: cx.view.address_key(),
            tuning: config.tuning.clone(),
            session_backlog_bytes: config.session_backlog_bytes,
            actor_backlog_bytes: config.actor_backlog_bytes,
            letter_backlog_bytes: config.letter_backlog_bytes,
            parked_letter_bytes: config.parked_letter_bytes,
            parked_letter_timeout: config.parked_letter_timeout,
            sweeps_to_expire: upkeep::sweeps_in(config, config.session_timeout),
            quarantined: Default::default(),
            barred: Default::default(),
            dead: BTreeSet::new(),
            saves_all: false,
        };
        Self {
            setup: Arc::new(setup),
            shards: Shards::default(),
            arriving: Arriving::default(),
            departed: RangeMap::default(),
            slots: Slots::default(),
            catalog: Catalog::default(),
            awake_in_catalog: 0,
            tombstones: BTreeSet::new(),
            stopped: BTreeMap::new(),
            scheduler: Scheduler::default(),
            paused: BTreeSet::new(),
            agenda: Agenda::default(),
            new_actors: Default::default(),
            hoards: Default::default(),
            writes: Writes::default(),
            checkpoints: Checkpoints::default(),
            references: References::default(),
            fetcher: Fetcher::new(Errand::Waking),
            unfetched: BTreeSet::new(),
            recovering: BTreeSet::new(),
            compaction: Compaction::default(),
            crowding: Crowding::default(),
            sweep: Sweep::default(),
            commands: Commands::default(),
            census: Census::default(),
            newcomers: Vec::new(),
        }
    }

    /// Changes what later visits run under.
    pub(crate) fn change_setup(&mut self, change: impl FnOnce(&mut Setup)) {
        change(Arc::make_mut(&mut self.setup));
    }

    /// Starts the visits that are due.
    pub(crate) fn run(&mut self, cx: &mut Context, log: &mut Log) {
        self.advance_writes(cx, log);
        self.advance_commands(cx, log);
        self.ring_alarms(cx);
        self.dispatch(cx, log);
    }

    /// Does the work that no turn waits for, for as long as the budget lasts.
    pub(crate) fn advance_upkeep(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.advance_checkpoint(cx, log, budget);
        self.advance_compaction(cx, budget);
        self.advance_crowding(cx, log, budget);
        self.advance_sweep(cx, log, budget);
        self.fetch(cx);
    }

    /// Starts to run a shard that has arrived, and the mail that was queued for it. Its outputs
    /// wait for the batch `hold`.
    pub(crate) fn open(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        (record, hold): (ShardRecord, Index),
        queue: Queue,
    ) {
        assert_eq!(record.owner, cx.me.id, "only the owner runs a shard");
        self.arriving.end(record.range);
        self.shards.insert(Shard::new(record, hold, cx.now.instant));
        // This node's build may run what the last one couldn't.
        self.retry_parked(record.range);
        self.start(cx, log, record, queue);
    }

    fn start(&mut self, cx: &mut Context, log: &mut Log, record: ShardRecord, mut queue: Queue) {
        cx.routes.learn(record.into());
        queue.take().into_iter().for_each(|envelope| _ = self.receive(cx, log, envelope));
        for id in self.slots.ids(record.range).collect::<Vec<_>>() {
            let slot = self.slots.get_mut(id).expect("it was just listed");
            slot.chores.resend |= slot.actor.as_ref().is_none_or(|it| it.has_unfinished_outputs());
            (slot.chores.export, slot.export) = (false, None);
            slot.chores.load |= self.setup.saves_all && !slot.is_logged;
            if slot.sleeps_until.is_none() {
                self.look_ahead(cx, id);
            }
        }
        cx.wake_now();
    }

    /// Splits or merges open shards, as the directory has.
    pub(crate) fn reshape(
        &mut self,
        cx: &mut Context,
        before: &[ShardRecord],
        after: &[ShardRecord],
    ) {
        let old = before.iter().filter_map(|old| self.shards.remove(old.range));
        let hold = old.map(|shard| shard.hold()).max().unwrap_or_default();
        for &record in after {
            self.shards.insert(Shard::new(record, hold, cx.now.instant));
            cx.routes.learn(record.into());
        }
    }

    fn add_slot(&mut self, id: ActorId, mut slot: Slot) {
        slot.is_in_catalog = self.catalog.contains(id);
        self.awake_in_catalog += usize::from(slot.is_in_catalog);
        if slot.image.is_dirty() {
            self.checkpoints.before_change(id, &mut slot);
        }
        self.slots.insert(id, slot);
    }

    /// Takes the actors in `range` out of memory. They are freed on a worker, since that takes long
    /// and runs the game's code.
    fn remove_slots(&mut self, cx: &mut Context, range: Range) {
        let mut removed = Vec::new();
        for id in self.slots.ids(range).collect::<Vec<_>>() {
            let mut slot = self.slots.remove(id).expect("it was just listed");
            self.checkpoints.capture(id, &mut slot);
            self.awake_in_catalog -= usize::from(slot.is_in_catalog);
            self.agenda.note(id, &mut slot.alarm, None);
            self.fetcher.cancel(id);
            self.unfetched.remove(&id);
            self.recovering.remove(&id);
            self.tombstones.remove(&id);
            self.stopped.remove(&id);
            removed.push(slot);
        }
        if !removed.is_empty() {
            self.give_up_in(cx, range, |_| true);
            cx.discard(removed);
        }
    }

    /// Removes every trace of an actor.
    fn forget(&mut self, cx: &mut Context, log: &mut Log, id: ActorId) {
        self.remove_slots(cx, Range::only(id));
        self.catalog.remove(Range::only(id));
        self.agenda.forget(Range::only(id));
        self.checkpoints.log_change(log, &Record::Gone(id));
    }

    /// Discards all that this node has of `range`, in memory and in the log.
    fn clear(&mut self, cx: &mut Context, log: &mut Log, range: Range) {
        cx.discard(self.writes.cancel(range));
        self.remove_slots(cx, range);
        self.catalog.remove(range);
        self.agenda.forget(range);
        self.checkpoints.log_change(log, &Record::Clear(range));
    }

    /// Has every replayed actor saved from now on, so that none is left with turns that only this
    /// version of the game can recover.
    pub(crate) fn save_all(&mut self) {
        if !self.setup.saves_all {
            self.change_setup(|setup| setup.saves_all = true);
            for id in self.slots.ids(Range::ALL).collect::<Vec<_>>() {
                self.slots.get_mut(id).expect("it was just listed").chores.load = true;
                self.make_ready(id);
            }
        }
    }
}
