//! An actor that has ended is in no list and no count, also before its first visit on a new node.

use std::time::Duration;

use decant_core::api::actors::{ActorName, ListRequest, Remedy};
use decant_core::api::operator::{Command, Reply};
use decant_core::api::tuning::limits::MAX_GROUP;
use decant_core::ids::ActorId;
use decant_wire::{Address, Code};

use super::stage::{A_ROUND, SAVED, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, GROUPED, address};
use crate::world::{Host, World};

const MATCH: u32 = 2;
const HOME: Host = 1;

fn keep_tombstones_awake(plan: &mut Plan) {
    plan.config.sleep_after = Duration::from_secs(30);
}

impl World {
    fn end_a_match(&mut self) -> Verdict {
        self.place(MATCH, HOME)?;
        let seat = self.sit_at(0, MATCH)?;
        self.run_for(A_ROUND)?;
        self.ask(seat, Deed::End)
    }

    /// Whether the page that begins with this actor has it.
    fn is_listed(&mut self, actor: u32) -> Result<bool, Violation> {
        let from: ActorId = self.plan.config.fresh_address_key.id_of(&address(actor));
        let request = ListRequest { from, stopped: false, parked: false, kind: None };
        let owner = self.owner(actor)?;
        self.operator.shown = None;
        self.order(owner, Command::ListActors(request));
        self.until("the page", |world| world.operator.shown.is_some())?;
        let page = self.operator.shown.take();
        let Some(Ok(Reply::Actors(page))) = page else { panic!("{page:?}") };
        assert!(page.missing.is_empty(), "{page:?}");
        Ok(page.actors.iter().any(|it| it.id == from))
    }

    /// The actor has a new owner then, which is yet to get its image.
    fn crash_with_a_slow_store(&mut self, actor: u32) -> Verdict {
        self.power_off(HOME)?;
        self.until_step("accepted")?;
        self.objects.gets_take = 2 * SECOND;
        while self.owner(actor)? == HOME {
            self.run_for(10 * MILLISECOND)?;
        }
        Ok(())
    }
}

#[test]
fn an_end_that_a_checkpoint_has_is_known_at_once_after_a_crash() {
    tell_with(keep_tombstones_awake, |world| {
        world.end_a_match()?;
        world.run_for(A_ROUND)?;
        world.crash_with_a_slow_store(MATCH)?;
        let (began, owner) = (world.now(), world.owner(MATCH)?);
        ensure!(!world.is_listed(MATCH)?, Contract, "an ended actor is listed");
        let status = world.status(owner)?;
        ensure!(status.tombstones == 1, Contract, "it counts as an actor: {status:?}");
        ensure!(world.now() < began + SECOND, Progress, "the list has waited for the store");
        world.objects.gets_take = 0;
        Ok(())
    });
}

#[test]
fn a_list_waits_for_an_end_that_only_the_log_has() {
    tell_with(keep_tombstones_awake, |world| {
        world.end_a_match()?;
        world.crash_with_a_slow_store(MATCH)?;
        ensure!(!world.is_listed(MATCH)?, Contract, "an ended actor is listed");
        world.objects.gets_take = 0;
        Ok(())
    });
}

#[test]
fn a_restored_cluster_lists_no_actor_that_was_deleted_just_before_its_backup() {
    let adjust = |plan: &mut Plan| {
        keep_tombstones_awake(plan);
        plan.config.tuning.backups.wake_gap = Duration::from_secs(60);
    };
    tell_with(adjust, |world| {
        world.sit(SAVED)?;
        world.end_a_match()?;
        world.ask_owner(Command::Treat(ActorName::Address(address(MATCH)), Remedy::Delete))?;
        world.begin_backup(0);
        world.until("the backup", |world| world.backups.finished.is_some())?;
        let backup = world.backups.finished.take().expect("it has just ended");

        let restored = &mut world.restored_from(&backup.manifest);
        restored.found()?;
        let listed = [restored.is_listed(SAVED)?, restored.is_listed(MATCH)?];
        ensure!(listed == [true, false], Contract, "the living and the deleted: {listed:?}");
        Ok(())
    });
}

/// Their ends are only in the log, so that no row can tell of them.
#[test]
fn members_that_have_ended_fill_no_group_after_a_crash() {
    let member = |number: usize| -> Address {
        format!("/match/{number}9/{}", address(GROUPED)).parse().expect("it is an address")
    };
    let mut plan = super::stage::plan(0);
    keep_tombstones_awake(&mut plan);
    (plan.has_groups, plan.config.access.player) = (true, plan.config.access.backend);
    let world = &mut World::new(plan, crate::Trace::Story);
    let mut story = || {
        world.found()?;
        world.place(GROUPED, HOME)?;
        let players = Vec::from_iter((0..20).map(|_| world.add_plain_player_at(0)));
        let start = |world: &mut World, numbers: std::ops::Range<usize>| {
            let join = |(number, &player)| (player, world.join(player, member(number), false));
            let seats = Vec::from_iter(numbers.zip(players.iter().cycle()).map(join));
            players.iter().try_for_each(|it| world.drive(*it))?;
            world.run_for(SECOND).map(|()| seats)
        };
        let seats = start(world, 0..MAX_GROUP * 3 / 4)?;
        world.objects.puts_take = 60 * SECOND;
        seats.into_iter().for_each(|(player, it)| world.say(player, it, Deed::End, true));
        start(world, 0..0)?;
        start(world, MAX_GROUP..MAX_GROUP * 3 / 2)?;
        world.crash_with_a_slow_store(GROUPED)?;
        let (player, log) = (world.add_plain_player_at(0), world.players.logs.len());
        let channel = world.join(player, member(9 * MAX_GROUP), false);
        world.say(player, channel, Deed::Nothing, true);
        world.drive(player)?;
        world.until("the answer", |it| {
            it.players.logs[log].acknowledged > 0 || it.players.logs[log].closed.is_some()
        })?;
        let closed = world.players.logs[log].closed;
        ensure!(closed != Some(Code::Limited), Groups, "a group of tombstones is full");
        Ok::<_, Violation>(())
    };
    story().unwrap();
}
