//! The node's side of its host. It gives the host orders, and knows of it only what that reports.
//!
//! The host, its handoffs and its journal are a `partition`, so that they can get a thread of their own.
//! `shards` is the table that the reports keep up to date, and `admission` decides what may arrive.

mod admission;
mod partition;
mod shards;

use std::collections::BTreeMap;
use std::sync::Arc;

use decant_wire::Address;

use self::admission::{Arrival, Renunciation};
use self::partition::Partition;
pub(crate) use self::partition::{Founding, HostOrder};
pub(crate) use self::shards::Shard;
use crate::actor::Setup;
use crate::api::aborts::Closure;
use crate::api::game::Game;
use crate::api::operator::Ticket;
use crate::api::work::Quarantine;
use crate::checkpoints::Checkpoints;
use crate::cold_storage::delegates;
use crate::context::{Budget, Context};
use crate::host::{self, Ended, Host, HostReport, Summary, Survey};
use crate::ids::{ActorId, Generation, Index, Life, MoveId, NodeId};
use crate::load::Load;
use crate::log::{Log, Uncommitted};
use crate::mail::Envelope;
use crate::peer::store::{GarbageAnswer, GarbageQuestion};
use crate::range_map::RangeMap;

pub(crate) struct Hosts {
    partition: Partition,
    uncommitted: Uncommitted,
    pub(crate) checkpoints: Checkpoints,
    /// The part of the host's setup that the node decides.
    setup: Arc<Setup>,

    summary: Summary,
    /// By their last ids.
    shards: BTreeMap<ActorId, Shard>,
    /// For each range that has left this node, the last generation at which this node owned it.
    departed: RangeMap<Generation>,
    arrivals: BTreeMap<MoveId, Arrival>,
    renounced: BTreeMap<MoveId, Renunciation>,
    /// What the last sweep has found.
    swept: Load,
    heavy: Vec<(ActorId, Load)>,
    /// How many steps of a founding have yet to be committed.
    founding_steps: usize,
    has_reshaped: bool,

    // Other parts of the node take these.
    pub(crate) ended_moves: Vec<Ended>,
    pub(crate) ended_lives: Vec<(Address, Life)>,
    pub(crate) surveys: Vec<(Ticket, Box<Survey>)>,
}

impl Hosts {
    pub(crate) fn new(cx: &Context, game: Arc<dyn Game + Send + Sync>) -> Self {
        let setup = Arc::new(host::first_setup(cx, game));
        Self {
            partition: Partition::new(setup.clone()),
            uncommitted: Uncommitted::default(),
            checkpoints: Checkpoints::default(),
            setup,
            summary: Summary::default(),
            shards: BTreeMap::new(),
            departed: RangeMap::default(),
            arrivals: BTreeMap::new(),
            renounced: BTreeMap::new(),
            swept: Load::default(),
            heavy: Vec::new(),
            founding_steps: 0,
            has_reshaped: false,
            ended_moves: Vec::new(),
            ended_lives: Vec::new(),
            surveys: Vec::new(),
        }
    }

    pub(crate) fn order(&mut self, cx: &mut Context, order: HostOrder) {
        self.partition.obey(cx, order);
    }

    pub(crate) fn receive(&mut self, cx: &mut Context, envelope: Envelope) {
        self.partition.receive(cx, envelope);
    }

    /// Only for fetching its memory ahead of an event, and for tests.
    pub(crate) fn peek(&self) -> &Host {
        &self.partition.host
    }

    /// Starts the visits that are due, and takes the next steps of moves.
    pub(crate) fn advance(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.tell_of_log(cx, log);
        self.partition.advance(cx, budget);
        self.hear(cx, log);
    }

    /// Does the work that no turn waits for, for as long as the budget lasts.
    pub(crate) fn advance_upkeep(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        if let Some(places) = self.checkpoints.advance(cx, log) {
            self.order(cx, HostOrder::Note(places));
        }
        self.tell_of_log(cx, log);
        self.partition.advance_upkeep(cx, budget);
        self.hear(cx, log);
    }

    /// `saves_all` says that there is a reason to save real-time actors after each turn.
    pub(crate) fn tick(&mut self, cx: &mut Context, log: &mut Log, saves_all: bool) {
        self.order(cx, HostOrder::Tick(saves_all));
        self.hear(cx, log);
        self.checkpoints.forget_retired(cx, log, self.shards.values().all(Shard::is_idle));
        self.renounced.retain(|_, it| it.is_needed(cx));
    }

    /// Tells the host how the log is, and what that has committed.
    pub(crate) fn tell_of_log(&mut self, cx: &mut Context, log: &Log) {
        let commit = self.uncommitted.poll_commit(log);
        self.order(cx, HostOrder::Log(log.status(cx), commit));
    }

