//! The shapes of one kind's state and messages, and reading messages without loss.

use decant_schema::{Part, Schema, Shape};
use decant_wire::typed;

use crate::{Actor, Code, Data, Failure};

/// What a type is to the message of some name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Message,
    Reply,
    Answer,
    Then,
    Undelivered,
}

#[derive(Default)]
pub(crate) struct Shapes(Vec<(Role, &'static str, Shape)>);

impl Shapes {
    pub(crate) fn add<T: Data>(&mut self, role: Role, name: &'static str) {
        self.0.push((role, name, Shape::of_message::<T>()));
    }

    pub(crate) fn describe<A: Actor>(&self, schema: &mut Schema) {
        let state = Part::State { kind: A::KIND.into(), version: A::VERSION };
        schema.insert(state, Shape::of::<A>());
        for (role, name, shape) in &self.0 {
            let (kind, name) = (A::KIND.into(), name.to_string());
            let part = match role {
                Role::Message => Part::Message { kind, name },
                Role::Reply => Part::Reply { kind, name },
                Role::Answer => Part::Answer { kind, name },
                Role::Then => Part::Then { kind, name },
                Role::Undelivered => Part::Undelivered { kind, name },
            };
            schema.insert(part, shape.clone());
        }
    }
}

impl Role {
    /// Reads what some build of the game wrote. It fails on a field that only another build has, since to
    /// run the message without that would lose it.
    pub(crate) fn read<T: Data>(self, name: &str, body: &[u8]) -> Result<T, Failure> {
        let decode =
            if self == Self::Message { typed::decode_message } else { typed::decode_whole };
        decode(body).map_err(|why| self.malformed(name, &why.to_string()))
    }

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
