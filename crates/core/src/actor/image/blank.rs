//! The actor that takes the place of an image which an operator has given up.
//!
//! The operator may know only its id. It then has a made-up address, until mail or an import brings the true one.

use decant_wire::Address;

use super::runtime_state::RuntimeState;
use crate::actor::turns::turn::Entry;
use crate::actor::{Actor, LostCounters};
use crate::encoding::encode_into;
use crate::ids::ActorId;
use crate::object_layout::Snapshot;
use crate::version::Since;

const NAMELESS: &str = "decant.lost";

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

    /// Takes the first of these addresses, if its own is made up.
    pub(in crate::actor) fn learn_its_address<'a>(
        &mut self,
        mut addresses: impl Iterator<Item = &'a Address>,
        entries: &mut Vec<u8>,
    ) {
        if self.runtime.letters.lost.get().is_some()
            && self.address().kind() == NAMELESS
            && let Some(address) = addresses.next()
        {
            (self.runtime.address, self.runtime.is_taken_over) = (address.clone(), false);
            self.state.tags = Default::default();
            encode_into(entries, &Entry::Runtime(&self.encode_runtime_state()));
        }
    }
}
