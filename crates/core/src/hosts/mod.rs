//! The node's side of its hosts. It gives them orders, and knows of them only what they report.
//!
//! A host, its handoffs and its journal are a `partition`, which has whole shards, and `queues` lead to those.
//! `exchange` and `driving` are the two ends of that way, and `outputs` wait here for their commit.
//! `shards` is the table that their reports keep up to date, and `admission` decides what may arrive, and where.
//! `storage` and `digests` are the work that all hosts share.

mod admission;
mod backlog;
mod digests;
mod driving;
mod exchange;
mod outputs;
mod partition;
mod queues;
mod shards;
mod storage;

use std::collections::BTreeMap;
use std::sync::Arc;

use decant_wire::Address;

use self::admission::{Arrival, Renunciation};
use self::digests::Digest;
pub use self::exchange::{Batch, Orders};
pub use self::partition::HostPartition;
pub(crate) use self::partition::{Founding, HostOrder};
use self::queues::{Member, Place};
pub(crate) use self::shards::Shard;
use crate::actor::Setup;
use crate::api::aborts::Closure;
use crate::api::game::Game;
use crate::api::operator::{MemoryAudit, Ticket};
use crate::api::work::Quarantine;
use crate::checkpoints::Checkpoints;
use crate::cluster::records::ShardRecord;
use crate::context::Context;
use crate::host::{self, Commons, Ended, Host, HostReport, Summary, Survey};
use crate::ids::{ActorId, EffectId, Generation, HostNumber, Life, MoveId, Range};
use crate::load::Profile;
use crate::log::{Log, LogStatus, Record};
use crate::mail::Mail;
use crate::range_map::RangeMap;

pub(crate) struct Hosts {
    members: Vec<Member>,
    /// Those at home that this pass of the loop drives.
    in_a_pass: Vec<HostNumber>,
    log: LogStatus,
    pub(crate) checkpoints: Checkpoints,
    /// Whether the hosts were told to cut, and the log lacks the record of that checkpoint.
    pub(crate) is_cutting: bool,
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
    pub(crate) fn new(cx: &mut Context, game: Arc<dyn Game + Send + Sync>) -> Self {
        let setup = Arc::new(host::first_setup(cx, game));
        let commons = Commons::default();
        let count = cx.config.tuning.hosts.count;
        let member = |index| {
            // Each visit counts a reference to its setup, which no other core should have to see.
            let host = Host::new(Arc::new(Setup::clone(&setup)), commons.clone());
            let partition = HostPartition::new(cx.for_host(HostNumber(index as u8)), host);
            Member { place: Place::Home(partition.into()), ..Member::default() }
        };
        Self {
            members: (0..count).map(member).collect(),
            in_a_pass: Vec::new(),
            log: LogStatus::default(),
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

    pub(crate) fn audit_memory(&self) -> MemoryAudit {
        let at_home = self.members.iter().filter_map(Member::at_home);
        at_home.map(HostPartition::audit_memory).fold(MemoryAudit::default(), MemoryAudit::and)
    }

    /// `saves_all` says that there is a reason to save real-time actors after each turn.
    pub(crate) fn tick(&mut self, cx: &mut Context, log: &mut Log, saves_all: bool) {
        self.outdate_briefings();
        self.order(cx, HostOrder::Tick(saves_all));
        self.hear(cx, log);
        self.members.iter_mut().for_each(|it| it.backlog.tick(cx));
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

    fn take_report(
        &mut self,
        cx: &mut Context,
        log: &mut Log,
        host: HostNumber,
        report: HostReport,
    ) {
        let Member { reported, is_at_its_cut, .. } = &mut self.members[host.index()];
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

            HostReport::Cut(cut) => {
                reported.cuts.push_back(cut);
                *is_at_its_cut = true;
            }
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
