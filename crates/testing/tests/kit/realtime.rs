//! Presence, newest-only messages and late answers, on the test kit.

use std::time::Duration;

use decant::{
    Actor, Asker, Client, Code, Context, Failure, Game, Handle, HandleAnswer, HandleLater, Inbox,
    Ref, SessionId, data, message,
};
use decant_testing::{Session, World};

#[data]
#[derive(Default)]
struct Table {
    news: Vec<String>,
    waiting: Vec<Asker<Wait>>,
}

#[data]
enum Do {
    Broadcast(Option<String>, Note),
    Push(SessionId, String, Note),
    Release,
    End,
}
message!(Do, "do");

#[data]
#[derive(Debug, PartialEq)]
struct Note(u32);
message!(Note, "note");

#[data]
enum Wait {
    Not,
    ForRelease,
    ForEffect,
    For(Ref<Table>, Box<Wait>),
    /// Has the table answer, and write to the first one before and after that.
    Among(Ref<Table>),
    Consult(Ref<Table>),
    Report(String),
}
message!(Wait, "wait" => String);

#[data]
struct Work(Asker<Wait>);
message!(Work, "work" => Worked);

#[data]
struct Worked(Asker<Wait>);
message!(Worked, "worked");

impl Actor for Table {
    const KIND: &str = "table";
    const PRESENCE: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>().public::<Wait>().internal::<Worked>().answer::<Wait>();
    }

    fn on_away(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.news.push(format!("{} away", client.subject));
    }

    fn on_back(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.news.push(format!("{} back", client.subject));
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, why: &Failure, _: &mut Context<Self>) {
        self.news.push(format!("{} {:?}", client.subject, why.code));
    }
}

impl Handle<Do> for Table {
    fn handle(&mut self, order: Do, cx: &mut Context<Self>) {
        match order {
            Do::Broadcast(None, note) => cx.broadcast(&note),
            Do::Broadcast(Some(key), note) => cx.broadcast_newest(key, &note),
            Do::Push(to, key, note) => cx.push_newest(to, key, &note),
            Do::Release => self.waiting.iter().for_each(|it| cx.answer(*it, "released".into())),
            Do::End => cx.end(),
        }
    }
}

impl HandleLater<Wait> for Table {
    const PATIENCE: Duration = Duration::from_secs(10);

    fn handle_later(&mut self, wait: Wait, asker: Asker<Wait>, cx: &mut Context<Self>) {
        match wait {
            Wait::Not => cx.answer(asker, "at once".into()),
            Wait::ForRelease => self.waiting.push(asker),
            Wait::ForEffect => _ = cx.effect(Work(asker)),
            Wait::For(other, wait) => cx.ask(&other, *wait, asker),
            Wait::Among(first) => {
                cx.tell(&first, Wait::Report("before".into()));
                cx.answer(asker, "between".into());
                cx.tell(&first, Wait::Report("after".into()));
            }
            Wait::Consult(other) => cx.ask(&other, Wait::Among(Table::at(cx.key())), asker),
            Wait::Report(line) => self.news.push(line),
        }
    }
}

impl Handle<Worked> for Table {
    fn handle(&mut self, Worked(asker): Worked, cx: &mut Context<Self>) {
        cx.answer(asker, "worked".into());
    }
}

impl HandleAnswer<Wait> for Table {
    type Then = Asker<Wait>;

    fn handle_answer(
        &mut self,
        got: Result<String, Failure>,
        to: Asker<Wait>,
        cx: &mut Context<Self>,
    ) {
        self.news.extend(got.clone().ok().filter(|it| it == "between"));
        cx.answer(to, format!("{:?}", got.map_err(|why| why.code)));
    }
}

fn game() -> Game {
    Game::new(1).actor::<Table>().effect(|Work(asker), _| async move { Worked(asker) })
}

fn start() -> (World, Session<Table>, Session<Table>) {
    let mut world = World::new(game());
    let [ann, bob] = ["ann", "bob"].map(|name| world.join(&Table::at(1), name).unwrap());
    (world, ann, bob)
}

