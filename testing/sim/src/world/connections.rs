//! Connections between players and nodes, as ordered streams of frames.
//!
//! A connection is a *flow*, which is what its player has, and *sockets*, which are what nodes
//! have. While a door moves, one flow has sockets on two nodes.

use std::collections::{BTreeMap, VecDeque};

use decant_client::session::Link;
use decant_core::api::client::{Check, ClientAction, ClientEvent, Grant, Outflow, Presence};
use decant_core::api::door::DoorId;
use decant_core::driver::Event;
use decant_core::ids::ConnectionId;
use decant_wire::{Channel, ClientFrame, DoorFrame};

use super::{Death, Happening, Host, World};
use crate::agenda::{MILLISECOND, Micros};
use crate::check::{Verdict, ensure, grants::Grants};

/// The URL that players start with. It leads to any door, or any machine that is meant to stay.
pub(crate) const BALANCER: &str = "balancer";

/// How long TCP waits before it sends again.
const RETRANSMIT: Micros = 200 * MILLISECOND;

pub(crate) type FlowId = usize;

/// Frames, and with `None` the end of the stream.
type Stream<Frame> = VecDeque<Option<Frame>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Destination {
    Machine(Host),
    Door(DoorId),
}

pub(super) struct Flow {
    pub(super) player: usize,
    link: Link,
    pub(super) to: Destination,
    pub(super) sockets: Vec<ConnectionId>,
    /// Whether the player still has it.
    used: bool,
    greeted: bool,
    /// That of its subject, once it has said hello.
    lot: u8,
    /// How many messages its player has written.
    messages: u64,
    /// Whether its hello named a session.
    resumes: bool,
    /// Whether the player doesn't read, and whether its node wants to hear when it does again.
    congested: bool,
    /// Whether its node can't tell if its player is there.
    is_in_doubt: bool,
    owes_report: bool,
    /// Whether it then still takes a little, so that it isn't stuck.
    trickles: bool,
    up: Stream<ClientFrame>,
    down: Stream<DoorFrame>,
    /// How many frames nodes have written, which stands for the TLS nonce.
    pub(super) written: u64,
    /// When the last frame set out for the player.
    sent_at: Micros,
    /// The last delivery of each channel. The client library would hide a repeat.
    delivered: BTreeMap<Channel, u64>,
    grants: Grants,
    /// Whether its player was asked to hand over.
    hands_over: bool,
    /// Whether that was for a seat each time, and not for a drain.
    is_sent_to_a_seat: bool,
}

impl Flow {
    fn presence(&self) -> Presence {
        match (self.congested, self.is_in_doubt) {
            (true, _) => Presence::Away,
            (false, true) => Presence::InDoubt,
            (false, false) => Presence::Present,
        }
    }

    fn check(&self) -> Check {
        let outflow = match (self.congested, self.trickles) {
            (false, _) => Outflow::Clear,
            (true, true) => Outflow::Flowing,
            (true, false) => Outflow::Stuck,
        };
        Check { outflow, ..Check::default() }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Live,
    /// Picked for a batch: it is written to, and not read.
    Held,
    /// Frozen or restored, as it was after this many frames.
    Silent(u64),
    Gone,
}

pub(super) struct Socket {
    pub(super) flow: FlowId,
    pub(super) host: Host,
    pub(super) stage: Stage,
    paused: bool,
    /// Whether its node wants to know of silence. A player that doesn't read answers no ping.
    watched: bool,
    /// The silence after which it gets a heartbeat, if it gets any.
    heartbeats: Option<Micros>,
}

impl Socket {
    fn new(flow: FlowId, host: Host, stage: Stage) -> Self {
        Self { flow, host, stage, paused: false, watched: false, heartbeats: None }
    }
}

fn id_of(index: usize, partition: usize) -> ConnectionId {
    ConnectionId((index as u64) << u32::BITS | (partition as u64) << ConnectionId::PLACE_BITS)
}

fn index_of(id: ConnectionId) -> usize {
    (id.0 >> u32::BITS) as usize
}

impl World {
    /// The channels that wait for this one to give credit back.
    pub(crate) fn waiting_for_credit_of(&self, flow: FlowId, channel: Channel) -> Vec<Channel> {
        self.flows[flow].grants.waiting_behind(channel)
    }

    /// Whether a node has paused its reading of this connection.
    pub(crate) fn is_unread(&self, flow: FlowId) -> bool {
        self.sockets_of(flow).any(|(_, socket)| socket.paused)
    }

