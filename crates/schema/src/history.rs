//! Every shape that a cluster has admitted, and the rules for the next build.

use std::{cmp::Ordering, collections::BTreeMap};

use serde::{Deserialize, Serialize};

use crate::compare::{Demand, difference};
use crate::versions::misread_fields;
use crate::{Part, Schema, Shape};

/// Shapes that one build was the first to have.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// That build's version of the game.
    pub game_version: u32,
    /// Whether the shapes came from `#[data]`. Those of log format 8 were traced from serde types.
    #[serde(default)]
    pub exact: bool,
    /// The shapes.
    pub parts: Vec<(Part, Shape)>,
}

/// A cluster's records, added up.
#[derive(Debug, Default)]
pub struct History {
    exact: Shapes,
    /// A part's traced shapes count only until it has an exact one.
    traced: Shapes,
}

/// In the order of their admission, with the version of the game that brought each.
type Shapes = BTreeMap<Part, Vec<(u32, Shape)>>;

/// Why a build may not run in a cluster.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum Conflict {
    /// States of the earlier shape would be misread.
    #[error(
        "{part} had another shape in version {since} of the game: {difference}. Mend that, or raise \
         its `Actor::VERSION` to {free} or more, and the version in `Game::new` with it. Unless a \
         field is only retired, also write `Actor::migrate`"
    )]
    ChangedState { part: Part, since: u32, difference: String, free: u32 },
    /// A state of another `VERSION` would be migrated without an error, and to other values.
    #[error(
        "{part} disagrees with its `Actor::VERSION` {other}: {difference}. A migration would change \
         it unnoticed. Mend that, or give the field a new name"
    )]
    ChangedAcrossVersions { part: Part, other: u32, difference: String },
    /// An actor that has used what is new is sent to the nodes of a higher version.
    #[error(
        "{part} can hold more than in version {since} of the game. Raise the version in `Game::new` \
         above {since}"
    )]
    SameVersion { part: Part, since: u32 },
    /// Letters, timers and effects of the earlier shape may still be waiting.
    #[error(
        "{part} can't be read as version {since} of the game wrote it: {difference}. Mend that, or \
         give the new message a new name and keep a handler for the old one"
    )]
    UnreadableMessage { part: Part, since: u32, difference: String },
}

impl History {
    /// Adds the next record.
    pub fn push(&mut self, Record { game_version, exact, parts }: Record) {
        let shapes = if exact { &mut self.exact } else { &mut self.traced };
        for (part, shape) in parts {
            shapes.entry(part).or_default().push((game_version, shape));
        }
    }

