//! Taking connections out of the table as images, and putting them back in.
//!
//! A frozen or restored connection has a reserved slot: it has an id, and nothing behind it.

use std::{io, mem, net::SocketAddrV4, time::Instant};

use bytes::{Bytes, BytesMut};
use decant_core::api::{decode_from_peer, encode_for_peers};
use decant_core::ids::ConnectionId;
use decant_core::version::Version;
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};

use super::presence::{Silence, Watch};
use super::{Table, find, index};
use crate::{
    EdgeEvent,
    connection::{Connection, End, Flow, Stage, Unread, stream::Stream},
    kernel::repair::{self, SilentSocket, TcpImage},
    listener,
    origin::Origin,
    websocket::WebSocket,
};

/// All of a connection. It holds TLS keys, and only one copy of it may ever be woken.
///
/// Peers read it by position, so `formats/` pins its layout. The TLS state names its own format.
#[derive(Serialize, Deserialize)]
struct Image {
    flow: Flow,
    origin: Origin,
    tcp: TcpImage,
    input: BytesMut,
    output: BytesMut,
    tls: Option<Vec<u8>>,
    websocket: WebSocket,
    tag: u32,
    silence: Option<Silence>,
}

/// A connection that has been restored, but sends nothing until it is woken.
pub(crate) struct Dormant {
    socket: SilentSocket,
    stream: Stream,
    flow: Flow,
    origin: Origin,
    pub(crate) tag: u32,
    silence: Option<Silence>,
}

pub(crate) enum Movability {
    /// It can be frozen, and has about this many bytes in our buffers and the kernel's.
    Ready {
        bytes: usize,
    },
    /// It is in the middle of its TLS handshake or its login, or is about to end.
    Later,
    Ended,
}

impl Table {
    /// The connections of a door, with their clients' addresses.
    pub(crate) fn at_door(
        &self,
        door: SocketAddrV4,
    ) -> impl Iterator<Item = (ConnectionId, SocketAddrV4)> {
        self.slots.iter().filter_map(move |slot| {
            let connection = slot.connection.as_ref().filter(|it| !it.has_said_all())?;
            connection.flow.filter(|flow| flow.door == door).map(|flow| (slot.id, flow.client))
        })
    }

    /// A connection that `is_overdue` may keep its door from leaving no longer.
    pub(crate) fn movability(&mut self, id: ConnectionId, is_overdue: bool) -> Movability {
        let connection = find(&mut self.slots, id).filter(|it| !it.has_said_all());
        let Some(connection) = connection else { return Movability::Ended };
        // Its owner keeps its hello until it can check that, and the hello wouldn't move along.
        let awaits_login = connection.tag == 0 && connection.paused;
        let stream = &mut connection.stream;
        if !awaits_login
            && connection.stage != Stage::Closing
            && stream.tls.as_mut().is_none_or(|tls| tls.is_at_rest())
            && repair::is_established(&connection.socket)
        {
            let bytes = stream.unsent_bytes()
                + stream.unparsed_bytes()
                + repair::held_bytes(&connection.socket);
            return Movability::Ready { bytes };
        }
        // Only a client that stops halfway through a handshake message gets this far, or one whose
        // provider doesn't answer, or one that was closed behind a long backlog.
        if is_overdue {
            self.abandon(id);
            return Movability::Ended;
        }
        Movability::Later
    }

