//! A client's frames as JSON objects.

use std::fmt;

use serde::de::{Deserializer, Error, MapAccess, Visitor};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, value::RawValue};

use super::{bad_json, pack::pack, unpack::unpack};
use crate::{Address, Binding, Channel, ClientFrame, DecodeError, Message, VERSION};

/// More than any frame has.
const MAX_FIELDS: usize = 16;

/// What a name or a token with half of a surrogate pair is read as. It names nothing, so the refusal quotes it.
const HALF_PAIR: &str = "half of a surrogate pair/is no Unicode";

/// What a body with one is read as: a text of just such a half, which no handler takes.
const HALF_PAIR_BODY: &[u8] = &[0xa3, 0xed, 0xa0, 0xbd];

/// A browser writes half of a surrogate pair for a line that was cut inside an emoji. That must not cost the connection.
fn has_half_pair(json: &RawValue) -> bool {
    const ESCAPE: usize = r"\u0000".len();
    let (text, mut at) = (json.get(), 0);
    let unit_at =
        |at: usize| u16::from_str_radix(text.get(at..at + ESCAPE)?.strip_prefix(r"\u")?, 16).ok();
    while let Some(byte) = text.as_bytes().get(at) {
        at += match (*byte == b'\\').then(|| (unit_at(at), unit_at(at + ESCAPE))) {
            None => 1,
            Some((Some(0xd800..0xdc00), Some(0xdc00..0xe000))) => 2 * ESCAPE,
            Some((Some(0xd800..0xe000), _)) => return true,
            // What is escaped may be a backslash.
            Some(_) => 2,
        };
    }
    false
}

/// A frame's fields, with its body still as text. Nothing else in a frame nests, so however large
/// the frame is, no tree is built for it.
#[derive(Default)]
pub(super) struct Fields<'a> {
    flat: Map<String, Value>,
    body: Option<&'a RawValue>,
}

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(text: D) -> Result<Self, D::Error> {
        text.deserialize_map(Self::default())
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#"an object such as {"type": "ping"}"#)
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut fields: A) -> Result<Self, A::Error> {
        while let Some((name, text)) = fields.next_entry::<String, &RawValue>()? {
            let value = if name == "body" {
                self.body = Some(text);
                Value::Null
            } else if text.get().starts_with(['[', '{']) {
                return Err(Error::custom(format!("only `body` may nest, and not `{name}`")));
            } else {
                match (serde_json::from_str(text.get()), &*name) {
                    (Err(_), "actor" | "name" | "token") if has_half_pair(text) => HALF_PAIR.into(),
                    (value, _) => value.map_err(Error::custom)?,
                }
            };
            if self.flat.insert(name, value).is_some() || self.flat.len() > MAX_FIELDS {
                return Err(Error::custom("a frame has a field twice, or too many fields"));
            }
        }
        Ok(self)
    }
}

impl TryFrom<Fields<'_>> for ClientFrame {
    type Error = DecodeError;

    fn try_from(Fields { flat, body }: Fields) -> Result<Self, DecodeError> {
        let mut frame = Object::deserialize(Value::Object(flat)).map_err(bad_json)?.try_into()?;
        if let (Self::Send { message, .. }, Some(body)) = (&mut frame, body) {
            message.body = match pack(body) {
                Err(_) if has_half_pair(body) => HALF_PAIR_BODY.into(),
                packed => packed?,
            };
        }
        Ok(frame)
    }
}

