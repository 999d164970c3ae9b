//! The state of the simulator's actors, kept by the real data model.
//!
//! The judge notes a fingerprint of the state that each turn leaves. Every other way to that state must
//! give the same one: an undo, a load, patches that a target follows, a snapshot, and a fold.
//!
//! The newer game may have raised the version of rooms, which the older one then can't read. To every kind it
//! has added a field, which the older one must carry along.

use std::any::Any;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bytes::Bytes;
use decant_core::api::game::{Call, Client, Frozen, Instance, LoadError, Turn};
use decant_core::api::tuning::limits::MAX_STATE_BYTES;
use decant_core::api::views::View;
use decant_core::ids::SessionId;
use decant_data::{Blob, Data, List, Map, Shadowed, codec, data};
use decant_wire::Failure;
use xxhash_rust::xxh3::Xxh3Default;

use crate::check::TurnId;
use crate::game::{Actor, Witness};
use crate::sight::{Sight, team_of};

/// Why the state that [`Deed::Spoil`](crate::game::Deed::Spoil) has left can't be saved.
pub(crate) const SPOILED: &str = "spoiled as asked";

/// What both games have.
#[data]
#[derive(Default)]
pub(crate) struct State {
    /// The last turn's id.
    pub(crate) last: Option<u64>,
    /// Each timer's id, with how often it is still to fire.
    pub(crate) timers: Vec<(u64, u8)>,
    /// Random bytes that give the state its size.
    pub(crate) ballast: Blob,
    /// As many bytes as the last message had, if the actor keeps those.
    pub(crate) kept: Bytes,
    pub(crate) is_spoiled: bool,
    pub(crate) map: Map<u8, Vec<u8>>,
    pub(crate) list: List<u8>,
}

impl State {
    /// Notes the turn, and changes one of the collections in a way that depends on it.
    pub(crate) fn stir(&mut self, turn: TurnId) {
        self.last = Some(turn.0);
        let [how, key, byte, ..] = turn.0.to_be_bytes();
        match how % 8 {
            0 | 1 => self.map.entry(key % 40).or_default().push(byte),
            2 => _ = self.map.remove(&(key % 40)),
            3 if self.list.len() < 40 => self.list.push_back(byte),
            4 => _ = self.list.pop_front(),
            5 if !self.ballast.is_empty() => {
                self.ballast.write(turn.0 as usize % self.ballast.len(), &[byte]);
            }
            _ => {}
        }
    }

    /// It shares no code with patches or snapshots.
    pub(crate) fn fingerprint(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        (self.last, &self.timers, &self.kept, self.map.len(), self.list.len()).hash(&mut hasher);
        self.map.iter().for_each(|row| row.hash(&mut hasher));
        self.list.iter().for_each(|byte| byte.hash(&mut hasher));
        self.ballast.slices(..).for_each(|slice| hasher.write(slice));
        hasher.finish()
    }
}

#[data]
#[derive(Default)]
struct Old {
    state: State,
    rank: u8,
}

#[data]
#[derive(Default)]
struct New {
    state: State,
    /// The older game can't read one over 255.
    rank: u16,
    /// How many turns the newer game has run.
    #[data(added)]
    new_turns: u32,
}

/// The whole state, as one of the games has it.
trait Root: Data + Default {
    fn state(&self) -> &State;

    /// The state, and `rank` and `new_turns` in the newer game.
    fn parts(&mut self) -> (&mut State, Option<(&mut u16, &mut u32)>);
}

impl Root for Old {
    fn state(&self) -> &State {
        &self.state
    }

    fn parts(&mut self) -> (&mut State, Option<(&mut u16, &mut u32)>) {
        (&mut self.state, None)
    }
}

impl Root for New {
    fn state(&self) -> &State {
        &self.state
    }

    fn parts(&mut self) -> (&mut State, Option<(&mut u16, &mut u32)>) {
        (&mut self.state, Some((&mut self.rank, &mut self.new_turns)))
    }
}

/// The version of its kind with which a state or a patch begins.
pub(crate) fn version_of(bytes: &[u8]) -> u32 {
    bytes[0].into()
}

/// Takes their versions off patches to a state of this version.
fn bare<'a>(patches: &[&'a [u8]], version: u32) -> Result<Vec<&'a [u8]>, String> {
    let fitting = patches.iter().map(|it| (version_of(it) == version).then(|| &it[1..]));
    Option::from_iter(fitting).ok_or_else(|| "a patch is for another version".into())
}

