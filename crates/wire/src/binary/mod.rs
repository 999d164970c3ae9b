//! The binary encoding: a tag byte, then the fields in order. A WebSocket binary message holds one
//! or more whole frames.
//!
//! ```
//! use decant_wire::{Channel, ClientFrame, binary};
//!
//! let mut message = Vec::new();
//! binary::encode_client(&ClientFrame::Leave { channel: Channel(3) }, &mut message);
//! binary::encode_client(&ClientFrame::Ping, &mut message);
//!
//! let mut message = bytes::Bytes::from(message);
//! while !message.is_empty() {
//!     println!("{:?}", binary::decode_client(&mut message)?);
//! }
//! # Ok::<(), decant_wire::DecodeError>(())
//! ```

mod field;

use bytes::Bytes;

use self::field::{Reader, Writer};
use crate::{ClientFrame, DecodeError, Delivery, DoorFrame, depth};

const HELLO: u8 = 0x01;
const JOIN: u8 = 0x02;
const RESUME: u8 = 0x03;
const TELL: u8 = 0x04;
const ASK: u8 = 0x05;
const CLIENT_ACK: u8 = 0x06;
const LEAVE: u8 = 0x07;
const PING: u8 = 0x08;
const RENEW: u8 = 0x09;
const PROBE: u8 = 0x0a;
const HELLO_WITH_PIECES: u8 = 0x0b;
const REPEATED_JOIN: u8 = 0x0c;

const WELCOME: u8 = 0x81;
const JOINED: u8 = 0x82;
const DOOR_ACK: u8 = 0x83;
const ANSWER: u8 = 0x84;
const FAILED: u8 = 0x85;
const PUSH: u8 = 0x86;
const CLOSED: u8 = 0x87;
const MOVED: u8 = 0x88;
const HANDOVER: u8 = 0x89;
const PONG: u8 = 0x8a;
const ERROR: u8 = 0x8b;
const RENEWED: u8 = 0x8c;
const RENEW_FAILED: u8 = 0x8d;
const EXPIRING: u8 = 0x8e;
const SKIP: u8 = 0x8f;
const GONE: u8 = 0x90;
const ALIVE: u8 = 0x91;
const BEHIND: u8 = 0x92;
const RESUMED: u8 = 0x93;
const WINDOW: u8 = 0x94;
const REWOUND: u8 = 0x95;
const FLOWING: u8 = 0x96;
const PIECE: u8 = 0x97;
const AGAIN: u8 = 0x98;
const JOINING: u8 = 0x99;

/// Appends a client's frame.
pub fn encode_client(frame: &ClientFrame, out: &mut Vec<u8>) {
    let out = Writer(out);
    match frame {
        ClientFrame::Hello { token, session, epoch, pieces } => {
            let out = out.byte(if *pieces { HELLO_WITH_PIECES } else { HELLO });
            out.text(token).text(session.as_deref().unwrap_or("")).number(*epoch)
        }
        ClientFrame::Join { channel, actor, subscribe, repeat } => {
            let out = out.byte(if repeat.is_some() { REPEATED_JOIN } else { JOIN });
            let out = out.number(channel.0).text(actor.as_str()).byte(u8::from(*subscribe));
            repeat.iter().fold(out, |out, age| out.number(*age))
        }
        ClientFrame::Resume { channel, actor, binding, ack, received } => {
            let out = out.byte(RESUME).number(channel.0).text(actor.as_str());
            out.number(binding.0).number(*ack).number(*received)
        }
        ClientFrame::Send { channel, seq, received, ask, message } => {
            let out = out.byte(if *ask { ASK } else { TELL }).number(channel.0);
            out.number(seq.unwrap_or(0)).number(*received).message(message)
        }
        ClientFrame::Ack { channel, received } => {
            out.byte(CLIENT_ACK).number(channel.0).number(*received)
        }
        ClientFrame::Leave { channel } => out.byte(LEAVE).number(channel.0),
        ClientFrame::Ping => out.byte(PING),
        ClientFrame::Renew { token } => out.byte(RENEW).text(token),
        ClientFrame::Probe { node } => out.byte(PROBE).text(node),
    };
}

/// Takes a client's frame off the front of `input`. A body shares the input's memory.
pub fn decode_client(input: &mut Bytes) -> Result<ClientFrame, DecodeError> {
    let mut input = Reader(input);
    Ok(match input.byte("tag")? {
        tag @ (HELLO | HELLO_WITH_PIECES) => ClientFrame::Hello {
            token: input.text("token")?,
            session: Some(input.text("session")?).filter(|name| !name.is_empty()),
            epoch: input.small_number("epoch")?,
            pieces: tag == HELLO_WITH_PIECES,
        },
        tag @ (JOIN | REPEATED_JOIN) => ClientFrame::Join {
            channel: input.channel()?,
            actor: input.actor()?,
            subscribe: input.flag("subscribe")?,
            repeat: (tag == REPEATED_JOIN).then(|| input.number("repeat")).transpose()?,
        },
        RESUME => ClientFrame::Resume {
            channel: input.channel()?,
            actor: input.actor()?,
            binding: input.binding()?,
            ack: input.number("ack")?,
            received: input.number("received")?,
        },
        tag @ (TELL | ASK) => ClientFrame::Send {
            channel: input.channel()?,
            seq: Some(input.number("seq")?).filter(|seq| *seq != 0),
            received: input.number("received")?,
            ask: tag == ASK,
            message: input.message().and_then(|it| depth::check(&it.body).map(|()| it))?,
        },
        CLIENT_ACK => {
            ClientFrame::Ack { channel: input.channel()?, received: input.number("received")? }
        }
        LEAVE => ClientFrame::Leave { channel: input.channel()? },
        PING => ClientFrame::Ping,
        RENEW => ClientFrame::Renew { token: input.text("token")? },
        PROBE => ClientFrame::Probe { node: input.text("node")? },
        tag => return Err(DecodeError::UnknownTag(tag)),
    })
}