    /// The shapes of a build that were never admitted. Only these can be a reason to refuse it, so
    /// a cluster can always go back.
    pub fn news<'a>(&self, schema: &'a Schema) -> impl Iterator<Item = (&'a Part, &'a Shape)> {
        schema
            .parts()
            .filter(|(part, shape)| of(&self.exact, part).iter().all(|(_, it)| it != *shape))
    }

    /// What speaks against a build of this version, with one conflict at most for each part.
    pub fn conflicts(&self, schema: &Schema, game_version: u32) -> Vec<Conflict> {
        let news = self.news(schema);
        let own = Vec::from_iter(
            news.filter_map(|(part, shape)| self.conflict(part.clone(), shape, game_version)),
        );
        if !own.is_empty() {
            return own;
        }
        schema.parts().filter_map(|(part, shape)| self.misread_reply(schema, part, shape)).collect()
    }

    /// In a roll, one build's actor gets the other's reply. So a reply may change freely only while no actor of either asks for it.
    ///
    /// Two kinds may use one name for different types, so an answer belongs to the reply that has its shape.
    fn misread_reply(&self, schema: &Schema, part: &Part, shape: &Shape) -> Option<Conflict> {
        let Part::Reply { name: wanted, .. } = part else { return None };
        let is_answer = |it: &Part| matches!(it, Part::Answer { name, .. } if name == wanted);
        let asks = |(part, its): (&Part, &Shape)| is_answer(part) && its == shape;
        self.news(schema).find(|it| it.0 == part || asks(*it))?;
        let was_asked = |reply: &Shape| {
            self.exact
                .iter()
                .any(|(part, all)| is_answer(part) && all.iter().any(|it| it.1 == *reply))
        };
        let (replies, is_asked) = (of(&self.exact, part), schema.parts().any(asks));
        let differs = |old, new| difference(old, true, new, Demand::Message);
        // As in `breach`, what milder rules have admitted holds up no later change.
        let last = replies.iter().rposition(|it| !is_asked || was_asked(&it.1)).unwrap_or(0);
        let before = replies[..last].iter().filter(|it| differs(&it.1, &replies[last].1).is_none());
        let mut earlier =
            before.chain(&replies[last..]).rev().filter(|it| is_asked || was_asked(&it.1));
        let (since, difference) =
            earlier.find_map(|(since, old)| Some((*since, differs(old, shape)?)))?;
        Some(Conflict::UnreadableMessage { part: part.clone(), since, difference })
    }

    fn conflict(&self, part: Part, shape: &Shape, game_version: u32) -> Option<Conflict> {
        match &part {
            // That depends on whether an actor asks for it.
            Part::Reply { .. } => None,
            Part::State { kind, version } => {
                if let Some((since, difference)) = self.breach(&part, shape, Demand::State) {
                    let free = self.kinds()[kind].saturating_add(1);
                    return Some(Conflict::ChangedState { part, since, difference, free });
                }
                if let Some((other, difference)) = self.misreading(kind, *version, shape) {
                    return Some(Conflict::ChangedAcrossVersions { part, other, difference });
                }
                let mut rivals =
                    of(&self.exact, &part).iter().rev().filter(|it| it.0 >= game_version);
                let (since, _) =
                    rivals.find(|it| difference(shape, true, &it.1, Demand::State).is_some())?;
                Some(Conflict::SameVersion { part, since: *since })
            }
            _ => {
                let demand =
                    if let Part::Message { .. } = part { Demand::Letter } else { Demand::Message };
                let (since, difference) = self.breach(&part, shape, demand)?;
                Some(Conflict::UnreadableMessage { part, since, difference })
            }
        }
    }

    fn breach(&self, part: &Part, shape: &Shape, demand: Demand) -> Option<(u32, String)> {
        let against = |(since, old): &(u32, Shape), is_exact| {
            Some((*since, difference(old, is_exact, shape, demand)?))
        };
        match of(&self.exact, part) {
            // A game is ported from one of its traced shapes. It may have read the others only through
            // aliases, and whatever it can't read now is parked, not lost.
            [] => {
                let breaches = of(&self.traced, part).iter().map(|it| against(it, false));
                breaches.collect::<Option<Vec<_>>>()?.pop()
            }
            // The rules may have been milder when the latest shape was admitted. Its successors may differ as it does.
            [earlier @ .., latest] => against(latest, true).or_else(|| {
                let is_read =
                    |it: &&(u32, Shape)| difference(&it.1, true, &latest.1, demand).is_none();
                earlier.iter().rev().filter(is_read).find_map(|it| against(it, true))
            }),
        }
    }

    /// An actor may sleep through any number of releases, so every version of its kind counts.
    fn misreading(&self, wanted: &str, own: u32, shape: &Shape) -> Option<(u32, String)> {
        let all = Vec::from_iter(self.exact.iter().flat_map(|(part, shapes)| {
            shapes.iter().filter_map(move |(_, shape)| match part {
                Part::State { kind, version } if kind == wanted => Some((*version, shape)),
                _ => None,
            })
        }));
        all.iter().find_map(|&(version, other)| {
            let faults = |&(own, shape): &(u32, &Shape)| match version.cmp(&own) {
                Ordering::Less => misread_fields(other, shape),
                Ordering::Equal => Vec::new(),
                Ordering::Greater => misread_fields(shape, other),
            };
            // As in `breach`, what milder rules have admitted holds up no later change.
            let is_new = |fault: &String| all.iter().all(|it| !faults(it).contains(fault));
            Some((version, faults(&(own, shape)).into_iter().find(is_new)?))
        })
    }

    /// The lower versions of a state, each with its last shape.
    pub(crate) fn before(&self, state: &Part) -> impl Iterator<Item = (&Part, &Shape)> {
        let lower = match state {
            Part::State { kind, .. } => {
                let first = Part::State { kind: kind.clone(), version: 0 };
                Some(self.exact.range(first..state.clone()))
            }
            _ => None,
        };
        lower.into_iter().flatten().filter_map(|(part, shapes)| Some((part, &shapes.last()?.1)))
    }

    /// Each kind that it has had, with the highest version of its state.
    pub fn kinds(&self) -> BTreeMap<String, u32> {
        let mut kinds = BTreeMap::new();
        for part in self.exact.keys().chain(self.traced.keys()) {
            if let Part::State { kind, version } = part {
                let highest = kinds.entry(kind.clone()).or_insert(0);
                *highest = *version.max(highest);
            }
        }
        kinds
    }
}

fn of<'a>(shapes: &'a Shapes, part: &Part) -> &'a [(u32, Shape)] {
    shapes.get(part).map_or(&[], Vec::as_slice)
}
