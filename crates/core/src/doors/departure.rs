//! The source's side of a door's move.
//!
//! Until its first release the move can be undone, and nobody is harmed. From then on connections
//! live at the target, so the move goes on until it is finished or the target is dead.

use std::mem;
use std::time::Duration;

use bytes::Bytes;

use super::address::DoorAddress;
use super::batches::Batches;
use super::confirmation::Confirmation;
use super::move_id;
use crate::api::door::{DoorAction, DoorEvent, Ownership};
use crate::api::operator::{Notice, Phase};
use crate::api::tuning::doors::{
    BATCH_BYTES, DIVERT_TIMEOUT, MAX_RETRIES, PINGS_WHILE_READY, SILENCE_TIMEOUT, SLOW_STEP,
};
use crate::api::tuning::liveness::TICK;
use crate::api::warning::Warning;
use crate::context::Context;
use crate::driver::Action;
use crate::hold_points::HoldPoints;
use crate::ids::{ConnectionId, NodeId};
use crate::load::{Urgency, Work};
use crate::partitions::Partitions;
use crate::peer::Traffic;
use crate::peer::door::{Answer, BatchNumber, DoorMessage, FrozenConnection, Request};
use crate::time::Instant;

#[derive(Debug, Clone, PartialEq, Eq)]
enum Stage {
    /// It waits for the target to say that it is ready, and for its turn among the node's doors.
    Waiting,
    Diverting,
    Resting(Instant),
    Picking,
    Freezing,
    /// The batch is at the target. `restored` can stay set only at the hold point.
    Sent {
        restored: bool,
    },
    /// All connections have moved, and the target is asked to announce the address.
    Announcing,
    /// The target has done so. Packets that still come here are passed on.
    Confirming(Confirmation),
    Finished,
    Failed,
}

/// How a move ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    Finished,
    Undone,
}

#[derive(Debug)]
pub(super) struct Departure {
    ownership: Ownership,
    pub(super) target: NodeId,
    stage: Stage,
    is_parked: bool,
    is_contested: bool,
    since: Instant,
    /// The target's last `Ready` in this wait: when it came, and the room that it named.
    ready: Option<(Instant, usize)>,
    /// How many pings were sent since then. Its age is counted in those and not by the clock, since
    /// on a starved node it is old by the end of the very pass that has read it.
    unanswered: u32,
    diverted: bool,
    /// The batch that is on its way.
    batch: Vec<ConnectionId>,
    /// The size of its message.
    batch_bytes: usize,
    number: BatchNumber,
    released: BatchNumber,
    /// How many batches were taken back since the last release.
    retries: u32,
    /// How many of those the target has refused, as it does once it is full.
    refusals: u32,
    /// The most sockets in the next batch. A refusal may be due to one of them, which must not keep the others here.
    most_sockets: usize,
    /// Whether the last pick found nothing to move.
    idle: bool,
    remind_at: Instant,
    picked_at: Instant,
    batches: Batches,
}

impl Departure {
    pub(super) fn new(
        cx: &Context,
        ownership: Ownership,
        target: NodeId,
        is_contested: bool,
    ) -> Self {
        Self {
            ownership,
            target,
            stage: Stage::Waiting,
            is_parked: false,
            is_contested,
            since: cx.now.instant,
            ready: None,
            unanswered: 0,
            diverted: false,
            batch: Vec::new(),
            batch_bytes: 0,
            number: BatchNumber(0),
            released: BatchNumber(0),
            retries: 0,
            refusals: 0,
            most_sockets: usize::MAX,
            idle: false,
            remind_at: cx.now.instant,
            picked_at: cx.now.instant,
            batches: Batches::default(),
        }
    }

    /// Whether another door should wait, while this one is among so many `busy` ones.
    pub(super) fn keeps_the_pace(&self, cx: &Context, busy: usize) -> bool {
        self.batches.are_enough(cx, busy)
    }

    /// Whether it is moving sockets at full pace.
    pub(super) fn is_busy(&self) -> bool {
        !self.idle && self.stage != Stage::Waiting && self.ending().is_none()
    }

    /// Whether it only waits: for handshakes to finish, or for the network.
    pub(super) fn is_idle(&self) -> bool {
        self.idle && self.has_released()
    }

    /// Whether the target has part of the door, and takes no more of its sockets.
    pub(super) fn is_refused(&self) -> bool {
        self.refusals >= MAX_RETRIES && self.has_released()
    }

    pub(super) fn handed_on(&self) -> Option<(Ownership, NodeId)> {
        matches!(self.stage, Stage::Confirming(_) | Stage::Finished)
            .then_some((self.ownership, self.target))
    }

