//! The binary encoding: a tag byte, then the fields in order. A WebSocket binary message holds one
//! or more whole frames.
//!
//! ```
//! use decant_wire::{Channel, ClientFrame, binary};
//!
//! let mut message = Vec::new();
//! binary::encode_client(&ClientFrame::Leave { channel: Channel(3) }, &mut message);
//! binary::encode_client(&ClientFrame::Ping { heartbeat: 0 }, &mut message);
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
use crate::{ClientFrame, DecodeError, Delivery, DoorFrame, SMALL_MESSAGE_BYTES, VERSION, depth};

const HELLO: u8 = 0x01;
const JOIN: u8 = 0x02;
const RESUME: u8 = 0x03;
const TELL: u8 = 0x04;
const ASK: u8 = 0x05;
const CLIENT_ACK: u8 = 0x06;
const LEAVE: u8 = 0x07;
const TRACE: u8 = 0x20;
const PING: u8 = 0x08;
const RENEW: u8 = 0x09;
const PROBE: u8 = 0x0a;
const HELLO_OF_VERSION_1: u8 = 0x0b;
const REPEATED_JOIN: u8 = 0x0c;
const HELLO_WITH_WINDOW: u8 = 0x0d;
const WANT: u8 = 0x0e;
const CLIENT_PIECE: u8 = 0x0f;
const QUEUED: u8 = 0x10;
const WATCH: u8 = 0x11;
const SEEN: u8 = 0x12;
const RECALL: u8 = 0x13;
const FINISH: u8 = 0x14;
const HELLO_WITH_CLOCK: u8 = 0x15;
const STAMPED_JOIN: u8 = 0x16;
const REPEATED_STAMPED_JOIN: u8 = 0x17;
const PING_FOR_HEARTBEATS: u8 = 0x18;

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
const CREDIT: u8 = 0x94;
const REWOUND: u8 = 0x95;
const FLOWING: u8 = 0x96;
const PIECE: u8 = 0x97;
const AGAIN: u8 = 0x98;
const JOINING: u8 = 0x99;
const BUSY: u8 = 0x9a;
const VIEW: u8 = 0x9b;
const STALE: u8 = 0x9c;
const CLOCK: u8 = 0x9d;
const HEARTBEAT: u8 = 0x9e;

/// What a piece's tag, flag and length take.
const PIECE_HEAD_BYTES: usize = 4;

/// Adds a client's frame to the WebSocket messages that wait to be sent, and keeps each of them
/// [small](SMALL_MESSAGE_BYTES). A large `Send` is cut into pieces for that.
pub fn queue_client(frame: &ClientFrame, messages: &mut Vec<Vec<u8>>) {
    let mut last = messages.pop().unwrap_or_default();
    let start = last.len();
    encode_client(frame, &mut last);
    if last.len() <= SMALL_MESSAGE_BYTES {
        return messages.push(last);
    }
    let (before, encoded) = last.split_at(start);
    messages.extend((start > 0).then(|| before.to_vec()));
    if encoded.len() <= SMALL_MESSAGE_BYTES || !matches!(frame, ClientFrame::Send { .. }) {
        return messages.push(encoded.to_vec());
    }
    let mut pieces = encoded.chunks(SMALL_MESSAGE_BYTES - PIECE_HEAD_BYTES).peekable();
    while let Some(piece) = pieces.next() {
        let mut message = Vec::with_capacity(SMALL_MESSAGE_BYTES);
        Writer(&mut message).byte(CLIENT_PIECE).byte(pieces.peek().is_none().into()).bytes(piece);
        messages.push(message);
    }
}

