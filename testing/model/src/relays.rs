//! Spreading the directory's changes through relays, as `crates/core/src/relays.rs` does.
//!
//! Transaction `n` sets key `n % 2` to `n`. The first node watches the directory, and each other begins
//! by following the one before it. An update may be lost, repeated or late, and a node may turn to any
//! relay at any time, even in a circle. A node that dies or stalls neither takes nor sends an update. One
//! that is cut off from the directory still relays.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::Recovers;

const NODES: usize = 3;

/// The size of the model.
#[derive(Debug, Clone, Copy)]
pub struct Relays {
    /// How many transactions the directory applies.
    pub transactions: u8,
    /// How many nodes die, stall or are cut off, for good.
    pub faults: u8,
    /// The rule to drop.
    pub flaw: Option<Flaw>,
}

/// A rule that the relays rest on, dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A node takes an update that begins after the end of its view.
    SkipGaps,
    /// A node takes an update that ends before its view does.
    TakeOld,
    /// A merged update has only the keys of its last transaction.
    MergeOnlyTheLast,
    /// A node never asks the directory how far it has come.
    NoProbe,
    /// A node tries other relays, but never the directory.
    NoLastResort,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Condition {
    Well,
    Silent,
    CutOff,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Node {
    condition: Condition,
    /// Without one, it watches the directory.
    relay: Option<usize>,
    count: u8,
    keys: [u8; 2],
    went_back: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Update {
    after: u8,
    upto: u8,
    keys: [Option<u8>; 2],
}

/// The directory, the nodes, and every update that was ever sent.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    count: u8,
    nodes: [Node; NODES],
    sent: BTreeSet<Update>,
}

/// A step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variants")]
pub enum Step {
    /// The directory applies a transaction.
    Write,
    /// The node's own watch brings the next one.
    Watch(usize),
    /// Its relay sends it all that it lacks.
    Relay(usize),
    /// The node sends an update that nobody gets for now.
    Send { from: usize, after: u8 },
    /// The nth of those updates comes.
    Stray { to: usize, nth: usize },
    /// The node finds itself behind the directory, and goes elsewhere.
    Shun { node: usize, to: Option<usize> },
    /// It dies or stalls.
    FallSilent(usize),
    /// It loses the directory.
    Cut(usize),
}

/// The keys after so many transactions.
fn keys_at(count: u8) -> [u8; 2] {
    [0, 1].map(|key| (1..=count).rfind(|n| n % 2 == key).unwrap_or(0))
}

impl Relays {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn update(&self, relay: &Node, after: u8) -> Update {
        let merged_after = if self.has(Flaw::MergeOnlyTheLast) { relay.count - 1 } else { after };
        let keys = relay.keys.map(|value| (value > merged_after).then_some(value));
        Update { after, upto: relay.count, keys }
    }

    fn take(&self, node: &mut Node, update: Update) {
        let has_gap = update.after > node.count && !self.has(Flaw::SkipGaps);
        let is_old = update.upto <= node.count && !self.has(Flaw::TakeOld);
        if !has_gap && !is_old {
            node.went_back |= update.upto < node.count;
            node.count = update.upto;
            node.keys = [0, 1].map(|key| update.keys[key].unwrap_or(node.keys[key]));
        }
    }
}

impl Model for Relays {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let node = |number: usize| Node {
            condition: Condition::Well,
            relay: number.checked_sub(1),
            count: 0,
            keys: keys_at(0),
            went_back: false,
        };
        vec![State { count: 0, nodes: std::array::from_fn(node), sent: BTreeSet::new() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((state.count < self.transactions).then_some(Step::Write));
        let faults = state.nodes.iter().filter(|it| it.condition != Condition::Well).count();
        let runs = |node: &Node| node.condition != Condition::Silent;
        for (number, node) in state.nodes.iter().enumerate().filter(|(_, it)| runs(it)) {
            steps.extend((0..node.count).map(|after| Step::Send { from: number, after }));
            steps.extend((0..state.sent.len()).map(|nth| Step::Stray { to: number, nth }));
            let relay = node.relay.map(|it| &state.nodes[it]);
            if relay.is_some_and(|it| runs(it) && it.count > node.count) {
                steps.push(Step::Relay(number));
            }
            if node.condition != Condition::Well {
                continue;
            }
            if faults < self.faults.into() {
                steps.extend([Step::FallSilent(number), Step::Cut(number)]);
            }
            if node.count < state.count && relay.is_none() {
                steps.push(Step::Watch(number));
            } else if node.count < state.count && !self.has(Flaw::NoProbe) {
                let relays = (0..NODES).filter(|it| *it != number).map(Some);
                let ways = relays.chain((!self.has(Flaw::NoLastResort)).then_some(None));
                steps.extend(ways.map(|to| Step::Shun { node: number, to }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Write => state.count += 1,
            Step::Watch(number) => {
                let node = &mut state.nodes[number];
                node.count += 1;
                node.keys[usize::from(node.count % 2)] = node.count;
            }
            Step::Relay(number) => {
                let node = &mut state.nodes[number];
                self.take(node, self.update(&before.nodes[node.relay?], node.count));
            }
            Step::Send { from, after } => {
                state.sent.insert(self.update(&before.nodes[from], after));
            }
            Step::Stray { to, nth } => {
                self.take(&mut state.nodes[to], *before.sent.iter().nth(nth)?)
            }
            Step::Shun { node, to } => state.nodes[node].relay = to,
            Step::FallSilent(node) => state.nodes[node].condition = Condition::Silent,
            Step::Cut(node) => state.nodes[node].condition = Condition::CutOff,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a view is a state that the directory had", |_, state: &State| {
                state.nodes.iter().all(|it| it.count <= state.count && it.keys == keys_at(it.count))
            }),
            Property::always("a view never goes back", |_, state: &State| {
                state.nodes.iter().all(|it| !it.went_back)
            }),
        ]
    }
}

impl Recovers for Relays {
    fn is_repair(step: &Step) -> bool {
        matches!(step, Step::Watch(_) | Step::Relay(_) | Step::Shun { .. })
    }

    fn is_healthy(&self, state: &State) -> bool {
        state.nodes.iter().all(|it| it.condition != Condition::Well || it.count == state.count)
    }
}
