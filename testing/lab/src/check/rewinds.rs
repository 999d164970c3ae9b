//! Which rewinds of real-time actors a fault excuses. All others are errors.

use std::{collections::HashMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Check, Excuse, Findings, breaks::AFTERMATH};
use crate::{
    clock::{NEVER, Time},
    game::{Home, Key, Summary},
};

/// A client was told that an actor had gone back to its last save.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Rewind {
    pub(crate) client: Key,
    pub(crate) actor: Key,
    pub(crate) at: Time,
    /// From the generation that the client heard before it to the one that it heard next.
    pub(crate) generations: Range<u64>,
    /// How many of the client's answers it took back.
    pub(crate) answers: usize,
}

/// The faults that hit a real-time actor's node while the actor was there.
#[derive(Default)]
pub(crate) struct Crashes(HashMap<Key, Vec<Crash>>);

struct Crash {
    node: u32,
    /// From the generation that it hit to the next at which the actor ran.
    generations: Range<u64>,
    from: Time,
}

impl Crashes {
    pub(crate) fn of(summaries: &[(Key, Summary)], excuses: &[Excuse]) -> Self {
        let real_time = summaries.iter().filter(|(_, summary)| !summary.homes.is_empty());
        Self(real_time.map(|(actor, it)| (*actor, crashes_of(&it.homes, excuses))).collect())
    }

    /// Whether the actor may have lost turns that it ran on this node at this generation.
    pub(super) fn ended(&self, actor: Key, node: u32, generation: u64) -> bool {
        self.suffered_by(actor).any(|it| it.node == node && it.generations.contains(&generation))
    }

    /// `zero` is the time that the examples count from.
    pub(crate) fn judge(&self, rewinds: &[Rewind], zero: Time, findings: &mut Findings) {
        for Rewind { client, actor, at, generations: heard, .. } in rewinds {
            let is_excused =
                self.suffered_by(*actor).any(|Crash { generations: hit, from, .. }| {
                    from <= at && hit.start.max(heard.start) < hit.end.min(heard.end)
                });
            findings.count(Check::RewindErrors, (!is_excused).into(), || {
                let at = (at.0 as f64 - zero.0 as f64) / 1e6;
                format!(
                    "{client:?} at {at:.3} s: {actor:?} went back within the generations {heard:?}, \
                     though no fault is known to have hit its node"
                )
            });
        }
    }

    fn suffered_by(&self, actor: Key) -> impl Iterator<Item = &Crash> {
        self.0.get(&actor).into_iter().flatten()
    }
}

fn crashes_of(homes: &[Home], excuses: &[Excuse]) -> Vec<Crash> {
    let ends = homes.iter().skip(1).map(|next| (next.generation, next.from));
    let crash = |(home, (next_generation, left_by)): (&Home, (u64, Time))| {
        let hits = |fault: &&Excuse| {
            !fault.is_harmless()
                && fault.nodes.contains(&home.node)
                && fault.from <= left_by
                && home.until <= fault.until + AFTERMATH
        };
        let from = excuses.iter().filter(hits).map(|fault| fault.from).min()?;
        Some(Crash { node: home.node, generations: home.generation..next_generation, from })
    };
    homes.iter().zip(ends.chain([(u64::MAX, NEVER)])).filter_map(crash).collect()
}