pub(crate) fn fold(witness: &Witness, whole: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String> {
    let folded = decant_data::fold(&whole[1..], bare(patches, version_of(whole))?);
    let folded = [&whole[..1], &folded.map_err(text)?].concat();
    check_whole(witness, "a fold", &folded);
    Ok(folded)
}

/// The actor with this state or with none, as a kind of this version.
pub(crate) fn open(
    witness: &Witness,
    version: u32,
    whole: Option<&[u8]>,
) -> Result<Box<dyn Instance>, LoadError> {
    Ok(match witness.version {
        1 => Box::new(Kept::<Old>::open(witness, version, whole)?),
        _ => Box::new(Kept::<New>::open(witness, version, whole)?),
    })
}

/// An actor that has had no turn, and yet has this ballast.
pub(crate) fn with_ballast(
    witness: &Witness,
    version: u32,
    ballast: &[u8],
) -> Result<Box<dyn Instance>, LoadError> {
    let state = State { ballast: ballast.to_vec().into(), ..State::default() };
    let (root, mut whole) = (Shadowed::new(Old { state, rank: 0 }), vec![version as u8]);
    root.write_whole(&mut whole, MAX_STATE_BYTES).map_err(|it| LoadError::Broken(text(it)))?;
    open(witness, version, Some(&whole))
}

fn check(witness: &Witness, way: &str, root: &mut impl Root) {
    let (state, new) = root.parts();
    let found = (state.fingerprint(), new.map(|(_, turns)| *turns));
    witness.history().check_state(way, state.last.map(TurnId), found);
}

/// The newer game reads all that either has written.
fn check_whole(witness: &Witness, way: &str, whole: &[u8]) {
    match codec::load::<New>(&whole[1..]) {
        Ok(mut root) => check(witness, way, &mut root),
        Err(why) => witness.history().note_bad_state(way, &why.to_string()),
    }
}

fn text(why: decant_data::Error) -> String {
    why.to_string()
}

struct Kept<R> {
    witness: Witness,
    version: u32,
    root: Shadowed<R>,
    /// What was written for the next commit.
    patch: Option<Vec<u8>>,
    /// Whether a turn has run since the last good state.
    is_in_group: bool,
    /// The last whole state with all patches since folded into it, and a copy that has applied those.
    folded: Vec<u8>,
    follower: Shadowed<R>,
}

impl<R: Root> Kept<R> {
    fn open(witness: &Witness, version: u32, whole: Option<&[u8]>) -> Result<Self, LoadError> {
        let load = || match whole {
            Some(whole) => Shadowed::load(&whole[1..]).map_err(|it| LoadError::Foreign(text(it))),
            None => Ok(Shadowed::new(R::default())),
        };
        let (mut root, follower, folded) = (load()?, load()?, whole.unwrap_or_default().into());
        check(witness, "a load", &mut root.live);
        let witness = witness.clone();
        Ok(Self { witness, version, root, patch: None, is_in_group: false, folded, follower })
    }

    /// A turn within a group gets no patch of its own. This takes each way that one would have given.
    fn check_within_group(&mut self) -> Result<(), String> {
        self.witness.history().grouped += 1;
        let (mut whole, mut patch) = (vec![self.version as u8], vec![self.version as u8]);
        self.root.write_whole(&mut whole, MAX_STATE_BYTES).map_err(text)?;
        check_whole(&self.witness, "a snapshot within a group", &whole);
        if self.folded.first() != patch.first() {
            return Ok(());
        }
        self.root.write_patch(&mut patch, MAX_STATE_BYTES).map_err(text)?;
        let folded = fold(&self.witness, &self.folded, &[&patch])?;
        let mut follower = Shadowed::<R>::load(&self.folded[1..]).map_err(text)?;
        follower.apply([&patch[1..]]).map_err(text)?;
        check(&self.witness, "a follower within a group", &mut follower.live);
        self.check_that_current([&whole, &folded], follower.live.parts().0.last)
    }

    fn check_that_current(&mut self, wholes: [&[u8]; 2], last: Option<u64>) -> Result<(), String> {
        let last_of = |whole: &[u8]| codec::read::<Last>(&whole[1..]).map(|it| it.state.last);
        let [written, folded] = wholes.map(|whole| last_of(whole).map_err(text));
        let lasts = [written?, folded?, last];
        let is_current = lasts == [self.root.live.parts().0.last; 3];
        if is_current { Ok(()) } else { Err(format!("one of its copies is behind: {lasts:?}")) }
    }

    fn begin_writing(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        out.push(self.version as u8);
        if self.root.live.parts().0.is_spoiled { Err(SPOILED.into()) } else { Ok(()) }
    }

    /// Takes each way to the state that was just committed, whether or not the runtime ever will.
    fn check_commit(&mut self) -> Result<(), String> {
        let mut good = Vec::new();
        self.freeze().write_whole(&mut good)?;
        match self.patch.take() {
            Some(patch) => {
                self.folded = fold(&self.witness, &self.folded, &[&patch])?;
                self.follower.apply([&patch[1..]]).map_err(text)?;
            }
            None => {
                self.follower = Shadowed::load(&good[1..]).map_err(text)?;
                self.folded.clone_from(&good);
            }
        }
        check(&self.witness, "a follower", &mut self.follower.live);
        let (folded, last) = (self.folded.clone(), self.follower.live.parts().0.last);
        self.check_that_current([&good, &folded], last)
    }
}

/// Reads only which turn has left a state.
#[derive(serde::Deserialize)]
struct Last {
    state: LastInState,
}

#[derive(serde::Deserialize)]
struct LastInState {
    last: Option<u64>,
}

impl<R: Root> Instance for Kept<R> {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        if let Call::Delete = call {
            return Ok(None);
        }
        check(&self.witness, "the time between turns", &mut self.root.live);
        if self.is_in_group
            && let Err(why) = self.check_within_group()
        {
            self.witness.history().note_bad_state("a turn within a group", &why);
        }
        let (state, new) = self.root.live.parts();
        let answer = Actor { witness: &self.witness, state, new }.turn(call, turn)?;
        self.is_in_group = true;
        Ok(answer)
    }

    fn write_patch(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        let mut patch = Vec::new();
        self.begin_writing(&mut patch)?;
        self.root.write_patch(&mut patch, MAX_STATE_BYTES).map_err(text)?;
        out.extend_from_slice(self.patch.insert(patch));
        Ok(())
    }

    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        self.begin_writing(out)?;
        self.root.write_whole(out, MAX_STATE_BYTES).map_err(text)
    }

    fn commit(&mut self) {
        self.root.commit();
        self.is_in_group = false;
        self.witness.history().commits += 1;
        if let Err(why) = self.check_commit() {
            self.witness.history().note_bad_state("a commit", &why);
        }
    }

    fn keep(&mut self) -> Result<(), String> {
        self.is_in_group = false;
        self.root.keep(MAX_STATE_BYTES).map_err(text)
    }

    fn undo(&mut self) {
        self.root.undo();
        (self.patch, self.is_in_group) = (None, false);
        self.witness.history().undos += 1;
        check(&self.witness, "an undo", &mut self.root.live);
    }

    fn apply(&mut self, patches: &[&[u8]]) -> Result<(), String> {
        self.root.apply(bare(patches, self.version)?).map_err(text)?;
        self.follower.apply(bare(patches, self.version)?).map_err(text)?;
        self.folded = fold(&self.witness, &self.folded, patches)?;
        self.witness.history().patches_followed += patches.len() as u64;
        check(&self.witness, "following patches", &mut self.root.live);
        Ok(())
    }

    fn freeze(&self) -> Arc<dyn Frozen> {
        Arc::new(Snapshot(self.witness.clone(), self.version, self.root.freeze()))
    }

    fn tags(&self) -> Result<Vec<u8>, String> {
        if let Some(last) = self.root.live.state().last.filter(|_| self.witness.version > 1) {
            let mut history = self.witness.history();
            history.hangs |= history.release_hangs_on.contains(&TurnId(last));
        }
        match self.witness.has_tags {
            true if self.witness.version > 1 && self.witness.history().release_spoils_tags => {
                Err("there are too many".into())
            }
            true => crate::queries::tags(self.witness.version, self.root.live.state().last),
            false => Ok(Vec::new()),
        }
    }

    fn group(&self, _: SessionId, client: &Client, out: &mut Vec<u8>) {
        out.push(team_of(&client.subject, &self.root.live.state().list));
    }

    fn view(&self, group: &[u8]) -> Option<Box<dyn View>> {
        Some(Box::new(Sight::of(self.root.live.state(), group[0])))
    }
}

struct Snapshot<R>(Witness, u32, decant_data::Frozen<R>);

impl<R: Root> Frozen for Snapshot<R> {
    fn write_whole(&self, out: &mut Vec<u8>) -> Result<(), String> {
        let (Self(witness, version, root), start) = (self, out.len());
        out.push(*version as u8);
        root.write_whole(out).map_err(text)?;
        check_whole(witness, "a snapshot", &out[start..]);
        Ok(())
    }

    fn write_patch(&self, base: &dyn Any, out: &mut Vec<u8>) -> Result<(), String> {
        let (Self(witness, version, root), start) = (self, out.len());
        let base: &Self = base.downcast_ref().expect("a node has one game");
        out.push(*version as u8);
        root.write_patch(&base.2, out, MAX_STATE_BYTES).map_err(text)?;
        witness.history().summaries += 1;
        let mut whole = Vec::new();
        base.write_whole(&mut whole)?;
        fold(witness, &whole, &[&out[start..]]).map(drop)
    }
}
