//! A host with its handoffs and its journal. Orders go in, and chunks and reports come out.

use std::sync::Arc;

use decant_wire::Address;

use super::exchange::Outbox;
use crate::actor::Setup;
use crate::api::aborts::Closure;
use crate::api::actors::{ActorName, ListRequest, OrderedRemedy};
use crate::api::objects::RequestId;
use crate::api::operator::{Phase, Ticket};
use crate::api::work::{JobId, Quarantine};
use crate::checkpoints::Rows;
use crate::cluster::records::ShardRecord;
use crate::cluster::routes::Route;
use crate::cluster::writes::{Verdict, Write};
use crate::context::{Budget, Context};
use crate::handoff::{Handoffs, Parts, Plan};
use crate::host::{Host, HostReport, Journal, Queue, Summary, Survey};
use crate::ids::{ActorId, EffectId, Generation, MoveId, NodeId, Range};
use crate::jobs::{Errand, JobResult};
use crate::load::LoadMessage;
use crate::log::{ChunkNumber, Record};
use crate::mail::{Envelope, IdleChannel, Mail, SessionMail};
use crate::object_layout::{ObjectId, Place};
use crate::peer::handoff::{Offer, ToSource, ToTarget};
use crate::peer::search::Ask;
use crate::peer::{Round, Traffic};
use crate::requests::ReadOutcome;
use crate::time::Now;
use crate::version::Gate;

pub(super) enum Input {
    Mail(Envelope),
    Done(JobId, JobResult),
    Verdict(Write, Verdict),
    Read(RequestId, ReadOutcome),
    Order(HostOrder),
}

/// All else that the rest of the node can tell a host.
#[derive(Clone)]
pub(crate) enum HostOrder {
    /// With whether there is a reason to save real-time actors after each turn.
    Tick(bool),
    /// Save them after each turn from now on, so that a stop rewinds none.
    SaveAll,
    /// A job of this actor's hangs, or else an effect.
    Hung(Option<JobId>, Address),
    Overdue(JobId),
    /// How much memory the process takes.
    Resident(u64),
    /// Only one host gets the result.
    EffectDone(ActorId, EffectId, Option<Box<Mail>>),

    /// A host has found this out.
    Route(Route),
    /// These are the routes to that range now. Send again the unacknowledged letters to its actors.
    Reroute(Range, Vec<Route>),
    SlowLinks(Vec<NodeId>),
    /// This node says that its mail goes unanswered.
    Caller(NodeId),
    /// A node has answered an announcement. If the answer isn't final, that follows.
    Answered {
        from: NodeId,
        round: Round,
        is_final: bool,
    },
    Echoed(NodeId, Round),
    /// A part of the digest with this number, which this gateway has sent.
    Digest(u64, NodeId, Vec<IdleChannel>),

    /// Nodes have joined, or these have died.
    Members(Vec<NodeId>),
    /// The members may run other releases of the game now.
    Releases,
    /// Take the key, the trust and the bars from this.
    Setup(Arc<Setup>),
    Quarantine(Address, Option<Quarantine>),
    Closures(Vec<Closure>),
    /// Try all parked inputs again, and all effects that are held back.
    RetryAll,
    FindEndedLives,

    Depart(MoveId, Range, Plan),
    /// With how many awake actors the other hosts have or expect.
    Arrive(MoveId, NodeId, Box<Offer>, u64),
    ToSource(NodeId, MoveId, ToSource),
    ToTarget(MoveId, ToTarget),
    /// Another node has seen the directory give a shard back to this one.
    TakeBack {
        record: ShardRecord,
        is_interrupted: bool,
    },
    /// Split or merge open shards, as the directory has.
    Reshape {
        before: Vec<ShardRecord>,
        after: Vec<ShardRecord>,
    },
    /// A step of founding the cluster, for this host's part of it.
    Founding(Range, Founding),
    /// Run one of the cluster's first shards.
    Found(ShardRecord),

    /// Take the cut for a checkpoint, whose index is to have these rows.
    Cut(Rows),
    Note(Vec<(ActorId, Place)>),
    /// Have the next checkpoint rely on no earlier object for what is in memory.
    StoreAllAnew,
    /// Name the objects in use, for a round of the collector whose question came by this way.
    Collect(u64, Vec<NodeId>),
    Compact(Vec<ObjectId>),

    Survey(Ticket),
    HoldPoint(Option<Phase>),
    List(Ticket, ListRequest),
    /// Answer this node's query, for the shards that run here.
    Find(NodeId, Gate<20>, Box<Ask>),
    Show(Ticket, ActorName),
    Peek(Ticket, ActorName),
    Treat(Ticket, ActorName, Arc<OrderedRemedy>),
}

