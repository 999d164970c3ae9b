//! The last turns of the actors that somebody follows.
//!
//! Every node watches such an actor, so that whichever gets it records its very first turn there.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use decant_core::{ids::Generation, time::WallTime};
use decant_wire::{Address, Failure};
use serde::{Deserialize, Serialize};

use super::lock;
use crate::ClientError;

/// How long a node watches an actor after it was last asked to.
pub(crate) const WATCH_TIME: Duration = Duration::from_secs(60);
const MOST_WATCHED: usize = 32;
/// How many turns of one actor a node keeps.
const MOST_TURNS: usize = 2048;

/// One turn of a followed actor.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TurnLine {
    /// Where it is among the actor's turns.
    #[serde(flatten)]
    pub cursor: Cursor,
    /// The name of the node that ran it.
    pub node: String,
    /// The name of its message, or of a hook such as `on_join`.
    pub message: String,
    /// Who sent that, such as `player ann`, `actor shop/1` or `timer`.
    pub from: String,
    /// The message's body, unless it is large.
    pub body: Option<serde_json::Value>,
    /// How long the message waited, or the timer was late.
    pub wait_us: Option<u64>,
    /// How long it took.
    pub took_us: u64,
    /// Why it failed.
    pub failure: Option<Failure>,
    /// The id of its trace.
    pub trace: Option<String>,
}

/// Orders an actor's turns, on whichever nodes they ran.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    /// The generation at which the turn ran.
    pub generation: Generation,
    /// When it began. Within a generation, each is later than the last.
    pub at: WallTime,
    /// Counts the recorded turns of its generation, from 1.
    pub number: u64,
    /// In [`Tail::next`], a hash of the cluster's members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub members: Option<u32>,
}

/// The next turns of a followed actor.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// The name of the node that has the actor, or would if it existed.
    pub node: String,
    /// Oldest first.
    pub turns: Vec<TurnLine>,
    /// How many more there were, that came too fast to be kept.
    pub skipped: u64,
    /// The nodes that didn't answer, or have left or joined, and may have run others.
    pub missing: Vec<String>,
    /// The `after` of the next request.
    pub next: Cursor,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TailRequest {
    pub(crate) actor: Address,
    pub(crate) after: Option<Cursor>,
}

/// The actors that this node watches. Clones share them.
#[derive(Debug, Clone, Default)]
pub struct Tails {
    version: Arc<AtomicU64>,
    watches: Arc<Mutex<BTreeMap<Address, Watch>>>,
}

#[derive(Debug)]
struct Watch {
    until: Instant,
    turns: VecDeque<TurnLine>,
}

impl Tails {
    /// Changes whenever [`actors`](Self::actors) does, so a thread can keep a copy of those.
    pub fn version(&self) -> u64 {
        self.version.load(Relaxed)
    }

    /// The actors whose turns are to be recorded.
    pub fn actors(&self) -> Vec<Address> {
        lock(&self.watches).keys().cloned().collect()
    }

    /// Numbers a turn, and keeps it if its actor is watched.
    pub fn record(&self, actor: &Address, mut turn: TurnLine) {
        let mut watches = lock(&self.watches);
        let Some(Watch { turns, .. }) = watches.get_mut(actor) else { return };
        let cursor = &mut turn.cursor;
        let last = turns.back().map(|it| it.cursor).filter(|it| it.generation == cursor.generation);
        cursor.number = last.map_or(1, |it| it.number + 1);
        cursor.at = cursor.at.max(WallTime(last.map_or(0, |it| it.at.0 + 1)));
        if turns.len() == MOST_TURNS {
            turns.pop_front();
        }
        turns.push_back(turn);
    }

    /// Begins or goes on to watch an actor, and returns its turns after the cursor. Without one, it returns
    /// only the last.
    pub(crate) fn read(&self, request: &TailRequest) -> Result<Vec<TurnLine>, ClientError> {
        let mut watches = lock(&self.watches);
        if !watches.contains_key(&request.actor) {
            if watches.len() == MOST_WATCHED {
                return Err(ClientError::BadRequest(format!(
                    "{MOST_WATCHED} actors are followed already; each is let go {WATCH_TIME:?} \
                     after its tail has ended"
                )));
            }
            self.version.fetch_add(1, Relaxed);
        }
        let until = Instant::now() + WATCH_TIME;
        let new = || Watch { until, turns: VecDeque::new() };
        let Watch { turns, until: end } = watches.entry(request.actor.clone()).or_insert_with(new);
        *end = until;
        let first = match request.after {
            Some(after) => turns.partition_point(|it| it.cursor <= after),
            None => turns.len().saturating_sub(1),
        };
        Ok(turns.range(first..).cloned().collect())
    }

    pub(crate) fn forget_old(&self, now: Instant) {
        let mut watches = lock(&self.watches);
        let ended = watches.extract_if(.., |_, watch| watch.until <= now).count();
        self.version.fetch_add(ended as u64, Relaxed);
    }
}

