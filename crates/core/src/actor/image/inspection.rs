//! Reading an actor's image for an operator. The actor itself is not touched.

use bytes::Bytes;
use decant_wire::{Address, json};

use super::saved::Draft;
use super::state::GameRunner;
use crate::actor::inputs::parking::{Parked, Unrun};
use crate::actor::{Actor, RuntimeState, Setup, UnsavedTurns};
use crate::api::actors::{ActorContents, ParkedInput, ParkedSort};
use crate::api::errors::DataError;
use crate::api::tuning::operator::{MAX_SHOWN_BYTES, MAX_SHOWN_INPUTS};
use crate::api::warning::Warning;
use crate::api::work::Worker;
use crate::encoding::{Rope, Stored, VERSION_BYTES, take, take_version};
use crate::ids::ParkedId;
use crate::mail::Content;
use crate::object_layout::Snapshot;

/// An encoded runtime state begins with its version, its mark and its address, which take this much at most.
pub(crate) const ADDRESS_BYTES: usize =
    VERSION_BYTES + RuntimeState::MARK.len() + 2 + Address::MAX_BYTES;

pub(crate) fn address_in(mut runtime: &[u8]) -> Result<Address, DataError> {
    take_version(&mut runtime)?;
    Ok(take(&mut runtime.strip_prefix(RuntimeState::MARK).unwrap_or(runtime))?)
}

/// How many inputs are parked in an image, and whether it is a tombstone. None of the game's code runs for that.
pub(crate) fn summarize(
    setup: &Setup,
    worker: &mut dyn Worker,
    image: &(Snapshot, Rope),
) -> Result<(u32, bool), DataError> {
    let actor = Actor::restore(&mut GameRunner::new(setup, worker), image)?;
    Ok((actor.parked(), actor.is_tombstone()))
}

pub(crate) struct Inspection {
    pub(crate) actor: Address,
    pub(crate) contents: ActorContents,
}

/// What results from applying an image, and then a real-time actor's `unsaved` turns.
pub(crate) fn inspect(
    setup: &Setup,
    worker: &mut dyn Worker,
    image: &(Snapshot, Rope),
    unsaved: UnsavedTurns,
) -> Result<Inspection, DataError> {
    let runner = &mut GameRunner::new(setup, worker);
    let mut copy = Actor::restore(runner, image)?;
    copy.follow(runner, &Bytes::from(unsaved.entries).into())?;
    let (address, most_bytes) = (copy.address().clone(), copy.state.most_bytes);
    let draft = match unsaved.state {
        Some(state) => {
            Draft::Frozen { address: address.clone(), life: Some(copy.life()), state, most_bytes }
        }
        None => Draft::Saved(copy.state.saved().expect("it was just restored").clone()),
    };
    let mut caveat = copy.halt().map(|why| format!("this state lacks the last turns: {why}"));
    let saved = draft.write(setup, worker).unwrap_or_else(|why| {
        caveat = Some(why.to_string());
        Bytes::new()
    });
    let state = if saved.len() > MAX_SHOWN_BYTES {
        let first = caveat.map_or(String::new(), |it| it + "; ");
        caveat = Some(format!("{first}a state of over {MAX_SHOWN_BYTES} bytes is not shown"));
        None
    } else {
        (!saved.is_empty()).then(|| json::from_message_pack(setup.game.fields(&saved)))
    };
    let runtime = &copy.runtime;
    let contents = ActorContents {
        state: state.unwrap_or_default(),
        caveat: caveat.or(runtime.is_deleted_for_good.then(|| "it is deleted for good".into())),
        state_bytes: saved.len(),
        saved,
        sessions: runtime.sessions.all.current().values().filter(|it| it.is_open()).count(),
        timers: runtime.timers.len(),
        effects: runtime.effects.len(),
        parked: show_parked(&copy),
    };
    Ok(Inspection { actor: address, contents })
}

/// The oldest parked inputs, with as many of their bodies as fit into [`MAX_SHOWN_BYTES`].
fn show_parked(actor: &Actor) -> Vec<ParkedInput> {
    let mut room = MAX_SHOWN_BYTES;
    let oldest = actor.runtime.parking.iter().take(MAX_SHOWN_INPUTS);
    let show = |(id, parked): (ParkedId, &Parked)| {
        let mut input = show_input(id, parked, &mut room);
        if parked.is_orphan_in(actor.runtime.life) {
            input.why = format!(
                "the actor that it is for has ended, so a retry would give it to a later actor at this address, and needs `--earlier-lives`; before that, {}",
                input.why
            );
        }
        input
    };
    oldest.map(show).collect()
}

fn show_input(id: ParkedId, parked: &Parked, room: &mut usize) -> ParkedInput {
    let (sort, message) = match &parked.input {
        Unrun::Timer { message, .. } => (ParkedSort::Timer, Some(message)),
        Unrun::Result { result, .. } => (ParkedSort::Result, Some(result)),
        Unrun::Leave { .. } => (ParkedSort::Leave, None),
        Unrun::Letter { content, .. } => match content {
            Content::Tell(message, _) => (ParkedSort::Tell, Some(message)),
            Content::Ask { message, .. } => (ParkedSort::Ask, Some(message)),
            Content::Answer { then, .. } | Content::DoubtfulAnswer { then, .. } => {
                (ParkedSort::Answer, Some(then))
            }
            Content::Undelivered { message, .. } => (ParkedSort::Undelivered, Some(message)),
            Content::Goodbye => unreachable!("a goodbye has no handler that could fail"),
        },
    };
    let body = message.map(|it| &it.body).filter(|body| body.len() <= *room);
    *room -= body.map_or(0, |body| body.len());
    ParkedInput {
        id,
        sort,
        name: message.map_or("on_leave", |it| &it.name).into(),
        other: match &parked.input {
            Unrun::Letter { from, .. } => Some(from.to_string()),
            Unrun::Leave { client, .. } => Some(client.subject.clone()),
            _ => None,
        },
        body: body.map(|body| json::from_message_pack(body)).unwrap_or_default(),
        times: if let Unrun::Timer { firings, .. } = parked.input { firings } else { 1 },
        since: parked.since,
        why: parked.why.reason.clone(),
    }
}

impl Actor {
    /// Names its newest parked input and the reason, for the node's log.
    pub(crate) fn warning_of_parked(&self) -> Option<Warning> {
        let (id, parked) = self.runtime.parking.iter().last()?;
        Some(Warning::Parked {
            actor: self.address().clone(),
            input: show_input(id, parked, &mut 0).to_string(),
        })
    }
}
