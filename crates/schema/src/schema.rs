//! The shapes of one build of a game.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{RiskyStates, Shape};

/// Something of a game that is written by one build, and may be read by another.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Part {
    /// The state of a kind of actor, at its `VERSION`.
    State { kind: String, version: u32 },
    /// A message that a kind handles: a client's, a letter, a timer or an effect's result.
    Message { kind: String, name: String },
    /// What the kind replies to that.
    Reply { kind: String, name: String },
    /// The answer that a kind expects when it asks the message of this name.
    Answer { kind: String, name: String },
    /// What its asking turn leaves for the answer's.
    Then { kind: String, name: String },
    /// A tell of this name, when it comes back to the kind that sent it.
    Undelivered { kind: String, name: String },
    /// The request of an effect.
    Effect { name: String },
}

/// The parts of one build.
#[derive(Debug, Clone, Default)]
pub struct Schema {
    parts: BTreeMap<Part, Shape>,
    /// What the build is to learn from the cluster that admits it.
    pub risky_states: RiskyStates,
}

impl Schema {
    /// Adds a part.
    pub fn insert(&mut self, part: Part, shape: Shape) {
        self.parts.insert(part, shape);
    }

    /// Every part, with its shape.
    pub fn parts(&self) -> impl Iterator<Item = (&Part, &Shape)> {
        self.parts.iter()
    }

    /// The kinds of actor, each with the version of its state.
    pub fn kinds(&self) -> BTreeMap<String, u32> {
        let states = self.parts.keys().filter_map(|part| match part {
            Part::State { kind, version } => Some((kind.clone(), *version)),
            _ => None,
        });
        states.collect()
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::State { kind, version } => {
                write!(f, "the state of a {kind} at version {version}")
            }
            Self::Message { kind, name } => write!(f, "the message {name:?} to a {kind}"),
            Self::Reply { kind, name } => write!(f, "the reply of a {kind} to {name:?}"),
            Self::Answer { kind, name } => write!(f, "the answer that a {kind} gets to {name:?}"),
            Self::Then { kind, name } => write!(f, "the `Then` of a {kind} that asks {name:?}"),
            Self::Undelivered { kind, name } => {
                write!(f, "the {name:?} that comes back to a {kind}")
            }
            Self::Effect { name } => write!(f, "the effect {name:?}"),
        }
    }
}
