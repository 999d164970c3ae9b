//! A door's frames as JSON objects.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    pack::pack,
    unpack::{unpack, unpack_view},
};
use crate::{Binding, Channel, Code, DecodeError, Delivery, DoorFrame, Failure, Message};

#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(super) enum Object {
    Welcome {
        node: String,
        doors: Vec<String>,
        window: u32,
    },
    Joined {
        channel: Channel,
        binding: Binding,
    },
    Ack {
        channel: Channel,
        ack: u64,
    },
    Answer {
        channel: Channel,
        seq: u64,
        ack: u64,
        to: u64,
        body: Value,
    },
    Rewound {
        channel: Channel,
        seq: u64,
        ack: u64,
        ran: u64,
    },
    Failed {
        channel: Channel,
        seq: u64,
        ack: u64,
        to: u64,
        code: Code,
        reason: String,
    },
    Push {
        channel: Channel,
        seq: u64,
        ack: u64,
        name: String,
        body: Value,
    },
    Closed {
        channel: Channel,
        ack: u64,
        code: Code,
        reason: String,
    },
    Moved {
        node: String,
    },
    Handover {
        doors: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pass: Option<String>,
    },
    Pong,
    Error {
        code: Code,
        reason: String,
    },
    Renewed,
    RenewFailed {
        code: Code,
        reason: String,
    },
    Expiring {
        seconds: u32,
    },
    Skip {
        channel: Channel,
        seq: u64,
    },
    Gone,
    Alive,
    Flowing,
    Piece {
        last: bool,
        bytes: Vec<u8>,
    },
    Heartbeat,
    Behind {
        seconds: u32,
    },
    Again {
        channel: Channel,
    },
    Joining {
        channel: Channel,
        waited: u64,
    },
    Resumed {
        channel: Channel,
    },
    Credit {
        channel: Channel,
        upto: u64,
    },
    Busy {
        millis: u32,
    },
    Clock {
        millis: u64,
    },
    View {
        channel: Channel,
        version: u64,
        whole: bool,
        confirm: bool,
        body: Value,
    },
    Stale {
        channel: Channel,
        code: Code,
        reason: String,
    },
}

impl From<DoorFrame> for Object {
    fn from(frame: DoorFrame) -> Self {
        match frame {
            DoorFrame::Welcome { node, doors, window } => Self::Welcome { node, doors, window },
            DoorFrame::Joined { channel, binding } => Self::Joined { channel, binding },
            DoorFrame::Ack { channel, ack } => Self::Ack { channel, ack },
            DoorFrame::Deliver { channel, seq, ack, delivery } => match delivery {
                Delivery::Answer { to, body } => {
                    Self::Answer { channel, seq, ack, to, body: unpack(&body) }
                }
                Delivery::Failed { to, why: Failure { code, reason } } => {
                    Self::Failed { channel, seq, ack, to, code, reason }
                }
                Delivery::Rewound { ran } => Self::Rewound { channel, seq, ack, ran },
                Delivery::Push(Message { name, body }) => {
                    Self::Push { channel, seq, ack, name, body: unpack(&body) }
                }
            },
            DoorFrame::Closed { channel, ack, why: Failure { code, reason } } => {
                Self::Closed { channel, ack, code, reason }
            }
            DoorFrame::Moved { node } => Self::Moved { node },
            DoorFrame::Handover { doors, pass } => Self::Handover { doors, pass },
            DoorFrame::Pong => Self::Pong,
            DoorFrame::Heartbeat => Self::Heartbeat,
            DoorFrame::Error { why: Failure { code, reason } } => Self::Error { code, reason },
            DoorFrame::Renewed => Self::Renewed,
            DoorFrame::RenewFailed { why: Failure { code, reason } } => {
                Self::RenewFailed { code, reason }
            }
            DoorFrame::Skip { channel, seq } => Self::Skip { channel, seq },
            DoorFrame::Expiring { seconds } => Self::Expiring { seconds },
            DoorFrame::Gone => Self::Gone,
            DoorFrame::Alive => Self::Alive,
            DoorFrame::Flowing => Self::Flowing,
            DoorFrame::Piece { last, bytes } => Self::Piece { last, bytes: bytes.into() },
            DoorFrame::Behind { seconds } => Self::Behind { seconds },
            DoorFrame::Again { channel } => Self::Again { channel },
            DoorFrame::Joining { channel, waited } => Self::Joining { channel, waited },
            DoorFrame::Resumed { channel } => Self::Resumed { channel },
            DoorFrame::Credit { channel, upto } => Self::Credit { channel, upto },
            DoorFrame::Clock { millis } => Self::Clock { millis },
            DoorFrame::Busy { millis } => Self::Busy { millis },
            DoorFrame::View { channel, version, whole, confirm, body } => {
                Self::View { channel, version, whole, confirm, body: unpack_view(&body) }
            }
            DoorFrame::Stale { channel, why: Failure { code, reason } } => {
                Self::Stale { channel, code, reason }
            }
        }
    }
}