/// What a founder logs before the directory says that it has the first shards.
#[derive(Clone)]
pub(crate) enum Founding {
    /// Where the store has some actors of a backup.
    Restore(Vec<(ActorId, Place)>),
    Hold(Generation),
    /// Another node was quicker.
    GiveUp,
}

/// Some of a node's shards with their actors, which any thread can serve without waiting for another.
///
/// The node drives it, unless it is [lent](crate::Node::lend_host).
pub struct HostPartition {
    pub(super) cx: Context,
    pub(super) host: Host,
    handoffs: Handoffs,
    pub(super) journal: Journal,
    pub(super) outbox: Outbox,
}

impl HostPartition {
    pub(super) fn new(cx: Context, host: Host) -> Self {
        let journal = Journal::one_of(cx.config.tuning.hosts.count);
        Self { cx, host, handoffs: Handoffs::default(), journal, outbox: Outbox::default() }
    }

    pub(super) fn take(&mut self, input: Input) {
        match input {
            Input::Mail(envelope) => self.receive(envelope),
            Input::Done(job, result) => self.take_result(job, result),
            Input::Verdict(write, verdict) => self.cx.writes.decide(write, verdict),
            Input::Read(id, outcome) => self.cx.store.take_outcome(id, outcome),
            Input::Order(order) => self.carry_out(order),
        }
    }

    pub(super) fn summarize(&self) -> Summary {
        let summary = self.host.summarize(&self.cx, &self.journal);
        Summary { awaits_news: summary.awaits_news || !self.handoffs.is_idle(), ..summary }
    }

    fn receive(&mut self, envelope: Envelope) {
        let Self { cx, host, handoffs, journal, .. } = self;
        let (is_behind, puts_mail_off) = cx.is_node_behind();
        if (is_behind || !journal.has_lease(cx))
            && (host.holds_much_mail(cx) || puts_mail_off)
            && matches!(envelope.mail, Mail::Session(.., SessionMail::Send { .. }))
            && cx.overload.told.insert(envelope.via)
        {
            cx.send(envelope.via, Traffic::Load(LoadMessage::Behind));
        }
        let stray = host.receive(cx, journal, envelope).and_then(|it| handoffs.receive(cx, it));
        let Some(stray) = stray else { return };
        cx.redirect(&stray);
        // Nobody would send this again. Each hop is by a newer route, so it can't go in circles.
        let has_moved = cx.routes.get(stray.to).is_some_and(|it| it.generation > stray.generation);
        if has_moved && !stray.mail.is_kept_by_its_sender() {
            cx.post(stray.to, stray.mail);
        }
    }

