//! The arena on the test kit.

use std::time::Duration;

use arena::*;
use decant::Actor;
use decant_testing::{Session, World};

const STEP: Duration = Duration::from_millis(50);

struct Gamer {
    name: &'static str,
    account: Session<Player>,
    party: Session<Party>,
}

/// The first one leads.
fn party<const N: usize>(world: &mut World, names: [&'static str; N]) -> [Gamer; N] {
    let leader = world.join(&Party::at(names[0]), names[0]).unwrap();
    let all = names.map(|name| {
        world.ask(&leader, Invite { player: Player::at(name) }).unwrap().unwrap();
        let account = world.join(&Player::at(name), name).unwrap();
        Gamer { name, account, party: world.join(&Party::at(names[0]), name).unwrap() }
    });
    world.leave(leader);
    all
}

fn items(world: &World, gamer: &Gamer, sort: &str) -> u64 {
    world.state(&Player::at(gamer.name)).unwrap().items.get(sort).copied().unwrap_or(0)
}

fn offer(with: &Gamer, give: u64, want: u64) -> Offer {
    let [give, want] = [give, want].map(|count| [("gold".into(), count)].into());
    Offer { trade: Trade::at(1), with: Player::at(with.name), give, want }
}

#[test]
fn two_parties_meet_and_the_winners_are_paid_once_through_crashes() {
    let world = &mut World::new(game());
    let ([ann, bob], [cat, dan]) = (party(world, ["ann", "bob"]), party(world, ["cat", "dan"]));
    assert!(world.join(&Party::at("ann"), "eve").is_err());
    world.ask(&bob.party, Play {}).unwrap();
    world.crash();
    world.ask(&cat.party, Play {}).unwrap();
    let [found] = &world.received::<Found>(&dan.account)[..] else { panic!("no one match") };
    assert!(world.join(&found.game, "eve").is_err());
    let matches_of_bob = |world: &World| world.find(Match::query().with("player", "bob")).actors;
    assert!(matches_of_bob(world).iter().map(|it| &it.key).eq([found.game.key()]));
    let [left, right] = ["ann", "cat"].map(|name| world.join(&found.game, name).unwrap());
    world.drop_out(&right);
    world.advance(2 * STEP);
    assert!(world.view(&left).unwrap().missing.iter().eq(["bob", "cat", "dan"]));
    for step in 0..200 {
        if world.ask(&left, Pull {}).is_err() {
            break;
        }
        world.advance(STEP);
        if step % 30 == 0 {
            world.crash();
        }
    }
    assert!(world.state(&found.game).is_none() && matches_of_bob(world).is_empty());
    assert_eq!([&ann, &bob, &cat, &dan].map(|it| items(world, it, "medal")), [1, 1, 0, 0]);
}

#[test]
fn a_party_that_cancels_or_loses_a_member_is_not_matched() {
    let world = &mut World::new(game());
    let ([ann, bob], [cat, _]) = (party(world, ["ann", "bob"]), party(world, ["cat", "dan"]));
    world.ask(&cat.party, Play {}).unwrap();
    world.ask(&cat.party, Cancel {}).unwrap();
    world.ask(&ann.party, Play {}).unwrap();
    world.leave(bob.party);
    world.ask(&cat.party, Play {}).unwrap();
    world.advance(Duration::from_secs(20));
    assert!(world.received::<Found>(&ann.account).is_empty());
}

#[test]
fn a_player_in_two_parties_never_meets_itself() {
    let world = &mut World::new(game());
    for [leader, _] in [party(world, ["ann", "bob"]), party(world, ["cat", "bob"])] {
        world.ask(&leader.party, Play {}).unwrap();
        assert!(world.received::<Found>(&leader.account).is_empty());
    }
}

#[test]
fn a_trade_happens_only_on_mirrored_terms_and_all_else_is_refunded() {
    let world = &mut World::new(game());
    let [ann, bob] = party(world, ["ann", "bob"]);
    let gold = |world: &World| [&ann, &bob].map(|it| items(world, it, "gold"));
    assert!(world.ask(&ann.account, offer(&bob, 101, 0)).unwrap().is_err());
    world.ask(&ann.account, offer(&bob, 30, 5)).unwrap().unwrap();
    world.ask(&bob.account, offer(&ann, 4, 30)).unwrap().unwrap();
    assert_eq!(gold(world), [70, 100]);
    world.crash();
    world.ask(&bob.account, offer(&ann, 5, 30)).unwrap().unwrap();
    assert_eq!(gold(world), [75, 125]);
    world.ask(&ann.account, offer(&bob, 75, 0)).unwrap().unwrap();
    world.advance(Duration::from_secs(31));
    assert_eq!(gold(world), [75, 125]);
}
