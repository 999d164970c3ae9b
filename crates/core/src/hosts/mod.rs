//! The node's side of its hosts. It gives them orders, and knows of them only what they report.
//!
//! A host, its handoffs and its journal are a `partition`, which has whole shards, and `queues` lead to those.
//! `shards` is the table that their reports keep up to date, and `admission` decides what may arrive, and where.
//! `storage` and `digests` are the work that all hosts share.

mod admission;
mod digests;
mod partition;
mod queues;
mod shards;
mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;

use decant_wire::Address;

use self::admission::{Arrival, Renunciation};
use self::digests::Digest;
pub(crate) use self::partition::{Founding, HostOrder};
use self::partition::{Input, Partition};
use self::queues::Member;
pub(crate) use self::shards::Shard;
use crate::actor::Setup;
use crate::api::aborts::Closure;
use crate::api::game::Game;
use crate::api::operator::{MemoryAudit, Ticket};
use crate::api::work::Quarantine;
use crate::checkpoints::Checkpoints;
use crate::cluster::records::ShardRecord;
use crate::context::{Budget, Context};
use crate::host::{self, Commons, Ended, Host, HostReport, Summary, Survey};
use crate::ids::{ActorId, EffectId, Generation, HostNumber, Life, MoveId, Range};
use crate::load::Profile;
use crate::log::{Log, LogStatus, Record};
use crate::mail::Mail;
use crate::range_map::RangeMap;

pub(crate) struct Hosts {
    members: Vec<Member>,
    pub(crate) checkpoints: Checkpoints,
    /// Whether the hosts were told to cut, and the log lacks the record of that checkpoint.
    is_cutting: bool,
    /// The part of the hosts' setup that the node decides.
    setup: Arc<Setup>,

    /// By their last ids.
    shards: BTreeMap<ActorId, Shard>,
    /// For each range that has left this node, the last generation at which this node owned it.
    departed: RangeMap<Generation>,
    arrivals: BTreeMap<MoveId, Arrival>,
    renounced: BTreeMap<MoveId, Renunciation>,
    digests: BTreeMap<u64, Digest>,
    last_digest: u64,
    /// How many steps of a founding have yet to be committed.
    founding_steps: usize,
    has_reshaped: bool,

    // Other parts of the node take these.
    pub(crate) ended_moves: Vec<Ended>,
    pub(crate) ended_lives: Vec<(Address, Life)>,
    pub(crate) surveys: Vec<(Ticket, Survey)>,
}

impl Hosts {
    pub(crate) fn new(cx: &Context, game: Arc<dyn Game + Send + Sync>) -> Self {
        let setup = Arc::new(host::first_setup(cx, game));
        let commons = Commons::default();
        let member = |index| {
            let host = Host::new(setup.clone(), commons.clone());
            Member::new(Partition::new(cx, HostNumber(index as u8), host))
        };
        Self {
            members: (0..cx.config.tuning.hosts.count).map(member).collect(),
            is_cutting: false,
            checkpoints: Checkpoints::default(),
            setup,
            shards: BTreeMap::new(),
            departed: RangeMap::default(),
            arrivals: BTreeMap::new(),
            renounced: BTreeMap::new(),
            digests: BTreeMap::new(),
            last_digest: 0,
            founding_steps: 0,
            has_reshaped: false,
            ended_moves: Vec::new(),
            ended_lives: Vec::new(),
            surveys: Vec::new(),
        }
    }

    /// Only for fetching its memory ahead of an event.
    pub(crate) fn peek(&self) -> &Host {
        &self.members[0].partition.host
    }

    pub(crate) fn audit_memory(&self) -> MemoryAudit {
        let mut all = MemoryAudit::default();
        for audit in self.members.iter().map(|it| it.partition.host.audit_memory()) {
            all.counted_bytes += audit.counted_bytes;
            all.found_bytes += audit.found_bytes;
            all.fetching.extend(audit.fetching);
        }
        all
    }

    /// Starts the visits that are due, and takes the next steps of moves.
    pub(crate) fn advance(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.tell_of_log(cx, log);
        self.members.iter_mut().for_each(|it| it.catch_up(cx));
        self.run_each(cx, log, |cx, partition| partition.advance(cx, budget));
    }

    /// Does the work that no turn waits for, for as long as the budget lasts.
    pub(crate) fn advance_upkeep(&mut self, cx: &mut Context, log: &mut Log, budget: Budget) {
        self.advance_checkpoint(cx, log);
        self.tell_of_log(cx, log);
        self.run_each(cx, log, |cx, partition| partition.advance_upkeep(cx, budget));
        self.members.iter_mut().for_each(|it| it.end_pass(cx));
    }

    /// Any host may go first, so that each gets its share of the budget and of the log's room.
    fn run_each(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        mut step: impl FnMut(&mut Context, &mut Partition),
    ) {
        let count = self.members.len();
        let first = if count > 1 { cx.random.usize(..count) } else { 0 };
        for index in (first..count).chain(0..first) {
            if self.members[index].runs(cx) {
                step(cx, &mut self.members[index].partition);
            }
            self.hear_from(cx, log, HostNumber(index as u8));
        }
    }

    /// `saves_all` says that there is a reason to save real-time actors after each turn.
    pub(crate) fn tick(&mut self, cx: &mut Context, log: &mut Log, saves_all: bool) {
        self.order(cx, HostOrder::Tick(saves_all));
        self.hear(cx, log);
        self.checkpoints.forget_retired(cx, log, self.shards.values().all(Shard::is_idle));
        self.renounced.retain(|_, it| it.is_needed(cx));
        self.shorten_departed(cx);
    }