    /// Gives the log the host's records, and then takes the host's reports.
    pub(crate) fn hear(&mut self, cx: &mut Context, log: &mut Log) {
        if let Some((number, chunk)) = self.partition.journal.take_chunk() {
            self.checkpoints.add_changes(std::mem::take(&mut chunk.changes));
            std::mem::take(&mut chunk.is_urgent).then(|| log.hurry(cx));
            self.uncommitted.add(log, number, chunk);
            self.tell_of_log(cx, log);
        }
        self.summary = self.partition.host.summarize(cx);
        for report in self.partition.journal.take_reports() {
            self.take_report(cx, log, report);
        }
    }

    fn take_report(&mut self, cx: &mut Context, log: &mut Log, report: HostReport) {
        match report {
            HostReport::Opened(record, hold) => self.note_opened(cx, record, hold),
            HostReport::Reopened(record) => self.shard_mut(record.range).reopen(cx, record),
            HostReport::Idle(record) => self.note_idle(record),
            HostReport::Measured(range, measure) => self.note_measure(range, measure),
            HostReport::Swept(load, heavy) => (self.swept, self.heavy) = (load, heavy),
            HostReport::Accepted(range) => self.shard_mut(range).note_accepted(),
            HostReport::Ended(ended) => self.note_ended(ended),
            HostReport::Left(range) => {
                let shard = self.shards.remove(&range.last).expect("it was reported to be here");
                self.departed.insert(range, shard.record().generation);
            }
            HostReport::Renounced(id, why) => self.note_renunciation(cx, id, why),
            HostReport::ArrivalIsOver(id) => _ = self.arrivals.remove(&id),
            HostReport::FoundingStep => self.founding_steps -= 1,

            HostReport::Cut(cut) => self.checkpoints.cut(cx, log, cut),
            HostReport::Captured(items) => self.checkpoints.take_images(cx, items),
            HostReport::Noted => self.checkpoints.finish(log),
            HostReport::Released(objects) => self.checkpoints.retire(log, objects),
            HostReport::InUse(round, way, in_use) => {
                let Some(unused) = self.checkpoints.unpin(round) else { return };
                let objects = unused.map(|object| (object, 0)).chain(in_use.objects).collect();
                let answer = GarbageAnswer::InUse(round, objects, in_use.unloadable);
                delegates::answer(cx, way, cx.me.id, answer);
            }

            HostReport::LivesEnded(lives) => self.ended_lives.extend(lives),
            HostReport::Surveyed(ticket, survey) => self.surveys.push((ticket, survey)),
        }
    }

    /// Begins a checkpoint, if it is time, and returns whether it did. `wanted_from` is a batch that the log wants
    /// to be trimmed up to.
    pub(crate) fn cut_checkpoint(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        wanted_from: Option<Index>,
    ) -> bool {
        let unstored = self.summary.unstored;
        let is_due = self.checkpoints.is_due(cx, log, unstored, wanted_from);
        if is_due {
            self.order(cx, HostOrder::Cut(self.checkpoints.wants_catalog(cx, unstored)));
            self.hear(cx, log);
        }
        is_due
    }

    pub(crate) fn has_old_checkpoint(&mut self, cx: &Context, log: &Log) -> bool {
        self.checkpoints.is_old(cx, log, self.summary.unstored)
    }

    /// The question has come by this `way`.
    pub(crate) fn answer_collector(
        &mut self,
        cx: &mut Context,
        log: &Log,
        way: Vec<NodeId>,
        question: GarbageQuestion,
    ) {
        match question {
            GarbageQuestion::Pin(round) => {
                self.checkpoints.pin(cx, log, self.shards.values().all(Shard::is_idle), round);
                delegates::answer(cx, way, cx.me.id, GarbageAnswer::Pinned(round));
            }
            GarbageQuestion::Collect(round) => self.order(cx, HostOrder::Collect(round, way)),
            GarbageQuestion::Compact(objects) => self.order(cx, HostOrder::Compact(objects)),
        }
    }

    pub(crate) fn log_founding(&mut self, cx: &mut Context, step: Founding) {
        self.founding_steps += 1;
        self.order(cx, HostOrder::Founding(step));
    }

    /// Whether the log has committed each step that was ordered so far.
    pub(crate) fn has_logged_founding(&self) -> bool {
        self.founding_steps == 0
    }

    pub(crate) fn summary(&self) -> &Summary {
        &self.summary
    }

    pub(crate) fn setup(&self) -> &Arc<Setup> {
        &self.setup
    }

    /// Changes the key, the trust or the bars that later visits run under.
    pub(crate) fn change_setup(&mut self, cx: &mut Context, change: impl FnOnce(&mut Setup)) {
        change(Arc::make_mut(&mut self.setup));
        self.order(cx, HostOrder::Setup(self.setup.clone()));
    }

    pub(crate) fn set_quarantine(
        &mut self,
        cx: &mut Context,
        actor: &Address,
        new: Option<Quarantine>,
    ) {
        Arc::make_mut(&mut self.setup).set_quarantine(actor, new.clone());
        self.order(cx, HostOrder::Quarantine(actor.clone(), new));
    }

    pub(crate) fn set_closures(&mut self, cx: &mut Context, all: Vec<Closure>) {
        Arc::make_mut(&mut self.setup).closures = all.clone();
        self.order(cx, HostOrder::Closures(all));
    }
}
