//! Connections between players and nodes, as ordered streams of frames.

use std::collections::{BTreeMap, VecDeque};

use decant_client::session::Link;
use decant_core::api::Event;
use decant_core::api::client::{ClientAction, ClientEvent, Grant};
use decant_core::ids::ConnectionId;
use decant_wire::{Channel, ClientFrame, DoorFrame};

use super::{Death, Happening, Host, World};
use crate::check::{Verdict, ensure};

/// The URL that players start with. It leads to any machine that is meant to stay.
pub(crate) const BALANCER: &str = "balancer";

/// A frame, or with `None` the end of the stream.
type Stream<Frame> = VecDeque<Option<Frame>>;

pub(crate) struct Connection {
    player: usize,
    link: Link,
    /// The machine that was dialled, or that holds the socket now.
    host: Host,
    /// Whether the node still has it, and whether the player does.
    served: bool,
    used: bool,
    greeted: bool,
    paused: bool,
    congested: bool,
    up: Stream<ClientFrame>,
    down: Stream<DoorFrame>,
    /// The last delivery of each channel. The client library would hide a repeat.
    delivered: BTreeMap<Channel, u64>,
}

impl World {
    fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        &mut self.connections[id.0 as usize]
    }

    pub(crate) fn connect(&mut self, player: usize, link: Link, url: &str) -> ConnectionId {
        let id = ConnectionId(self.connections.len() as u64);
        let host = match url {
            BALANCER => self.rng.choice(self.staying()).expect("some machines always stay"),
            name => name[1..].parse().expect("a node's URL is its name"),
        };
        self.connections.push(Connection {
            player,
            link,
            host,
            served: false,
            used: true,
            greeted: false,
            paused: false,
            congested: false,
            up: Stream::new(),
            down: Stream::new(),
            delivered: BTreeMap::new(),
        });
        let delay = 3 * self.delay();
        self.agenda.after(delay, Happening::Accept(id));
        id
    }

    pub(super) fn accept(&mut self, id: ConnectionId) -> Verdict {
        let Connection { player, link, host, used: true, .. } = *self.connection(id) else {
            return Ok(());
        };
        if self.node_on(host).is_none() {
            // A machine that is off says nothing, and the player's deadline passes.
            return if self.rng.bool() { self.player_lost(player, link) } else { Ok(()) };
        }
        self.connection(id).served = true;
        self.player_connected(player, link)
    }

    /// The player writes a frame, or closes.
    pub(crate) fn write(&mut self, id: ConnectionId, frame: Option<ClientFrame>) {
        let (delay, connection) = (self.delay(), &mut self.connections[id.0 as usize]);
        connection.used &= frame.is_some();
        connection.up.push_back(frame);
        if connection.up.len() == 1 {
            self.agenda.after(delay, Happening::Upstream(id));
        }
    }

    /// The player vanishes, and the node isn't told.
    pub(crate) fn abandon(&mut self, id: ConnectionId) {
        self.connection(id).used = false;
    }

    pub(super) fn upstream(&mut self, id: ConnectionId) {
        loop {
            let connection = self.connection(id);
            // A driver that doesn't read still notices that the socket is closed.
            if !connection.served || (connection.paused && connection.up.back() != Some(&None)) {
                return;
            }
            let event = match connection.up.pop_front() {
                None => return,
                Some(None) => {
                    connection.served = false;
                    if !connection.greeted {
                        return;
                    }
                    ClientEvent::Closed
                }
                Some(Some(_)) if connection.paused => continue,
                Some(Some(ClientFrame::Hello { token, session, epoch })) => {
                    connection.greeted = true;
                    let grant = Grant { subject: token, actors: vec!["*".into()], backend: false };
                    ClientEvent::Opened { grant, session, epoch }
                }
                Some(Some(frame)) => ClientEvent::Frame(frame),
            };
            let host = connection.host;
            self.post(host, Event::Client(id, event));
        }
    }

    pub(super) fn serve(&mut self, id: ConnectionId, action: ClientAction) -> Verdict {
        let connection = self.connection(id);
        if !connection.served {
            return Ok(());
        }
        match action {
            ClientAction::Send(frame) => {
                if let DoorFrame::Deliver { channel, seq, .. } = frame {
                    let last = connection.delivered.insert(channel, seq);
                    let next = last.is_none_or(|last| last + 1 == seq);
                    ensure!(next, OnceInOrder, "{id:?} got delivery {seq} after {last:?}");
                }
                self.send_down(id, Some(frame));
            }
            ClientAction::PauseReading => connection.paused = true,
            ClientAction::ResumeReading => {
                connection.paused = false;
                self.agenda.after(0, Happening::Upstream(id));
            }
            ClientAction::Close => {
                connection.served = false;
                self.send_down(id, None);
            }
        }
        Ok(())
    }

    fn send_down(&mut self, id: ConnectionId, frame: Option<DoorFrame>) {
        let (delay, connection) = (self.delay(), &mut self.connections[id.0 as usize]);
        connection.down.push_back(frame);
        if connection.down.len() == 1 {
            self.agenda.after(delay, Happening::Downstream(id));
        }
    }

    pub(super) fn downstream(&mut self, id: ConnectionId) -> Verdict {
        loop {
            let connection = self.connection(id);
            let (player, link) = (connection.player, connection.link);
            if !connection.used || connection.congested {
                return Ok(());
            }
            match connection.down.pop_front() {
                Some(Some(frame)) => self.player_hears(player, link, frame)?,
                Some(None) => return self.player_lost(player, link),
                None => return Ok(()),
            }
        }
    }

    /// The player stops reading, or reads again.
    pub(crate) fn congest(&mut self, id: ConnectionId, congested: bool) {
        let connection = self.connection(id);
        let changed = std::mem::replace(&mut connection.congested, congested) != congested;
        if let Connection { host, served: true, greeted: true, .. } = *connection
            && changed
        {
            let event = if congested { ClientEvent::Congested } else { ClientEvent::Writable };
            self.post(host, Event::Client(id, event));
        }
        self.agenda.after(0, Happening::Downstream(id));
    }

    /// The node's keep-alive finds the connections whose players vanished.
    pub(crate) fn reap_connections(&mut self) {
        for id in (0..self.connections.len() as u64).map(ConnectionId) {
            if self.connection(id).served && !self.connection(id).used {
                self.write(id, None);
                self.agenda.after(0, Happening::Upstream(id));
            }
        }
    }

    pub(super) fn drop_connections(&mut self, host: Host, death: Death) {
        for id in (0..self.connections.len() as u64).map(ConnectionId) {
            let connection = self.connection(id);
            if connection.host != host || !std::mem::take(&mut connection.served) {
                continue;
            }
            match death {
                Death::Killed => self.send_down(id, None),
                Death::PowerLoss => connection.down.clear(),
            }
        }
    }

    /// Whether a player's connection leads nowhere, which a plain client can't tell by itself.
    pub(crate) fn is_dead(&mut self, id: ConnectionId) -> bool {
        let connection = self.connection(id);
        !connection.served && connection.down.is_empty()
    }
}
