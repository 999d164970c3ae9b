//! Client connections: from the edge's messages to the protocol's events, and back.
//!
//! All that is known of a connection here is in its tag, which moves with its socket.

use std::time::{Duration, Instant};

use bytes::Bytes;
use decant_core::{
    api::{
        Event,
        client::{ClientAction, ClientEvent, Grant},
        door::{DoorAction, Ownership},
    },
    ids::ConnectionId,
    time::WallTime,
};
use decant_credentials::{Claims, Verifier};
use decant_edge::{Edge, EdgeEvent, Kind};
use decant_wire::{ClientFrame, Code, DoorFrame, Failure, MAX_FRAMES_PER_MESSAGE, binary, json};

/// The connection has not said `Hello`.
const STRANGER: u32 = 0;
const SPEAKS_BINARY: u32 = 1;
const SPEAKS_JSON: u32 = 2;
/// Added once it has its `Welcome`, which no `Pong` may overtake.
const WELCOMED: u32 = 4;

/// The size of a stranger's token bounds what checking it costs.
const MAX_TOKEN_BYTES: usize = 16 << 10;

pub(super) struct Translator {
    edge: Edge,
    verifier: Verifier,
    scratch: Vec<u8>,
    /// Until when an acknowledgement may wait for other news to go with.
    pub(super) acks_by: Instant,
}

impl Translator {
    pub(super) fn new(edge: Edge, verifier: Verifier) -> Self {
        Self { edge, verifier, scratch: Vec::new(), acks_by: Instant::now() }
    }

    pub(super) fn note(&mut self, event: &mio::event::Event) {
        self.edge.note(event);
    }

    /// Hands what one client did to `handle`. Returns its size, until this pass has no more.
    pub(super) fn poll(&mut self, mut handle: impl FnMut(Event)) -> Option<usize> {
        let mut size = 0;
        match self.edge.poll()? {
            EdgeEvent::Message { connection, kind, payload, .. } => {
                size = payload.len();
                let mut emit = |event| handle(Event::Client(connection, event));
                if let Err(why) = self.receive(connection, kind, payload, &mut emit) {
                    self.refuse(connection, kind, why);
                    emit(ClientEvent::Closed);
                }
            }
            EdgeEvent::Door(ownership, event) => handle(Event::Door(ownership, event)),
            EdgeEvent::Congested(id) => handle(Event::Client(id, ClientEvent::Congested)),
            EdgeEvent::Writable(id) => handle(Event::Client(id, ClientEvent::Writable)),
            EdgeEvent::Closed(id) => handle(Event::Client(id, ClientEvent::Closed)),
        }
        Some(size)
    }

    pub(super) fn act(&mut self, connection: ConnectionId, action: ClientAction) {
        match action {
            ClientAction::Send(frame) => {
                if let (DoorFrame::Welcome { .. }, Some(tag)) = (&frame, self.edge.tag(connection))
                {
                    self.edge.set_tag(connection, tag | WELCOMED);
                }
                if let Some(kind) = self.kind_of(connection) {
                    self.send(connection, kind, &frame);
                }
            }
            ClientAction::PauseReading => self.edge.pause(connection),
            ClientAction::ResumeReading => self.edge.resume(connection),
            ClientAction::Meter { .. } => {}
            ClientAction::Close => self.edge.close(connection),
            ClientAction::Cut => self.edge.cut(connection),
        }
    }

    pub(super) fn act_on_door(&mut self, ownership: Ownership, action: DoorAction) {
        self.edge.act(ownership, action);
    }

    pub(super) fn flush(&mut self, now: Instant) {
        self.edge.flush(now);
    }

    pub(super) fn timeout(&self, now: Instant) -> Duration {
        self.edge.timeout(now)
    }

    fn welcomed(&self, connection: ConnectionId) -> bool {
        self.edge.tag(connection).is_some_and(|tag| tag & WELCOMED != 0)
    }

