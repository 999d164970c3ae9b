//! Checks a model for safety, and for progress once faults end.

use std::collections::HashMap;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// The name of the promise that [`check`] adds to a model's own.
pub const PROGRESS: &str = "progress once faults end";

/// A model that must get back to health by itself.
pub trait Recovers: Model {
    /// Whether the step is the protocol's own work, rather than a fault or an order.
    fn is_repair(action: &Self::Action) -> bool;

    /// Whether nothing is left to repair.
    fn is_healthy(&self, state: &Self::State) -> bool;
}

/// A way to break a promise.
#[derive(Debug, PartialEq, Eq)]
pub struct Counterexample {
    /// The promise.
    pub promise: &'static str,
    /// The steps from the start.
    pub steps: Vec<String>,
}

/// Visits every reachable state, and returns how many there are.
pub fn check<M>(model: M) -> Result<usize, Counterexample>
where
    M: Recovers + Send + Sync + 'static,
    M::State: Clone + Eq + Hash + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model.checker().finish_when(HasDiscoveries::Any).spawn_bfs().join();
    if let Some((promise, path)) = checker.discoveries().into_iter().min_by_key(|found| found.0) {
        let steps = path.into_actions().iter().map(|action| format!("{action:?}")).collect();
        return Err(Counterexample { promise, steps });
    }
    check_progress(checker.model())
}

/// Demands that repairs alone lead from every state to a healthy one.
///
/// Stateright's `eventually` can't say that: it skips paths that join a state already visited.
fn check_progress<M>(model: &M) -> Result<usize, Counterexample>
where
    M: Recovers,
    M::State: Clone + Eq + Hash,
    M::Action: Clone + Debug + PartialEq,
{
    let mut states = model.init_states();
    let mut numbers: HashMap<_, _> = states.iter().cloned().zip(0..).collect();
    let mut parents: Vec<Option<(usize, M::Action)>> = states.iter().map(|_| None).collect();
    let mut repaired_from = vec![Vec::new(); states.len()];
    let mut from = 0;
    while from < states.len() {
        for (action, next) in model.next_steps(&states[from]) {
            let is_repair = M::is_repair(&action);
            let to: usize = *numbers.entry(next).or_insert_with_key(|next| {
                states.push(next.clone());
                parents.push(Some((from, action)));
                repaired_from.push(Vec::new());
                states.len() - 1
            });
            if is_repair {
                repaired_from[to].push(from);
            }
        }
        from += 1;
    }

    let mut recovers: Vec<bool> = states.iter().map(|state| model.is_healthy(state)).collect();
    let mut frontier: Vec<usize> = (0..states.len()).filter(|&state| recovers[state]).collect();
    while let Some(to) = frontier.pop() {
        for &from in &repaired_from[to] {
            if !std::mem::replace(&mut recovers[from], true) {
                frontier.push(from);
            }
        }
    }

    let Some(mut stuck) = recovers.iter().position(|recovers| !recovers) else {
        return Ok(states.len());
    };
    let mut steps = Vec::new();
    while let Some((parent, action)) = &parents[stuck] {
        steps.insert(0, format!("{action:?}"));
        stuck = *parent;
    }
    Err(Counterexample { promise: PROGRESS, steps })
}
