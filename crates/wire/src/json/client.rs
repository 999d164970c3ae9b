//! A client's frames as JSON objects.

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::body;
use crate::{Address, Binding, Channel, ClientFrame, DecodeError, Message};

/// Unknown fields are refused, so that a typo at the console isn't taken for a default.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
#[serde(expecting = r#"an object such as {"type": "ping"}"#)]
pub(super) enum Object {
    Hello {
        token: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        session: Option<String>,
        #[serde(default)]
        epoch: u32,
    },
    Join {
        #[serde(default)]
        channel: u32,
        actor: Address,
        #[serde(default = "yes")]
        subscribe: bool,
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
    Ping {},
    Renew {
        token: String,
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
            message: Message { name: self.name, body: body::pack(&self.body)? },
        })
    }
}

impl TryFrom<Object> for ClientFrame {
    type Error = DecodeError;

    fn try_from(object: Object) -> Result<Self, DecodeError> {
        Ok(match object {
            Object::Hello { token, session, epoch } => {
                Self::Hello { token, session: session.filter(|name| !name.is_empty()), epoch }
            }
            Object::Join { channel, actor, subscribe } => {
                Self::Join { channel: Channel(channel), actor, subscribe }
            }
            Object::Resume { channel, actor, binding, ack, received } => {
                Self::Resume { channel: Channel(channel), actor, binding, ack, received }
            }
            Object::Tell(send) => send.into_frame(false)?,
            Object::Ask(send) => send.into_frame(true)?,
            Object::Ack { channel, received } => Self::Ack { channel: Channel(channel), received },
            Object::Leave { channel } => Self::Leave { channel: Channel(channel) },
            Object::Ping {} => Self::Ping,
            Object::Renew { token } => Self::Renew { token },
        })
    }
}

impl From<ClientFrame> for Object {
    fn from(frame: ClientFrame) -> Self {
        match frame {
            ClientFrame::Hello { token, session, epoch } => Self::Hello { token, session, epoch },
            ClientFrame::Join { channel, actor, subscribe } => {
                Self::Join { channel: channel.0, actor, subscribe }
            }
            ClientFrame::Resume { channel, actor, binding, ack, received } => {
                Self::Resume { channel: channel.0, actor, binding, ack, received }
            }
            ClientFrame::Send { channel, seq, received, ask, message } => {
                let body = body::unpack(&message.body);
                let send = Send { channel: channel.0, seq, received, name: message.name, body };
                if ask { Self::Ask(send) } else { Self::Tell(send) }
            }
            ClientFrame::Ack { channel, received } => Self::Ack { channel: channel.0, received },
            ClientFrame::Leave { channel } => Self::Leave { channel: channel.0 },
            ClientFrame::Ping => Self::Ping {},
            ClientFrame::Renew { token } => Self::Renew { token },
        }
    }
}