/// Unknown fields are refused, so that a typo at the console isn't taken for a default.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum Object {
    Hello {
        token: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        session: Option<String>,
        #[serde(default)]
        epoch: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        version: Option<u32>,
        #[serde(skip_serializing_if = "Option::is_none")]
        window: Option<u32>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        clock: bool,
    },
    Join {
        #[serde(default)]
        channel: u32,
        actor: Address,
        #[serde(default = "yes")]
        subscribe: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        repeat: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stamp: Option<u64>,
    },
    Resume {
        #[serde(default)]
        channel: u32,
        actor: Address,
        binding: Binding,
        ack: u64,
        received: u64,
    },
    Tell(Send),
    Ask(Send),
    Ack {
        #[serde(default)]
        channel: u32,
        received: u64,
    },
    Leave {
        #[serde(default)]
        channel: u32,
    },
    Trace {
        #[serde(default)]
        channel: u32,
        parent: String,
    },
    Watch {
        #[serde(default)]
        channel: u32,
        #[serde(default)]
        version: u64,
    },
    Seen {
        #[serde(default)]
        channel: u32,
        version: u64,
    },
    Finish {
        #[serde(default)]
        channel: u32,
        received: u64,
    },
    Ping {
        #[serde(default, skip_serializing_if = "is_zero")]
        heartbeat: u32,
    },
    Recall {
        token: String,
    },
    Renew {
        token: String,
    },
    Probe {
        node: String,
    },
    Want {
        #[serde(default)]
        channel: u32,
        upto: u64,
        bytes: u32,
    },
    /// Only binary frames are cut, so a door reads no such object.
    #[serde(skip_deserializing)]
    Piece {
        last: bool,
        bytes: Vec<u8>,
    },
    Queued {
        #[serde(default)]
        channel: u32,
        upto: u64,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Send {
    #[serde(default)]
    channel: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    seq: Option<u64>,
    #[serde(default)]
    received: u64,
    name: String,
    #[serde(default = "no_fields")]
    body: Value,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

fn yes() -> bool {
    true
}

fn no_fields() -> Value {
    Value::Object(Map::new())
}

impl Send {
    fn into_frame(self, ask: bool) -> Result<ClientFrame, DecodeError> {
        Ok(ClientFrame::Send {
            channel: Channel(self.channel),
            seq: self.seq.filter(|seq| *seq != 0),
            received: self.received,
            ask,
            message: Message { name: self.name, body: pack(&self.body)? },
        })
    }
}

impl TryFrom<Object> for ClientFrame {
    type Error = DecodeError;

    fn try_from(object: Object) -> Result<Self, DecodeError> {
        Ok(match object {
            Object::Hello { version: Some(version), .. } if version != VERSION => {
                return Err(DecodeError::Version(version));
            }
            Object::Hello { token, session, epoch, window, clock, .. } => Self::Hello {
                token,
                session: session.filter(|name| !name.is_empty()),
                epoch,
                window: window.unwrap_or(0),
                clock,
            },
            Object::Join { channel, actor, subscribe, repeat, stamp } => {
                Self::Join { channel: Channel(channel), actor, subscribe, repeat, stamp }
            }
            Object::Resume { channel, actor, binding, ack, received } => {
                Self::Resume { channel: Channel(channel), actor, binding, ack, received }
            }
            Object::Tell(send) => send.into_frame(false)?,
            Object::Ask(send) => send.into_frame(true)?,
            Object::Ack { channel, received } => Self::Ack { channel: Channel(channel), received },
            Object::Leave { channel } => Self::Leave { channel: Channel(channel) },
            Object::Trace { channel, parent } => {
                Self::Trace { channel: Channel(channel), parent: parent.parse()? }
            }
            Object::Watch { channel, version } => {
                Self::Watch { channel: Channel(channel), version }
            }
            Object::Seen { channel, version } => Self::Seen { channel: Channel(channel), version },
            Object::Ping { heartbeat } => Self::Ping { heartbeat },
            Object::Finish { channel, received } => {
                Self::Finish { channel: Channel(channel), received }
            }
            Object::Recall { token } => Self::Recall { token },
            Object::Renew { token } => Self::Renew { token },
            Object::Probe { node } => Self::Probe { node },
            Object::Want { channel, upto, bytes } => {
                Self::Want { channel: Channel(channel), upto, bytes }
            }
            Object::Piece { last, bytes } => Self::Piece { last, bytes: bytes.into() },
            Object::Queued { channel, upto } => Self::Queued { channel: Channel(channel), upto },
        })
    }
}

impl From<ClientFrame> for Object {
    fn from(frame: ClientFrame) -> Self {
        match frame {
            ClientFrame::Hello { token, session, epoch, window, clock } => {
                let (version, window) = (window > 0).then_some((VERSION, window)).unzip();
                Self::Hello { token, session, epoch, version, window, clock }
            }
            ClientFrame::Join { channel, actor, subscribe, repeat, stamp } => {
                Self::Join { channel: channel.0, actor, subscribe, repeat, stamp }
            }
            ClientFrame::Resume { channel, actor, binding, ack, received } => {
                Self::Resume { channel: channel.0, actor, binding, ack, received }
            }
            ClientFrame::Send { channel, seq, received, ask, message } => {
                let body = unpack(&message.body);
                let send = Send { channel: channel.0, seq, received, name: message.name, body };
                if ask { Self::Ask(send) } else { Self::Tell(send) }
            }
            ClientFrame::Ack { channel, received } => Self::Ack { channel: channel.0, received },
            ClientFrame::Leave { channel } => Self::Leave { channel: channel.0 },
            ClientFrame::Trace { channel, parent } => {
                Self::Trace { channel: channel.0, parent: parent.to_string() }
            }
            ClientFrame::Watch { channel, version } => Self::Watch { channel: channel.0, version },
            ClientFrame::Seen { channel, version } => Self::Seen { channel: channel.0, version },
            ClientFrame::Ping { heartbeat } => Self::Ping { heartbeat },
            ClientFrame::Finish { channel, received } => {
                Self::Finish { channel: channel.0, received }
            }
            ClientFrame::Recall { token } => Self::Recall { token },
            ClientFrame::Renew { token } => Self::Renew { token },
            ClientFrame::Probe { node } => Self::Probe { node },
            ClientFrame::Want { channel, upto, bytes } => {
                Self::Want { channel: channel.0, upto, bytes }
            }
            ClientFrame::Piece { last, bytes } => Self::Piece { last, bytes: bytes.into() },
            ClientFrame::Queued { channel, upto } => Self::Queued { channel: channel.0, upto },
        }
    }
}
