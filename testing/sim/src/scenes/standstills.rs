//! Status names what makes no progress, even where no part of the node knows of anything wrong.

use std::time::Duration;

use decant_core::api::backup::{BackupOrder, CutNumber};
use decant_core::api::operator::{Command, Phase};

use super::stage::{KEEPER, SAVED, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::{Machine, Slowness, World};

impl World {
    fn require_alarm(&mut self, words: &str, is_due: bool) -> Verdict {
        self.ask_for_statuses()?;
        let statuses = self.operator.statuses.values();
        let said = Vec::from_iter(statuses.flat_map(|it| it.problems.iter().chain(&it.warnings)));
        let is_raised = said.iter().any(|it| it.contains(words));
        ensure!(is_raised == is_due, Progress, "of {words:?}, the nodes say {said:?}");
        Ok(())
    }

    /// What stands still from now on is named after ten seconds, and no longer once it is `freed`.
    fn require_alarm_until(&mut self, words: &str, free: fn(&mut Self)) -> Verdict {
        self.run_for(9 * SECOND)?;
        self.require_alarm(words, false)?;
        self.run_for(3 * SECOND)?;
        self.require_alarm(words, true)?;
        free(self);
        self.run_for(3 * SECOND)?;
        self.require_alarm(words, false)
    }
}

#[test]
fn a_drain_that_stands_still_is_named() {
    tell(|world| {
        world.place(SAVED, 1)?;
        (0..5).for_each(|host| world.order(host, Command::Park(Phase::Prepared)));
        world.order_drain(1, Command::Drain);
        world.require_alarm_until("its drain has made no progress", |world| {
            (0..5).for_each(|host| world.order(host, Command::Unpark));
        })
    });
}

#[test]
fn a_drain_that_gives_a_plain_client_its_time_is_not_named() {
    tell(|world| {
        world.sit_at(1, SAVED)?;
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 90 * SECOND)?;
        world.run_for(20 * SECOND)?;
        world.ask_for_statuses()?;
        ensure!(
            world.operator.standstill.is_none(),
            Undisturbed,
            "{:?}",
            world.operator.standstill
        );
        Ok(())
    });
}

/// A writer that drains keeps its replicas until it is empty, and this one's passes are slow.
#[test]
fn a_drain_that_waits_for_the_steady_drain_of_a_writer_is_not_named() {
    let patient = |plan: &mut Plan| {
        plan.config.failure_timeout = Duration::from_secs(15);
        plan.config.tuning.placement.few_actors = 0;
    };
    tell_with(patient, |world| {
        let writer = world.owner(SAVED)?;
        world.machines[writer].slowness =
            Slowness { until: u64::MAX, pass: 150 * MILLISECOND, ..Slowness::default() };
        world.order_drain(writer, Command::Drain);
        world.run_for(SECOND)?;
        let id = world.node_on(writer);
        let newest_segment = |host: &usize| {
            let segments = world.machines[*host].disk.inventory().segments;
            segments.iter().filter(|it| Some(it.0.writer) == id).map(|it| it.0.number).max()
        };
        let others = (0..5).filter(|host| *host != writer);
        let keeper = others.max_by_key(newest_segment).expect("five run");
        world.order_drain(keeper, Command::Drain);
        world.run_for(14 * SECOND)?;
        let status = world.status(keeper)?;
        assert!(status.drain.is_some_and(|it| !it.safe), "it should still wait for the writer");
        let said = [status.problems, status.warnings].concat().concat();
        ensure!(!said.contains("no progress"), Undisturbed, "it says {said:?}");
        world.machines[writer].slowness.until = 0;
        Ok(())
    });
}

#[test]
fn a_drain_that_waits_for_a_backup_says_so() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.order_drain(1, Command::Drain);
        for _ in 0..15 {
            world.order(1, Command::Backup(BackupOrder::Cut(CutNumber(1))));
            world.run_for(SECOND)?;
        }
        let drain = world.drain_status(1)?;
        let names_it = drain.blocked.as_ref().is_some_and(|it| it.contains("backup"));
        ensure!(!drain.safe && names_it, Progress, "{drain:?}");
        world.order(1, Command::Backup(BackupOrder::End(CutNumber(1))));
        let status = world.status(1)?;
        let said = [status.problems, status.warnings].concat().concat();
        ensure!(!said.contains("no progress"), Undisturbed, "after the backup it says {said:?}");
        world.until_safe(1, 30 * SECOND).map(drop)
    });
}

/// Each read is answered in time, so no replica is blamed.
#[test]
fn a_recovery_that_brings_no_actor_back_is_named() {
    tell_with(
        |plan| plan.config.tuning.log.page_bytes = 4 << 10,
        |world| {
            world.place(SAVED, 1)?;
            let seat = world.sit_at(2, SAVED)?;
            world.objects.down_until = u64::MAX;
            (0..200).try_for_each(|_| world.ask(seat, Deed::Resize(4 << 10)))?;
            let slow_down = |it: &mut Machine| it.reads.slow_down(u64::MAX, 400 * MILLISECOND);
            world.machines.iter_mut().for_each(slow_down);
            world.power_off(1)?;
            world.objects.down_until = 0;
            world.run_for(SECOND)?;
            world.require_alarm_until("none has come back for ten seconds", |world| {
                world.machines.iter_mut().for_each(|it| it.reads = Default::default());
            })
        },
    );
}

#[test]
fn messages_and_letters_that_stand_still_are_named() {
    for deed in [Deed::Nothing, Deed::Tell(SAVED, Deed::Nothing.into())] {
        tell_with(
            |_| {},
            |world| {
                world.place(SAVED, 1)?;
                world.place(KEEPER, 3)?;
                let seat = world.sit_at(2, if deed == Deed::Nothing { SAVED } else { KEEPER })?;
                world.sit_at(2, SAVED)?;
                world.order(4, Command::Park(Phase::Claimed));
                world.order_move(SAVED, 4)?;
                world.run_for(SECOND)?;
                world.send_from(seat, deed.clone())?;
                world.require_alarm_until("some of its mail for actors on n", |world| {
                    world.order(4, Command::Unpark);
                })
            },
        );
    }
}
