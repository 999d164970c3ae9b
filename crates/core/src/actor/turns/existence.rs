//! Which calls may bring an actor into being, and how an operator ends it.

use decant_wire::{Address, Code, Failure};

use super::run::Run;
use super::turn::Input;
use crate::actor::image::runtime_state::RuntimeState;
use crate::actor::{Actor, Setup, Terms};
use crate::api::game::{Call, Sender, no_such_actor};
use crate::api::tuning::limits::MAX_GROUP;

impl RuntimeState {
    /// What the game gets in place of `call`, if anything. An `Err` is the result of the turn.
    pub(in crate::actor) fn screen<'a>(
        &self,
        (setup, terms): (&Setup, &Terms),
        call: Call<'a>,
    ) -> Result<Option<Call<'a>>, Failure> {
        assert!(!(self.started && self.is_deleted_for_good), "{} has come back", self.address);
        let may_create = || !self.is_deleted_for_good && setup.game.creates(&self.address, call);
        match call {
            _ if self.started => Ok(Some(call)),
            Call::Join { .. } | Call::Message { .. } if may_create() => {
                self.check_node(terms).and(self.check_group(terms)).map(|()| Some(call))
            }
            _ if may_create() => Ok(Some(call)),
            // A client needs a session to send the message that creates the actor.
            Call::Join { session, client } if !self.is_deleted_for_good => {
                Ok(Some(Call::Admit { session, client }))
            }
            // It is parked until the roll comes here. A call or a job has somebody who waits, and can repeat it.
            Call::Message { from: Sender::Actor(sender), message, .. }
                if !self.is_deleted_for_good
                    && !sender.kind().starts_with(Address::RESERVED)
                    && setup
                        .newer_nodes
                        .iter()
                        .any(|it| it.creates(&self.address, &message.name)) =>
            {
                Err(Failure::new(Code::Unknown, "only a newer release lets it create its receiver"))
            }
            Call::Join { .. } | Call::Message { .. } => Err(no_such_actor()),
            _ => Ok(None),
        }
    }

    /// Fails if the node has no room for another row. An operator may need Decant's own actors to make some.
    fn check_node(&self, terms: &Terms) -> Result<(), Failure> {
        if !terms.is_node_full || self.address.kind().starts_with(Address::RESERVED) {
            return Ok(());
        }
        Err(Failure::new(Code::Limited, "its node has no memory for another actor"))
    }

    /// Fails if the actor would be one member too many.
    pub(in crate::actor) fn check_group(&self, terms: &Terms) -> Result<(), Failure> {
        if self.started || !terms.is_group_full || !self.address.is_member() {
            return Ok(());
        }
        let group = self.address.group();
        let reason = format!("the group of {group} is full: it has {MAX_GROUP} actors");
        Err(Failure::new(Code::Limited, reason))
    }
}

impl Actor {
    /// Gives the actor its last turn, and then ends it. No fault of the game's can prevent a deletion,
    /// so a halted actor has no such turn, and one that fails isn't tried again. If the turn has to
    /// wait for a worker, the deletion waits with it.
    pub(in crate::actor) fn delete(&mut self, run: &mut Run, deletion: Input) {
        if self.runtime.started && self.halt().is_none() {
            self.run_group(run, Input::LastTurn, run.now);
        }
        if !run.report.remedy_waits {
            self.end(run, deletion);
        }
    }
}
