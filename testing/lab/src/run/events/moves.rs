//! The `move` event, and the move that the lab asks for while the directory is out.

use std::{
    collections::BTreeSet,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use decant_admin::ClientError;
use decant_core::api::operator::Refusal;
use fastrand::Rng;
use parking_lot::Mutex;

use super::{Director, in_parallel};
use crate::{
    clock::{self, Time},
    cluster::DRAIN_LIMIT,
    game::Key,
    run::history::{MarkKind, Subject},
    workload::Purpose,
};

const MOST_AT_ONCE: usize = 64;
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
#[error("its owner is still {0}, which is down, paused or cut off")]
struct OwnerHarmed(String);

impl Director<'_> {
    pub(super) fn move_actors(
        &self,
        event: usize,
        block: &str,
        count: usize,
        rounds: impl Iterator<Item = Time>,
        hold: Duration,
    ) -> Result<()> {
        let draws = self.population.draws;
        let slots = draws
            .of(Purpose::Event, [event as u64])
            .choose_multiple(self.population.slots_of(block), count);
        let (from, took) = (clock::now(), Mutex::new(Vec::new()));
        let outcome = rounds.zip(0..).try_for_each(|(at, round)| {
            clock::sleep_until(at);
            let begun = clock::now();
            let deadline = at + DRAIN_LIMIT + self.options.patience;
            let moves = if self.options.is_control { 0 } else { count };
            in_parallel(moves, MOST_AT_ONCE, |nth| {
                let mut random = draws.of(Purpose::Event, [event as u64, round, nth as u64]);
                self.move_for_sure(slots[nth], hold, &mut random, deadline)
                    .map(|span| took.lock().push(span))
            })?;
            self.mark(MarkKind::Drain, format!("move {moves} of {block}"), begun);
            Ok(())
        });
        let (took, subject) = (took.into_inner(), Subject::Actors(BTreeSet::from_iter(slots)));
        let slowest = took.iter().copied().max().unwrap_or_default();
        self.close_window(event, 0, subject, from, slowest, (took.len() as u64, None));
        outcome
    }

    /// Other events may get a move refused or aborted, so it is asked for until it has happened.
    ///
    /// An actor whose node was killed can't move until it is recovered. That wait belongs to the
    /// fault, so the time that is reported starts again afterwards. The limit doesn't.
    fn move_for_sure(
        &self,
        slot: u32,
        hold: Duration,
        random: &mut Rng,
        deadline: Time,
    ) -> Result<Duration> {
        let asked = clock::now();
        let mut from = asked;
        let mut outcome = Err(anyhow!("the earlier moves took all the time"));
        while clock::now() < deadline && self.since(asked) < DRAIN_LIMIT {
            outcome = self.move_elsewhere(self.backend.current(slot), hold, random);
            match &outcome {
                Ok(()) => break,
                Err(error) if error.is::<OwnerHarmed>() => from = clock::now(),
                Err(_) => {}
            }
            thread::sleep(RETRY_AFTER);
        }
        outcome.map(|()| self.since(from)).context("a move didn't happen in time")
    }

    /// Asks for a move until it is refused for want of the directory, which is out until then.
    pub(super) fn ask_for_a_move_in_vain(&self, until: Time) -> Result<()> {
        let mut random = self.population.draws.of(Purpose::Event, []);
        while clock::now() + RETRY_AFTER * 2 < until {
            thread::sleep(RETRY_AFTER);
            if self.cluster.overview().is_ok_and(|overview| !overview.directory_reachable) {
                // No client plays with this actor, so a move that is begun holds nobody up.
                let outcome = self.move_elsewhere(Key::default(), Duration::ZERO, &mut random);
                match outcome.map_err(anyhow::Error::downcast) {
                    Err(Ok(ClientError::Refused(Refusal::DirectoryUnreachable))) => {
                        self.history.lock().moves_refused += 1;
                        break;
                    }
                    Ok(()) if clock::now() < until => {
                        bail!("an actor moved while the directory was out")
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Asks the owner itself, so that no other node's fault can hold the order up.
    fn move_elsewhere(&self, actor: Key, hold: Duration, random: &mut Rng) -> Result<()> {
        let owner = self.cluster.locate(&[actor.address()])?.pop().context("it has no owner")?.node;
        let is_harmed = || !self.cluster.unharmed().contains(&owner);
        ensure!(!is_harmed(), OwnerHarmed(owner));
        let mut targets = self.cluster.unharmed();
        targets.retain(|node| *node != owner && !self.stage.draining.lock().contains(node));
        let target = random.choice(targets).context("there is no other node to move to")?;
        let (admin, hold_ms) = (self.cluster.admin(&owner), hold.as_millis().try_into()?);
        let (done, answer) = mpsc::channel();
        let order = self.cluster.tasks().spawn(async move {
            let _ = done.send(admin.move_actor(&actor.address(), &target, hold_ms).await);
        });
        loop {
            match answer.recv_timeout(RETRY_AFTER) {
                Ok(Ok(_)) => return Ok(()),
                _ if is_harmed() => {
                    order.abort();
                    bail!(OwnerHarmed(owner));
                }
                Ok(Err(error)) => return Err(error.into()),
                Err(RecvTimeoutError::Timeout) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}
