//! Exporting an actor's image, and importing what was exported.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use decant_data::header::{fold, header, split};
use decant_wire::{Address, Message, json::exact};
use serde_json::value::RawValue;

use super::blank::is_made_up;
use super::restore::MISFIT;
use super::state::{GameRunner, State};
use crate::actor::inputs::parking::Unrun;
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::{Entry, Input, StateHash, TurnRecord, TurnResult};
use crate::actor::{Actor, RuntimeState, address_in};
use crate::api::actors::ActorName;
use crate::api::dumps::{Dump, DumpedTimer, Import, Json, Lines, Wanted};
use crate::api::errors::DataError;
use crate::api::game::{Output, Repeat, check_size};
use crate::api::operator::Refusal;
use crate::api::tuning::limits::SHORTEST_PERIOD;
use crate::api::work::{LOAD, MIGRATE};
use crate::encoding::{Rope, encode_into};
use crate::ids::{ActorId, AddressKey};
use crate::object_layout::Snapshot;
use crate::time::WallTime;

impl Lines {
    /// Adds an actor if it is wanted, and exists.
    pub(crate) fn add(
        &mut self,
        wanted: &Wanted,
        id: ActorId,
        image: Result<(Snapshot, Rope), DataError>,
    ) {
        let address =
            image.as_ref().ok().and_then(|(snapshot, _)| address_in(&snapshot.runtime).ok());
        // The entries may have the true one.
        let address = address.filter(|it| !is_made_up(it));
        if address.as_ref().is_some_and(|it| !wanted.includes(it)) {
            return;
        }
        match image.and_then(|image| dump(&image)) {
            Ok(Some(dump)) if wanted.includes(&dump.actor) => {
                self.text += &serde_json::to_string(&dump).expect("a dump is plain data");
                self.text.push('\n');
                self.actors += 1;
            }
            Ok(_) => {}
            Err(why) => {
                let name = address.map_or(ActorName::Id(id), ActorName::Address);
                self.unreadable.push(format!("{name}: {why}"));
            }
        }
    }
}

pub(in crate::actor) fn dump(
    (snapshot, entries): &(Snapshot, Rope),
) -> Result<Option<Dump>, DataError> {
    let mut actor = Actor::assemble(
        RuntimeState::decode(&snapshot.runtime)?,
        State::from_whole(snapshot.state.clone()),
    );
    // The key only routes letters, and none is sent.
    let patches = actor.follow_all_but_patches(AddressKey::default(), entries)?;
    let (Some(saved), None) = (actor.state.saved(), actor.halt()) else { return Err(MISFIT) };
    let state = match &patches[..] {
        [] => saved.whole.clone(),
        _ => fold(&saved.whole, &Vec::from_iter(patches.iter().map(|it| &it[..])))
            .map_err(|_| MISFIT)?
            .into(),
    };
    let Ok((version, true, fields)) = split(&state) else { return Ok(None) };
    let timers = dump_timers(&actor.runtime)?;
    Ok(Some(Dump { actor: actor.runtime.address, version, state: as_json(fields)?, timers }))
}

/// A timer whose firing only waits for room is overdue. Otherwise a chain of timers would end, or a period would lack its turn.
fn dump_timers(
    RuntimeState { timers, parking, .. }: &RuntimeState,
) -> Result<Vec<DumpedTimer>, DataError> {
    let waiting = parking.waiting_for_room().filter_map(|id| parking.get(id));
    let waiting = waiting.filter_map(|parked| match &parked.input {
        Unrun::Timer { id, message, .. } => Some((*id, parked.since, message)),
        _ => None,
    });
    let mut set = Vec::from_iter(timers);
    set.sort_by_key(|(_, timer)| timer.due);
    let set = set.into_iter().map(|(id, timer)| (*id, timer.due.time, &timer.message));
    let mut seen = BTreeSet::new();
    let each = waiting.chain(set).filter(|(id, ..)| seen.insert(*id));
    let dumped = each.map(|(id, due_us, message)| {
        let repeat = timers.get(&id).map_or(Repeat::Never, |timer| timer.repeat);
        let period = repeat.period().map(|it| it.max(SHORTEST_PERIOD));
        Ok(DumpedTimer {
            id,
            due_us,
            period_ns: period.map(|it| it.as_nanos().try_into().unwrap_or(u64::MAX)),
            skips: matches!(repeat, Repeat::Skipping { .. }),
            message: message.name.clone(),
            body: as_json(&message.body)?,
        })
    });
    dumped.collect()
}

fn as_json(value: &[u8]) -> Result<Json, DataError> {
    let json = exact::write(value).and_then(|text| RawValue::from_string(text).ok());
    json.map(Json).ok_or(DataError::Inconsistent("it is no MessagePack"))
}

