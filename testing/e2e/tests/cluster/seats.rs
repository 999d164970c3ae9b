//! The arcade's clients sit on the nodes of their rooms.

use anyhow::Result;
use arcade::coach::Hint;
use arcade::room::Look;
use arcade::{Coach, Room};
use decant::Actor;

use crate::support::{Line, Stage, eventually, plan_of};

#[test]
fn a_library_goes_to_its_rooms_node_and_is_with_it_again_after_a_drain() -> Result<()> {
    let stage = Stage::start(plan_of("arcade", 4, &[]))?;
    let sit = |number| {
        let (client, room) = (stage.connect("ann", false)?, Room::at(number));
        let coach = Coach::beside(&room, "ann");
        let room = Line::join(stage.tasks(), &client, &room)?;
        Ok((Line::join(stage.tasks(), &client, &coach)?, room, client))
    };
    let players = (0..6).map(sit).collect::<Result<Vec<_>>>()?;
    let all_are_seated = || {
        players.iter().try_for_each(|(_, room, client)| {
            let (owner, status) = (room.ask(Look {})?.at.node, client.status().borrow().clone());
            check!(status.node == Some(owner), "{status:?}")
        })
    };
    eventually(all_are_seated)?;

    let first = stage.location(&Room::at(0))?;
    stage.drain(&first.node)?;
    eventually(all_are_seated)?;
    let hint = players[0].0.ask(Hint {})?;
    check!(first.url.is_some() && hint.is_some(), "{first:?}, {hint:?}")
}
