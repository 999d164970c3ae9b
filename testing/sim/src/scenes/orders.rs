//! An operator's order is done or void, and its actor says which.

use std::time::Duration;

use decant_core::api::actors::{ActorName, Remedy};
use decant_core::api::operator::{Command, Refusal, Reply};
use decant_core::api::orders::{Order, OrderId};

use super::stage::{SAVED, tell, tell_with};
use crate::agenda::SECOND;
use crate::check::{Violation, ensure};
use crate::game::{Deed, address};
use crate::world::World;

fn treat(remedy: Remedy) -> Command {
    Command::Treat(ActorName::Address(address(SAVED)), remedy)
}

impl World {
    fn new_order(&self, lifetime_s: u64) -> Order {
        Order { id: OrderId(7), until: self.clocks(0, 0).wall + Duration::from_secs(lifetime_s) }
    }

    fn answer_to(&mut self, command: Command) -> Result<Result<Reply, Refusal>, Violation> {
        // This waits until the actor's shard has an owner.
        self.show(address(SAVED))?;
        self.operator.shown = None;
        let owner = self.owner(SAVED)?;
        self.order(owner, command);
        self.until("the answer", |world| world.operator.shown.is_some())?;
        Ok(self.operator.shown.take().expect("it has just come"))
    }
}

#[test]
fn an_order_that_was_reported_void_is_not_obeyed_after_all_nodes_have_crashed() {
    for exists in [true, false] {
        tell_with(
            |_| {},
            |world| {
                let order = world.new_order(3600);
                if exists {
                    world.ask_and_let_sleep(SAVED, Deed::Nothing)?;
                }
                assert_eq!(world.answer_to(treat(Remedy::Settle(order)))?, Err(Refusal::Void));
                world.lose_all_memory()?;
                let seat = world.sit(SAVED)?;
                world.ask(seat, Deed::Nothing)?;
                let late =
                    world.answer_to(Command::Ordered(order, treat(Remedy::Delete).into()))?;
                ensure!(late == Err(Refusal::Void), NothingLost, "a void order got {late:?}");
                world.ask(seat, Deed::Nothing).map(drop)
            },
        );
    }
}

#[test]
fn an_order_that_is_done_is_never_reported_void() {
    tell(|world| {
        world.ask_and_let_sleep(SAVED, Deed::Nothing)?;
        let order = world.new_order(15);
        let answer = world.answer_to(Command::Ordered(order, treat(Remedy::Delete).into()))?;
        assert_eq!(answer, Ok(Reply::Done));
        world.history().note_deletion(&address(SAVED));
        world.lose_all_memory()?;
        let mut answers = Vec::new();
        for seconds in [0, 120, 600] {
            world.run_for(seconds * SECOND)?;
            answers.push(world.answer_to(treat(Remedy::Settle(order)))?);
        }
        let is_right = answers[..2] == [Ok(Reply::Done), Ok(Reply::Done)]
            && [Ok(Reply::Done), Err(Refusal::Forgotten)].contains(&answers[2]);
        ensure!(is_right, Contract, "it was settled as {answers:?}");
        Ok(())
    });
}
