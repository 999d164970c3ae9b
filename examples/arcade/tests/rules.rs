//! The game's rules, on the test kit, which also saves and loads the actor at every turn.

use std::{cmp::Ordering, time::Duration};

use arcade::chat::{LONGEST_LINE, Said, Say};
use arcade::coach::{HINTS, Hint};
use arcade::lobby::{FULL_MATCH, LONGEST_WAIT};
use arcade::player::{Award, GetProfile, Matched, Play, Profile};
use arcade::room::{
    Board, Career, Cell, Direction, Left, Look, MATCH_SECONDS, Over, Piece, Step, Stepped, Taken,
};
use arcade::{Coach, Lobby, Player, Room};
use decant::{Actor, Code, Context, Game, Handle, Inbox, data, message};
use decant_testing::{Session, World};

fn queue_up(world: &mut World, name: &str) -> Session<Player> {
    let session = world.join(&Player::at(name), name).unwrap();
    world.ask(&session, Play { lobby: Lobby::at("main") }).unwrap();
    session
}

fn towards(from: Cell, to: Cell) -> Option<Direction> {
    match (from.x.cmp(&to.x), from.y.cmp(&to.y)) {
        (Ordering::Less, _) => Some(Direction::Right),
        (Ordering::Greater, _) => Some(Direction::Left),
        (_, Ordering::Less) => Some(Direction::Down),
        (_, Ordering::Greater) => Some(Direction::Up),
        _ => None,
    }
}

/// Walks Ann, who has just joined, to each coin on the board.
fn take_all_coins(world: &mut World, seat: &Session<Room>) -> Piece {
    let board = world.received::<Board>(seat).remove(0);
    let mut piece = board.players[&Player::at("ann")];
    for &coin in &board.coins {
        while let Some(direction) = towards(piece.cell(), coin) {
            piece = world.ask(seat, Step { direction }).unwrap().unwrap().piece();
        }
    }
    assert!(piece.score > 0);
    assert_eq!(piece.score, board.coins.len() as u64);
    piece
}

#[test]
fn a_full_lobby_starts_a_match_at_once_and_a_latecomer_waits_its_own_time() {
    let mut world = World::new(arcade::game());
    let four: Vec<_> = (0..FULL_MATCH).map(|n| queue_up(&mut world, &format!("p{n}"))).collect();
    let rooms: Vec<_> = four.iter().map(|p| world.received::<Matched>(p).remove(0).room).collect();
    assert!(rooms.iter().all(|room| *room == rooms[0]));

    world.advance(LONGEST_WAIT / 2);
    let late = queue_up(&mut world, "late");
    world.advance(LONGEST_WAIT / 2);
    assert!(world.received::<Matched>(&late).is_empty());
    world.advance(LONGEST_WAIT / 2);
    assert_ne!(world.received::<Matched>(&late)[0].room, rooms[0]);
}

#[test]
fn a_lobby_names_the_url_of_the_rooms_node() {
    let mut world = World::new(arcade::game());
    let ann = queue_up(&mut world, "ann");
    world.advance(LONGEST_WAIT);
    let Matched { room, url } = world.received(&ann).remove(0);
    assert!(url.is_some() && url == world.url_of(&room));

    world.move_to(arcade::game()).unwrap();
    assert!(world.url_of(&room).is_some_and(|new| Some(new) != url));
    assert_eq!(World::new(arcade::game().without_seats()).url_of(&room), None);
}

#[test]
fn a_coach_names_a_few_coins_to_its_own_player() {
    let (mut world, room) = (World::new(arcade::game()), Room::at("r"));
    let (ann, coach) = (world.join(&room, "ann").unwrap(), Coach::beside(&room, "ann"));
    assert!(world.join(&coach, "bob").is_err_and(|why| why.code == Code::Denied));

    let (coach, coins) =
        (world.join(&coach, "ann").unwrap(), world.ask(&ann, Look {}).unwrap().coins);
    for _ in 0..HINTS {
        assert!(coins.contains(&world.ask(&coach, Hint {}).unwrap().unwrap()));
    }
    assert_eq!(world.ask(&coach, Hint {}).unwrap(), None);
}

#[test]
fn coins_from_a_match_reach_the_player_and_the_room_ends() {
    let mut world = World::new(arcade::game());
    let ann = queue_up(&mut world, "ann");
    world.advance(LONGEST_WAIT);
    let room = world.ask(&ann, GetProfile {}).unwrap().room.unwrap();
    let seat = world.join(&room, "ann").unwrap();

    let coins = take_all_coins(&mut world, &seat).score;
    assert_eq!(world.received::<Taken>(&seat).len() as u64, coins);

    world.advance(Duration::from_secs(MATCH_SECONDS.into()));
    assert_eq!(world.received::<Over>(&seat)[0].scores[&Player::at("ann")], coins);
    assert!(world.state(&room).is_none());
    let profile = world.received::<Profile>(&ann).remove(0);
    assert_eq!((profile.coins, profile.matches, profile.wins, profile.room), (coins, 1, 1, None));

    let next_seat = world.join(&Room::at("next"), "ann").unwrap();
    assert_eq!(world.ask(&next_seat, Career {}).unwrap().unwrap().coins, coins);
}

