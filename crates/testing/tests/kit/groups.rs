//! Actors that live beside another.

use decant::*;
use decant_testing::World;

const MOST: usize = decant_core::api::tuning::limits::MAX_GROUP;

#[data]
#[derive(Default)]
struct Room {
    seats: Set<Ref<Seat>>,
    refusals: Vec<String>,
}

#[data]
#[derive(Debug, Default)]
struct Seat {}

#[data]
struct Furnish(usize);
message!(Furnish, "furnish");

#[data]
struct Sit;
message!(Sit, "sit");

#[data]
struct Rise;
message!(Rise, "rise");

#[data]
struct Seated(Ref<Seat>);
message!(Seated, "seated");

impl Actor for Room {
    const KIND: &str = "room";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Furnish>().internal::<Seated>().undelivered::<Sit>();
    }
}

impl Handle<Furnish> for Room {
    fn handle(&mut self, Furnish(count): Furnish, cx: &mut Context<Self>) {
        let me = Self::at(cx.key());
        (0..count).for_each(|number| cx.tell(&Seat::beside(&me, number), Sit));
    }
}

impl Handle<Seated> for Room {
    fn handle(&mut self, Seated(seat): Seated, _: &mut Context<Self>) {
        self.seats.insert(seat);
    }
}

impl HandleUndelivered<Sit> for Room {
    fn on_undelivered(&mut self, _: Sit, _: &Address, why: &Failure, _: &mut Context<Self>) {
        assert_eq!(why.code, Code::Limited);
        self.refusals.push(why.reason.clone());
    }
}

impl Actor for Seat {
    const KIND: &str = "/seat";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Sit>().public::<Rise>();
    }

    fn admit(&self, address: &Address, client: &Client) -> Result<(), String> {
        if client.subject == address.name() { Ok(()) } else { Err("it is taken".into()) }
    }
}

impl Handle<Sit> for Seat {
    fn handle(&mut self, _: Sit, cx: &mut Context<Self>) {
        let room: Ref<Room> = cx.anchor().unwrap();
        cx.tell(&room, Seated(Self::beside(&room, cx.name())));
    }
}

impl Handle<Rise> for Seat {
    fn handle(&mut self, _: Rise, cx: &mut Context<Self>) {
        cx.end();
    }
}

fn game() -> Game {
    Game::new(1).actor::<Room>().actor::<Seat>()
}

#[test]
fn a_member_takes_clients_and_finds_its_anchor_after_a_move_and_a_crash() {
    let (mut world, room) = (World::new(game()), Room::at("eu/7"));
    let seat = Seat::beside(&room, "ada");
    let ada = world.join(&seat, "ada").unwrap();
    world.move_to(game()).unwrap();
    world.ask(&ada, Sit).unwrap();
    world.crash();
    assert_eq!(Vec::from_iter(&world.state(&room).unwrap().seats), [&seat]);
    assert_eq!(Seat::beside(&seat, "bob").anchor(), Some(room));
    assert_eq!(seat.anchor::<Seat>(), None);
}

#[test]
fn no_name_can_choose_another_anchor() {
    let names = ["", "ada/room", "a\n", &"a".repeat(250)];
    assert!(names.iter().all(|name| Ref::<Seat>::beside(&Room::at(7), name).is_none()));
    assert_eq!(Ref::<Seat>::new("ada"), None);
}

#[test]
fn a_burst_of_new_members_fills_the_group_and_those_that_were_refused_take_no_place() {
    let (mut world, room) = (World::new(game()), Room::at(7));
    world.ask_as_actor(&room, Furnish(4 * MOST + 99)).unwrap();
    let Room { seats, refusals } = world.state(&room).unwrap();
    assert_eq!((seats.len(), refusals.len()), (MOST - 1, 3 * MOST + 100));

    world.ask_as_actor(seats.iter().next().unwrap(), Rise).unwrap();
    world.join(&Seat::beside(&room, "ada"), "ada").unwrap();
    assert_eq!(world.join(&Seat::beside(&room, "bob"), "bob").unwrap_err().code, Code::Limited);
}

#[test]
fn a_full_group_refuses_new_members_until_one_has_ended() {
    let (mut world, room) = (World::new(game()), Room::at(7));
    // A refused join takes no place.
    assert_eq!(world.join(&Seat::beside(&room, "bob"), "eve").unwrap_err().code, Code::Denied);
    world.ask_as_actor(&room, Furnish(MOST + 49)).unwrap();
    let Room { seats, refusals } = world.state(&room).unwrap();
    assert_eq!((seats.len(), refusals.len()), (MOST - 1, 50));
    assert!(refusals[0].starts_with("the group of room/7 is full"), "{}", refusals[0]);

    let (ada, first) = (Seat::beside(&room, "ada"), seats.iter().next().unwrap());
    assert_eq!(world.join(&ada, "ada").unwrap_err().code, Code::Limited);
    world.join(&Seat::beside(&Room::at(8), "ada"), "ada").unwrap();
    world.ask_as_actor(first, Rise).unwrap();
    world.join(&ada, "ada").unwrap();
    assert_eq!(world.ask_as_actor(first, Sit).unwrap_err().code, Code::Limited);
}