impl Actor {
    /// Begins a new life with the imported state. No handler runs, and a refusal changes nothing.
    pub(in crate::actor) fn import(
        &mut self,
        run: &mut Run,
        import @ Import { dump, replace, .. }: &Import,
    ) -> Result<(), Refusal> {
        if self.runtime.is_deleted_for_good {
            return Err(Refusal::BadImport("it is deleted for good; reset it first".into()));
        } else if self.runtime.started && !replace {
            return Err(Refusal::ActorExists);
        }
        self.runtime.check_group(run.terms).map_err(|why| Refusal::BadImport(why.reason))?;
        let time = run.time.max(self.runtime.time);
        let (state, outputs) = read(run.runner, import, time).map_err(Refusal::BadImport)?;
        if self.runtime.started || self.halt().is_some() {
            self.end(run, Input::Reset);
        } else if self.runtime.sessions.any_open() {
            // Nothing is replaced, so what an earlier life has parked stays.
            self.end(run, Input::Import);
        }
        encode_into(&mut run.report.entries, &Entry::Whole(&state));
        self.runtime.state_hash = StateHash::of_whole(&state);
        self.state.replace(State::from_whole(state));
        let result = Ok(TurnResult { handled: true, outputs, ..TurnResult::default() });
        let seed = run.random.u64(..);
        self.book(run, TurnRecord { time, seed, input: Input::Import, result });
        for timer in dump.timers.iter().filter(|it| it.skips && it.due_us < time) {
            encode_into(&mut run.report.entries, &Entry::Overdue(timer.id, timer.due_us));
            self.runtime.backdate(timer.id, timer.due_us);
        }
        Ok(())
    }
}

/// The dump's state, and the outputs that set its timers.
fn read(
    runner: &mut GameRunner,
    Import { dump, from_backup, .. }: &Import,
    now: WallTime,
) -> Result<(Bytes, Vec<Output>), String> {
    let state = whole_state(runner, dump, *from_backup)?;
    if BTreeSet::from_iter(dump.timers.iter().map(|it| it.id)).len() < dump.timers.len() {
        return Err("two of its timers have the same id".into());
    }
    let outputs = dump.timers.iter().map(|timer| {
        set_timer(runner, &dump.actor, (timer, *from_backup), now)
            .map_err(|why| format!("its timer {:?}: {why}", timer.message))
    });
    let outputs = outputs.collect::<Result<Vec<_>, _>>()?;
    check_size(None, &outputs).map_err(|why| why.reason)?;
    Ok((state, outputs))
}

/// The state as this build saves it, if this build can read all of it.
fn whole_state(
    runner: &mut GameRunner,
    Dump { actor, version, state, .. }: &Dump,
    from_backup: bool,
) -> Result<Bytes, String> {
    let fields = exact::read(state.0.get()).map_err(|why| why.to_string())?;
    let (game, given) = (&runner.setup.game, [&header(*version, true), &fields[..]].concat());
    // While loads are closed, an import is how an operator replaces the states that are to blame.
    if game.migrates(actor, &given) {
        runner.begin_to_read(actor, MIGRATE).map_err(|why| why.to_string())?;
    }
    runner.worker.expect_state(given.len());
    let convert = || {
        // An import rounds what an operator has written. What a game has saved must come back as it was.
        if from_backup {
            game.load(actor, &given).map_err(|why| why.to_string())?;
        }
        let (mut instance, mut whole) =
            (game.import(actor, &given).map_err(|why| why.to_string())?, Vec::new());
        // Nothing else can replace what a backup has, so that comes back without tags.
        if !from_backup {
            instance.tags().map_err(|why| format!("it can't be tagged: {why}"))?;
        }
        instance.write_whole(&mut whole).map(|()| whole.into())
    };
    runner.run(actor, LOAD, convert).map_err(|why| why.reason).flatten()
}

/// A timer that is overdue fires once, as after a restore.
fn set_timer(
    runner: &mut GameRunner,
    actor: &Address,
    (timer, from_backup): (&DumpedTimer, bool),
    now: WallTime,
) -> Result<Output, String> {
    let body = exact::read(timer.body.0.get()).map_err(|why| why.to_string())?;
    let repeat = match (timer.period_ns.map(Duration::from_nanos), timer.skips) {
        (None, _) => Repeat::Never,
        (Some(Duration::ZERO), _) => return Err("its period is 0".into()),
        (Some(period), false) => Repeat::CatchingUp(period),
        (Some(period), true) => Repeat::Skipping { period, failed: 0 },
    };
    let message = Message { name: timer.message.clone(), body };
    let game = &runner.setup.game;
    let body = match from_backup {
        true => message.body.clone(),
        false => {
            let respelled = runner.run(actor, LOAD, || game.import_timer(actor, &message));
            respelled.flatten().map_err(|why| why.reason)?
        }
    };
    Ok(Output::SetTimer {
        id: timer.id,
        after: timer.due_us.since(now),
        repeat,
        message: Message { body, ..message },
    })
}