    pub(super) fn socket(&mut self, id: ConnectionId) -> &mut Socket {
        &mut self.sockets[index_of(id)]
    }

    pub(super) fn add_socket(&mut self, flow: FlowId, host: Host, stage: Stage) -> ConnectionId {
        let id = id_of(self.sockets.len(), self.partition_for(host, self.flows[flow].lot));
        self.sockets.push(Socket::new(flow, host, stage));
        self.flows[flow].sockets.push(id);
        id
    }

    /// The flow's sockets that still exist.
    pub(super) fn sockets_of(&self, flow: FlowId) -> impl Iterator<Item = (ConnectionId, &Socket)> {
        let all = self.flows[flow].sockets.iter().map(|&id| (id, &self.sockets[index_of(id)]));
        all.filter(|(_, socket)| socket.stage != Stage::Gone)
    }

    pub(super) fn live_socket(&self, flow: FlowId) -> Option<(ConnectionId, Host)> {
        let live = self.sockets_of(flow).find(|(_, socket)| socket.stage == Stage::Live);
        live.map(|(id, socket)| (id, socket.host))
    }

    /// The balancer draws any machine, even one that is off. But its health checks have noticed that by the time a
    /// player's library has given up four dials in a row, which takes 45 s.
    fn balance(&mut self, player: usize) -> Host {
        let drawn = self.rng.choice(self.staying()).expect("some always stay");
        let dials = self.flows.iter().rev().filter(|it| it.player == player);
        let given_up = dials.take_while(|it| it.sockets.is_empty());
        if self.node_on(drawn).is_some() || given_up.take(4).count() < 4 {
            return drawn;
        }
        let mut healthy = self.staying();
        healthy.retain(|it| self.node_on(*it).is_some());
        self.rng.choice(healthy).unwrap_or(drawn)
    }

    pub(crate) fn connect(&mut self, player: usize, link: Link, url: &str) -> FlowId {
        let pool = &self.plan.config.doors;
        let to = match url {
            BALANCER if pool.doors.is_empty() => Destination::Machine(self.balance(player)),
            BALANCER => Destination::Door(pool.doors[self.rng.usize(..pool.doors.len())]),
            _ => match pool
                .doors
                .iter()
                .chain([&crate::plan::SPARE_DOOR])
                .find(|door| pool.url(**door) == url)
            {
                Some(door) => Destination::Door(*door),
                None => Destination::Machine(url[1..].parse().expect("a node's URL is its name")),
            },
        };
        self.flows.push(Flow {
            player,
            link,
            to,
            sockets: Vec::new(),
            used: true,
            greeted: false,
            lot: 0,
            messages: 0,
            resumes: false,
            congested: false,
            is_in_doubt: false,
            trickles: false,
            owes_report: false,
            up: Stream::new(),
            down: Stream::new(),
            written: 0,
            sent_at: 0,
            delivered: BTreeMap::new(),
            grants: Grants::default(),
            hands_over: false,
            is_sent_to_a_seat: false,
        });
        let delay = 3 * self.delay();
        self.agenda.after(delay, Happening::Upstream(self.flows.len() - 1));
        self.flows.len() - 1
    }

    /// The player writes a frame, which must be within its grants.
    pub(crate) fn write_frame(&mut self, id: FlowId, frame: ClientFrame) -> Verdict {
        self.flows[id].grants.client_writes(&frame)?;
        self.write(id, Some(frame));
        Ok(())
    }

    /// The player writes a frame, or closes.
    pub(crate) fn write(&mut self, id: FlowId, frame: Option<ClientFrame>) {
        let (delay, flow) = (self.delay(), &mut self.flows[id]);
        flow.used &= frame.is_some();
        flow.messages += u64::from(matches!(frame, Some(ClientFrame::Send { .. })));
        flow.up.push_back(frame);
        if flow.up.len() == 1 {
            self.agenda.after(delay, Happening::Upstream(id));
        }
    }

    /// The machine that has taken a connection last.
    #[cfg(test)]
    pub(crate) fn last_dialled(&self) -> Option<Host> {
        self.sockets.last().map(|socket| socket.host)
    }

    #[cfg(test)]
    pub(crate) fn host_of_flow(&self, flow: FlowId) -> Option<Host> {
        self.live_socket(flow).map(|(_, host)| host)
    }

    #[cfg(test)]
    pub(crate) fn dials(&self) -> usize {
        self.flows.len()
    }

    #[cfg(test)]
    pub(crate) fn messages_written(&self, id: FlowId) -> u64 {
        self.flows[id].messages
    }

