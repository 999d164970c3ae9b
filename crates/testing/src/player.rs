//! A test's client: its end of one channel, and all that it has been sent.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use decant::{Address, Client, Code, Failure, SessionId};
use decant_core::api::client::{ClientEvent, Grant};
use decant_wire::{
    Binding, Channel, ClientFrame, Delivery, DoorFrame, MAX_MESSAGE_BYTES, Message, binary,
};

use crate::views::Mirror;

const CHANNEL: Channel = Channel(1);

pub(crate) struct Player {
    name: String,
    actor: Address,
    pub(crate) client: Client,
    /// How many connections it has made.
    epoch: u32,
    binding: Option<Binding>,
    ack: u64,
    /// The asks after `ack`. Only a real-time actor leaves any when a call returns to the test.
    unacknowledged: VecDeque<Message>,
    received: u64,
    pub(crate) rewinds: u64,
    pub(crate) is_in_doubt: bool,
    answers: BTreeMap<u64, Result<Bytes, Failure>>,
    pub(crate) unread: Vec<Message>,
    pub(crate) closed: Option<Failure>,
    pub(crate) mirror: Option<Mirror>,
}

impl Player {
    pub(crate) fn new(name: String, actor: Address, client: Client) -> Self {
        Self {
            name,
            actor,
            client,
            epoch: 0,
            binding: None,
            ack: 0,
            unacknowledged: VecDeque::new(),
            received: 0,
            rewinds: 0,
            is_in_doubt: false,
            answers: BTreeMap::new(),
            unread: Vec::new(),
            closed: None,
            mirror: None,
        }
    }

    pub(crate) fn id(&self) -> SessionId {
        SessionId::of_client(&self.client.subject, self.client.backend, &self.name)
            .with_channel(CHANNEL)
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.binding.is_some()
    }

    pub(crate) fn awaits_ack(&self) -> bool {
        self.closed.is_none() && !self.unacknowledged.is_empty()
    }

    /// What it says on a new connection.
    pub(crate) fn greet(&mut self) -> Vec<ClientEvent> {
        let Client { subject, backend, subscribed, claims } = self.client.clone();
        let mut grant = Grant { backend, claims, ..Grant::unrestricted(subject) };
        // No pattern covers Decant's own actors.
        grant.actors.push(self.actor.to_string());
        self.epoch += 1;
        let (session, epoch) = (Some(self.name.clone()), self.epoch);
        let (channel, actor, ack, received) =
            (CHANNEL, self.actor.clone(), self.ack, self.received);
        let open = match self.binding {
            None => {
                let repeat = (self.epoch > 1).then_some(0);
                ClientFrame::Join { channel, actor, subscribe: subscribed, repeat, stamp: None }
            }
            Some(binding) => ClientFrame::Resume { channel, actor, binding, ack, received },
        };
        let again = (ack + 1..).zip(&self.unacknowledged).map(|(seq, it)| self.frame(seq, it));
        let frames =
            std::iter::once(open).chain(self.watch_frame()).chain(again).map(ClientEvent::Frame);
        let opened = ClientEvent::Opened {
            clock: false,
            grant,
            has_pass: false,
            session,
            epoch,
            window: 0,
            speaks_json: false,
        };
        std::iter::once(opened).chain(frames).collect()
    }

    /// Returns the ask's number, and its frame.
    pub(crate) fn ask(&mut self, message: Message) -> (u64, ClientFrame) {
        let seq = self.ack + self.unacknowledged.len() as u64 + 1;
        let frame = self.frame(seq, &message);
        self.unacknowledged.push_back(message);
        (seq, frame)
    }

    fn frame(&self, seq: u64, message: &Message) -> ClientFrame {
        let (seq, received, message) = (Some(seq), self.received, message.clone());
        ClientFrame::Send { channel: CHANNEL, seq, received, ask: true, message }
    }

    /// The frame with which it begins to watch, unless it has begun.
    pub(crate) fn watch(&mut self) -> Option<ClientFrame> {
        self.mirror.is_none().then(|| self.mirror = Some(Mirror::default()))?;
        self.watch_frame()
    }

    fn watch_frame(&self) -> Option<ClientFrame> {
        self.mirror.as_ref().map(|it| ClientFrame::Watch { channel: CHANNEL, version: it.version })
    }

    pub(crate) fn leave(&self) -> ClientFrame {
        ClientFrame::Leave { channel: CHANNEL }
    }

    pub(crate) fn answer(&self, ask: u64) -> Option<Result<Bytes, Failure>> {
        self.answers.get(&ask).cloned().or_else(|| self.closed.clone().map(Err))
    }

    /// Takes in a frame, and returns what it then has to say.
    pub(crate) fn hear(&mut self, frame: DoorFrame) -> Option<ClientEvent> {
        match frame {
            DoorFrame::Joined { binding, .. } => self.binding = Some(binding),
            DoorFrame::Ack { ack, .. } => self.acknowledge(ack),
            DoorFrame::Deliver { seq, ack, delivery, .. } => {
                self.acknowledge(ack);
                // As in the libraries, an ask that runs again keeps its first answer.
                match delivery {
                    Delivery::Rewound { .. } => self.rewinds += 1,
                    Delivery::Answer { to, body } => _ = self.answers.entry(to).or_insert(Ok(body)),
                    Delivery::Failed { to, why } => _ = self.answers.entry(to).or_insert(Err(why)),
                    Delivery::Push(message) => self.unread.push(message),
                }
                return Some(self.confirm(seq));
            }
            DoorFrame::View { channel, version, whole, confirm, body } => {
                self.mirror.as_mut()?.follow(version, whole, body);
                return confirm
                    .then_some(ClientEvent::Frame(ClientFrame::Seen { channel, version }));
            }
            DoorFrame::Stale { why, .. } => self.mirror.as_mut()?.stale = Some(why),
            DoorFrame::Skip { seq, .. } => return Some(self.confirm(seq)),
            DoorFrame::Closed { why, .. } | DoorFrame::Error { why } => {
                self.closed.get_or_insert(why);
                return Some(ClientEvent::Closed);
            }
            _ => {}
        }
        None
    }

    fn acknowledge(&mut self, ack: u64) {
        self.unacknowledged.drain(..ack.saturating_sub(self.ack) as usize);
        self.ack = self.ack.max(ack);
    }

    fn confirm(&mut self, received: u64) -> ClientEvent {
        self.received = received;
        ClientEvent::Frame(ClientFrame::Ack { channel: CHANNEL, received })
    }
}

/// The frame as a door reads it from a socket, or why that ends the connection.
pub(crate) fn through_a_door(frame: &ClientFrame) -> Result<ClientFrame, Failure> {
    let mut bytes = Vec::new();
    binary::encode_client(frame, &mut bytes);
    if bytes.len() > MAX_MESSAGE_BYTES {
        let reason = format!("a message may have at most {MAX_MESSAGE_BYTES} bytes");
        return Err(Failure::new(Code::TooLarge, reason));
    }
    binary::decode_client(&mut bytes.into()).map_err(Failure::from)
}
