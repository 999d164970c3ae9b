//! Records in the directory that a later release has written, or that make no sense.

use decant_core::api::directory::Txn;
use decant_core::api::operator::Command;

use super::stage::{SAVED, tell};
use crate::agenda::SECOND;
use crate::check::{Verdict, ensure};
use crate::game::Deed;
use crate::world::World;

fn write(world: &mut World, key: &str, value: String) -> Verdict {
    world.land(None, Txn { expect: Vec::new(), write: vec![(key.into(), Some(value))] })
}

/// A drain needs new replicas, and the write that chooses one expects its standing.
#[test]
fn a_write_wins_though_the_record_that_it_expects_has_an_unknown_field() {
    tell(|world| {
        let keys = [0, 2, 3, 4].map(|host| format!("standing/{}", world.node_on(host).unwrap()));
        for key in &keys {
            write(world, key, r#"{"standing":"active","serial":900,"of_later":1}"#.into())?;
        }
        world.order_drain(1, Command::Drain);
        world.until_safe(1, 30 * SECOND)?;
        for key in &keys {
            let text = r#"{"standing":"active","health":"well","knows_old_checkpoint":false,"serial":901}"#;
            write(world, key, text.into())?;
        }
        Ok(())
    });
}

#[test]
fn a_node_whose_record_cannot_be_read_is_not_taken_for_dead() {
    tell(|world| {
        world.place(SAVED, 1)?;
        let (seat, node) = (world.sit_at(0, SAVED)?, world.node_on(1));
        let key = format!("member/{}", node.unwrap());
        let sound = world.directory.keys[&key].clone();
        write(world, &key, r#"{"identity":"of a later release"}"#.into())?;
        world.run_for(5 * SECOND)?;
        world.ask(seat, Deed::Nothing)?;
        ensure!(
            world.node_on(1) == node && world.owner(SAVED)? == 1,
            Undisturbed,
            "n1 was given up"
        );
        let problems = world.status(0)?.problems;
        ensure!(problems.iter().any(|it| it.contains(&key)), Progress, "it says {problems:?}");

        world.directory.allow_again((key.clone(), Some(sound.clone())));
        write(world, &key, sound)?;
        world.run_for(SECOND)?;
        let problems = world.status(0)?.problems;
        ensure!(problems.is_empty(), Progress, "it still says {problems:?}");
        Ok(())
    });
}