#[test]
fn a_client_that_comes_back_gets_the_newest_of_each_key_and_all_else_in_order() {
    let (mut world, ann, bob) = start();
    world.drop_out(&ann);
    world.ask(&bob, Do::Push(ann.id(), "a".into(), Note(10))).unwrap();
    for (number, key) in (0..).zip([Some("a"), Some("b"), None, Some("a"), None]) {
        world.ask(&bob, Do::Broadcast(key.map(Into::into), Note(number))).unwrap();
    }
    world.ask(&bob, Do::Push(ann.id(), "a".into(), Note(11))).unwrap();
    assert_eq!(world.received::<Note>(&ann), []);
    world.come_back(&ann);
    assert_eq!(world.received::<Note>(&ann), [1, 2, 3, 4, 11].map(Note));
    assert_eq!(world.received::<Note>(&bob), [0, 1, 2, 3, 4].map(Note));
}

#[test]
fn a_session_expires_only_if_its_client_stays_away() {
    let (mut world, ann, bob) = start();
    world.drop_out(&ann);
    world.drop_out(&bob);
    world.advance(Duration::from_secs(119));
    world.come_back(&bob);
    world.advance(Duration::from_secs(12));
    let news = world.state(&Table::at(1)).unwrap().news;
    assert_eq!(news, ["ann away", "bob away", "bob back", "ann Expired"]);
    world.come_back(&ann);
    assert_eq!(world.closed(&ann).unwrap().code, Code::Expired);
}

#[test]
fn a_key_that_is_too_long_fails_the_turn_and_says_why() {
    let (mut world, ann, _) = start();
    let why = world.ask(&ann, Do::Broadcast(Some("k".repeat(256)), Note(0))).unwrap_err();
    assert!(why.reason.contains("255 at most"), "{why}");
}

#[test]
fn an_answer_can_wait_for_an_ask_an_effect_or_another_client_and_comes_once() {
    let (mut world, ann, bob) = start();
    let relayed = world.ask(&ann, Wait::For(Table::at(2), Wait::Not.into()));
    assert_eq!(relayed.unwrap(), "Ok(\"at once\")");

    let [worked, released] = [Wait::ForEffect, Wait::ForRelease].map(|it| world.begin(&ann, it));
    world.move_to(game()).unwrap();
    assert_eq!((world.answer(&worked), world.answer(&released)), (None, None));
    world.run_effects();
    world.ask(&bob, Do::Release).unwrap();
    world.ask(&bob, Do::Release).unwrap();
    world.advance(Duration::from_secs(60));
    assert_eq!(world.answer(&worked), Some(Ok("worked".into())));
    assert_eq!(world.answer(&released), Some(Ok("released".into())));
}

#[test]
fn an_answer_that_never_comes_fails_the_asker() {
    let (mut world, ann, _) = start();
    let forgotten = world.begin(&ann, Wait::ForRelease);
    world.advance(Duration::from_secs(10));
    assert_eq!(world.answer(&forgotten).unwrap().unwrap_err().code, Code::Expired);

    let relayed = world.begin(&ann, Wait::For(Table::at(2), Wait::ForRelease.into()));
    world.ask_as_actor(&Table::at(2), Do::End).unwrap();
    assert_eq!(world.answer(&relayed), Some(Ok("Err(Ended)".into())));
}

#[test]
#[should_panic(expected = "\"wait\" has no answer yet; ask with `begin`")]
fn a_test_that_expects_a_late_answer_at_once_is_told_what_to_do() {
    let (mut world, ann, _) = start();
    _ = world.ask(&ann, Wait::ForRelease);
}

#[test]
fn an_answer_keeps_its_place_among_the_letters_of_its_turn() {
    let (mut world, table) = (World::new(Game::new(1).actor::<Table>()), Table::at("a"));
    let ann = world.join(&table, "ann").unwrap();
    world.ask(&ann, Wait::Consult(Table::at("b"))).unwrap();
    assert_eq!(world.state(&table).unwrap().news, ["before", "between", "after"]);
}
