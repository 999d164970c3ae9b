//! Actors that live beside an anchor: they move with it, and their letters wait for no commit.

use decant_core::api::directory::{SHARD, Txn};
use decant_core::ids::{ActorId, Range};

use super::pauses::{BEAT, with_a_slow_beat};
use super::stage::{tell_with, tell_with_any_hosts};
use crate::Plan;
use crate::agenda::{MILLISECOND, SECOND};
use crate::check::{Input, Verdict, ensure};
use crate::game::{Deed, GROUPED, RealTime, address};
use crate::world::{Death, World};

const ANCHOR: u32 = GROUPED;
const MEMBER: u32 = GROUPED + 1;
const STRANGER: u32 = GROUPED + 4;

fn plan(plan: &mut Plan) {
    (plan.has_groups, plan.actors) = (true, 8);
}

impl World {
    fn letters_run_by(&self, actor: u32) -> usize {
        let is_letter = |it: &Input| matches!(it, Input::Letter { .. } | Input::Answer { .. });
        self.history().count_turns(|it| it.actor == address(actor) && is_letter(&it.input))
    }

    fn id_of(&self, actor: u32) -> ActorId {
        self.plan.config.fresh_address_key.id_of(&address(actor))
    }

    /// Each shard's first id and record.
    fn shards(&self) -> impl Iterator<Item = (ActorId, &String)> {
        let keys = self.directory.keys.iter();
        keys.filter_map(|(key, value)| Some((key.strip_prefix(SHARD)?.parse().ok()?, value)))
    }

    /// Gives the anchor a shard of its id alone while no node runs, as version 19 may have left it.
    fn cut_around_the_anchor(&mut self) -> Verdict {
        self.running().into_iter().try_for_each(|host| self.power_off(host))?;
        let id = self.id_of(ANCHOR);
        let (_, text) = self.shards().filter(|it| it.0 <= id).last().expect("it has a shard");
        let mut record: serde_json::Value = serde_json::from_str(text).expect("it is JSON");
        let whole: Range = serde_json::from_value(record["range"].take()).expect("it is a range");
        let range = |range: &Range| serde_json::to_string(range).expect("it is plain data");
        let (old, parts) = (range(&whole), whole.around(Range::only(id)));
        let entry =
            |it: &Range| (format!("{SHARD}{}", it.first), Some(text.replace(&old, &range(it))));
        self.land(None, Txn { expect: Vec::new(), write: parts.iter().map(entry).collect() })?;
        self.history().has_cut_groups = true;
        (0..self.machines.len()).for_each(|host| self.start(host));
        self.wait_until("the cluster doesn't come back", Self::unrest)
    }
}

/// The judge sees to it that the crash leaves no turn without its cause.
#[test]
fn letters_within_a_group_run_before_the_commit_and_nothing_leaves() {
    for real_time in [0, u16::MAX].map(RealTime) {
        let adjust = |it: &mut Plan| {
            plan(it);
            it.real_time = real_time;
        };
        tell_with(adjust, |world| {
            [ANCHOR, STRANGER].into_iter().try_for_each(|actor| world.place(actor, 1))?;
            let [seat, listener, _] = [MEMBER, ANCHOR, STRANGER].map(|it| world.sit_at(1, it));
            let (seat, listener) = (seat?, listener?);
            world.run_for(SECOND)?;
            let heard = |world: &World| [seat, listener].map(|it| world.log_of(it).heard.len());
            let before = heard(world);

            world.mute(1, SECOND);
            let ask = Deed::Ask(ANCHOR, Deed::Broadcast.into());
            world.send_from(
                seat,
                Deed::Both(ask.into(), Deed::Tell(STRANGER, Deed::Nothing.into()).into()),
            )?;
            world.run_for(SECOND / 20)?;
            world.send_from(listener, Deed::Push)?;
            world.run_for(SECOND / 20)?;
            let ran = [ANCHOR, MEMBER, STRANGER].map(|it| world.letters_run_by(it));
            ensure!(ran == [1, 1, 0], Groups, "without a commit, these letters ran: {ran:?}");
            ensure!(heard(world) == before, NothingLost, "a client has heard of unsaved turns");
            world.power_off(1)
        });
    }
}

