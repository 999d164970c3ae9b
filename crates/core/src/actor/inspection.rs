//! Reading an actor's image for an operator. The actor itself is not touched.

use decant_wire::{Address, json};

use super::state::{GameRunner, Halt};
use super::{Actor, Replay, Setup};
use crate::api::actors::{ActorContents, MAX_SHOWN_BYTES};
use crate::api::work::Worker;
use crate::encoding::{Rope, take};
use crate::snapshots::Snapshot;

/// An encoded runtime state begins with its address, which takes this much at most.
pub(crate) const ADDRESS_BYTES: usize = 2 + Address::MAX_BYTES;

pub(crate) fn address_in(mut runtime: &[u8]) -> Result<Address, String> {
    take(&mut runtime)
}

/// The state that results from applying an image. A replayed actor's last turns run again for that,
/// on a copy.
pub(crate) fn inspect(
    setup: &Setup,
    worker: &mut dyn Worker,
    (snapshot, entries): &(Snapshot, Rope),
) -> Result<(Address, ActorContents), String> {
    let (runner, entries) = (&mut GameRunner { setup, worker }, entries.joined());
    let mut copy = Actor::restore(runner, snapshot, &entries, Replay::OwnVersion)?;
    let (address, mut caveat) = (copy.address().clone(), None);
    if matches!(copy.halt(), Some(Halt::Broken(_))) {
        copy = Actor::restore(runner, snapshot, &entries, Replay::Unchecked)?;
        caveat = Some("this is what a replay gives, though it differs from the first run".into());
    }
    let saved = copy.state.bytes(runner, &address).unwrap_or_else(|failure| {
        let why = copy.halt().map_or(failure.reason, ToString::to_string);
        caveat = Some(format!("this is the last saved state, without the turns since: {why}"));
        copy.state.saved.clone()
    });
    let state = if saved.len() > MAX_SHOWN_BYTES {
        caveat = Some(format!("a state of over {MAX_SHOWN_BYTES} bytes is not shown"));
        None
    } else {
        (!saved.is_empty()).then(|| json::from_message_pack(setup.game.fields(&saved)))
    };
    let runtime = &copy.runtime;
    let contents = ActorContents {
        state: state.unwrap_or_default(),
        caveat,
        state_bytes: saved.len(),
        sessions: runtime.sessions.all.values().filter(|it| it.is_open()).count(),
        timers: runtime.timers.len(),
        effects: runtime.effects.len(),
    };
    Ok((address, contents))
}