impl TryFrom<Object> for DoorFrame {
    type Error = DecodeError;

    fn try_from(object: Object) -> Result<Self, DecodeError> {
        Ok(match object {
            Object::Welcome { node, doors, window } => Self::Welcome { node, doors, window },
            Object::Joined { channel, binding } => Self::Joined { channel, binding },
            Object::Ack { channel, ack } => Self::Ack { channel, ack },
            Object::Answer { channel, seq, ack, to, body } => {
                let delivery = Delivery::Answer { to, body: pack(&body)? };
                Self::Deliver { channel, seq, ack, delivery }
            }
            Object::Failed { channel, seq, ack, to, code, reason } => {
                let delivery = Delivery::Failed { to, why: Failure { code, reason } };
                Self::Deliver { channel, seq, ack, delivery }
            }
            Object::Rewound { channel, seq, ack, ran } => {
                Self::Deliver { channel, seq, ack, delivery: Delivery::Rewound { ran } }
            }
            Object::Push { channel, seq, ack, name, body } => {
                let delivery = Delivery::Push(Message { name, body: pack(&body)? });
                Self::Deliver { channel, seq, ack, delivery }
            }
            Object::Closed { channel, ack, code, reason } => {
                Self::Closed { channel, ack, why: Failure { code, reason } }
            }
            Object::Moved { node } => Self::Moved { node },
            Object::Handover { doors, pass } => {
                Self::Handover { doors, pass: pass.filter(|pass| !pass.is_empty()) }
            }
            Object::Pong => Self::Pong,
            Object::Heartbeat => Self::Heartbeat,
            Object::Error { code, reason } => Self::Error { why: Failure { code, reason } },
            Object::Renewed => Self::Renewed,
            Object::RenewFailed { code, reason } => {
                Self::RenewFailed { why: Failure { code, reason } }
            }
            Object::Skip { channel, seq } => Self::Skip { channel, seq },
            Object::Expiring { seconds } => Self::Expiring { seconds },
            Object::Gone => Self::Gone,
            Object::Alive => Self::Alive,
            Object::Flowing => Self::Flowing,
            Object::Piece { last, bytes } => Self::Piece { last, bytes: bytes.into() },
            Object::Behind { seconds } => Self::Behind { seconds },
            Object::Again { channel } => Self::Again { channel },
            Object::Joining { channel, waited } => Self::Joining { channel, waited },
            Object::Resumed { channel } => Self::Resumed { channel },
            Object::Credit { channel, upto } => Self::Credit { channel, upto },
            Object::Clock { millis } => Self::Clock { millis },
            Object::Busy { millis } => Self::Busy { millis },
            Object::View { channel, version, whole, confirm, body } => {
                Self::View { channel, version, whole, confirm, body: pack(&body)? }
            }
            Object::Stale { channel, code, reason } => {
                Self::Stale { channel, why: Failure { code, reason } }
            }
        })
    }
}
