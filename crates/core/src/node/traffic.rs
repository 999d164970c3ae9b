//! Passes each message from a peer, or from this node itself, to the part that handles it.

use super::Node;
use crate::api::directory::DirectoryEvent;
use crate::cluster::routes::Change;
use crate::cluster::windows::Window;
use crate::cold_storage::delegates;
use crate::detours;
use crate::hosts::HostOrder;
use crate::ids::{NodeId, Range};
use crate::load::{Load, LoadMessage, Report};
use crate::log::Proxy;
use crate::partitions::Sequel;
use crate::peer::detour::DetourMessage;
use crate::peer::handoff::ToTarget;
use crate::peer::liveness::LivenessMessage;
use crate::peer::log::ProxyMessage;
use crate::peer::partition::{Instruction, Question};
use crate::peer::search::SearchMessage;
use crate::peer::store::{GarbageMessage, GarbageQuestion};
use crate::peer::{Announcement, PeerMessage, Traffic};
use crate::time::Instant;

/// The nodes that are slow to take deliveries, as the hosts were last told.
#[derive(Default)]
pub(super) struct SlowWays {
    pub(super) links: Vec<NodeId>,
    detours: Vec<NodeId>,
}

impl Node {
    /// Handles a message from the link to `peer`, which may be a third node between two others.
    pub(super) fn receive(&mut self, peer: NodeId, message: PeerMessage) {
        let Some((from, via, traffic)) = detours::receive(&mut self.cx, peer, message) else {
            return;
        };
        self.repeat_what_may_be_lost();
        let Traffic::Detour(message) = traffic else { return self.handle_traffic(from, traffic) };
        if let (&DetourMessage::Answer { works }, Some(_)) = (&message, via) {
            self.liveness.hear_indirectly(&mut self.cx, from, works);
        }
        detours::handle(&mut self.cx, (from, via), &message, self.liveness.works());
        self.repeat_what_may_be_lost();
    }

    /// Has each part send again to the peers with a new link or a new way.
    pub(super) fn repeat_what_may_be_lost(&mut self) {
        let cx = &mut self.cx;
        while let Some(node) = cx.paths.resets.pop_first() {
            cx.paths.windows.entry(node).and_modify(Window::reset);
            if !cx.view.is_dead(node) {
                cx.routes.link_reset(node);
                self.relays.link_up(cx, node);
                self.directory_updates.link_reset(node);
                self.directory_updates.share(cx, self.chain.replica_nodes().map(|it| it.id));
                self.log.link_reset(cx, node);
                self.searches.link_reset(cx, node);
            }
        }
    }

    /// Tells the hosts if a detour's window has shut or opened.
    pub(super) fn follow_slow_detours(&mut self) {
        let slow = Vec::from_iter(self.cx.paths.slow_detours(self.cx.now.instant));
        if slow != self.slow.detours {
            self.slow.detours = slow;
            self.tell_of_slow_ways();
        }
    }

    pub(super) fn tell_of_slow_ways(&mut self) {
        let SlowWays { links, detours } = &self.slow;
        self.hosts.order(&mut self.cx, HostOrder::SlowLinks([&links[..], detours].concat()));
    }

    /// Handles what the node sent to itself, and resends along the routes that have changed.
    pub(super) fn deliver_locally(&mut self) {
        loop {
            if let Some(traffic) = self.cx.poll_loopback() {
                self.handle_traffic(self.cx.me.id, traffic);
            } else if let Some((range, change)) = self.cx.routes.poll_changed() {
                self.reroute(range, change);
            } else {
                return;
            }
            self.cx.wake_now();
        }
    }

    fn reroute(&mut self, range: Range, change: Change) {
        self.cx.waits.forget(range);
        self.partitions.reroute(&self.cx, range, change);
        let routes = self.cx.routes.within(range).collect();
        self.hosts.order(&mut self.cx, HostOrder::Reroute(range, routes));
    }