    /// The player vanishes, and the node isn't told.
    pub(crate) fn abandon(&mut self, id: FlowId) {
        self.flows[id].used = false;
    }

    /// Whether the player has something to send: its first packet, or frames.
    fn has_packets(&self, id: FlowId) -> bool {
        let flow = &self.flows[id];
        let wanted = flow.used || self.sockets_of(id).next().is_some();
        wanted && (flow.sockets.is_empty() || !flow.up.is_empty())
    }

    /// The player's packets set out, and will again unless they arrive.
    pub(super) fn upstream(&mut self, id: FlowId) -> Verdict {
        if !self.has_packets(id) {
            return Ok(());
        }
        match self.flows[id].to {
            Destination::Machine(host) if self.node_on(host).is_some() => self.take_in(host, id)?,
            Destination::Machine(_) => {}
            Destination::Door(door) => self.knock(door, id)?,
        }
        if self.has_packets(id) {
            self.agenda.after(RETRANSMIT, Happening::Upstream(id));
        }
        Ok(())
    }

    /// The flow's packets reach the kernel of a machine that listens for them.
    pub(super) fn take_in(&mut self, host: Host, id: FlowId) -> Verdict {
        let Flow { player, link, used, .. } = self.flows[id];
        let here = self.sockets_of(id).find(|(_, socket)| socket.host == host);
        let is_refused = matches!(self.flows[id].to, Destination::Machine(_))
            && self.node_on(host).is_some_and(|node| self.refusing.contains(&node));
        match here.map(|(socket, it)| (socket, it.stage)) {
            Some((socket, Stage::Live)) => self.read(socket),
            Some(_) => {}
            None if used && self.flows[id].sockets.is_empty() && !is_refused => {
                self.add_socket(id, host, Stage::Live);
                return self.player_connected(player, link);
            }
            None => {
                self.flows[id].up.clear();
                self.send_down(id, None);
            }
        }
        Ok(())
    }

    fn read(&mut self, mut id: ConnectionId) {
        let Socket { flow, host, paused, .. } = *self.socket(id);
        // A driver that doesn't read still notices that the socket is closed.
        if paused && self.flows[flow].up.back() != Some(&None) {
            if self.flows[flow].resumes && !self.flows[flow].congested {
                self.send_down(flow, Some(DoorFrame::Behind { seconds: 2 }));
            }
            return;
        }
        while let Some(frame) = self.flows[flow].up.pop_front() {
            let event = match frame {
                None => return self.lose_socket(id),
                Some(_) if paused => continue,
                Some(ClientFrame::Hello { token, session, epoch, window, clock }) => {
                    (self.flows[flow].greeted, self.flows[flow].resumes) =
                        (true, session.is_some());
                    let mut grant = Grant::unrestricted(token);
                    grant.actors.retain(|_| !self.players.have_narrow_tokens);
                    // It goes on in its subject's partition, under a new id.
                    self.flows[flow].lot = grant.payer().subject.lot();
                    let passed =
                        id_of(index_of(id), self.partition_for(host, self.flows[flow].lot));
                    let sockets = self.flows[flow].sockets.iter_mut();
                    sockets.filter(|it| **it == id).for_each(|it| *it = passed);
                    id = passed;
                    ClientEvent::Opened {
                        clock,
                        grant,
                        has_pass: false,
                        session,
                        epoch,
                        window,
                        speaks_json: false,
                    }
                }
                Some(ping @ ClientFrame::Ping { heartbeat }) if self.plan.sends_heartbeats => {
                    let interval = Micros::from(heartbeat) * MILLISECOND;
                    if self.socket(id).heartbeats.replace(interval).is_none() {
                        self.agenda.after(MILLISECOND, Happening::Heartbeat(id, 0));
                    }
                    ClientEvent::Frame(ping)
                }
                Some(frame) => ClientEvent::Frame(frame),
            };
            self.post(host, Event::Client(id, event));
        }
    }

    /// Sends a heartbeat if the socket has been silent for `silence`. A node that is short of time sends no more.
    pub(super) fn beat(&mut self, id: ConnectionId, silence: Micros) {
        let Socket { flow, host, stage, heartbeats, .. } = *self.socket(id);
        let Flow { used, congested, sent_at, .. } = self.flows[flow];
        let is_late = self.is_paused(host) || self.slowness_of(host).has_no_time;
        let goes_on = stage == Stage::Live && used && !congested && !is_late;
        let Some(interval) = heartbeats.filter(|it| goes_on && *it > 0) else {
            self.socket(id).heartbeats = None;
            return;
        };
        if sent_at + silence <= self.now() {
            self.totals.count("heartbeats", 1);
            self.send_down(flow, Some(DoorFrame::Heartbeat));
        }
        self.agenda.at(self.flows[flow].sent_at + interval, Happening::Heartbeat(id, interval));
    }

