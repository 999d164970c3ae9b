//! The shapes of one kind's state and messages, and reading messages without loss.

use std::sync::Arc;

use decant_schema::{Part, Reader, Schema};
use decant_wire::typed;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Actor, Code, Failure};

/// What a type is to the message of some name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Message,
    Reply,
    Answer,
    Then,
    Undelivered,
}

pub(crate) struct Shapes {
    pub(crate) state: Arc<Reader>,
    messages: Vec<(Role, &'static str, Arc<Reader>)>,
}

impl Shapes {
    pub(crate) fn of_state<A: Actor>() -> Self {
        Self { state: Arc::new(Reader::of::<A>()), messages: Vec::new() }
    }

    pub(crate) fn add<T: DeserializeOwned>(&mut self, role: Role, name: &'static str) {
        self.messages.push((role, name, Arc::new(Reader::of::<T>())));
    }

    pub(crate) fn describe<A: Actor>(&self, schema: &mut Schema) {
        schema
            .insert(Part::State { kind: A::KIND.into(), version: A::VERSION }, self.state.clone());
        for (role, name, reader) in &self.messages {
            let (kind, name) = (A::KIND.into(), name.to_string());
            let part = match role {
                Role::Message => Part::Message { kind, name },
                Role::Reply => Part::Reply { kind, name },
                Role::Answer => Part::Answer { kind, name },
                Role::Then => Part::Then { kind, name },
                Role::Undelivered => Part::Undelivered { kind, name },
            };
            schema.insert(part, reader.clone());
        }
    }

    /// Reads what some build of the game wrote.
    pub(crate) fn read_whole<T: Serialize + DeserializeOwned>(
        &self,
        role: Role,
        name: &str,
        body: &[u8],
    ) -> Result<T, Failure> {
        let listed = self.messages.iter().find(|it| it.0 == role && it.1 == name);
        let (.., reader) = listed.expect("a handler is listed along with its shapes");
        read_whole(reader, body).map_err(|why| role.malformed(name, &why))
    }
}

/// Fails on a field that a newer build has added. To run the message without it would lose it.
pub(crate) fn read_whole<T: Serialize + DeserializeOwned>(
    reader: &Reader,
    body: &[u8],
) -> Result<T, String> {
    let value = typed::decode(body).map_err(|error| error.to_string())?;
    reader.require_whole(body, &value).map(|()| value)
}

impl Role {
    pub(crate) fn malformed(self, name: &str, why: &str) -> Failure {
        let part = match self {
            Self::Message | Self::Undelivered => "body of",
            Self::Reply | Self::Answer => "answer to",
            Self::Then => "`Then` of",
        };
        // The reason can quote the body, which may be large.
        Failure::new(Code::Malformed, format!("the {part} {name:?} can't be read: {why:.200}"))
    }
}
