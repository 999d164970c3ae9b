//! What Decant's tests, `decant-testing` and `#[data]` need. A game has no use for it.

pub use decant_data as data;
pub use decant_node::{Allocations, App};

use crate::{Actor, state::State};

/// The actor that these bytes were saved from, if there are any and it has started.
pub fn load<A: Actor>(saved: &[u8]) -> Result<Option<A>, String> {
    if saved.is_empty() {
        return Ok(None);
    }
    let state = State::<A>::load(saved, &Default::default()).map_err(|why| why.to_string())?;
    Ok(state.started.then_some(state.actor.live))
}