    /// Ends a socket, and tells its node.
    pub(super) fn lose_socket(&mut self, id: ConnectionId) {
        let socket = self.socket(id);
        let (flow, host) = (socket.flow, socket.host);
        socket.stage = Stage::Gone;
        if self.flows[flow].greeted {
            self.post(host, Event::Client(id, ClientEvent::Closed));
        }
    }

    /// Lets a silent socket speak.
    pub(super) fn revive(&mut self, id: ConnectionId) -> Verdict {
        let Socket { flow, host, stage, .. } = *self.socket(id);
        if let Stage::Silent(written) = stage {
            let mut others = self.sockets_of(flow).map(|(_, socket)| socket.stage);
            let alone = !others.any(|stage| matches!(stage, Stage::Live | Stage::Held));
            ensure!(alone, OneSender, "{id:?} wakes while another socket of its flow is live");
            ensure!(written == self.flows[flow].written, OneSender, "{id:?} would repeat a nonce");
        } else if stage != Stage::Held {
            return Ok(());
        }
        *self.socket(id) = Socket::new(flow, host, Stage::Live);
        self.post(host, Event::Client(id, ClientEvent::Woken));
        self.agenda.after(0, Happening::Upstream(flow));
        Ok(())
    }

    pub(super) fn serve(&mut self, id: ConnectionId, action: ClientAction) -> Verdict {
        let Socket { flow, stage, .. } = *self.socket(id);
        ensure!(!matches!(stage, Stage::Silent(_)), Contract, "{id:?} is silent: {action:?}");
        match action {
            _ if stage == Stage::Gone => {}
            ClientAction::Send(frame) => {
                if let DoorFrame::Deliver { channel, seq, .. } = frame {
                    let last = self.flows[flow].delivered.insert(channel, seq);
                    let next = last.is_none_or(|last| last + 1 == seq);
                    ensure!(next, OnceInOrder, "{id:?} got delivery {seq} after {last:?}");
                }
                if let DoorFrame::Skip { channel, seq } = frame {
                    let last = self.flows[flow].delivered.insert(channel, seq);
                    ensure!(last < Some(seq), OnceInOrder, "{id:?} skips to {seq} after {last:?}");
                }
                if let DoorFrame::Handover { doors, .. } = &frame {
                    self.note_handover(id, doors);
                }
                self.count_against_grants(flow, &frame)?;
                self.flows[flow].written += 1;
                self.send_down(flow, Some(frame));
            }
            ClientAction::ReportWritten => {
                self.flows[flow].owes_report = true;
                self.report_written(id);
            }
            ClientAction::CheckOutflow => {
                let checked = ClientEvent::Checked(self.flows[flow].check());
                let host = self.socket(id).host;
                self.post(host, Event::Client(id, checked));
            }
            ClientAction::PauseReading => {
                ensure!(!self.flows[flow].resumes, Grants, "the library at {id:?} is left unread");
                self.socket(id).paused = true;
            }
            ClientAction::ResumeReading => {
                self.socket(id).paused = false;
                self.agenda.after(0, Happening::Upstream(flow));
            }
            ClientAction::Meter(_) | ClientAction::Unmeter | ClientAction::ChangePayer(_) => {}
            ClientAction::SetAside(_) => {}
            ClientAction::Watch(known) => {
                self.socket(id).watched = true;
                if known != self.flows[flow].presence() {
                    self.report_presence(id);
                }
            }
            ClientAction::Unwatch => self.socket(id).watched = false,
            ClientAction::Close | ClientAction::Cut => {
                if matches!(action, ClientAction::Cut) {
                    self.players.note_cut(self.flows[flow].player);
                }
                self.socket(id).stage = Stage::Gone;
                self.send_down(flow, None);
            }
        }
        Ok(())
    }

    /// A seat is one URL, and a node that sends all its clients away takes no new ones.
    fn note_handover(&mut self, id: ConnectionId, urls: &[String]) {
        let Socket { flow, host, .. } = *self.socket(id);
        let is_refusing = self.node_on(host).is_some_and(|node| self.refusing.contains(&node));
        let is_seat =
            urls.len() == 1 && !is_refusing && self.may_have_a_seat(self.flows[flow].player);
        let flow = &mut self.flows[flow];
        flow.is_sent_to_a_seat = is_seat && (flow.is_sent_to_a_seat || !flow.hands_over);
        flow.hands_over = true;
    }

