//! The hard races of a handoff. In each, n1 is the source and n2 the target.

use decant_core::api::operator::{Command, Phase};

use super::stage::{KEEPER, SAVED, Seat, tell, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, address};
use crate::world::World;

fn one_slow_worker(plan: &mut Plan) {
    (plan.turn_time, plan.config.workers) = (Some(20 * MILLISECOND), 1);
}

/// Here the target is n0, whose worker needs seconds to give each of its own actors one turn.
#[test]
fn a_move_does_not_wait_behind_the_backlog_of_its_target() {
    tell_with(one_slow_worker, |world| {
        world.place(KEEPER, 1)?;
        let mover = world.sit(KEEPER)?;
        world.ask(mover, Deed::Resize(200_000))?;
        let seats = (10..90).map(|actor| world.place(actor, 0).and_then(|()| world.sit(actor)));
        for seat in seats.collect::<Result<Vec<_>, _>>()? {
            (0..4).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        }
        // With this much to follow, it is rebuilt in the same lane as those with the backlogs.
        world.ask(mover, Deed::Bulk(vec![0; 8 << 10].into()))?;

        let began = world.now();
        world.order_move(KEEPER, 0)?;
        world.until_step("handed")?;
        let took = world.now() - began;
        ensure!(took < SECOND / 2, Progress, "the move took {took} µs");
        Ok(())
    });
}

/// The directory says that the target owns the shard, but only the source has it.
#[test]
fn a_target_that_dies_between_its_claim_and_its_commit_hands_the_shard_back() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.order_move(SAVED, 2)?;
        world.until_step("fenced")?;
        world.mute(2, SECOND);
        world.until_step("opened")?;
        world.power_off(2)?;

        world.ask(seat, Deed::Nothing)?;
        assert_eq!(world.owner(SAVED)?, 1);
        Ok(())
    });
}

/// The target can't know whether its claim will ever land, so it renounces. The claim must lose,
/// however late it comes.
#[test]
fn a_claim_that_lands_after_its_target_has_renounced_changes_nothing() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.order_move(SAVED, 2)?;
        world.until_step("fenced")?;
        world.directory.delays_writes_of = Some(2);
        world.until_step("aborted")?;
        world.ask(seat, Deed::Nothing)?;
        world.run_for(SECOND)?;

        world.directory.delays_writes_of = None;
        world.empty_limbo()?;
        world.ask(seat, Deed::Nothing)?;
        assert_eq!(world.owner(SAVED)?, 1);
        Ok(())
    });
}

/// Two nodes get the shard from one source: one by the move, and one by the source's recovery.
#[test]
fn a_target_that_claims_after_its_source_was_recovered_loses() {
    tell(|world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit(KEEPER)?;
        world.order(2, Command::Park(Phase::Transferred));
        world.order_move(KEEPER, 2)?;
        world.until_step("fenced")?;
        world.run_for(SECOND / 10)?;
        world.power_off(1)?;
        world.ask(seat, Deed::Nothing)?;

        world.order(2, Command::Unpark);
        world.until_step("renouncing")?;
        world.ask(seat, Deed::Nothing)?;
        assert_ne!(world.owner(KEEPER)?, 2);
        Ok(())
    });
}

/// The target has only a pointer to the sleeper when mail wakes it at the source.
#[test]
fn a_sleeper_that_wakes_while_it_moves_arrives_with_its_new_turns() {
    tell(|world| {
        world.place(SAVED, 1)?;
        world.put_to_bed(SAVED)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(SAVED, 2)?;
        world.run_for(SECOND / 10)?;
        let seat = world.sit(SAVED)?;

        world.order(1, Command::Unpark);
        world.until_step("handed")?;
        world.ask(seat, Deed::Nothing)?;
        assert_eq!(world.owner(SAVED)?, 2);
        Ok(())
    });
}

/// The target runs another version, and follows this slow actor from the image that it was sent. A
/// snapshot falls due at the source meanwhile.
#[test]
fn snapshots_that_fall_due_during_a_move_confuse_no_target() {
    tell_with(slow_game, |world| {
        let seat = sit_beside_the_next_version(world)?;
        world.ask(seat, Deed::Nothing)?;
        move_while_a_snapshot_falls_due(world, seat, SECOND)
    });
}

