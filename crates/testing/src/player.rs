//! A test's client: its end of one channel, and all that it has been sent.

use std::collections::BTreeMap;

use bytes::Bytes;
use decant::{Address, Client, Failure, SessionId};
use decant_core::api::client::{ClientEvent, Grant};
use decant_wire::{Binding, Channel, ClientFrame, Delivery, DoorFrame, Message};

const CHANNEL: Channel = Channel(1);

pub(crate) struct Player {
    name: String,
    actor: Address,
    pub(crate) client: Client,
    /// How many connections it has made.
    epoch: u32,
    binding: Option<Binding>,
    sent: u64,
    received: u64,
    answers: BTreeMap<u64, Result<Bytes, Failure>>,
    pub(crate) unread: Vec<Message>,
    pub(crate) closed: Option<Failure>,
}

impl Player {
    pub(crate) fn new(name: String, actor: Address, client: Client) -> Self {
        let (epoch, binding, sent, received, answers, unread, closed) = Default::default();
        Self { name, actor, client, epoch, binding, sent, received, answers, unread, closed }
    }

    pub(crate) fn id(&self) -> SessionId {
        SessionId::of(&self.client.subject, &self.name).with_channel(CHANNEL)
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.binding.is_some()
    }

    /// What it says on a new connection. It has nothing to send again, since a world runs each
    /// message before it returns to the test.
    pub(crate) fn greet(&mut self) -> [ClientEvent; 2] {
        let Client { subject, backend, subscribed, claims } = self.client.clone();
        let grant = Grant { backend, claims, ..Grant::unrestricted(subject) };
        self.epoch += 1;
        let (session, epoch) = (Some(self.name.clone()), self.epoch);
        let (channel, actor, ack, received) =
            (CHANNEL, self.actor.clone(), self.sent, self.received);
        let open = match self.binding {
            None => ClientFrame::Join { channel, actor, subscribe: subscribed },
            Some(binding) => ClientFrame::Resume { channel, actor, binding, ack, received },
        };
        [ClientEvent::Opened { grant, has_pass: false, session, epoch }, ClientEvent::Frame(open)]
    }

    /// Returns the ask's number, and its frame.
    pub(crate) fn ask(&mut self, message: Message) -> (u64, ClientFrame) {
        self.sent += 1;
        let (seq, received) = (Some(self.sent), self.received);
        (self.sent, ClientFrame::Send { channel: CHANNEL, seq, received, ask: true, message })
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
            DoorFrame::Deliver { seq, delivery, .. } => {
                match delivery {
                    Delivery::Rewound { .. } => todo!("RT"),
                    Delivery::Answer { to, body } => _ = self.answers.insert(to, Ok(body)),
                    Delivery::Failed { to, why } => _ = self.answers.insert(to, Err(why)),
                    Delivery::Push(message) => self.unread.push(message),
                }
                return Some(self.confirm(seq));
            }
            DoorFrame::Skip { seq, .. } => return Some(self.confirm(seq)),
            DoorFrame::Closed { why, .. } | DoorFrame::Error { why } => {
                self.closed.get_or_insert(why);
                return Some(ClientEvent::Closed);
            }
            _ => {}
        }
        None
    }

    fn confirm(&mut self, received: u64) -> ClientEvent {
        self.received = received;
        ClientEvent::Frame(ClientFrame::Ack { channel: CHANNEL, received })
    }
}