    /// The kind of message that the client said `Hello` in.
    fn kind_of(&self, connection: ConnectionId) -> Option<Kind> {
        match self.edge.tag(connection)? & !WELCOMED {
            SPEAKS_BINARY => Some(Kind::Binary),
            SPEAKS_JSON => Some(Kind::Text),
            _ => None,
        }
    }

    fn receive(
        &mut self,
        connection: ConnectionId,
        kind: Kind,
        mut payload: Bytes,
        emit: &mut impl FnMut(ClientEvent),
    ) -> Result<(), Failure> {
        if kind == Kind::Text {
            let text = str::from_utf8(&payload).map_err(|_| malformed("text must be UTF-8"))?;
            self.admit(connection, kind, json::decode_client(text)?)?.map(emit);
            return Ok(());
        }
        for _ in 0..MAX_FRAMES_PER_MESSAGE {
            self.admit(connection, kind, binary::decode_client(&mut payload)?)?.map(&mut *emit);
            if payload.is_empty() {
                return Ok(());
            }
        }
        let reason = format!("a message may hold at most {MAX_FRAMES_PER_MESSAGE} frames");
        Err(Failure::new(Code::TooLarge, reason))
    }

    fn admit(
        &mut self,
        connection: ConnectionId,
        kind: Kind,
        frame: ClientFrame,
    ) -> Result<Option<ClientEvent>, Failure> {
        let stranger = self.edge.tag(connection) == Some(STRANGER);
        match frame {
            ClientFrame::Hello { token, session, epoch } if stranger => {
                let grant = self.grant(&token)?;
                let tag = if kind == Kind::Text { SPEAKS_JSON } else { SPEAKS_BINARY };
                self.edge.set_tag(connection, tag);
                Ok(Some(ClientEvent::Opened { grant, session, epoch }))
            }
            ClientFrame::Hello { .. } => Err(malformed("a connection says hello only once")),
            _ if stranger => Err(Failure::new(Code::Denied, "say hello, with a token, first")),
            ClientFrame::Renew { token } => Ok(Some(ClientEvent::Renewal(self.grant(&token)))),
            ClientFrame::Ping if self.welcomed(connection) => {
                self.act(connection, ClientAction::Send(DoorFrame::Pong));
                Ok(None)
            }
            frame => Ok(Some(ClientEvent::Frame(frame))),
        }
    }

    fn grant(&self, token: &str) -> Result<Grant, Failure> {
        if token.len() > MAX_TOKEN_BYTES {
            let reason = format!("a token may have at most {MAX_TOKEN_BYTES} bytes");
            return Err(Failure::new(Code::TooLarge, reason));
        }
        let claims = self.verifier.verify(token);
        let claims = claims.map_err(|why| Failure::new(Code::Denied, why.to_string()))?;
        let Claims { subject, actors, backend, expires } = claims;
        let expires = WallTime(expires.saturating_mul(1_000_000));
        Ok(Grant { subject, actors, backend, expires, claims: String::new() })
    }

    fn refuse(&mut self, connection: ConnectionId, kind: Kind, why: Failure) {
        // The reason may quote the input, and so a token.
        tracing::debug!(connection = connection.0, code = ?why.code, "refused a client");
        let kind = self.kind_of(connection).unwrap_or(kind);
        self.send(connection, kind, &DoorFrame::Error { why });
        self.edge.close(connection);
    }

    fn send(&mut self, connection: ConnectionId, kind: Kind, frame: &DoorFrame) {
        self.scratch.clear();
        match kind {
            Kind::Text => self.scratch.extend_from_slice(json::encode_door(frame).as_bytes()),
            Kind::Binary => binary::encode_door(frame, &mut self.scratch),
        }
        match frame {
            DoorFrame::Ack { .. } => {
                self.edge.send_by(connection, kind, &self.scratch, self.acks_by)
            }
            _ => self.edge.send(connection, kind, &self.scratch),
        }
    }
}

fn malformed(reason: &str) -> Failure {
    Failure::new(Code::Malformed, reason)
}