/// Appends a door's frame.
pub fn encode_door(frame: &DoorFrame, out: &mut Vec<u8>) {
    let out = Writer(out);
    match frame {
        DoorFrame::Welcome { node, doors, window } => {
            out.byte(WELCOME).text(node).texts(doors).number(*window)
        }
        DoorFrame::Joined { channel, binding } => {
            out.byte(JOINED).number(channel.0).number(binding.0)
        }
        DoorFrame::Ack { channel, ack } => out.byte(DOOR_ACK).number(channel.0).number(*ack),
        DoorFrame::Deliver { channel, seq, ack, delivery } => {
            let start = |tag| out.byte(tag).number(channel.0).number(*seq).number(*ack);
            match delivery {
                Delivery::Answer { to, body } => start(ANSWER).number(*to).bytes(body),
                Delivery::Failed { to, why } => start(FAILED).number(*to).failure(why),
                Delivery::Push(message) => start(PUSH).message(message),
                Delivery::Rewound { ran } => start(REWOUND).number(*ran),
            }
        }
        DoorFrame::Closed { channel, ack, why } => {
            out.byte(CLOSED).number(channel.0).number(*ack).failure(why)
        }
        DoorFrame::Moved { node } => out.byte(MOVED).text(node),
        DoorFrame::Handover { doors, pass } => {
            out.byte(HANDOVER).texts(doors).text(pass.as_deref().unwrap_or_default())
        }
        DoorFrame::Pong => out.byte(PONG),
        DoorFrame::Error { why } => out.byte(ERROR).failure(why),
        DoorFrame::Renewed => out.byte(RENEWED),
        DoorFrame::RenewFailed { why } => out.byte(RENEW_FAILED).failure(why),
        DoorFrame::Skip { channel, seq } => out.byte(SKIP).number(channel.0).number(*seq),
        DoorFrame::Expiring { seconds } => out.byte(EXPIRING).number(*seconds),
        DoorFrame::Gone => out.byte(GONE),
        DoorFrame::Alive => out.byte(ALIVE),
        DoorFrame::Flowing => out.byte(FLOWING),
        DoorFrame::Piece { last, bytes } => out.byte(PIECE).byte(u8::from(*last)).bytes(bytes),
        DoorFrame::Behind { seconds } => out.byte(BEHIND).number(*seconds),
        DoorFrame::Resumed { channel } => out.byte(RESUMED).number(channel.0),
        DoorFrame::Again { channel } => out.byte(AGAIN).number(channel.0),
        DoorFrame::Joining { channel, waited } => {
            out.byte(JOINING).number(channel.0).number(*waited)
        }
        DoorFrame::Window { channel, messages } => {
            out.byte(WINDOW).number(channel.0).number(*messages)
        }
    };
}

/// Takes a door's frame off the front of `input`. A body shares the input's memory.
pub fn decode_door(input: &mut Bytes) -> Result<DoorFrame, DecodeError> {
    let mut input = Reader(input);
    Ok(match input.byte("tag")? {
        WELCOME => DoorFrame::Welcome {
            node: input.text("node")?,
            doors: input.texts("doors")?,
            window: input.small_number("window")?,
        },
        JOINED => DoorFrame::Joined { channel: input.channel()?, binding: input.binding()? },
        DOOR_ACK => DoorFrame::Ack { channel: input.channel()?, ack: input.number("ack")? },
        tag @ (ANSWER | FAILED | PUSH | REWOUND) => DoorFrame::Deliver {
            channel: input.channel()?,
            seq: input.number("seq")?,
            ack: input.number("ack")?,
            delivery: match tag {
                ANSWER => Delivery::Answer { to: input.number("to")?, body: input.bytes("body")? },
                FAILED => Delivery::Failed { to: input.number("to")?, why: input.failure()? },
                REWOUND => Delivery::Rewound { ran: input.number("ran")? },
                _ => Delivery::Push(input.message()?),
            },
        },
        CLOSED => DoorFrame::Closed {
            channel: input.channel()?,
            ack: input.number("ack")?,
            why: input.failure()?,
        },
        MOVED => DoorFrame::Moved { node: input.text("node")? },
        HANDOVER => DoorFrame::Handover {
            doors: input.texts("doors")?,
            pass: Some(input.text("pass")?).filter(|pass| !pass.is_empty()),
        },
        PONG => DoorFrame::Pong,
        ERROR => DoorFrame::Error { why: input.failure()? },
        RENEWED => DoorFrame::Renewed,
        RENEW_FAILED => DoorFrame::RenewFailed { why: input.failure()? },
        SKIP => DoorFrame::Skip { channel: input.channel()?, seq: input.number("seq")? },
        EXPIRING => DoorFrame::Expiring { seconds: input.small_number("seconds")? },
        GONE => DoorFrame::Gone,
        ALIVE => DoorFrame::Alive,
        FLOWING => DoorFrame::Flowing,
        PIECE => DoorFrame::Piece { last: input.flag("last")?, bytes: input.bytes("bytes")? },
        BEHIND => DoorFrame::Behind { seconds: input.small_number("seconds")? },
        RESUMED => DoorFrame::Resumed { channel: input.channel()? },
        AGAIN => DoorFrame::Again { channel: input.channel()? },
        JOINING => {
            DoorFrame::Joining { channel: input.channel()?, waited: input.number("waited")? }
        }
        WINDOW => DoorFrame::Window {
            channel: input.channel()?,
            messages: input.small_number("messages")?,
        },
        tag => return Err(DecodeError::UnknownTag(tag)),
    })
}
