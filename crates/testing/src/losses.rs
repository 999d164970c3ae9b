//! Stand-ins for what a salvage does, for the tests of Decant's own actors.

use decant::{Address, Ref};
use decant_core::api::actors::{ParkedAction, ParkedOrder, ParkedSort, Remedy};

use crate::World;

#[doc(hidden)]
impl World {
    /// Has an actor lose its state.
    #[track_caller]
    pub fn reset<A>(&mut self, actor: &Ref<A>) {
        self.driver.get_mut().treat(actor.address(), Remedy::Reset);
    }

    /// Has an actor lose the answers that are parked there.
    #[track_caller]
    pub fn lose_answers(&mut self, actor: &Address) {
        let driver = self.driver.get_mut();
        for parked in driver.show(actor).parked.iter().filter(|it| it.sort == ParkedSort::Answer) {
            let discard = ParkedOrder {
                action: ParkedAction::Discard,
                earlier_lives: false,
                only: Some(parked.id),
            };
            driver.treat(actor, Remedy::Parked(discard));
        }
    }
}