/// The same for a quick actor, whose state the target gets again and again.
#[test]
fn snapshots_that_fall_due_between_quick_turns_confuse_no_target() {
    tell(|world| {
        let seat = sit_beside_the_next_version(world)?;
        move_while_a_snapshot_falls_due(world, seat, 0)
    });
}

/// The same for a slow actor that is busy throughout.
#[test]
fn a_snapshot_of_a_busy_actor_confuses_no_target() {
    tell_with(slow_game, |world| {
        let seat = sit_beside_the_next_version(world)?;
        world.ask(seat, Deed::Nothing)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(KEEPER, 2)?;
        world.until_step("accepted")?;
        for size in 0..100 {
            world.ask(seat, Deed::Resize(500 + 10 * size))?;
        }

        world.order(1, Command::Unpark);
        world.until_step("handed")?;
        world.ask(seat, Deed::Nothing)
    });
}

fn move_while_a_snapshot_falls_due(
    world: &mut World,
    seat: Seat,
    rest: Micros,
) -> Result<(), Violation> {
    world.order(1, Command::Park(Phase::Prepared));
    world.order_move(KEEPER, 2)?;
    world.until_step("accepted")?;
    for deed in [Deed::Resize(500), Deed::bulk(), Deed::Nothing, Deed::Nothing] {
        world.ask(seat, deed)?;
    }
    world.run_for(rest)?;

    world.order(1, Command::Unpark);
    world.until_step("handed")?;
    world.ask(seat, Deed::Nothing)
}

/// Seats a player at an actor on the source, and upgrades the target.
fn sit_beside_the_next_version(world: &mut World) -> Result<Seat, Violation> {
    world.place(KEEPER, 1)?;
    let seat = world.sit(KEEPER)?;
    world.operator.upgraded = true;
    world.stop_cleanly(2);
    world.run_for(4 * SECOND)?;
    Ok(seat)
}

const SLOW_CALL: Micros = 40 * MILLISECOND;

fn slow_game(plan: &mut Plan) {
    plan.turn_time = Some(SLOW_CALL);
}

/// The actor's last turn ends just before the fence. The target follows it first, because behind
/// the fence the whole shard would wait for that.
#[test]
fn a_slow_turn_is_followed_before_the_fence() {
    tell_with(slow_game, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit(KEEPER)?;
        (0..150).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        move_with_a_short_pause(world)
    });
}

/// The target needs far longer for that turn's patch than the pause may last.
#[test]
fn a_patch_that_is_slow_to_apply_is_followed_before_the_fence() {
    tell_with(slow_game, |world| {
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(1, KEEPER)?;
        // A small state would be unloaded while it is idle.
        world.ask(seat, Deed::Resize(70_000))?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(KEEPER, 2)?;
        world.run_for(SECOND)?;
        world.machines[2].turn_time = Some(5 * SLOW_CALL);
        world.send_from(seat, Deed::Nothing)?;
        world.run_for(SLOW_CALL / 2)?;
        world.order(1, Command::Unpark);
        expect_a_short_pause(world)
    });
}

pub(super) fn quick_game(plan: &mut Plan) {
    plan.turn_time = Some(20);
}

/// Seats a player at the keeper, and one at an actor that is all but sure to share its shard.
pub(super) fn sit_at_neighbours(world: &mut World) -> Result<[Seat; 2], Violation> {
    let key = world.status(0)?.address_key;
    let stretch = |actor| key.id_of(&address(actor)).0 >> 118;
    let neighbour = (KEEPER + 1..).find(|it| stretch(*it) == stretch(KEEPER));
    Ok([world.sit(KEEPER)?, world.sit(neighbour.expect("ids are hashes"))?])
}