    pub(super) fn awaited_probe(&self) -> Option<Ownership> {
        matches!(&self.stage, Stage::Confirming(it) if it.is_probing()).then_some(self.ownership)
    }

    pub(super) fn has_released(&self) -> bool {
        self.released != BatchNumber(0)
    }

    pub(super) fn ending(&self) -> Option<Ending> {
        match self.stage {
            Stage::Finished => Some(Ending::Finished),
            Stage::Failed => Some(Ending::Undone),
            _ => None,
        }
    }

    pub(super) fn step(&self) -> &'static str {
        match self.stage {
            Stage::Waiting => "waiting",
            Stage::Announcing => "announcing",
            Stage::Confirming(_) => "confirming",
            Stage::Finished => "settling",
            Stage::Failed => "undoing",
            _ => "sockets",
        }
    }

    /// What holds the move up, if it is slow.
    pub(super) fn obstacle(&self, cx: &Context) -> Option<String> {
        let (door, target) = (self.ownership.door, cx.view.name(self.target));
        let slow = cx.is_past(self.since + SLOW_STEP);
        Some(match self.stage {
            _ if self.retries > MAX_RETRIES => {
                format!("{target} fails to take the sockets of door {door}")
            }
            Stage::Waiting if slow && self.diverted => {
                format!("{target} has part of door {door}, and is silent")
            }
            Stage::Announcing if slow => format!("{target} has not taken the address {door} yet"),
            Stage::Confirming(ref confirmation) if slow => match confirmation.failure() {
                Some(why) if cx.config.front.is_some() => format!(
                    "door {door} has gone to {target}, but {why}; see to that machine and the \
                     firewalls, as docs/fronts.md describes"
                ),
                Some(why) => format!(
                    "door {door} has gone to {target}, but this node can't connect to it there \
                     ({why}); see to the firewalls and the routes, as docs/doors.md describes"
                ),
                None => format!("the network still sends {door} here, not to {target}"),
            },
            _ => return None,
        })
    }

    /// What holds the move up, if players may be affected. It is reported whether or not this node
    /// is being drained.
    pub(super) fn problem(&self, cx: &Context) -> Option<String> {
        let is_unreachable = matches!(&self.stage, Stage::Confirming(it) if it.failure().is_some());
        self.obstacle(cx).filter(|_| is_unreachable)
    }

    fn enter(&mut self, cx: &Context, stage: Stage) {
        (self.stage, self.since) = (stage, cx.now.instant);
    }

    fn act(&self, cx: &mut Context, action: DoorAction) {
        cx.act(Action::Door(self.ownership, action));
    }

    fn send(&self, cx: &mut Context, request: Request) {
        let message = DoorMessage::ToTarget { released: self.released, request };
        cx.send(self.target, Traffic::Door(self.ownership, message));
    }

    fn take_address(&self) -> Request {
        Request::TakeAddress { is_contested: self.is_contested }
    }

    /// Parks a batch that is on its way to the target, if a test wants that.
    pub(super) fn check_hold_point(&mut self, cx: &Context, holds: &mut HoldPoints) {
        self.is_parked = matches!(self.stage, Stage::Sent { .. })
            && !self.batch.is_empty()
            && holds.parks(cx, move_id(self.ownership), Phase::Sockets, (cx.me.id, self.target));
    }

    /// `may_start` is false while other doors of this node keep the pace.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        may_start: bool,
    ) {
        if cx.is_past(self.remind_at) && self.ending().is_none() {
            (self.remind_at, self.unanswered) = (cx.after(TICK), self.unanswered + 1);
            let has_yielded = matches!(self.stage, Stage::Announcing | Stage::Confirming(_));
            self.send(cx, if has_yielded { self.take_address() } else { Request::Ping });
        }
        match self.stage {
            Stage::Waiting => self.wait(cx, partitions, may_start),
            Stage::Diverting if cx.is_past(self.since + DIVERT_TIMEOUT) => {
                self.fail(cx, partitions, "its packets could not be diverted in time");
            }
            Stage::Resting(until) if !cx.is_past(until) => cx.wake_at(until),
            Stage::Resting(_) if cx.may_do(Work::Clients, Urgency::Awaited) => {
                self.enter(cx, Stage::Picking);
                self.act(cx, DoorAction::Pick(self.batches.next_size(cx).min(self.most_sockets)));
            }
            Stage::Sent { restored } if !self.is_parked => {
                self.watch_batch(cx, partitions, restored)
            }
            // No node speaks for frozen connections, so they thaw before their actors miss them.
            Stage::Sent { .. } if cx.is_past(self.since + cx.config.session_timeout / 8) => {
                self.start_over(cx);
            }
            Stage::Confirming(_) => self.confirm(cx, partitions),
            _ => {}
        }
    }

    fn confirm(&mut self, cx: &mut Context, partitions: &mut Partitions) {
        let Stage::Confirming(confirmation) = &mut self.stage else { return };
        if confirmation.start_probe(cx.now.instant) {
            if cx.config.front.is_none() {
                self.act(cx, DoorAction::Probe);
            }
        } else if confirmation.is_complete() {
            let door = self.ownership.door;
            cx.notice(Notice::Info(format!("door {door} has left, with {}", self.batches)));
            partitions.end_move(door, Some(self.target));
            self.enter(cx, Stage::Finished);
            self.act(cx, DoorAction::Close);
        }
    }

    fn wait(&mut self, cx: &mut Context, partitions: &mut Partitions, may_start: bool) {
        let heard = self.ready.map(|(at, _)| at);
        let silence = cx.pressure.stretch(SILENCE_TIMEOUT, Duration::ZERO);
        let is_fresh = heard.is_some() && self.unanswered <= PINGS_WHILE_READY;
        if is_fresh && self.diverted {
            self.rest(cx, Duration::ZERO);
        } else if is_fresh && may_start {
            self.enter(cx, Stage::Diverting);
            self.act(cx, DoorAction::Divert);
        } else if !self.has_released() && cx.is_past(heard.unwrap_or(self.since) + silence) {
            self.fail(cx, partitions, "the target doesn't answer");
        }
    }

    fn rest(&mut self, cx: &mut Context, span: Duration) {
        self.enter(cx, Stage::Resting(cx.after(span)));
        cx.wake_at(cx.after(span));
    }

    fn watch_batch(&mut self, cx: &mut Context, partitions: &mut Partitions, restored: bool) {
        let deadline = self.since + self.batches.timeout(cx, self.batch_bytes, self.retries);
        if cx.is_past(deadline) {
            self.retry(cx, partitions, "the target didn't restore them in time");
        } else if restored {
            self.release(cx, partitions);
        } else {
            cx.wake_at(deadline);
        }
    }

    fn release(&mut self, cx: &mut Context, partitions: &mut Partitions) {
        self.batch.iter().for_each(|id| partitions.release(*id, self.ownership.door));
        let sockets = mem::take(&mut self.batch).len();
        cx.counters.sockets_moved += sockets as u64;
        self.batches.add(sockets, self.picked_at, cx.now.instant);
        (self.released, self.retries, self.refusals) = (self.number, 0, 0);
        self.most_sockets = usize::MAX;
        self.send(cx, Request::Inject(Vec::new()));
        self.act(cx, DoorAction::Release);
        self.rest(cx, cx.config.tuning.doors.least_rest);
    }

    fn retry(&mut self, cx: &mut Context, partitions: &mut Partitions, reason: &str) {
        self.retries += 1;
        if !self.has_released() && self.retries >= MAX_RETRIES {
            return self.fail(cx, partitions, reason);
        }
        cx.notice(Notice::Info(format!(
            "took back sockets of door {}: {reason}",
            self.ownership.door
        )));
        self.start_over(cx);
    }

    /// Gives the batch back, and freezes no other until the target has been heard again.
    fn start_over(&mut self, cx: &mut Context) {
        self.give_back(cx);
        self.ready = None;
        self.enter(cx, Stage::Waiting);
    }

    pub(super) fn give_back(&mut self, cx: &mut Context) {
        if matches!(self.stage, Stage::Picking | Stage::Freezing | Stage::Sent { .. }) {
            self.act(cx, DoorAction::Thaw);
        }
        self.batch.clear();
    }

    /// The caller knows that nothing was released, or that the target is dead.
    pub(super) fn fail(&mut self, cx: &mut Context, partitions: &mut Partitions, reason: &str) {
        let (door, target) = (self.ownership.door, cx.view.name(self.target));
        cx.warn(Warning::DoorMoveUndone { door, target, why: reason.into() });
        self.give_back(cx);
        partitions.end_move(self.ownership.door, None);
        self.enter(cx, Stage::Failed);
        // The sockets go back at once, so that players don't wait for the directory.
        self.act(cx, DoorAction::Open);
    }

    pub(super) fn hear(&mut self, cx: &mut Context, partitions: &mut Partitions, answer: Answer) {
        match (answer, &self.stage) {
            (Answer::Ready { room }, Stage::Waiting) => {
                (self.ready, self.unanswered) = (Some((cx.now.instant, room)), 0);
            }
            (Answer::Restored(number), Stage::Sent { .. }) if number == self.number => {
                self.stage = Stage::Sent { restored: true };
                // However late this answer is, releasing the batch now ends the players' wait
                // soonest.
                if !self.is_parked {
                    self.release(cx, partitions);
                }
            }
            (Answer::NotRestored(number, reason), Stage::Sent { .. }) if number == self.number => {
                self.refusals += 1;
                // Before its first release a move has few tries.
                self.most_sockets =
                    if self.has_released() { self.batch.len() / 2 } else { 0 }.max(1);
                self.retry(cx, partitions, &reason);
            }
            (Answer::Trace(_), Stage::Finished) => self.send(cx, Request::Traced(None)),
            (Answer::Trace(tracer), _) => self.act(cx, DoorAction::Trace(tracer)),
            (Answer::Announced, Stage::Announcing) => {
                self.enter(cx, Stage::Confirming(Confirmation::new(cx.now.instant)));
            }
            _ => {}
        }
    }

    pub(super) fn handle(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        address: &mut DoorAddress,
        event: DoorEvent,
    ) {
        match (event, &mut self.stage) {
            (DoorEvent::Diverted { players, .. }, Stage::Diverting) => {
                // Connections that have not logged in don't count, or they could make a door too
                // large for every node.
                if self.ready.is_some_and(|(_, room)| room < players) {
                    return self.fail(cx, partitions, "the target has no room for its connections");
                }
                (self.diverted, self.batches.door_size) = (true, Some(players));
                self.rest(cx, Duration::ZERO);
            }
            (DoorEvent::Failed(reason), Stage::Diverting) => self.fail(cx, partitions, &reason),
            (DoorEvent::Picked { connections, left }, Stage::Picking) => {
                self.picked(cx, partitions, address, connections, left);
            }
            (DoorEvent::Frozen(images), Stage::Freezing) => self.frozen(cx, partitions, images),
            (DoorEvent::Probed(result), Stage::Confirming(confirmation)) => {
                // No connection reaches a target that this node is cut from. That the probe didn't
                // come back here is then all that can be known.
                let is_cut =
                    cx.config.front.is_none() && cx.paths.has_detour(self.target, cx.now.instant);
                confirmation.probed(if is_cut { Ok(()) } else { result }, cx.now.instant);
            }
            (DoorEvent::Packets(packets), stage) if *stage != Stage::Failed => {
                if let Stage::Confirming(confirmation) = stage {
                    confirmation.packets_came(cx.now.instant);
                }
                self.send(cx, Request::Inject(packets));
            }
            (DoorEvent::Traced(tracer), _) => self.send(cx, Request::Traced(Some(tracer))),
            _ => {}
        }
    }

    fn picked(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        address: &mut DoorAddress,
        connections: Vec<ConnectionId>,
        left: usize,
    ) {
        (self.idle, self.picked_at) = (connections.is_empty(), cx.now.instant);
        // Even an empty batch goes if it is the first: its release sends new connections on.
        if !self.is_idle() {
            self.export(cx, partitions, connections);
            cx.pace.spend(Work::Clients, self.batch.len() as f64);
            self.enter(cx, Stage::Freezing);
            self.act(cx, DoorAction::Freeze(self.batch.len()));
        } else if left > 0 {
            self.rest(cx, cx.config.tuning.doors.empty_pick_interval);
        } else {
            address.give_up();
            self.act(cx, DoorAction::Yield);
            self.send(cx, self.take_address());
            self.enter(cx, Stage::Announcing);
        }
    }

    /// Makes the batch of as many of these as fit, and of one at least.
    fn export(&mut self, cx: &mut Context, partitions: &mut Partitions, picked: Vec<ConnectionId>) {
        let (mut bytes, most) = (0, BATCH_BYTES.unbounded_shr(self.retries));
        for id in picked {
            self.batch.extend((bytes <= most).then_some(id));
            bytes += partitions.take_weight(id);
        }
        partitions.export(cx, self.batch.iter().copied());
    }

    fn frozen(
        &mut self,
        cx: &mut Context,
        partitions: &mut Partitions,
        images: Vec<Option<Bytes>>,
    ) {
        let mut frozen = Vec::new();
        for (id, image) in mem::take(&mut self.batch).into_iter().zip(images) {
            if let Some(socket) = image {
                frozen.push(FrozenConnection { socket, session: partitions.take_exported(id) });
                self.batch.push(id);
            }
        }
        let parts = frozen.iter().flat_map(|it| it.session.iter().chain([&it.socket]));
        self.batch_bytes = parts.map(Bytes::len).sum();
        self.number.0 += 1;
        let rest = self.batches.rest_after(frozen.len());
        self.send(cx, Request::Restore(self.number, frozen, rest));
        self.enter(cx, Stage::Sent { restored: false });
    }
}