    /// The effect may have started at another host than the one that has its actor now.
    pub(crate) fn finish_effect(
        &mut self,
        cx: &mut Context,
        actor: ActorId,
        effect: EffectId,
        result: Mail,
    ) {
        let (owner, mut result) = (self.host_of(actor), Some(Box::new(result)));
        for host in self.numbers() {
            let order = HostOrder::EffectDone(actor, effect, result.take_if(|_| host == owner));
            self.order_one(cx, host, order);
        }
    }

    /// Tells the hosts how the log is, and what that has committed.
    pub(crate) fn tell_of_log(&mut self, cx: &mut Context, log: &Log) {
        let status = log.status(cx);
        for member in &mut self.members {
            let status = LogStatus { taken_bytes: member.uncommitted.taken_bytes, ..status };
            let commit = member.uncommitted.poll_commit(log);
            member.give(cx, Input::Order(HostOrder::Log(status, commit)));
        }
    }

    pub(crate) fn hear(&mut self, cx: &mut Context, log: &mut Log) {
        self.numbers().for_each(|host| self.hear_from(cx, log, host));
    }

    /// Gives the log the host's records, and then takes the host's reports.
    fn hear_from(&mut self, cx: &mut Context, log: &mut Log, host: HostNumber) {
        let Member { partition, uncommitted, reported, .. } = &mut self.members[host.index()];
        let has_written = partition.journal.take_chunk().map(|(number, chunk)| {
            self.checkpoints.add_changes(std::mem::take(&mut chunk.changes));
            std::mem::take(&mut chunk.is_urgent).then(|| log.hurry(cx));
            uncommitted.add(log, number, chunk);
        });
        (reported.summary, reported.patients) =
            (partition.host.summarize(cx), partition.host.patients());
        for report in partition.journal.take_reports() {
            self.take_report(cx, log, host, report);
        }
        has_written.inspect(|()| self.tell_of_log(cx, log));
    }

    fn take_report(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        host: HostNumber,
        report: HostReport,
    ) {
        let reported = &mut self.members[host.index()].reported;
        match report {
            HostReport::Opened(record, hold) => self.note_opened(cx, record, (host, hold)),
            HostReport::Reopened(record) => self.shard_mut(record.range).reopen(cx, record),
            HostReport::Idle(record) => self.note_idle(record),
            HostReport::Measured(range, measure, wishes) => {
                self.note_measure(range, measure, wishes)
            }
            HostReport::Swept(load, heavy) => (reported.swept, reported.heavy) = (load, heavy),
            HostReport::Loads(loads) => {
                reported.loads = loads;
                let loads = self.reported().flat_map(|it| it.loads.iter().copied());
                log.append(&Record::Loads(Profile::new(loads, self.heavy())));
            }
            HostReport::Compared(number, others) => self.note_compared(cx, host, number, others),
            HostReport::Accepted(range) => self.shard_mut(range).note_accepted(),
            HostReport::Ended(ended) => self.note_ended(ended),
            HostReport::Left(range) => {
                let shard = self.shards.remove(&range.last).expect("it was reported to be here");
                self.departed.insert(range, shard.record().generation);
            }
            HostReport::Renounced(id, why) => self.note_renunciation(cx, id, why),
            HostReport::ArrivalIsOver(id) => _ = self.arrivals.remove(&id),
            HostReport::FoundingStep => self.founding_steps -= 1,

            HostReport::Cut(cut) => reported.cuts.push_back(cut),
            HostReport::Captured(items) => self.checkpoints.take_images(cx, items),
            HostReport::Noted => self.checkpoints.finish(log),
            HostReport::Released(objects) => self.checkpoints.retire(log, objects),
            HostReport::InUse(round, way, in_use) => {
                reported.in_use.push_back(in_use);
                self.name_objects_in_use(cx, round, way);
            }

            HostReport::LivesEnded(lives) => self.ended_lives.extend(lives),
            HostReport::Surveyed(ticket, survey) => {
                reported.surveys.push_back(*survey);
                let all = self.gather(|it| &mut it.surveys).into_iter().flatten();
                self.surveys.extend(all.reduce(Survey::and).map(|survey| (ticket, survey)));
            }
        }
    }

    /// The shards that a founder begins with: one for each host.
    pub(crate) fn first_ranges(&self) -> Vec<Range> {
        Range::ALL.parts(1.0 / self.members.len() as f64)
    }

    pub(crate) fn log_founding(&mut self, cx: &mut Context, step: Founding) {
        for (host, range) in self.numbers().zip(self.first_ranges()) {
            self.founding_steps += 1;
            self.order_one(cx, host, HostOrder::Founding(range, step.clone()));
        }
    }

    /// Runs those shards. They are in the table at once, so that their mail follows the order.
    pub(crate) fn found(&mut self, cx: &mut Context, shards: Vec<ShardRecord>) {
        for (host, record) in self.numbers().zip(shards) {
            self.note_opened(cx, record, (host, Default::default()));
            self.order_one(cx, host, HostOrder::Found(record));
        }
    }

    /// Whether the log has committed each step that was ordered so far.
    pub(crate) fn has_logged_founding(&self) -> bool {
        self.founding_steps == 0
    }

    pub(crate) fn summary(&self) -> Summary {
        self.reported().map(|it| it.summary).reduce(Summary::and).expect("a node has a host")
    }

    pub(crate) fn setup(&self) -> &Arc<Setup> {
        &self.setup
    }

    /// Changes the key, the trust, the bars, the seats or the pools that later visits run under.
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
