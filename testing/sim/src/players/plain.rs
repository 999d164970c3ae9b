//! A client with no library: one connection, no counters, and no way to resume.

use std::collections::VecDeque;

use decant_client::session::{Event, Link};
use decant_wire::{Address, Channel, ClientFrame, DoorFrame, Message};

/// The only link of a plain client.
pub(super) const LINK: Link = Link(0);

/// It reports what happens in the library's words, so that one player serves for both.
pub(super) struct Plain {
    pub(super) connected: bool,
    pub(super) frames: VecDeque<ClientFrame>,
    pub(super) events: VecDeque<Event>,
    channels: u32,
}

impl Plain {
    pub(super) fn new(token: String, url: &str) -> Self {
        Self {
            connected: false,
            frames: [ClientFrame::Hello {
                token,
                session: None,
                epoch: 0,
                window: 0,
                clock: false,
            }]
            .into(),
            events: [Event::Dial { link: LINK, url: url.into() }].into(),
            channels: 0,
        }
    }

    pub(super) fn join(&mut self, actor: Address, subscribe: bool) -> Channel {
        self.channels += 1;
        let channel = Channel(self.channels);
        self.frames.push_back(ClientFrame::Join {
            channel,
            actor,
            subscribe,
            repeat: None,
            stamp: None,
        });
        channel
    }

    pub(super) fn send(&mut self, channel: Channel, message: Message, ask: bool) {
        self.frames.push_back(ClientFrame::Send { channel, seq: None, received: 0, ask, message });
    }

    pub(super) fn hear(&mut self, frame: DoorFrame) {
        match frame {
            DoorFrame::Joined { channel, .. } => self.events.push_back(Event::Joined { channel }),
            DoorFrame::Ack { channel, ack } => self.events.push_back(Event::Acked { channel, ack }),
            DoorFrame::Deliver { channel, seq, ack, delivery } => {
                self.events.push_back(Event::Delivered { channel, seq, delivery, again: false });
                self.events.push_back(Event::Acked { channel, ack });
            }
            DoorFrame::Closed { channel, ack, why } => {
                self.events.push_back(Event::Closed { channel, ack, why });
            }
            DoorFrame::View { channel, whole, confirm: false, body, .. } => {
                self.events.push_back(Event::Viewed { channel, whole, body });
            }
            DoorFrame::Stale { channel, why } => {
                self.events.push_back(Event::Stale { channel, why })
            }
            DoorFrame::Error { .. } => self.lose(),
            DoorFrame::Handover { .. }
            | DoorFrame::View { .. }
            | DoorFrame::Credit { .. }
            | DoorFrame::Behind { .. }
            | DoorFrame::Heartbeat
            | DoorFrame::Resumed { .. }
            | DoorFrame::Again { .. }
            | DoorFrame::Joining { .. }
            | DoorFrame::Gone
            | DoorFrame::Flowing
            | DoorFrame::Piece { .. }
            | DoorFrame::Alive => panic!("a plain client was sent {frame:?}"),
            DoorFrame::Welcome { .. }
            | DoorFrame::Busy { .. }
            | DoorFrame::Clock { .. }
            | DoorFrame::Moved { .. }
            | DoorFrame::Pong => {}
            DoorFrame::Skip { .. } => {}
            DoorFrame::Expiring { .. } | DoorFrame::Renewed | DoorFrame::RenewFailed { .. } => {}
        }
    }

    pub(super) fn lose(&mut self) {
        self.events.push_back(Event::Hangup { link: LINK });
    }
}
