//! A client that joins before its actor is created meets the rules of any other join.

use decant::{
    Actor, Address, Client, Code, Context, Create, Failure, Game, Handle, HasView, Inbox, Message,
    Ref, SessionId, data, message,
};
use decant_testing::{Session, World};

#[data]
#[derive(Default)]
struct Table {
    guests: Option<Vec<String>>,
    news: Vec<String>,
}

#[data]
struct Open {
    guests: Vec<String>,
    ends: bool,
}
message!(Open, "open");

#[data]
struct Said(String);
message!(Said, "said");

impl Actor for Table {
    const KIND: &str = "table";
    const CREATE: Create = Create::OnlyBy(&[Open::NAME]);

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Open>().view();
    }

    fn admit(&self, _: &Address, client: &Client) -> Result<(), String> {
        let is_guest = self.guests.as_ref().is_none_or(|it| it.contains(&client.subject));
        if is_guest { Ok(()) } else { Err("guests only".into()) }
    }

    fn on_join(&mut self, _: SessionId, client: &Client, cx: &mut Context<Self>) {
        assert!(client.subject.is_ascii());
        self.news.push(format!("+{}", client.subject));
        cx.broadcast(&Said(client.subject.clone()));
    }

    fn on_away(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.news.push(format!("{} away", client.subject));
    }

    fn on_back(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.news.push(format!("{} back", client.subject));
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, _: &Failure, _: &mut Context<Self>) {
        self.news.push(format!("-{}", client.subject));
    }
}

impl Handle<Open> for Table {
    fn handle(&mut self, Open { guests, ends }: Open, cx: &mut Context<Self>) {
        self.guests = Some(guests);
        self.news.push("open".into());
        cx.broadcast(&Said("the password".into()));
        if ends {
            cx.end();
        }
    }
}

impl HasView for Table {
    type Group = ();
    type View = Vec<String>;

    fn group(&self, _: SessionId, _: &Client) {}

    fn view(&self, (): &()) -> Vec<String> {
        self.news.clone()
    }
}

fn table() -> Ref<Table> {
    Table::at(1)
}

fn join_early<const N: usize>(names: [&str; N]) -> (World, [Session<Table>; N]) {
    let mut world = World::new(Game::new(1).actor::<Table>());
    let sessions = names.map(|name| {
        world.advance(Table::PERIOD);
        world.join(&table(), name).unwrap()
    });
    (world, sessions)
}

fn open(guests: &[&str]) -> Open {
    Open { guests: guests.iter().map(|&it| it.into()).collect(), ends: false }
}

fn heard(world: &mut World, session: &Session<Table>) -> Vec<String> {
    world.received::<Said>(session).into_iter().map(|it| it.0).collect()
}

#[test]
fn only_those_whom_the_created_actor_admits_get_its_broadcasts_and_its_view() {
    let (mut world, [eve, bob, _, ann]) = join_early(["eve", "bob", "cy", "ann"]);
    assert!(world.view(&eve).is_err() && world.view(&bob).is_err());
    world.ask(&ann, open(&["ann", "bob", "cy"])).unwrap();
    world.advance(2 * Table::PERIOD);

    assert_eq!(world.closed(&eve), Some(Failure::new(Code::Denied, "guests only")));
    assert_eq!((heard(&mut world, &eve).len(), world.view_traffic(&eve).bytes), (0, 0));
    assert_eq!(heard(&mut world, &bob), ["ann", "the password", "bob", "cy"]);
    assert_eq!(world.view(&bob).unwrap(), ["+ann", "open", "+bob", "+cy"]);
}

#[test]
fn so_it_is_if_the_actor_ends_in_its_first_turn() {
    let (mut world, [eve, bob, ann]) = join_early(["eve", "bob", "ann"]);
    world.ask(&ann, Open { ends: true, ..open(&["ann", "bob"]) }).unwrap();
    assert_eq!([&eve, &bob].map(|it| world.closed(it).unwrap().code), [Code::Ended; 2]);
    assert_eq!([&eve, &bob, &ann].map(|it| heard(&mut world, it).len()), [0, 2, 2]);
}

#[test]
fn an_early_join_that_panics_closes_only_its_own_client() {
    let (mut world, [emile, ann]) = join_early(["émile", "ann"]);
    world.ask_as_actor(&table(), open(&["ann", "émile"])).unwrap();
    assert_eq!(world.closed(&emile).unwrap().code, Code::Panicked);
    world.crash();
    assert_eq!(world.closed(&ann), None);
    assert_eq!(world.state(&table()).unwrap().news[..2], ["open", "+ann"]);
    assert!(world.state(&table()).unwrap().news[2..].iter().all(|it| !it.starts_with('+')));
}

#[test]
fn the_actor_hears_that_an_early_client_is_away() {
    let (mut world, [ann, bob]) = join_early(["ann", "bob"]);
    world.drop_out(&ann);
    world.leave(bob);
    world.ask_as_actor(&table(), open(&["ann", "bob"])).unwrap();
    assert_eq!(world.state(&table()).unwrap().news, ["open", "+ann", "ann away"]);
    world.move_to(Game::new(1).actor::<Table>()).unwrap();
    world.come_back(&ann);
    assert_eq!(world.state(&table()).unwrap().news[3..], ["ann back"]);
    assert_eq!(heard(&mut world, &ann), ["the password", "ann"]);
}
