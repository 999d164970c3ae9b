//! Neither end of a resuming client's connection sends more than the other has granted.

use std::collections::{BTreeMap, VecDeque};

use decant_wire::{Channel, ClientFrame, Delivery, DoorFrame};

use super::{Verdict, ensure};

/// A node gives a player's channel no more, whatever its hello grants.
const PLAYER_WINDOW: usize = 1 << 20;

/// One connection's frames, each counted when its sender writes it.
#[derive(Default)]
pub(crate) struct Grants {
    /// What the welcome and the hello have granted. A plain client's hello grants nothing.
    up: usize,
    down: usize,
    channels: BTreeMap<Channel, Ledger>,
}

#[derive(Default)]
struct Ledger {
    credited: u64,
    wants_credit: bool,
    /// The unacknowledged messages that went with credit.
    on_credit: Outstanding,
    /// The messages that went without credit.
    unacknowledged: Outstanding,
    unconfirmed: Outstanding,
}

#[derive(Default)]
struct Outstanding {
    settled: u64,
    sizes: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Outstanding {
    fn add(&mut self, seq: u64, bytes: usize) {
        if seq > self.settled {
            self.sizes.push_back((seq, bytes));
            self.bytes += bytes;
        }
    }

    fn settle(&mut self, upto: u64) {
        self.settled = self.settled.max(upto);
        let count = self.sizes.partition_point(|(seq, _)| *seq <= upto);
        self.bytes -= self.sizes.drain(..count).map(|(_, bytes)| bytes).sum::<usize>();
    }
}

impl Grants {
    pub(crate) fn client_writes(&mut self, frame: &ClientFrame) -> Verdict {
        match *frame {
            ClientFrame::Hello { window, .. } => self.down = PLAYER_WINDOW.min(window as usize),
            ClientFrame::Ack { channel, received } => self.of(channel).unconfirmed.settle(received),
            ClientFrame::Want { channel, .. } => self.of(channel).wants_credit = true,
            ClientFrame::Send { channel, seq: Some(seq), received, ref message, .. } => {
                let ledger = self.of(channel);
                ledger.unconfirmed.settle(received);
                if seq > ledger.credited {
                    ledger.unacknowledged.add(seq, message.cost());
                } else {
                    ledger.on_credit.add(seq, message.cost());
                }
                ledger.wants_credit = false;
                let all: usize = self.channels.values().map(|it| it.unacknowledged.bytes).sum();
                ensure!(
                    all <= self.up,
                    Grants,
                    "a client has {all} bytes in a window of {}",
                    self.up
                );
            }
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn door_writes(&mut self, frame: &DoorFrame) -> Verdict {
        self.note_acknowledgement(frame);
        match *frame {
            DoorFrame::Welcome { window, .. } => self.up = window as usize,
            DoorFrame::Credit { channel, upto } => self.of(channel).credited = upto,
            DoorFrame::Deliver { channel, seq, ref delivery, .. } if self.down > 0 => {
                let (window, unconfirmed) = (self.down, &mut self.of(channel).unconfirmed);
                let before = unconfirmed.bytes;
                ensure!(before <= window, Grants, "a delivery follows {before} unconfirmed bytes");
                match delivery {
                    Delivery::Answer { body, .. } => unconfirmed.add(seq, body.len()),
                    Delivery::Push(push) => unconfirmed.add(seq, push.name.len() + push.body.len()),
                    Delivery::Failed { .. } | Delivery::Rewound { .. } => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// After a handover, the old connection's acknowledgements make room on the new one too.
    pub(crate) fn note_acknowledgement(&mut self, frame: &DoorFrame) {
        let (ledger, ack) = match *frame {
            DoorFrame::Ack { channel, ack } | DoorFrame::Deliver { channel, ack, .. } => {
                (self.of(channel), ack)
            }
            DoorFrame::Closed { channel, .. } => (self.of(channel), u64::MAX),
            _ => return,
        };
        ledger.unacknowledged.settle(ack);
        ledger.on_credit.settle(ack);
    }

    /// The channels that want credit while this one has some. A node that has much grants a player no more.
    pub(crate) fn waiting_behind(&self, channel: Channel) -> Vec<Channel> {
        let has_some = self.channels.get(&channel).is_some_and(|it| it.on_credit.bytes > 0);
        let waiting = self.channels.iter().filter(|(_, it)| has_some && it.wants_credit);
        waiting.map(|(channel, _)| *channel).collect()
    }

    fn of(&mut self, channel: Channel) -> &mut Ledger {
        self.channels.entry(channel).or_default()
    }
}
