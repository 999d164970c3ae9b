//! One client's sockets, joined to its session. Breaks are counted here, and frames are checked as
//! they come off the wire, before the session can drop a repeat.

use std::{net::Ipv4Addr, sync::Arc, time::Instant};

use decant_client::session::{Cause, Event, Link, Session};
use decant_wire::{DoorFrame, binary};
use mio::{Registry, Token, net::TcpStream};
use rustls::ClientConfig;

use super::{
    Support,
    player::Player,
    shared::Shared,
    socket::{Arrival, Socket},
};
use crate::{
    check::{Break, Check, FELL_SILENT, Frames},
    clock::{self, Time},
    cluster,
};

/// The low bits of a socket's token are its link, and the rest its client.
const LINK_BITS: u32 = 32;

/// What all sockets of a generator use.
pub(super) struct Io {
    pub(super) registry: Registry,
    pub(super) source: Option<Ipv4Addr>,
    pub(super) tls: Option<Arc<ClientConfig>>,
    pub(super) buffer: Vec<u8>,
    /// The messages of the frame that is being sent.
    pub(super) messages: Vec<Vec<u8>>,
    /// The sockets of clients that vanished in silence. Closing one would break that.
    pub(super) silenced: Vec<TcpStream>,
}

pub(super) struct Client {
    index: usize,
    pub(super) session: Session,
    pub(super) player: Player,
    connections: Vec<Connection>,
    is_stalled: bool,
    /// How many `drop` events hold it offline.
    drops: u32,
    pub(super) has_failed: bool,
}

struct Connection {
    link: Link,
    door: Arc<str>,
    socket: Socket,
    frames: Frames,
    holders: Vec<(Time, u32)>,
    last_heard: Time,
    /// What the door said before it closed the connection.
    last_words: Option<String>,
}

pub(super) fn client_of(token: Token) -> (usize, Link) {
    (token.0 >> LINK_BITS, Link(token.0 as u32))
}

impl Client {
    pub(super) fn new(index: usize, session: Session, player: Player) -> Self {
        Self {
            index,
            session,
            player,
            connections: Vec::new(),
            is_stalled: false,
            drops: 0,
            has_failed: false,
        }
    }

    /// Takes in what a socket has. `to_the_end` is as for [`Socket::receive`].
    pub(super) fn receive(
        &mut self,
        link: Link,
        to_the_end: bool,
        io: &mut Io,
        shared: &mut Shared,
    ) {
        let Some(place) = self.place_of(link).filter(|_| !self.is_stalled) else { return };
        let (connection, mut arrivals) = (&mut self.connections[place], Vec::new());
        let mut outcome = connection.socket.receive(&mut io.buffer, to_the_end, &mut arrivals);
        let now = Instant::now();
        for arrival in arrivals {
            connection.last_heard = clock::of(now);
            let Arrival::Message(mut message) = arrival else {
                self.session.handle_opened(now, link);
                continue;
            };
            while !message.is_empty() {
                let frame = match binary::decode_door(&mut message) {
                    Ok(frame) => frame,
                    Err(error) => {
                        outcome = Err(std::io::Error::other(error));
                        break;
                    }
                };
                connection.frames.check(&frame, &mut shared.records.findings);
                if let DoorFrame::Error { why } = &frame {
                    connection.last_words = Some(format!("the door said {why}"));
                }
                self.session.handle_frame(now, link, frame);
            }
        }
        self.handle_events(io, shared);
        if let Err(error) = outcome {
            self.broke(link, &error.to_string(), shared);
        }
    }

    /// Takes in what all its sockets have.
    fn receive_all(&mut self, io: &mut Io, shared: &mut Shared) {
        let links: Vec<_> = self.connections.iter().map(|connection| connection.link).collect();
        links.into_iter().for_each(|link| self.receive(link, true, io, shared));
    }

    /// Does what the session has due. It first reads its sockets, as the session requires: a
    /// generator that is behind may have left the answer to a ping unread for seconds.
    pub(super) fn handle_timeout(&mut self, io: &mut Io, shared: &mut Shared) {
        if self.session.deadline().is_some_and(|due| due <= Instant::now()) {
            self.receive_all(io, shared);
            self.session.handle_timeout(Instant::now());
        }
    }

    pub(super) fn stall(&mut self, is_stalled: bool, io: &mut Io, shared: &mut Shared) {
        self.is_stalled = is_stalled;
        self.session.set_reading(Instant::now(), !is_stalled);
        self.receive_all(io, shared);
    }

    /// Loses its connection without a goodbye, until [`Client::come_back`].
    pub(super) fn vanish(&mut self, is_silent: bool, io: &mut Io, shared: &mut Shared) {
        self.drops += 1;
        self.session.set_online(Instant::now(), false);
        for Connection { socket, .. } in self.connections.drain(..) {
            if is_silent { io.silenced.push(socket.silence()) } else { socket.abort() }
        }
        self.player.untie(Support::Stream, shared);
    }

    /// What it waits for, if anything, and at which node.
    pub(super) fn describe_wait(&self) -> Option<String> {
        let (key, awaited) = (self.player.key, self.player.awaited()?);
        let place = self.session.link().and_then(|link| self.place_of(link));
        Some(match place.and_then(|place| self.connections[place].holders.last()) {
            Some((_, node)) => format!("{key:?} on n{node} waits for {awaited}"),
            None => format!("{key:?} has no connection, and waits for {awaited}"),
        })
    }