/// A move forwards the letter, and is given up. Its source dies, and the letter reaches the same target, which recovers
/// the group and has yet to see that death. The judge sees to it that it doesn't run, and that the sender's next one does.
#[test]
fn a_letter_of_a_lost_turn_does_not_reach_the_recovery_of_its_group() {
    let recoveries_at_the_target = std::cell::Cell::new(0);
    tell_with(plan, |world| {
        let letter = || Deed::Tell(ANCHOR, Deed::Nothing.into());
        let founder = world.owner(ANCHOR)?;
        let source = world.ring_after(founder)[1];
        // The target is no replica of the source, and is the only node without actors.
        let mut others = world.ring_after(source);
        let target = others.pop().expect("there are five nodes");
        world.place(ANCHOR, source)?;
        (0..).zip(&others).try_for_each(|(actor, &host)| world.place(actor, host))?;
        let seat = world.sit_at(target, MEMBER)?;
        world.ask(seat, letter())?;
        world.run_for(SECOND)?;

        world.network.drops_detoured_logs = true;
        others.iter().for_each(|&other| world.delay_packets(source, other, 30 * SECOND));
        world.network.frozen_letters = Some(Vec::new());
        world.directory.delays_writes_of = Some(target);
        world.machines[target].watch_lags_until = world.now() + 10 * SECOND;
        world.machines[source].next_turn_takes = Some(4 * MILLISECOND);
        world.send_from(seat, letter())?;
        world.order_move(ANCHOR, target)?;
        world.until_step("renouncing")?;
        world.stop(source, Death::Killed)?;
        world.directory.delays_writes_of = None;

        world.until_step("accepted")?;
        world.thaw_letters();
        world.until_step("opened")?;
        let is_at_the_target = world.owner(ANCHOR)? == target;
        recoveries_at_the_target.update(|it| it + u32::from(is_at_the_target));
        let seat = world.sit(MEMBER)?;
        world.ask(seat, letter())
    });
    assert!(recoveries_at_the_target.get() > 0, "no recovery went to the target of the move");
}

#[test]
fn a_move_of_a_member_takes_its_group_along_and_nobody_else() {
    tell_with(plan, |world| {
        let seat = world.sit(MEMBER)?;
        world.put_to_bed(MEMBER + 2)?;
        world.place(STRANGER, 0)?;
        for to in [0, 1, 2] {
            world.send_from(
                seat,
                Deed::Ask(ANCHOR, Deed::Tell(MEMBER, Deed::Nothing.into()).into()),
            )?;
            world.place(MEMBER, to)?;
            for actor in ANCHOR..=STRANGER {
                let due = if actor == STRANGER { 0 } else { to };
                ensure!(world.owner(actor)? == due, Groups, "{} isn't on n{due}", address(actor));
            }
        }
        Ok(())
    });
}

#[test]
fn a_group_that_the_release_before_has_cut_is_put_together() {
    tell_with_any_hosts(
        |plan| plan.actors = 8,
        |world| {
            world.sit(ANCHOR)?;
            world.cut_around_the_anchor()?;
            for (actor, host) in [(MEMBER, 1), (MEMBER + 1, 2), (MEMBER + 2, 3), (ANCHOR, 4)] {
                world.place(actor, host)?;
            }
            let seat = world.sit(MEMBER)?;
            world.ask(seat, Deed::Ask(ANCHOR, Deed::Nothing.into()))?;
            world.until("the anchor's answer", |world| world.letters_run_by(MEMBER) > 0)?;

            world.plan.has_groups = true;
            for host in world.running() {
                world.send_from(seat, Deed::Ask(ANCHOR, Deed::Nothing.into()))?;
                world.restart_by_a_drain(host)?;
            }
            let group = Range::group(world.id_of(ANCHOR));
            world.wait_until("the group stays cut", |world| {
                let mut cuts = world.shards().map(|it| it.0);
                Ok(cuts
                    .find(|it| *it != group.first && group.contains(*it))
                    .map(|it| it.to_string()))
            })
        },
    );
}

#[test]
fn the_pieces_of_a_cut_group_follow_its_first_id_to_a_canary() {
    let followed = std::cell::Cell::new(0);
    tell_with(
        |plan| plan.actors = 8,
        |world| {
            let is_below = |it: &u32| world.id_of(*it) < world.id_of(ANCHOR);
            let Some(below) = (MEMBER..STRANGER).find(is_below) else { return Ok(()) };
            world.sit(ANCHOR)?;
            world.cut_around_the_anchor()?;
            world.plan.has_groups = true;
            let (canary, other) = (world.add_machine(), world.add_machine());
            world.machines[canary].canary_millionths = Some(20_000);
            [canary, other].into_iter().for_each(|host| world.start(host));
            world.place(below, canary)?;
            world.order_move(ANCHOR, other)?;
            world.run_for(5 * SECOND)?;
            ensure!(
                world.owner(ANCHOR)? == canary,
                Groups,
                "the anchor stays apart from its member"
            );
            followed.update(|it| it + 1);
            Ok(())
        },
    );
    assert!(followed.get() > 0, "no seed has a member below its anchor");
}

#[test]
fn a_letter_within_a_group_loses_no_commit_interval_on_a_late_node() {
    let adjust = |it: &mut Plan| {
        plan(it);
        with_a_slow_beat(it);
    };
    tell_with(adjust, |world| {
        world.place(ANCHOR, 1)?;
        let seat = world.sit_at(1, MEMBER)?;
        (0..3).try_for_each(|_| world.ask(seat, Deed::Nothing))?;
        world.run_for(BEAT / 10)?;
        world.send_from(seat, Deed::Ask(ANCHOR, Deed::Nothing.into()))?;
        // It is back only after the log's grace.
        world.machines[1].next_turn_takes = Some(4 * MILLISECOND);
        world.until("the member's turn", |world| world.machines[1].next_turn_takes.is_none())?;
        let ran_at = world.now();
        world.until("the anchor's answer", |world| world.letters_run_by(MEMBER) > 0)?;
        let took = world.now() - ran_at;
        ensure!(took < BEAT / 2, Groups, "the anchor's answer ran {took} µs after the ask");
        Ok(())
    });
}
