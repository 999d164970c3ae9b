//! The shapes of one kind's state and messages, and reading messages without loss.

use std::any::TypeId;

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

#[derive(Clone)]
pub(crate) struct Shapes {
    pub(crate) state: Reader,
    messages: Vec<(Role, &'static str, TypeId, Reader)>,
}

impl Shapes {
    pub(crate) fn of_state<A: Actor>() -> Self {
        Self { state: Reader::of::<A>(), messages: Vec::new() }
    }

    pub(crate) fn add<T: DeserializeOwned + 'static>(&mut self, role: Role, name: &'static str) {
        self.messages.push((role, name, TypeId::of::<T>(), Reader::of::<T>()));
    }

    /// The readers of one type.
    pub(crate) fn readers_of(&mut self, wanted: TypeId) -> impl Iterator<Item = &mut Reader> {
        self.messages.iter_mut().filter(move |it| it.2 == wanted).map(|it| &mut it.3)
    }

    pub(crate) fn describe<A: Actor>(&self, schema: &mut Schema) {
        let state = Part::State { kind: A::KIND.into(), version: A::VERSION };
        schema.insert(state, self.state.shape().clone());
        for (role, name, _, reader) in &self.messages {
            let (kind, name) = (A::KIND.into(), name.to_string());
            let part = match role {
                Role::Message => Part::Message { kind, name },
                Role::Reply => Part::Reply { kind, name },
                Role::Answer => Part::Answer { kind, name },
                Role::Then => Part::Then { kind, name },
                Role::Undelivered => Part::Undelivered { kind, name },
            };
            schema.insert(part, reader.shape().clone());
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

/// Fails on a field that only another build has. To run the message without it would lose it.
pub(crate) fn read_whole<T: Serialize + DeserializeOwned>(
    reader: &Reader,
    body: &[u8],
) -> Result<T, String> {
    let value = typed::decode(body).map_err(|error| error.to_string())?;
    let advise = |why| format!("{why}; run a build that has it, or name it in `Game::retired`");
    reader.require_whole_in_a_turn(body, &value).map(|()| value).map_err(advise)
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
