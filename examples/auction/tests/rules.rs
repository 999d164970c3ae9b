//! The auction's rules, with no cluster.

use std::time::Duration;

use auction::{Auction, Bid, Board, Sold, Verdict};
use decant::{Actor, Failure, Game};
use decant_testing::World;

#[test]
fn the_highest_bid_wins_after_thirty_quiet_seconds() -> Result<(), Failure> {
    let mut world = World::new(Game::new(1).actor::<Auction>());
    let ann = world.join(&Auction::at("vase"), "ann")?;
    let bob = world.join(&Auction::at("vase"), "bob")?;

    world.ask(&ann, Bid { price: 10 })?;
    world.advance(Duration::from_secs(20));
    assert_eq!(world.ask(&bob, Bid { price: 10 })?, Verdict::TooLow { price: 10 });
    world.ask(&bob, Bid { price: 11 })?;
    assert_eq!(world.view(&ann)?, Board { price: 11, is_mine: false });

    world.advance(Duration::from_secs(30));
    assert_eq!(world.received::<Sold>(&ann), [Sold { to: "bob".into(), price: 11 }]);
    Ok(())
}