impl Tail {
    /// Puts the turns of several nodes in order. The actor was at `generation` before they were asked, so
    /// all earlier ones are complete. Later ones are left for the next request, since the node before
    /// may have answered too early to have its last turns.
    pub(crate) fn join(
        (node, generation): (String, Generation),
        after: Option<Cursor>,
        mut turns: Vec<TurnLine>,
        missing: Vec<String>,
    ) -> Self {
        turns.retain(|it| it.cursor.generation <= generation);
        turns.sort_by_key(|it| it.cursor);
        let start = Cursor { generation, at: WallTime(0), number: 0, members: None };
        let next = turns.last().map(|it| it.cursor).max(after).unwrap_or(start).max(start);
        let Some(mut last) = after else {
            return Self { node, turns: Vec::new(), skipped: 0, missing, next };
        };
        let mut skipped = 0;
        for cursor in turns.iter().map(|it| it.cursor) {
            let before = if cursor.generation == last.generation { last.number } else { 0 };
            skipped += cursor.number.saturating_sub(before.saturating_add(1));
            last = cursor;
        }
        Self { node, turns, skipped, missing, next }
    }

    /// A node that has left took its turns along, and one that has joined recorded none until now.
    pub(crate) fn among(mut self, members: u32, after: Option<Cursor>) -> Self {
        let moved_since = after.filter(|it| it.generation < self.next.generation);
        if moved_since.and_then(|it| it.members).is_some_and(|before| before != members) {
            self.missing.push("a node that has left or joined".into());
        }
        self.next.members = Some(members);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(node: &Tails, generation: u64, turns: usize) {
        let cursor = Cursor {
            generation: Generation(generation),
            at: WallTime(7),
            number: 0,
            members: None,
        };
        let (name, message, from, body, wait_us, failure, trace) = Default::default();
        let turn = TurnLine {
            cursor,
            node: name,
            message,
            from,
            body,
            wait_us,
            took_us: 1,
            failure,
            trace,
        };
        (0..turns).for_each(|_| node.record(&request("7", None).actor, turn.clone()));
    }

    fn request(key: &str, after: Option<Cursor>) -> TailRequest {
        TailRequest { actor: Address::new("room", key).unwrap(), after }
    }

    #[test]
    fn each_turn_is_shown_once_or_counted_as_skipped_while_its_actor_moves() {
        let (nodes, mut after) = ([Tails::default(), Tails::default()], None);
        let mut poll = |generation| {
            let turns = nodes.iter().rev().flat_map(|it| it.read(&request("7", after)).unwrap());
            let owner = (String::new(), Generation(generation));
            let tail = Tail::join(owner, after, turns.collect(), Vec::new());
            after = Some(tail.next);
            (tail.turns.len(), tail.skipped)
        };
        run(&nodes[0], 1, 5);
        assert_eq!(poll(1), (0, 0));
        run(&nodes[0], 1, 3);
        run(&nodes[1], 3, 2);
        assert_eq!(poll(1), (3, 0), "the node that is asked hasn't heard of the move");
        run(&nodes[0], 5, 4);
        assert_eq!([poll(5), poll(5)], [(6, 0), (0, 0)]);
        run(&nodes[0], 5, MOST_TURNS + 9);
        assert_eq!(poll(5), (MOST_TURNS, 9));
    }

    #[test]
    fn turns_may_be_missing_if_the_actor_has_moved_while_the_members_changed() {
        let mut after = None;
        let warns = [(1, 7), (2, 7), (2, 8), (3, 9), (3, 9)].map(|(generation, members)| {
            let owner = (String::new(), Generation(generation));
            let tail = Tail::join(owner, after, Vec::new(), Vec::new()).among(members, after);
            after = Some(tail.next);
            !tail.missing.is_empty()
        });
        assert_eq!(warns, [false, false, false, true, false]);
    }

    #[test]
    #[should_panic(expected = "are neither shown nor counted")]
    fn known_issue_a_tail_has_the_turns_of_a_node_that_has_just_joined() {
        let (old, new) = (Tails::default(), Tails::default());
        let poll = |nodes: &[&Tails], generation, after| {
            let turns = nodes.iter().flat_map(|it| it.read(&request("7", after)).unwrap());
            Tail::join((String::new(), Generation(generation)), after, turns.collect(), Vec::new())
        };
        let after = poll(&[&old], 1, None).next;
        run(&new, 2, 5);
        let Tail { turns, skipped, .. } = poll(&[&old, &new], 2, Some(after));
        assert!(turns.len() as u64 + skipped == 5, "its turns are neither shown nor counted");
    }

    #[test]
    fn only_so_many_actors_are_watched_and_none_for_ever() {
        let tails = Tails::default();
        let watch = |key: usize| tails.read(&request(&key.to_string(), None)).is_ok();
        assert_eq!((0..100).filter(|key| watch(*key)).count(), MOST_WATCHED);
        let version = tails.version();
        tails.forget_old(Instant::now() + WATCH_TIME);
        assert!(tails.actors().is_empty() && tails.version() != version && watch(99));
    }
}
