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

/// A payout that would give a player more than it can count panics, and so comes back.
#[test]
fn goods_that_come_back_are_paid_once_their_player_can_take_them() {
    let world = &mut World::new(game());
    world.allow_warnings();
    let [ann, bob, cat] = party(world, ["ann", "bob", "cat"]);
    let give = |world: &mut World, count| {
        let items = [("gold".into(), count)].into();
        world.ask_as_actor(&Player::at("bob"), Settled { items, is_refund: false }).unwrap();
    };
    let spend = |world: &mut World, trade, count| {
        let [gift, thanks] = [offer(&cat, count, 0), offer(&bob, 0, count)];
        for (gamer, offer) in [(&bob, gift), (&cat, thanks)] {
            world.ask(&gamer.account, Offer { trade: Trade::at(trade), ..offer }).unwrap().unwrap();
        }
    };
    world.ask(&bob.account, offer(&ann, 10, 30)).unwrap().unwrap();
    world.ask(&bob.account, Offer { trade: Trade::at(2), ..offer(&ann, 5, 5) }).unwrap().unwrap();
    give(world, u64::MAX - 85);
    world.ask(&ann.account, offer(&bob, 30, 10)).unwrap().unwrap();
    world.advance(Duration::from_secs(60));
    world.crash();
    assert_eq!([&ann, &bob].map(|it| items(world, it, "gold")), [80, u64::MAX]);

    spend(world, 3, 100);
    world.advance(Duration::from_secs(3600));
    assert_eq!(items(world, &bob, "gold"), u64::MAX - 100 + 30 + 5);
    assert!([1, 2, 3].iter().all(|it| world.state(&Trade::at(it)).is_none()));
}

#[test]
fn so_is_a_medal_and_its_match_is_over_meanwhile() {
    let world = &mut World::new(game());
    world.allow_warnings();
    let ([ann], [bob]) = (party(world, ["ann"]), party(world, ["bob"]));
    let medals = |count| Items::from([("medal".into(), count)]);
    let gift = Settled { items: medals(u64::MAX), is_refund: false };
    world.ask_as_actor(&Player::at("ann"), gift).unwrap();
    [&ann, &bob].iter().for_each(|it| world.ask(&it.party, Play {}).unwrap());
    let game = world.received::<Found>(&ann.account).remove(0).game;
    let rope = world.join(&game, "ann").unwrap();
    while world.ask(&rope, Pull {}).is_ok() {
        world.advance(STEP);
    }
    assert!(world.join(&game, "ann").is_err());
    assert!(world.find(Match::query().with("player", "ann")).actors.is_empty());

    let (two, none) = (medals(2), Items::new());
    for (from, to, give, want) in [(&ann, &bob, two.clone(), none.clone()), (&bob, &ann, none, two)]
    {
        world.ask(&from.account, Offer { give, want, ..offer(to, 0, 0) }).unwrap().unwrap();
    }
    world.advance(Duration::from_secs(3600));
    assert_eq!(items(world, &ann, "medal"), u64::MAX - 1);
    assert!(world.state(&game).is_none());
}
