//! The actors and handlers that use most, on one node or on many.

use std::{cmp::Reverse, collections::VecDeque};

use decant_core::api::{observed::ActorUse, tuning::usage::RANKED_ACTORS};
use serde::{Deserialize, Serialize};

use super::{HandlerName, TOP_SECONDS, micros, tally::Totals};

/// What `decant top` shows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Top {
    /// The actors that are among the first ten by CPU time, by wait or by size.
    pub actors: Vec<TopActor>,
    /// Every handler that has run, by kind and message.
    pub handlers: Vec<HandlerUse>,
    /// The handlers' figures are sums over this many seconds.
    pub seconds: u64,
}

/// One actor of a [`Top`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopActor {
    /// The name of its node.
    pub node: String,
    /// What it has used.
    #[serde(flatten)]
    pub used: ActorUse,
}

/// One handler of a [`Top`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandlerUse {
    /// The kind of its actors.
    pub kind: String,
    /// The name of its message, or of a hook such as `on_join`.
    pub message: String,
    /// How often it ran.
    pub turns: u64,
    /// How many of those turns failed.
    pub failures: u64,
    /// Their times, added up.
    pub busy_us: u64,
    /// The longest of them.
    pub longest_us: u64,
    /// The longest that one of its messages waited, or one of its timers was late.
    pub wait_us: u64,
    /// The size of the bodies that it took and made.
    pub bytes: u64,
}

impl Default for Top {
    fn default() -> Self {
        Self { actors: Vec::new(), handlers: Vec::new(), seconds: TOP_SECONDS as u64 }
    }
}

impl Top {
    /// Adds what other nodes have. The result is no larger for a thousand nodes than for a few.
    pub fn absorb(&mut self, other: Self) {
        for new in other.handlers {
            let name = (&new.kind, &new.message);
            match self.handlers.binary_search_by(|it| (&it.kind, &it.message).cmp(&name)) {
                Ok(at) => self.handlers[at].absorb(&new),
                Err(at) => self.handlers.insert(at, new),
            }
        }
        self.actors.extend(other.actors);
        let mut kept = Vec::<TopActor>::new();
        for measure in ActorUse::MEASURES {
            self.actors.sort_by_key(|it| Reverse(measure(&it.used)));
            for actor in self.actors.iter().take(RANKED_ACTORS) {
                // One that has just moved is on the lists of both its nodes.
                if kept.iter().all(|it| it.used.actor != actor.used.actor) {
                    kept.push(actor.clone());
                }
            }
        }
        self.actors = kept;
    }
}

impl HandlerUse {
    /// What has happened between the first of these totals and the last.
    pub(super) fn over((kind, message): HandlerName, seconds: &VecDeque<Totals>) -> Option<Self> {
        let (first, last) = (seconds.front()?, seconds.back()?);
        let within = || seconds.iter().skip(1);
        Some(Self {
            kind: kind.into(),
            message: message.into(),
            turns: last.turns.count() - first.turns.count(),
            failures: last.failure_count() - first.failure_count(),
            busy_us: micros(last.turns.total.saturating_sub(first.turns.total)),
            longest_us: micros(within().map(|it| it.turns.longest).max()?),
            wait_us: micros(within().map(Totals::longest_wait).max()?),
            bytes: last.bytes - first.bytes,
        })
    }

    fn absorb(&mut self, other: &Self) {
        self.turns += other.turns;
        self.failures += other.failures;
        self.busy_us += other.busy_us;
        self.bytes += other.bytes;
        self.longest_us = self.longest_us.max(other.longest_us);
        self.wait_us = self.wait_us.max(other.wait_us);
    }
}

#[test]
fn a_thousand_nodes_come_to_one_row_a_handler_and_the_leading_actors() {
    let mut top = Top::default();
    for number in 1..=1000 {
        let (actor, wait_us) = (format!("room/{number}").parse().unwrap(), 1000 - number);
        let used = ActorUse { actor, cpu_us: number, turns: 1, wait_us, bytes: number };
        let message = ["tick", "move"][number as usize % 2].into();
        let handler = HandlerUse { message, turns: 2, longest_us: number, ..Default::default() };
        let actors = vec![TopActor { node: number.to_string(), used }];
        top.absorb(Top { actors, handlers: vec![handler], ..Top::default() });
    }
    let handlers = top.handlers.iter().map(|it| (&*it.message, it.turns, it.longest_us));
    assert_eq!(Vec::from_iter(handlers), [("move", 1000, 999), ("tick", 1000, 1000)]);
    assert!(top.actors.iter().map(|it| it.used.bytes).eq((991..=1000).rev().chain(1..=10)));
}
