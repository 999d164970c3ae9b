//! The two kinds of client, behind one face.

use std::time::Instant;

use decant_client::session::{Event, Link, Session};
use decant_wire::{Address, Channel, ClientFrame, DoorFrame, Message};

use super::plain::{self, Plain};

pub(super) enum Client {
    Library(Box<Session>),
    Plain(Plain),
}

impl Client {
    pub(super) fn join(&mut self, actor: Address, subscribe: bool) -> Channel {
        match self {
            Self::Library(session) => session.join(actor, subscribe),
            Self::Plain(plain) => plain.join(actor, subscribe),
        }
    }

    pub(super) fn send(&mut self, channel: Channel, message: Message, ask: bool) {
        match self {
            Self::Library(session) => {
                session.send(channel, message, ask).expect("the channel is open");
            }
            Self::Plain(plain) => plain.send(channel, message, ask),
        }
    }

    pub(super) fn watch(&mut self, channel: Channel) {
        match self {
            Self::Library(session) => session.watch(channel),
            Self::Plain(plain) => {
                plain.frames.push_back(ClientFrame::Watch { channel, version: 0 })
            }
        }
    }

    pub(super) fn leave(&mut self, channel: Channel) {
        match self {
            Self::Library(session) => session.leave(channel),
            Self::Plain(plain) => plain.frames.push_back(ClientFrame::Leave { channel }),
        }
    }

    pub(super) fn connected(&mut self, now: Instant, link: Link) {
        match self {
            Self::Library(session) => session.handle_opened(now, link),
            Self::Plain(plain) => plain.connected = true,
        }
    }

    pub(super) fn hear(&mut self, now: Instant, link: Link, frame: DoorFrame) {
        match self {
            Self::Library(session) => session.handle_frame(now, link, frame),
            Self::Plain(plain) => plain.hear(frame),
        }
    }

    pub(super) fn lose(&mut self, now: Instant, link: Link) {
        match self {
            Self::Library(session) => session.handle_broken(now, link),
            Self::Plain(plain) => plain.lose(),
        }
    }

    pub(super) fn poll_event(&mut self) -> Option<Event> {
        match self {
            Self::Library(session) => session.poll_event(),
            Self::Plain(plain) => plain.events.pop_front(),
        }
    }

    pub(super) fn poll_frame(&mut self, now: Instant) -> Option<(Link, ClientFrame)> {
        match self {
            Self::Library(session) => session.poll_frame(now),
            Self::Plain(plain) if plain.connected => Some((plain::LINK, plain.frames.pop_front()?)),
            Self::Plain(_) => None,
        }
    }

    pub(super) fn library(&mut self) -> Option<&mut Session> {
        match self {
            Self::Library(session) => Some(session),
            Self::Plain(_) => None,
        }
    }
}
