//! Mail that finds no room waits at its sender, which is called back as soon as there is some.

use std::ops::Range;

use super::stage::{SAVED, Seat, tell_with};
use crate::Plan;
use crate::agenda::{MILLISECOND, Micros, SECOND};
use crate::check::{Verdict, Violation, ensure};
use crate::game::{Deed, Occasion, address};
use crate::world::{Host, World};

const ACTORS: u32 = 600;
const BEFORE_A_PROBE: Micros = 400 * MILLISECOND;

/// The actors that are saved after each turn and need no first message, among these.
fn ordinary(range: Range<u32>) -> Vec<u32> {
    range.filter(|actor| actor % 6 == 1).collect()
}

fn tell_all(actors: &[u32]) -> Deed {
    match actors {
        [one] => Deed::Tell(*one, Deed::Nothing.into()),
        _ => {
            let (first, second) = actors.split_at(actors.len() / 2);
            Deed::Both(tell_all(first).into(), tell_all(second).into())
        }
    }
}

impl World {
    /// Seats a client that gets broadcasts.
    fn listen_at(&mut self, host: Host, actor: u32) -> Result<Seat, Violation> {
        let player = self.add_plain_player_at(host);
        let (log, channel) = (self.players.logs.len(), self.join(player, address(actor), true));
        let seat = Seat { player, channel, log };
        self.ask(seat, Deed::Nothing).map(|()| seat)
    }

    fn expect_letters(&mut self, count: usize, within: Micros) -> Verdict {
        self.run_for(within)?;
        let ran = self.letters_run();
        ensure!(ran >= count, Progress, "{ran} of {count} letters have run");
        Ok(())
    }
}

#[test]
fn letters_for_more_sleepers_than_may_wait_for_memory_come_again_as_places_free_up() {
    let short_line = |plan: &mut Plan| {
        (plan.nodes, plan.actors, plan.config.budget_bytes) = (3, ACTORS, 400_000);
    };
    tell_with(short_line, |world| {
        let (seat, receivers) = (world.sit(SAVED)?, ordinary(6..ACTORS));
        // A player's letters count as its own for some steps, and these must not.
        let later =
            |deed, _| Deed::Later(Occasion::Timer { ms: 1, repeats: false }, Box::new(deed));
        // The first round makes the receivers, which then go to sleep.
        let order = (0..10).fold(tell_all(&receivers), later);
        world.ask(seat, order.clone())?;
        world.run_for(10 * SECOND)?;
        world.ask(seat, order)?;
        world.expect_letters(2 * receivers.len(), BEFORE_A_PROBE)
    });
}

#[test]
fn messages_that_a_link_has_dropped_come_again_as_soon_as_it_has_room() {
    let narrow_links = |plan: &mut Plan| (plan.nodes, plan.link_pool_bytes) = (3, Some(512 << 10));
    tell_with(narrow_links, |world| {
        world.place(SAVED, 1)?;
        let seats = (0..150).map(|_| world.sit_at(0, SAVED)).collect::<Result<Vec<_>, _>>()?;
        world.congest_link(0, 1, 100 * MILLISECOND);
        seats.iter().try_for_each(|it| world.send_from(*it, Deed::Bulk(vec![0; 4000].into())))?;
        world.run_for(BEFORE_A_PROBE)?;
        let waiting = seats.iter().filter(|it| !world.is_answered(**it)).count();
        ensure!(waiting == 0, Progress, "{waiting} players still wait");
        Ok(())
    });
}

/// Eight rooms are asked for 8 MB of broadcasts. Their players' node is reached by a detour, and takes no mail for a while.
#[test]
fn rooms_wait_for_the_last_receiver_of_a_detour() {
    tell_with(
        |plan| (plan.nodes, plan.actors) = (3, 54),
        |world| {
            let (owner, gateway, rooms) = (0, 1, ordinary(6..54));
            rooms.iter().chain([&SAVED]).try_for_each(|room| world.place(*room, owner))?;
            let speaker = world.sit_at(owner, SAVED)?;
            let seats = rooms.iter().map(|it| world.listen_at(gateway, *it));
            let seats = seats.collect::<Result<Vec<_>, _>>()?;
            world.cut_for_good(&[(owner, gateway), (gateway, owner)]);
            world.ask(seats[0], Deed::Nothing)?;
            world.run_for(3 * SECOND)?;

            world.put_off_mail(gateway, 2 * SECOND);
            let shout = || Box::new(Deed::Shout(2500));
            let burst = (1..20).fold(shout(), |all, _| Deed::Both(all, shout()).into());
            for room in rooms.iter().cycle().take(160) {
                world.ask(speaker, Deed::Tell(*room, burst.clone()))?;
            }
            let ran = world.letters_run();
            ensure!(ran < 80, Contract, "{ran} bursts have run, though none has arrived");
            world.expect_letters(160, 3 * SECOND)?;
            world.cut_for_good(&[]);
            Ok(())
        },
    );
}