    pub(super) fn handle_traffic(&mut self, from: NodeId, traffic: Traffic) {
        let Self { cx, log, hosts, .. } = self;
        let news = u64::from(matches!(traffic, Traffic::ToGateway(_)));
        cx.meter.mail += news;
        cx.commit_interval.news += news;
        match traffic {
            Traffic::ToActor(envelope) => hosts.receive(cx, envelope),
            Traffic::ToGateway(dispatch) => self.partitions.dispatch(cx, dispatch),
            Traffic::Probe(message) => {
                self.partitions.handle_probe(cx, from, message, self.doors.moves_sockets());
            }
            Traffic::Redirect(route, fingerprint) => {
                cx.routes.learn(route);
                let count = fingerprint.map_or(0, |it| cx.routes.count_redirect(it));
                cx.counters.redirects += count.min(1);
                cx.counters.max_redirects_per_move = cx.counters.max_redirects_per_move.max(count);
            }
            Traffic::Announcement(Announcement::Of(round, routes)) => {
                cx.send(from, Traffic::Announcement(Announcement::Coming(round)));
                routes.into_iter().for_each(|route| cx.routes.learn(route));
                while let Some((range, change)) = self.cx.routes.poll_changed() {
                    self.reroute(range, change);
                }
                let heard = Traffic::Announcement(Announcement::Heard(round));
                self.partitions.ask(Question::Attached(from), Sequel::Send(from, heard));
            }
            Traffic::Announcement(Announcement::Digest(round, channels)) => {
                hosts.take_digest(cx, (from, round), channels)
            }
            Traffic::Announcement(Announcement::Digested(round, others)) => {
                self.partitions.take_digested(round, others)
            }
            Traffic::Announcement(Announcement::Coming(round)) => {
                hosts.order(cx, HostOrder::Answered { from, round, is_final: false })
            }
            Traffic::Announcement(Announcement::Heard(round)) => {
                hosts.order(cx, HostOrder::Answered { from, round, is_final: true })
            }
            Traffic::Announcement(Announcement::Echo(round)) => {
                let echoed = Traffic::Announcement(Announcement::Echoed(round));
                self.partitions.ask(Question::Reached, Sequel::Send(from, echoed))
            }
            Traffic::Announcement(Announcement::Echoed(round)) => match round.mark() {
                Some(mark) => {
                    cx.paths.windows.get_mut(&from).into_iter().for_each(|it| it.confirm(mark))
                }
                None => hosts.order(cx, HostOrder::Echoed(from, round)),
            },
            Traffic::Announcement(Announcement::HasRoom(_, sessions)) => {
                self.partitions.tell_all(Instruction::CallBack(sessions))
            }
            Traffic::Announcement(Announcement::Waiting(shards)) => {
                for (actor, used) in shards {
                    let Some(route) = cx.routes.get(actor) else { continue };
                    // This node may have yet to hear that its claim has won.
                    if route.owner == cx.me.id || route.generation < used {
                        hosts.order(cx, HostOrder::Caller(from));
                    }
                    if route.generation > used {
                        cx.send(from, Traffic::Redirect(route, None));
                    }
                }
            }
            Traffic::WhereIs(actor) => {
                cx.routes
                    .get(actor)
                    .into_iter()
                    .for_each(|it| cx.send(from, Traffic::Redirect(it, None)));
            }
            Traffic::ToReplica(message) => self.replica.handle(cx, from, message),
            Traffic::ToWriter(segment, message, room) => {
                log.note_room(from, room);
                self.chain.hear_replica(cx, from);
                self.chain.drive_backfill(cx, Some(segment), |it| it.handle(from, message.clone()));
                log.handle(cx, from, segment, message);
                hosts.follow_log(cx, log);
            }
            Traffic::Committed(writer, batch) => self.replica.witness(cx, writer, batch),
            Traffic::Renewed(segment, until) => log.take_renewal(segment, Instant(until)),
            Traffic::Stopping => self.chain.note_stopping(from),
            Traffic::Stranded => self.chain.note_stranded(cx, from),
            Traffic::Sealed(writer, response) => {
                self.recovery.take_seal_response(cx, from, writer, response)
            }
            Traffic::Page(page) if page.segment.writer == cx.me.id => {
                self.backup.take_page(from, &page);
                self.chain.take_page(from, page)
            }
            Traffic::Page(page) => self.recovery.take_page(from, page),
            Traffic::Garbage(message) => self.handle_garbage(message),
            Traffic::ToSource(id, message) => {
                self.recovery.handle_at_source(cx, id, &message);
                hosts.order(cx, HostOrder::ToSource(from, id, message));
            }
            Traffic::ToTarget(id, message) => {
                let ready = self.membership.is_joined() && log.is_open() && self.chain.stays_open();
                let is_offer = matches!(message, ToTarget::Offer(_));
                hosts.handle_at_target(cx, (log, ready), (from, id), message);
                if is_offer {
                    self.report_load(from);
                }
            }
            Traffic::Door(ownership, message) => {
                self.doors.hear(cx, &mut self.partitions, from, ownership, message)
            }
            Traffic::Front(message) => self.front.hear(cx, from, message),
            Traffic::Detour(_) => unreachable!("it comes only from peers"),
            Traffic::Relay(message) => self.relays.handle(cx, from, message),
            Traffic::Borrow(message) => self.borrowing.handle(cx, from, message),
            Traffic::Search(gate, SearchMessage::Ask(ask)) => {
                hosts.order(cx, HostOrder::Find(from, gate, ask))
            }
            Traffic::Search(_, SearchMessage::Answer(answer)) => {
                self.searches.take_answer(cx, from, *answer)
            }
            Traffic::Proof(message) => self.proof.handle(cx, from, message),
            Traffic::Liveness(message) => {
                if let LivenessMessage::Pong(_, gossip) = &message {
                    self.proof.hear_of(gossip.last_object, self.liveness.last_object(from));
                    self.replan |= self.chain.link_up(from);
                    if gossip.position.era == cx.view.position.era {
                        self.relays.note_reached(cx, gossip.position.count);
                    }
                }
                self.liveness.handle(cx, from, message)
            }
            Traffic::Load(LoadMessage::Invite(count)) => {
                self.partitions.accept_invitation(cx, from, count)
            }
            Traffic::Load(LoadMessage::Behind) => {
                self.partitions.tell_all(Instruction::Congested(from))
            }
            Traffic::Load(LoadMessage::Ask) => self.report_load(from),
            Traffic::Load(LoadMessage::Report(report)) => {
                cx.peers.note_report(from, report, cx.now.instant)
            }
            Traffic::Proxy(ProxyMessage::Offer { choice, unwanted }) => {
                self.chain.take_offer(cx, log, from, choice, &unwanted)
            }
            Traffic::Proxy(ProxyMessage::Avoid(nodes)) => self.proxy.avoid(from, nodes),
            Traffic::Proxy(ProxyMessage::Run(id, txn)) => self.proxy.run(cx, from, id, txn),
            Traffic::Proxy(ProxyMessage::IsBack(record)) => Proxy::tell_if_back(cx, from, record),
            Traffic::Proxy(ProxyMessage::Back { record, is_interrupted }) => {
                hosts.order(cx, HostOrder::TakeBack { record, is_interrupted })
            }
            Traffic::Proxy(ProxyMessage::Outcome(id, outcome)) => {
                self.handle_directory(DirectoryEvent::Outcome(id, outcome));
            }
        }
    }

    fn handle_garbage(&mut self, message: GarbageMessage) {
        let (me, Self { cx, log, hosts, collector, .. }) = (self.cx.me.id, self);
        match message {
            GarbageMessage::Answer { way, member, answer } if way.is_empty() => {
                collector.handle(member, answer)
            }
            GarbageMessage::Answer { way, member, answer } => {
                delegates::answer(cx, way, member, answer)
            }
            GarbageMessage::Ask { way, onward, question } => {
                delegates::ask(cx, &[&way[..], &[me]].concat(), &onward, &question);
                if let (GarbageQuestion::Collect(_), Some(first)) = (&question, way.first()) {
                    collector.note_round(cx, *first);
                }
                hosts.answer_collector(cx, log, way, question);
            }
        }
    }

    fn report_load(&mut self, to: NodeId) {
        let (load, capacity) = (self.hosts.load(), Load::capacity(&self.cx.config));
        let (connections, max_connections) =
            (self.partitions.connection_count(), self.cx.config.max_connections);
        let report = Report { load, capacity, connections, max_connections };
        self.cx.send(to, Traffic::Load(LoadMessage::Report(report)));
    }
}