#[test]
fn a_player_who_drops_out_is_shown_as_away_and_comes_back_to_the_newest_positions() {
    let mut world = World::new(arcade::game());
    let [ann, bob] = ["ann", "bob"].map(|name| world.join(&Room::at(1), name).unwrap());
    let seen_by = |world: &mut World, session| -> Vec<_> {
        let steps = world.received::<Stepped>(session).into_iter();
        steps.map(|it| (it.player.key().to_owned(), it.away)).collect()
    };
    seen_by(&mut world, &ann);
    world.drop_out(&ann);
    assert_eq!(seen_by(&mut world, &bob).pop(), Some(("ann".into(), true)));
    for direction in [Direction::Left, Direction::Right].repeat(158) {
        world.ask(&bob, Step { direction }).unwrap();
    }
    world.come_back(&ann);
    let expected = [("ann".into(), true), ("bob".into(), false), ("ann".into(), false)];
    assert_eq!(seen_by(&mut world, &ann), expected);
}

#[test]
fn the_end_of_an_earlier_match_leaves_a_player_in_its_latest_room() {
    let mut world = World::new(arcade::game());
    let ann = queue_up(&mut world, "ann");
    world.advance(LONGEST_WAIT);
    let first = world.received::<Matched>(&ann).remove(0).room;
    world.join(&first, "ann").unwrap();

    world.ask(&ann, Play { lobby: Lobby::at("main") }).unwrap();
    world.advance(Duration::from_secs(MATCH_SECONDS.into()));
    let second = world.received::<Matched>(&ann).remove(0).room;
    assert_eq!(world.received::<Profile>(&ann).remove(0).room, Some(second));
}

#[test]
fn a_piece_stays_until_its_players_last_session_leaves() {
    let mut world = World::new(arcade::game());
    let room = Room::at(1);
    let [phone, laptop, bob] = ["ann", "ann", "bob"].map(|name| world.join(&room, name).unwrap());
    world.leave(phone);
    assert_eq!(world.ask(&bob, Look {}).unwrap().players.len(), 2);
    world.leave(laptop);
    assert_eq!(world.received::<Left>(&bob)[0].player.key(), "ann");
    assert_eq!(world.ask(&bob, Look {}).unwrap().players.len(), 1);
}

#[test]
fn a_player_who_joins_again_has_the_same_piece() {
    let mut world = World::new(arcade::game());
    let ann = world.join(&Room::at(1), "ann").unwrap();
    let piece = take_all_coins(&mut world, &ann);
    world.leave(ann);
    let ann = world.join(&Room::at(1), "ann").unwrap();
    assert_eq!(world.received::<Board>(&ann)[0].players[&Player::at("ann")], piece);
}

#[test]
fn a_crash_rewinds_the_room_and_each_coin_still_counts_once() {
    let mut world = World::new(arcade::game());
    let ann = world.join(&Room::at(1), "ann").unwrap();
    let score = take_all_coins(&mut world, &ann).score;
    world.received::<Taken>(&ann);

    world.crash();
    assert_eq!(world.rewinds(&ann), 1);
    assert!(!world.received::<Taken>(&ann).is_empty(), "no step ran again");
    let score_now = world.ask(&ann, Look {}).unwrap().players[&Player::at("ann")].score;
    assert_eq!(score_now, score);

    world.advance(Duration::from_secs(MATCH_SECONDS.into()));
    let profile = world.join(&Player::at("ann"), "ann").unwrap();
    assert_eq!(world.ask(&profile, GetProfile {}).unwrap().coins, score);
}

#[test]
fn chat_is_signed_by_the_token_and_cut_to_length() {
    let mut world = World::new(arcade::game());
    let [ann, bob] = ["ann", "bob"].map(|name| world.join(&Lobby::at("main"), name).unwrap());
    world.ask(&ann, Say { text: "é".repeat(1000) }).unwrap();
    let said = world.received::<Said>(&bob).remove(0);
    assert_eq!((said.from.as_str(), said.text), ("ann", "é".repeat(LONGEST_LINE)));
}

#[test]
fn a_client_can_neither_be_another_player_nor_award_itself_coins() {
    let mut world = World::new(arcade::game());
    assert_eq!(world.join(&Player::at("ann"), "bob").err().unwrap().code, Code::Denied);
    let bob = world.join(&Player::at("bob"), "bob").unwrap();
    let refusal = world.ask(&bob, Award { coins: 1000, won: true }).unwrap_err();
    assert_eq!(refusal.code, Code::Denied);
}

/// A release of the player that fails at its first awards.
#[data]
#[derive(Default)]
struct Clumsy {
    is_mended: bool,
    awards: u32,
}

#[data]
struct Mend;
message!(Mend, "mend");

impl Actor for Clumsy {
    const KIND: &str = Player::KIND;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Award>().internal::<Mend>();
    }
}

impl Handle<Award> for Clumsy {
    fn handle(&mut self, _: Award, _: &mut Context<Self>) {
        assert!(self.is_mended, "a bug");
        self.awards += 1;
    }
}

impl Handle<Mend> for Clumsy {
    fn handle(&mut self, _: Mend, _: &mut Context<Self>) {
        self.is_mended = true;
    }
}

#[test]
fn an_award_that_comes_back_is_given_later_and_its_match_is_over_meanwhile() {
    let mut world = World::new(Game::new(1).actor::<Room>().actor::<Clumsy>());
    world.allow_warnings();
    let (room, players) = (Room::at(1), ["ann", "bob"].map(Clumsy::at));
    let [ann, _] = ["ann", "bob"].map(|name| world.join(&room, name).unwrap());
    world.ask_as_actor(&players[1], Mend).unwrap();
    world.advance(Duration::from_secs(u64::from(MATCH_SECONDS) + 60));
    assert!(world.closed(&ann).is_some() && world.received::<Over>(&ann).len() == 1);

    world.ask_as_actor(&players[0], Mend).unwrap();
    world.advance(Duration::from_secs(3600));
    assert_eq!(players.map(|it| world.state(&it).unwrap().awards), [1, 1]);
    assert!(world.state(&room).is_none());
}