    /// Stops reading and writing, so that the connection causes no more events.
    pub(crate) fn still(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.slots, id) {
            connection.stage = Stage::Still;
            self.strangers.remove(id);
            self.events.push_back(EdgeEvent::Picked(id));
        }
    }

    pub(crate) fn freeze(&mut self, id: ConnectionId) -> Option<Bytes> {
        find(&mut self.slots, id).filter(|connection| connection.stage == Stage::Still)?;
        let held_up_until = self.held_up_until(id, Instant::now());
        let mut connection = self.slots[index(id)].connection.take()?;
        if let Some(until) = held_up_until {
            connection.presence.note_hindrance(|| until);
        }
        self.buffers.count_output(&mut connection, 0);
        pack(connection).inspect_err(|error| self.lose(id, error)).ok()
    }

    /// Lets a connection go on here, from its image if it was frozen.
    pub(crate) fn thaw(&mut self, id: ConnectionId, image: Option<Bytes>) {
        if let Some(image) = image {
            self.buffers.give_back(id);
            match self.restore(&image) {
                Ok(dormant) => self.wake(id, dormant),
                Err(error) => self.lose(id, &error),
            }
        } else if let Some(connection) = find(&mut self.slots, id)
            && connection.stage == Stage::Still
        {
            connection.stage = Stage::Live;
            self.events.push_back(EdgeEvent::Woken(id));
            self.want_turn(id);
            self.want_write(id);
        }
    }

    pub(crate) fn restore(&self, image: &[u8]) -> io::Result<Dormant> {
        let Image { flow, origin, tcp, input, output, tls, websocket, tag, silence } =
            decode_from_peer(image).map_err(io::Error::other)?;
        let tls = match (tls, &self.reader.acceptor) {
            (Some(secrets), Some(acceptor)) => {
                Some(acceptor.restore(&secrets).map_err(io::Error::other)?)
            }
            (Some(_), None) => return Err(io::Error::other("this node has TLS switched off")),
            (None, _) => None,
        };
        let socket = SilentSocket::restore(tcp, flow.door, flow.client)?;
        let mut stream = Stream { input, output, written: 0, set_aside: 0, websocket, tls };
        // Its source had room for that. It comes whatever waits here, and so is no client's fault.
        stream.set_aside = stream.output_memory();
        Ok(Dormant { socket, stream, flow, origin, tag, silence })
    }

    /// Puts a restored connection in its reserved slot.
    pub(crate) fn wake(&mut self, id: ConnectionId, dormant: Dormant) {
        let Dormant { socket, stream, flow, origin, tag, silence } = dormant;
        let woken = socket.wake().and_then(|socket| {
            listener::tune(&socket)?;
            let mut connection = Connection::new(
                TcpStream::from_std(socket.into()),
                stream,
                origin,
                Some(flow),
                tag,
            );
            connection.unread = Unread::Bytes;
            connection.presence = Watch::restore(silence);
            connection.pings_between = connection.stream.websocket.unanswered_pings;
            self.fill(id, connection, Instant::now())
        });
        if let Err(error) = woken {
            return self.lose(id, &error);
        }
        self.events.push_back(EdgeEvent::Woken(id));
        self.follow_arrival(id, Instant::now());
        self.want_turn(id);
        self.want_write(id);
    }

    /// Ends a connection, or a reserved slot, and tells the owner. A door ends none in any other way.
    pub(crate) fn abandon(&mut self, id: ConnectionId) {
        let Some(slot) = self.slots.get(index(id)).filter(|slot| slot.id == id) else { return };
        if slot.connection.as_ref().is_none_or(|it| it.stage != Stage::Closing) {
            self.events.push_back(EdgeEvent::LeftBehind(id));
        }
        if slot.connection.is_some() {
            self.end(id, &End::Hangup);
        } else {
            self.free_reserved(id);
            self.events.push_back(EdgeEvent::Closed(id));
        }
    }

    fn lose(&mut self, id: ConnectionId, error: &io::Error) {
        tracing::warn!(connection = id.0, "a connection was lost in a move: {error}");
        self.abandon(id);
    }
}

fn pack(connection: Connection) -> io::Result<Bytes> {
    let Connection { socket, mut stream, flow, origin, tag, presence, .. } = connection;
    let flow = flow.expect("only a door's connections are picked");
    let tls = stream.tls.take().map(|tls| tls.save()).transpose().map_err(io::Error::other)?;
    let (tcp, mut output) = repair::freeze(socket)?;
    output.extend_from_slice(&stream.output);
    let (input, websocket) = (mem::take(&mut stream.input), stream.websocket);
    let silence = presence.save();
    let image = Image { flow, origin, tcp, input, output, tls, websocket, tag, silence };
    let mut bytes = Vec::new();
    encode_for_peers(&mut bytes, Version::OLDEST, &image);
    Ok(bytes.into())
}

#[test]
fn formats_of_moved_sockets_change_only_with_their_version() {
    let gates = decant_layouts::check("sockets", Version::OF_PEERS, |it| {
        Version(it.version).lay_out(|| Image::deserialize(it.walker()).unwrap());
    });
    decant_layouts::require_young(&gates, Version::OLDEST.0);
}