/// Appends a client's frame.
pub fn encode_client(frame: &ClientFrame, out: &mut Vec<u8>) {
    let out = Writer(out);
    match frame {
        ClientFrame::Hello { token, session, epoch, window: 0, clock: false } => {
            out.byte(HELLO).text(token).text(session.as_deref().unwrap_or("")).number(*epoch)
        }
        ClientFrame::Hello { token, session, epoch, window, clock } => {
            let tag = if *clock { HELLO_WITH_CLOCK } else { HELLO_WITH_WINDOW };
            let out = out.byte(tag).number(VERSION).text(token);
            out.text(session.as_deref().unwrap_or("")).number(*epoch).number(*window)
        }
        ClientFrame::Join { channel, actor, subscribe, repeat, stamp } => {
            let out = out.byte(match (repeat, stamp) {
                (None, None) => JOIN,
                (Some(_), None) => REPEATED_JOIN,
                (None, Some(_)) => STAMPED_JOIN,
                (Some(_), Some(_)) => REPEATED_STAMPED_JOIN,
            });
            let out = out.number(channel.0).text(actor.as_str()).byte(u8::from(*subscribe));
            repeat.iter().chain(stamp).fold(out, |out, millis| out.number(*millis))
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
        ClientFrame::Trace { channel, parent } => {
            out.byte(TRACE).number(channel.0).text(&parent.to_string())
        }
        ClientFrame::Watch { channel, version } => {
            out.byte(WATCH).number(channel.0).number(*version)
        }
        ClientFrame::Seen { channel, version } => out.byte(SEEN).number(channel.0).number(*version),
        ClientFrame::Ping { heartbeat: 0 } => out.byte(PING),
        ClientFrame::Ping { heartbeat } => out.byte(PING_FOR_HEARTBEATS).number(*heartbeat),
        ClientFrame::Finish { channel, received } => {
            out.byte(FINISH).number(channel.0).number(*received)
        }
        ClientFrame::Recall { token } => out.byte(RECALL).text(token),
        ClientFrame::Renew { token } => out.byte(RENEW).text(token),
        ClientFrame::Probe { node } => out.byte(PROBE).text(node),
        ClientFrame::Want { channel, upto, bytes } => {
            out.byte(WANT).number(channel.0).number(*upto).number(*bytes)
        }
        ClientFrame::Piece { last, bytes } => {
            out.byte(CLIENT_PIECE).byte(u8::from(*last)).bytes(bytes)
        }
        ClientFrame::Queued { channel, upto } => out.byte(QUEUED).number(channel.0).number(*upto),
    };
}

/// Takes a client's frame off the front of `input`. A body shares the input's memory.
pub fn decode_client(input: &mut Bytes) -> Result<ClientFrame, DecodeError> {
    let mut input = Reader(input);
    Ok(match input.byte("tag")? {
        tag @ (HELLO | HELLO_WITH_WINDOW | HELLO_WITH_CLOCK) => {
            let version = if tag == HELLO { VERSION } else { input.small_number("version")? };
            if version != VERSION {
                return Err(DecodeError::Version(version));
            }
            ClientFrame::Hello {
                token: input.text("token")?,
                session: Some(input.text("session")?).filter(|name| !name.is_empty()),
                epoch: input.small_number("epoch")?,
                window: if tag == HELLO { 0 } else { input.small_number("window")? },
                clock: tag == HELLO_WITH_CLOCK,
            }
        }
        HELLO_OF_VERSION_1 => return Err(DecodeError::Version(1)),
        tag @ (JOIN | REPEATED_JOIN | STAMPED_JOIN | REPEATED_STAMPED_JOIN) => ClientFrame::Join {
            channel: input.channel()?,
            actor: input.actor()?,
            subscribe: input.flag("subscribe")?,
            repeat: matches!(tag, REPEATED_JOIN | REPEATED_STAMPED_JOIN)
                .then(|| input.number("repeat"))
                .transpose()?,
            stamp: matches!(tag, STAMPED_JOIN | REPEATED_STAMPED_JOIN)
                .then(|| input.number("stamp"))
                .transpose()?,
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
        TRACE => {
            ClientFrame::Trace { channel: input.channel()?, parent: input.text("parent")?.parse()? }
        }
        WATCH => {
            ClientFrame::Watch { channel: input.channel()?, version: input.number("version")? }
        }
        SEEN => ClientFrame::Seen { channel: input.channel()?, version: input.number("version")? },
        PING => ClientFrame::Ping { heartbeat: 0 },
        PING_FOR_HEARTBEATS => ClientFrame::Ping { heartbeat: input.small_number("heartbeat")? },
        FINISH => {
            ClientFrame::Finish { channel: input.channel()?, received: input.number("received")? }
        }
        RECALL => ClientFrame::Recall { token: input.text("token")? },
        RENEW => ClientFrame::Renew { token: input.text("token")? },
        PROBE => ClientFrame::Probe { node: input.text("node")? },
        WANT => ClientFrame::Want {
            channel: input.channel()?,
            upto: input.number("upto")?,
            bytes: input.small_number("bytes")?,
        },
        CLIENT_PIECE => {
            ClientFrame::Piece { last: input.flag("last")?, bytes: input.bytes("bytes")? }
        }
        QUEUED => ClientFrame::Queued { channel: input.channel()?, upto: input.number("upto")? },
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
        DoorFrame::Heartbeat => out.byte(HEARTBEAT),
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
        DoorFrame::Credit { channel, upto } => out.byte(CREDIT).number(channel.0).number(*upto),
        DoorFrame::Clock { millis } => out.byte(CLOCK).number(*millis),
        DoorFrame::Busy { millis } => out.byte(BUSY).number(*millis),
        DoorFrame::View { channel, version, whole, confirm, body } => {
            let out = out.byte(VIEW).number(channel.0).number(*version);
            out.byte(u8::from(*whole)).byte(u8::from(*confirm)).bytes(body)
        }
        DoorFrame::Stale { channel, why } => out.byte(STALE).number(channel.0).failure(why),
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
        HEARTBEAT => DoorFrame::Heartbeat,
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
        CREDIT => DoorFrame::Credit { channel: input.channel()?, upto: input.number("upto")? },
        CLOCK => DoorFrame::Clock { millis: input.number("millis")? },
        BUSY => DoorFrame::Busy { millis: input.small_number("millis")? },
        VIEW => DoorFrame::View {
            channel: input.channel()?,
            version: input.number("version")?,
            whole: input.flag("whole")?,
            confirm: input.flag("confirm")?,
            body: input.bytes("body")?,
        },
        STALE => DoorFrame::Stale { channel: input.channel()?, why: input.failure()? },
        tag => return Err(DecodeError::UnknownTag(tag)),
    })
}
