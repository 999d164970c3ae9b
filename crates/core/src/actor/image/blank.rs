//! The actor that takes the place of an image which an operator has given up.
//!
//! The operator may know only its id. It then has a made-up address, until mail or an import brings the true one.

use bytes::Bytes;
use decant_wire::Address;

use super::runtime_state::RuntimeState;
use super::state::GameRunner;
use crate::actor::turns::run::Run;
use crate::actor::turns::turn::Entry;
use crate::actor::{Actor, LostCounters, Report, Setup, Terms};
use crate::api::actors::OrderedRemedy;
use crate::api::operator::Refusal;
use crate::api::work::Worker;
use crate::encoding::encode_into;
use crate::ids::{ActorId, Generation};
use crate::object_layout::Snapshot;
use crate::time::{Instant, WallTime};
use crate::version::Since;

const NAMELESS: &str = "decant.lost";

pub(super) fn is_made_up(address: &Address) -> bool {
    address.kind() == NAMELESS
}

impl Actor {
    /// There is none for an unknown address, unless it has to know that its `counters` are lost.
    pub(crate) fn in_place_of_a_lost_one(
        (id, address): (ActorId, Option<Address>),
        counters: Since<21, LostCounters>,
    ) -> Option<(Self, Snapshot)> {
        let made_up = || Address::new(NAMELESS, &id.to_string()).expect("an id is short");
        let mut runtime = RuntimeState::new(address.or_else(|| counters.get().map(|_| made_up()))?);
        runtime.letters.lost = counters;
        Some(Self::without_a_state(runtime))
    }

    /// The image of this new actor once it has obeyed an import. Nothing of that leaves the worker.
    pub(crate) fn image_after_import(
        (mut actor, snapshot): (Self, Snapshot),
        runner: (&Setup, &mut dyn Worker),
        ordered: &OrderedRemedy,
        (time, seed, terms): (WallTime, u64, &Terms),
    ) -> Result<Bytes, Refusal> {
        let now = runner.1.now();
        let run = &mut Run {
            runner: &mut GameRunner::new(runner.0, runner.1),
            report: &mut Report::default(),
            time,
            now,
            lap_began: now,
            generation: Generation::default(),
            random: fastrand::Rng::with_seed(seed),
            deadline: Instant::NEVER,
            terms,
            outlet: None,
        };
        actor.runtime.check_time(time, &mut run.report.entries);
        actor.obey(run, ordered)?;
        Ok(snapshot.encode(Bytes::from(std::mem::take(&mut run.report.entries)).into()).joined())
    }

    /// Takes the first of these addresses, if its own is made up.
    pub(in crate::actor) fn learn_its_address<'a>(
        &mut self,
        mut addresses: impl Iterator<Item = &'a Address>,
        entries: &mut Vec<u8>,
    ) {
        if self.runtime.letters.lost.get().is_some()
            && is_made_up(self.address())
            && let Some(address) = addresses.next()
        {
            (self.runtime.address, self.runtime.is_taken_over) = (address.clone(), false);
            self.state.tags = Default::default();
            encode_into(entries, &Entry::Runtime(&self.encode_runtime_state()));
        }
    }
}
