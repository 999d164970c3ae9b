//! What the operator does about parked inputs once the storm is over.

use decant_core::api::actors::{
    ActorDetails, ActorName, Condition, ParkedAction, ParkedOrder, Remedy,
};
use decant_core::api::directory::{LAST_LIFT, Txn};
use decant_core::api::operator::{Command, Refusal, Reply};
use decant_core::api::tuning::operator::MAX_SHOWN_INPUTS;
use decant_wire::Address;

use crate::agenda::MILLISECOND;
use crate::check::{Leftovers, Verdict, Violation, ensure};
use crate::faults::Fault;
use crate::game::address;
use crate::world::{World, name};

impl World {
    /// The handlers stop hanging and panicking by mistake. Only what has panicked is retried by
    /// hand: a lifted quarantine and a new version must do that by themselves.
    pub(crate) fn mend_the_game(&mut self) -> Verdict {
        self.history().is_mended = true;
        if !self.plan.flawed && !self.plan.faults.contains(&Fault::Hang) {
            return Ok(());
        }
        // Turns that are under way may still hang or panic.
        self.run_for(self.lingers_until.saturating_sub(self.now()) + 500 * MILLISECOND)?;
        self.empty_limbo()?;
        self.run_for(500 * MILLISECOND)?;
        self.lift_quarantines()?;
        for ActorDetails { summary, contents, .. } in self.show_all()? {
            if contents.iter().flat_map(|it| &it.parked).any(|it| it.why.contains("as asked")) {
                self.totals.count("retries by the operator", 1);
                self.treat_parked(summary.name(), ParkedAction::Retry)?;
                if let Some((actor, contents)) = summary.actor.as_ref().zip(contents) {
                    self.history().note_retry(actor, &contents.parked);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn lift_quarantines(&mut self) -> Verdict {
        let mut write: Vec<_> = self.directory.quarantines().map(|(key, _)| (key, None)).collect();
        self.totals.count("quarantines lifted", write.len() as u64);
        write.push((LAST_LIFT.into(), Some(self.now().to_string())));
        self.land(None, Txn { expect: Vec::new(), write })
    }

    pub(crate) fn treat_parked(&mut self, actor: ActorName, action: ParkedAction) -> Verdict {
        if let (ActorName::Address(actor), ParkedAction::Retry) = (&actor, action) {
            self.history().retried.insert(actor.clone());
        }
        let remedy = Remedy::Parked(ParkedOrder { action, only: None, earlier_lives: true });
        self.ask_owner(Command::Treat(actor, remedy)).map(drop)
    }

    /// Demands that the nodes count what their actors have, asleep or awake.
    pub(crate) fn check_count_of_parked(&mut self) -> Verdict {
        let mut listed = 0;
        for ActorDetails { summary, contents, .. } in self.show_all()? {
            let (counted, shown) =
                (summary.parked_inputs, contents.map_or(0, |it| it.parked.len()));
            let is_right = shown == (counted as usize).min(MAX_SHOWN_INPUTS);
            ensure!(is_right, Contract, "{} has {shown} parked, not {counted}", summary.name());
            let sleeps = counted > 0 && summary.condition == Condition::Asleep;
            self.totals.count("sleepers with parked inputs", sleeps.into());
            listed += u64::from(counted);
        }
        self.wait_until("the nodes miscount parked inputs", |world| {
            world.ask_for_statuses()?;
            let counted: u64 = world.operator.statuses.values().map(|it| it.parked_inputs).sum();
            Ok((counted != listed).then(|| format!("{counted} for {listed}")))
        })
    }

    /// Tells the judge what is still parked. Every actor must have started.
    pub(crate) fn take_stock_of_parked(&mut self) -> Verdict {
        // This shows the judge which life each actor is in.
        self.hear_from_every_actor()?;
        let (mut leftovers, version) =
            (Leftovers::default(), 1 + u32::from(self.operator.upgraded));
        for ActorDetails { summary, contents, .. } in self.show_all()? {
            let (Some(actor), Some(contents)) = (summary.actor, contents) else { continue };
            if contents.parked.len() < summary.parked_inputs as usize {
                leftovers.partial.insert(actor.clone());
            }
            leftovers.add(&self.history(), &actor, &contents.parked, version)?;
        }
        self.history().parked = leftovers;
        Ok(())
    }

    fn show_all(&mut self) -> Result<Vec<ActorDetails>, Violation> {
        let shown = self.plan.numbers().map(|actor| self.show(address(actor)).transpose());
        shown.flatten().collect()
    }

    pub(crate) fn show(&mut self, actor: Address) -> Result<Option<ActorDetails>, Violation> {
        match self.ask_owner(Command::ShowActor(ActorName::Address(actor)))? {
            Some(Reply::Actor(details)) => Ok(Some(*details)),
            _ => Ok(None),
        }
    }

    /// Follows the nodes' hints to the actor's owner. Returns nothing if there is no such actor.
    pub(crate) fn ask_owner(&mut self, command: Command) -> Result<Option<Reply>, Violation> {
        let (mut host, since) = (self.running()[0], self.now());
        loop {
            self.operator.shown = None;
            self.order(host, command.clone());
            let limit = self.now() + 20_000 * MILLISECOND;
            while self.operator.shown.is_none() && self.step_until(limit)? {}
            let (running, reply) = (self.running(), self.operator.shown.take());
            let hinted = match reply {
                Some(Ok(reply)) => return Ok(Some(reply)),
                Some(Err(Refusal::NoSuchActor)) => return Ok(None),
                Some(Err(Refusal::NotOwner(ref owner))) => {
                    running.iter().find(|it| name(**it) == *owner)
                }
                _ => None,
            };
            ensure!(self.now() < since + 60_000 * MILLISECOND, Progress, "{command:?}: {reply:?}");
            host = *hinted.unwrap_or(&running[0]);
            self.run_for(MILLISECOND)?;
        }
    }
}