    fn carry_out(&mut self, order: HostOrder) {
        let Self { cx, host, handoffs, journal: log, .. } = self;
        match order {
            HostOrder::Tick(saves_all) => {
                cx.tick_of_host();
                host.save_all_while(saves_all);
                host.tick(cx, log);
            }
            HostOrder::SaveAll => host.save_all(),
            HostOrder::Hung(Some(job), actor) => host.handle_hung(cx, job, &actor),
            HostOrder::Hung(None, actor) => host.handle_hung_effect(&actor),
            HostOrder::Resident(bytes) => host.note_resident(cx, bytes),
            HostOrder::Overdue(job) => host.handle_overdue(job),
            HostOrder::EffectDone(actor, effect, None) => host.forget_effect(cx, (actor, effect)),
            HostOrder::EffectDone(actor, effect, Some(result)) => {
                host.finish_effect(cx, (actor, effect), *result)
            }

            HostOrder::Route(route) => cx.follow_routes(&[route]),
            HostOrder::Reroute(range, routes) => {
                cx.follow_routes(&routes);
                host.reroute(cx, log, range)
            }
            HostOrder::SlowLinks(nodes) => host.set_slow_links(nodes),
            HostOrder::Caller(node) => host.note_caller(cx, node),
            HostOrder::Answered { from, round, is_final } => {
                host.take_answer_to_announcement(cx, from, round, is_final)
            }
            HostOrder::Echoed(from, round) => host.hear_echo(cx, from, round),
            HostOrder::Digest(number, from, channels) => {
                host.take_digest(cx, (number, from), channels)
            }

            HostOrder::Members(died) => host.follow_members(cx, &died),
            HostOrder::Releases => host.follow_releases(cx),
            HostOrder::Setup(new) => host.change_setup(|it| {
                (it.key, it.trust, it.barred) = (new.key, new.trust.clone(), new.barred.clone());
                it.seating = new.seating.clone();
                it.pools = new.pools.clone();
            }),
            HostOrder::Quarantine(actor, quarantine) => host.set_quarantine(&actor, quarantine),
            HostOrder::Closures(all) => host.set_closures(all),
            HostOrder::RetryAll => host.retry_all(),
            HostOrder::FindEndedLives => host.report_ended_lives(cx, log),

            HostOrder::Depart(id, range, plan) => handoffs.depart(cx, host, (id, range), plan),
            HostOrder::Arrive(id, from, offer, elsewhere) => {
                handoffs.arrive(&mut Parts { cx, log, host }, (id, from), *offer, elsewhere)
            }
            HostOrder::ToSource(from, id, message) => {
                handoffs.handle_at_source(&mut Parts { cx, log, host }, from, id, &message)
            }
            HostOrder::ToTarget(id, message) => handoffs.handle_at_target(cx, host, id, message),
            HostOrder::TakeBack { record, is_interrupted } => {
                handoffs.take_back(&mut Parts { cx, log, host }, record, is_interrupted)
            }
            HostOrder::Reshape { before, after } => host.reshape(cx, log, &before, &after),
            HostOrder::Founding(range, step) => {
                match step {
                    Founding::Restore(places) => {
                        let own = places.into_iter().filter(|(id, _)| range.contains(*id));
                        own.for_each(|(id, it)| host.log_place(cx, log, id, it))
                    }
                    Founding::Hold(generation) => {
                        log.append(&Record::Hold { range, generation });
                    }
                    Founding::GiveUp => host.turn_away(cx, log, range),
                }
                log.report_at_commit(HostReport::FoundingStep);
            }
            HostOrder::Found(record) => {
                host.open(cx, log, (record, ChunkNumber::default()), Queue::default());
                host.report_idle(cx, log, record.range);
            }

            HostOrder::Cut(rows) => host.cut(cx, log, rows),
            HostOrder::Note(places) => host.storage.take_places(places),
            HostOrder::StoreAllAnew => host.store_all_anew(),
            HostOrder::Collect(round, way) => {
                host.storage.report_released(log);
                log.report(HostReport::InUse(round, way, host.objects_in_use()));
            }
            HostOrder::Compact(objects) => host.storage.compact(objects),

            HostOrder::Survey(ticket) => {
                let (moves, obstacle) =
                    (Vec::from_iter(handoffs.status(cx)), handoffs.obstacle(cx, host));
                let parked_move = moves.iter().find_map(|it| handoffs.holds.parked(it.id)).cloned();
                let survey = Survey { moves, parked_move, obstacle, ..host.survey(cx, log) };
                log.report(HostReport::Surveyed(ticket, Box::new(survey)));
            }
            HostOrder::HoldPoint(phase) => handoffs.holds.set(phase),
            HostOrder::List(ticket, request) => host.list(cx, ticket, request),
            HostOrder::Find(from, gate, ask) => host.take_ask(cx, (from, gate), ask),
            HostOrder::Show(ticket, actor) => host.show(cx, ticket, &actor),
            HostOrder::Peek(ticket, actor) => host.peek_at(cx, ticket, &actor),
            HostOrder::Treat(ticket, actor, remedy) => host.treat(cx, ticket, &actor, remedy),
        }
    }

    fn take_result(&mut self, job: JobId, result: JobResult) {
        let Self { cx, host, journal: log, .. } = self;
        match result {
            JobResult::Visit(report) => host.take_report(cx, log, job, report),
            JobResult::Interim(interim) => host.take_interim(cx, log, job, interim),
            JobResult::Snapshot(written) => host.take_written(cx, log, job, *written),
            JobResult::Summary(actor, entry) => host.take_summary(cx, (actor, job), entry),
            JobResult::Fallback(visit, entries) => host.log_fallback(cx, log, visit, entries),
            JobResult::Fetch(Errand::Waking, fetched) => host.take_fetched(cx, log, fetched),
            JobResult::Fetch(Errand::Look(ticket), fetched) => {
                host.take_fetched_for_look(cx, ticket, fetched)
            }
            JobResult::Fetch(Errand::Labels, fetched) => {
                host.storage.labelling.take_fetched(fetched)
            }
            JobResult::Labels(labels) => host.take_labels(cx, log, job, labels),
            JobResult::Inspection(ticket, found) => host.take_inspected(cx, ticket, *found),
            JobResult::Replacement(ticket, image) => host.take_replacement(ticket, image),
            _ => unreachable!("a host starts no other job"),
        }
    }

    /// Starts the visits that are due, and takes the next steps of moves.
    pub(super) fn advance_visits(&mut self, now: Now, budget: Budget) {
        let Self { cx, host, handoffs, journal: log, .. } = self;
        cx.begin_pass_of_host(now);
        log.begin_pass();
        host.run(cx, log);
        handoffs.advance(&mut Parts { cx, log, host }, budget);
    }

    /// Does the work that no turn waits for, for as long as the budget lasts.
    pub(super) fn advance_upkeep(&mut self, budget: Budget) {
        let cx = &mut self.cx;
        self.host.advance_upkeep(cx, &mut self.journal, budget);
        // A move may have opened a shard, whose players wait.
        self.host.run(cx, &mut self.journal);
    }
}