/// A drain moves the two in one shard. The slow one stops first, so only its own players wait for its
/// last turn.
#[test]
fn a_slow_actor_does_not_keep_its_neighbour_waiting() {
    const SLOW_TURN: Micros = 300 * MILLISECOND;
    tell_with(quick_game, |world| {
        let seats = sit_at_neighbours(world)?;
        let source = world.owner(KEEPER)?;

        // It is slow only from now on. Once it had been measured as hot, it would move alone.
        world.slow_actor = Some((address(KEEPER), SLOW_TURN));
        world.order_drain(source, Command::DrainWithin { ms: 3000 });
        let [_, waited] = world.longest_waits(seats, 10 * SECOND)?;
        ensure!(world.owner(KEEPER)? != source, Progress, "the drain hasn't moved them");
        ensure!(waited < SLOW_TURN / 3, Undisturbed, "the neighbour waited {waited} µs");
        Ok(())
    });
}

#[test]
fn an_actor_that_is_slow_to_save_does_not_keep_its_neighbour_waiting() {
    const SLOW_SAVE: Micros = 300 * MILLISECOND;
    tell_with(quick_game, |world| {
        let seats = sit_at_neighbours(world)?;
        let source = world.owner(KEEPER)?;
        world.operator.upgraded = true;
        let others = world.running().into_iter().filter(|host| *host != source);
        for host in others {
            world.stop_cleanly(host);
            world.run_for(4 * SECOND)?;
        }
        (world.slow_actor, world.only_saves_are_slow) = (Some((address(KEEPER), SLOW_SAVE)), true);
        // This earns it a snapshot, which shows how long a save takes.
        world.ask(seats[0], Deed::bulk())?;
        world.run_for(5 * SECOND)?;

        world.order_drain(source, Command::DrainWithin { ms: 3000 });
        let [_, waited] = world.longest_waits(seats, 10 * SECOND)?;
        ensure!(world.owner(KEEPER)? != source, Progress, "the drain hasn't moved them");
        ensure!(waited < SLOW_SAVE / 3, Undisturbed, "the neighbour waited {waited} µs");
        Ok(())
    });
}

/// So is a state that the source is slow to save, and the next version slow to load.
#[test]
fn a_state_is_loaded_by_the_next_version_before_the_fence() {
    tell_with(slow_game, |world| {
        let seat = sit_beside_the_next_version(world)?;
        (0..150).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        move_with_a_short_pause(world)
    });
}

#[test]
fn a_move_has_a_short_pause_though_each_call_takes_over_a_second() {
    tell_with(slow_game, |world| {
        let seat = sit_beside_the_next_version(world)?;
        world.order(1, Command::Park(Phase::Prepared));
        world.order_move(KEEPER, 2)?;
        world.until_step("accepted")?;
        world.ask(seat, Deed::Nothing)?;
        world.run_for(SECOND / 10)?;

        world.plan.turn_time = Some(3 * SECOND / 2);
        world.order(1, Command::Unpark);
        expect_a_short_pause(world)?;
        slow_game(&mut world.plan);
        Ok(())
    });
}

/// The store is away, so the log stays full.
#[test]
fn a_move_ends_though_a_full_log_lets_no_turn_start() {
    let small_log = |plan: &mut Plan| plan.config.log_limit_bytes = 64 << 10;
    tell_with(small_log, |world| {
        let seat = sit_beside_the_next_version(world)?;
        world.ask(seat, Deed::Nothing)?;
        world.objects.down_until = u64::MAX;
        while world.is_answered(seat) {
            world.send_from(seat, Deed::Bulk(vec![0; 1 << 10].into()))?;
            world.run_for(SECOND / 10)?;
        }
        world.order_move(KEEPER, 2)?;
        world.until_step("handed")
    });
}

/// Nothing is known of the actor's turns yet, and there is never a moment between two of them.
#[test]
fn a_move_to_the_next_version_ends_though_every_turn_takes_too_long() {
    tell(|world| {
        let seat = sit_beside_the_next_version(world)?;
        world.plan.turn_time = Some(3 * SECOND / 2);
        (0..30).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        world.run_for(SECOND / 10)?;

        world.order_move(KEEPER, 2)?;
        world.until_step("handed")?;
        world.plan.turn_time = None;
        Ok(())
    });
}

fn move_with_a_short_pause(world: &mut World) -> Verdict {
    world.order_move(KEEPER, 2)?;
    expect_a_short_pause(world)
}