    pub(super) fn come_back(&mut self) {
        self.drops = self.drops.saturating_sub(1);
        if self.drops == 0 {
            self.session.set_online(Instant::now(), true);
        }
    }

    /// Does all that the session asks for. It must follow every other call.
    pub(super) fn pump(&mut self, io: &mut Io, shared: &mut Shared) {
        loop {
            self.handle_events(io, shared);
            self.queue_frames(&mut io.messages);
            let flush = |c: &mut Connection| Some((c.link, c.socket.flush().err()?));
            let Some((link, error)) = self.connections.iter_mut().find_map(flush) else { return };
            self.broke(link, &error.to_string(), shared);
        }
    }

    fn queue_frames(&mut self, messages: &mut Vec<Vec<u8>>) {
        let now = Instant::now();
        while let Some((link, frame)) = self.session.poll_frame(now) {
            if let Some(place) = self.place_of(link) {
                binary::queue_client(&frame, messages);
                messages.iter().for_each(|message| self.connections[place].socket.send(message));
                messages.truncate(1);
                messages[0].clear();
            }
        }
    }

    fn handle_events(&mut self, io: &Io, shared: &mut Shared) {
        let mut hung_up = None;
        while let Some(event) = self.session.poll_event() {
            let (player, session) = (&mut self.player, &mut self.session);
            match event {
                Event::Viewed { .. } | Event::Stale { .. } => {}
                Event::Dial { link, url } => self.dial(link, url, io, shared),
                Event::Hangup { link } => {
                    hung_up = self.place_of(link).map(|at| self.connections.remove(at))
                }
                Event::Disconnected { link, silent } => {
                    let why = if silent { FELL_SILENT } else { "the client gave it up" };
                    if let Some(connection) = hung_up.take_if(|hung_up| hung_up.link == link) {
                        self.record_break(connection, why, shared);
                    }
                    self.player.untie(Support::Stream, shared);
                }
                Event::Connected { link, node, cause } => {
                    shared.records.streams.resumes += u64::from(cause == Cause::Resume);
                    shared.records.streams.handovers += u64::from(cause == Cause::Handover);
                    self.held_by(Some(link), &node, shared);
                }
                Event::Moved { node } => {
                    shared.records.streams.moved += 1;
                    self.held_by(self.session.link(), &node, shared);
                }
                Event::Joined { .. } => {}
                Event::Expiring { .. } | Event::Renewed | Event::RenewFailed(_) => {}
                Event::Acked { channel, ack } => player.acknowledged(channel, ack),
                Event::Delivered { channel, delivery, .. } => {
                    player.delivered(channel, &delivery, session, shared)
                }
                Event::Closed { channel, why, .. } => player.closed(channel, &why, session, shared),
                Event::Failed(why) => {
                    let describe = || format!("the session of {:?} failed: {why}", player.key);
                    shared.records.findings.count(Check::Lost, 1, describe);
                    self.has_failed = true;
                }
            }
        }
    }

    fn dial(&mut self, link: Link, door: Arc<str>, io: &Io, shared: &mut Shared) {
        let token = Token(self.index << LINK_BITS | link.0 as usize);
        shared.records.streams.dials += u64::from(clock::now() >= shared.timed_from);
        match Socket::dial(&door, io.source, io.tls.as_ref(), &io.registry, token) {
            Ok(socket) => {
                let (frames, holders, last_heard) = (Frames::default(), Vec::new(), clock::now());
                self.connections.reserve_exact(1);
                self.connections.push(Connection {
                    link,
                    door,
                    socket,
                    frames,
                    holders,
                    last_heard,
                    last_words: None,
                });
            }
            Err(_) => {
                shared.records.streams.failed_dials += 1;
                self.session.handle_broken(Instant::now(), link);
            }
        }
    }

    fn held_by(&mut self, link: Option<Link>, node: &str, shared: &mut Shared) {
        let node = cluster::number(node).unwrap_or(0) as u32;
        self.player.untie(Support::Stream, shared);
        self.player.tie(Support::Stream, node, shared);
        self.player.gateway = node;
        if let Some(place) = link.and_then(|link| self.place_of(link)) {
            self.connections[place].holders.push((clock::now(), node));
        }
    }

    fn broke(&mut self, link: Link, why: &str, shared: &mut Shared) {
        let Some(place) = self.place_of(link) else { return };
        let connection = self.connections.remove(place);
        if !connection.socket.was_answered {
            shared.records.streams.failed_dials += 1;
        } else if self.session.link().is_none_or(|in_use| in_use == link) {
            // Any other was beside the one in use, which goes on.
            self.record_break(connection, why, shared);
        }
        self.session.handle_broken(Instant::now(), link);
    }

    fn record_break(&self, connection: Connection, why: &str, shared: &mut Shared) {
        let Connection { door, holders, last_heard, last_words, .. } = connection;
        let why = last_words.unwrap_or_else(|| why.into());
        shared.records.breaks.push(Break {
            client: self.player.key,
            door: door.to_string(),
            holders,
            last_heard,
            at: clock::now(),
            stall: clock::seconds(shared.population.client_block(self.player.key.slot()).stall_s),
            why,
        });
    }

    fn place_of(&self, link: Link) -> Option<usize> {
        self.connections.iter().position(|connection| connection.link == link)
    }
}