    pub(crate) fn is_sent_to_a_seat(&self, id: FlowId) -> bool {
        self.flows[id].is_sent_to_a_seat
    }

    fn count_against_grants(&mut self, id: FlowId, frame: &DoorFrame) -> Verdict {
        let (flow, later) = self.flows[id..].split_first_mut().expect("it exists");
        if flow.hands_over {
            let successors = later.iter_mut().filter(|it| it.player == flow.player);
            successors.for_each(|it| it.grants.note_acknowledgement(frame));
        }
        flow.grants.door_writes(frame)
    }

    pub(super) fn send_down(&mut self, id: FlowId, frame: Option<DoorFrame>) {
        let (delay, now, flow) = (self.delay(), self.now(), &mut self.flows[id]);
        flow.sent_at = now;
        flow.down.push_back(frame);
        if flow.down.len() == 1 {
            self.agenda.after(delay, Happening::Downstream(id));
        }
    }

    pub(super) fn downstream(&mut self, id: FlowId) -> Verdict {
        while let Flow { player, link, used: true, congested: false, .. } = self.flows[id] {
            match self.flows[id].down.pop_front() {
                Some(Some(frame)) => self.player_hears(player, link, frame)?,
                Some(None) => return self.player_lost(player, link),
                None => break,
            }
        }
        Ok(())
    }

    /// The player stops reading, or reads again.
    pub(crate) fn congest(&mut self, id: FlowId, congested: bool) {
        self.excuse_absence(self.flows[id].player);
        let before = self.flows[id].presence();
        (self.flows[id].congested, self.flows[id].is_in_doubt) = (congested, false);
        let changed = self.flows[id].presence() != before;
        if let Some((socket, _)) = self.live_socket(id).filter(|_| changed) {
            self.report_written(socket);
            self.report_presence(socket);
        }
        self.agenda.after(0, Happening::Downstream(id));
    }

    /// The player reads on, and says nothing. That excuses no absence.
    pub(crate) fn doubt(&mut self, id: FlowId, is_in_doubt: bool) {
        self.flows[id].is_in_doubt = is_in_doubt;
        self.live_socket(id).into_iter().for_each(|(socket, _)| self.report_presence(socket));
    }

    #[cfg(test)]
    pub(crate) fn let_trickle(&mut self, id: FlowId) {
        self.flows[id].trickles = true;
    }

    fn report_written(&mut self, id: ConnectionId) {
        let Socket { flow, host, .. } = *self.socket(id);
        if !self.flows[flow].congested && std::mem::take(&mut self.flows[flow].owes_report) {
            self.post(host, Event::Client(id, ClientEvent::Written));
        }
    }

    fn report_presence(&mut self, id: ConnectionId) {
        if let Socket { flow, host, watched: true, .. } = *self.socket(id) {
            let event = match self.flows[flow].presence() {
                Presence::Present => ClientEvent::Heard,
                Presence::InDoubt => ClientEvent::InDoubt,
                Presence::Away => ClientEvent::Silent,
            };
            self.post(host, Event::Client(id, event));
        }
    }

    /// The nodes' keep-alives find the connections whose players are gone.
    pub(crate) fn reap_connections(&mut self) {
        for id in 0..self.flows.len() {
            if let Some((socket, _)) = self.live_socket(id).filter(|_| !self.flows[id].used) {
                self.lose_socket(socket);
            }
        }
    }

    pub(super) fn drop_connections(&mut self, host: Host, death: Death) {
        for id in (0..self.sockets.len()).map(|index| id_of(index, 0)) {
            let socket = self.socket(id);
            if socket.host != host {
                continue;
            }
            let flow = socket.flow;
            match (std::mem::replace(&mut socket.stage, Stage::Gone), death) {
                (Stage::Live, Death::Killed) => self.send_down(flow, None),
                (Stage::Live, Death::PowerLoss) => self.flows[flow].down.clear(),
                _ => {}
            }
        }
    }

    /// Whether a player's connection leads nowhere, which a plain client can't tell by itself.
    pub(crate) fn is_dead(&self, id: FlowId) -> bool {
        let flow = &self.flows[id];
        let dialling = flow.sockets.is_empty() && matches!(flow.to, Destination::Door(_));
        !dialling && self.sockets_of(id).next().is_none() && flow.down.is_empty()
    }
}
