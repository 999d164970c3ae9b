//! Every shape that a cluster has admitted, and the rules for the next build.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::compare::{Demand, difference};
use crate::{Part, Schema, Shape};

/// Shapes that one build was the first to have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// That build's version of the game.
    pub game_version: u32,
    /// The shapes.
    pub parts: Vec<(Part, Shape)>,
}

/// A cluster's records, added up.
#[derive(Debug, Default)]
pub struct History {
    /// In the order of their admission, with the version of the game that brought each.
    shapes: BTreeMap<Part, Vec<(u32, Shape)>>,
}

/// Why a build may not run in a cluster.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum Conflict {
    /// Builds that take the two shapes for one would lose each other's fields.
    #[error(
        "{part} had another shape in version {since} of the game: {difference}. Raise its \
         `Actor::VERSION` to {free} or more, and the version in `Game::new` with it. A field that \
         is renamed also needs `#[serde(alias)]`, and one that is gone needs `Actor::migrate`"
    )]
    ChangedState { part: Part, since: u32, difference: String, free: u32 },
    /// Letters, timers and effects of the earlier shape may still be waiting.
    #[error(
        "{part} can't be read as version {since} of the game wrote it: {difference}. Keep it \
         readable, as `#[serde(default)]` and `#[serde(alias)]` do, or give the new message a new \
         name and keep a handler for the old one"
    )]
    UnreadableMessage { part: Part, since: u32, difference: String },
}

impl History {
    /// Adds the next record.
    pub fn push(&mut self, Record { game_version, parts }: Record) {
        for (part, shape) in parts {
            self.shapes.entry(part).or_default().push((game_version, shape));
        }
    }

    /// The shapes of a build that were never admitted. Only these can be a reason to refuse it, so
    /// a cluster can always go back.
    pub fn news<'a>(&self, schema: &'a Schema) -> impl Iterator<Item = (&'a Part, &'a Shape)> {
        schema.parts().filter(|(part, shape)| self.of(part).iter().all(|(_, it)| it != *shape))
    }

    /// All that speaks against a build, with one conflict at most for each part.
    pub fn conflicts(&self, schema: &Schema) -> Vec<Conflict> {
        self.news(schema).filter_map(|(part, shape)| self.conflict(part, shape)).collect()
    }

    fn of(&self, part: &Part) -> &[(u32, Shape)] {
        self.shapes.get(part).map_or(&[], Vec::as_slice)
    }

    fn conflict(&self, part: &Part, shape: &Shape) -> Option<Conflict> {
        let first_breach = |demand| {
            let mut known = self.of(part).iter().rev();
            known.find_map(|(since, old)| Some((*since, difference(old, shape, demand)?)))
        };
        match part {
            // Whoever reads a reply says so with an `Answer`, or is a client.
            Part::Reply { .. } => None,
            Part::State { kind, .. } => {
                let ((since, difference), free) =
                    (first_breach(Demand::Same)?, self.highest_version(kind) + 1);
                Some(Conflict::ChangedState { part: part.clone(), since, difference, free })
            }
            _ => {
                let (since, difference) = first_breach(Demand::Readable)?;
                Some(Conflict::UnreadableMessage { part: part.clone(), since, difference })
            }
        }
    }

    fn highest_version(&self, wanted: &str) -> u32 {
        let versions = self.shapes.keys().filter_map(|part| match part {
            Part::State { kind, version } if kind == wanted => Some(*version),
            _ => None,
        });
        versions.max().unwrap_or(0)
    }
}