fn expect_a_short_pause(world: &mut World) -> Verdict {
    world.until_step("fenced")?;
    let fenced_at = world.now();
    world.until_step("handed")?;
    let pause = world.now() - fenced_at;
    ensure!(pause < SLOW_CALL, Progress, "the shard was fenced for {pause} µs");
    Ok(())
}

/// The message waits at the source through three moves, and each target sends it back.
#[test]
fn mail_that_waits_through_several_aborted_moves_is_redirected_once_for_each() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit(SAVED)?;
        world.place(KEEPER, 1)?;
        world.put_to_bed(KEEPER)?;
        world.objects.down_until = u64::MAX;
        world.ask(seat, Deed::Tell(KEEPER, Deed::Nothing.into()))?;
        for target in [2, 3, 4] {
            world.directory.delays_writes_of = Some(target);
            world.order_move(KEEPER, target)?;
            world.until_step("aborted")?;
            world.run_for(SECOND / 10)?;
        }
        world.directory.delays_writes_of = None;
        let redirects = world.status(1)?.counters.max_redirects_per_move;
        ensure!(redirects <= 2, Routes, "{redirects} redirects for a move");
        Ok(())
    });
}

/// The link from n0 is held up while a letter is sent again and again, and then delivers all copies.
#[test]
fn the_copies_of_a_letter_that_reach_its_old_owner_together_are_redirected_once() {
    let patient = |plan: &mut Plan| plan.config.failure_timeout *= 4;
    tell_with(patient, |world| {
        world.place(SAVED, 0)?;
        world.place(KEEPER, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        world.congest_link(0, 1, 2500 * MILLISECOND);
        world.send_from(seat, Deed::Tell(KEEPER, Deed::Nothing.into()))?;
        world.run_for(2 * SECOND)?;
        world.place(KEEPER, 2)?;
        world.run_for(SECOND)?;
        let redirects = world.status(0)?.counters.max_redirects_per_move;
        ensure!(redirects == 1, Routes, "{redirects} redirects for a move");
        Ok(())
    });
}

#[test]
fn a_gateway_with_many_messages_behind_a_fence_is_redirected_once() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let seat = world.sit_at(0, SAVED)?;
        let before = world.status(0)?.counters.redirects;
        world.order(1, Command::Park(Phase::Fenced));
        world.order_move(SAVED, 2)?;
        world.until_step("fenced")?;
        (0..50).try_for_each(|_| world.send_from(seat, Deed::Nothing))?;
        world.run_for(SECOND / 10)?;
        world.order(1, Command::Unpark);
        world.until_step("handed")?;
        world.run_for(SECOND / 10)?;
        let redirects = world.status(0)?.counters.redirects - before;
        ensure!(redirects <= 1, Routes, "{redirects} messages were redirected");
        Ok(())
    });
}

/// New actors and large turns go out like images. Here they come faster than the target can say
/// that it has followed one, and the move must not wait for a gap between them.
#[test]
fn a_move_does_not_wait_for_the_end_of_images_that_keep_coming() {
    tell_with(slow_network, |world| move_during_large_turns(world, 80 * MILLISECOND));
}

/// The source always has more to send, so the copy can end only behind the fence.
#[test]
fn a_move_ends_though_its_actor_writes_faster_than_the_link_carries() {
    tell_with(slow_network, |world| move_during_large_turns(world, 20 * MILLISECOND));
}

fn slow_network(plan: &mut Plan) {
    plan.latency = 50 * MILLISECOND;
}

/// Runs a large turn after each `gap`. The move must get past its copying within 7.5 s.
fn move_during_large_turns(world: &mut World, gap: Micros) -> Verdict {
    world.place(KEEPER, 1)?;
    let seat = world.sit_at(1, KEEPER)?;
    let ends =
        |world: &World| ["fenced", "aborted"].map(|it| world.totals.move_steps.get(it).copied());
    let before = ends(world);
    for turn in 0..8 * SECOND / gap {
        if turn == SECOND / 2 / gap {
            world.order_move(KEEPER, 2)?;
        }
        world.send_from(seat, Deed::bulk())?;
        world.run_for(gap)?;
        if ends(world) != before {
            break;
        }
    }
    ensure!(ends(world) != before, Progress, "the move is still sending");
    Ok(())
}
