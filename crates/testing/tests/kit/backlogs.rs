//! Each sort of input that nobody can be told of waits for a backlogged receiver, and then runs once.

use std::time::Duration;

use decant::{
    Actor, Address, Client, Context, Failure, Game, Handle, HandleAnswer, HandleUndelivered, Inbox,
    SessionId, data, message,
};
use decant_testing::{Session, World};

const A_WHILE: Duration = Duration::from_secs(20);

#[data]
#[derive(Default)]
struct Desk {
    lines: Vec<String>,
}

#[data]
enum Do {
    Begin,
    Report(String),
    Note(String),
    Fail,
    End,
    Subscribe,
    Order,
    Kickoff,
    Round,
}
message!(Do, "do");

#[data]
struct Fetch;
message!(Fetch, "fetch" => String);

#[data]
struct Work;
message!(Work, "work" => Do);

fn report(cx: &mut Context<Desk>, line: &str) {
    cx.tell(&Desk::at("editor"), Do::Note(line.into()));
}

impl Actor for Desk {
    const KIND: &str = "desk";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>().answer::<Do>().undelivered::<Do>();
        inbox.internal::<Fetch>().answer::<Fetch>();
    }

    fn on_away(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        report(cx, "away");
    }

    fn on_back(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        report(cx, "back");
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, cx: &mut Context<Self>) {
        report(cx, "leave");
    }
}

impl Handle<Do> for Desk {
    fn handle(&mut self, order: Do, cx: &mut Context<Self>) {
        match order {
            Do::Begin => {
                cx.after(Duration::ZERO, Do::Report("timer".into()));
                cx.ask(&Desk::at("source"), Do::Fail, ());
                cx.tell(&Desk::at("source"), Do::Fail);
                cx.effect(Work);
            }
            Do::Report(line) => report(cx, &line),
            Do::Note(line) => self.lines.push(line),
            Do::End => cx.end(),
            Do::Subscribe => _ = cx.every(Duration::from_secs(1), Do::Order),
            Do::Order => cx.ask(&Desk::at("source"), Fetch, ()),
            Do::Kickoff => {
                cx.every(Duration::from_secs(1), Do::Round);
                cx.every(Duration::from_millis(1100), Do::Round);
                cx.after(Duration::from_millis(1500), Do::Report("goal".into()));
            }
            Do::Round => {
                report(cx, "round");
                self.lines.push("round".into());
                (self.lines.len() == 8).then(|| cx.end());
            }
            Do::Fail => panic!("as asked"),
        }
    }
}

impl HandleAnswer<Do> for Desk {
    type Then = ();

    fn handle_answer(&mut self, _: Result<(), Failure>, (): (), cx: &mut Context<Self>) {
        report(cx, "answer");
    }
}

impl Handle<Fetch> for Desk {
    fn handle(&mut self, _: Fetch, _: &mut Context<Self>) -> String {
        "a".repeat(1 << 20)
    }
}

impl HandleAnswer<Fetch> for Desk {
    type Then = ();

    fn handle_answer(&mut self, _: Result<String, Failure>, (): (), cx: &mut Context<Self>) {
        report(cx, "page");
    }
}

impl HandleUndelivered<Do> for Desk {
    fn on_undelivered(&mut self, _: Do, _: &Address, _: &Failure, cx: &mut Context<Self>) {
        report(cx, "undelivered");
    }
}

fn game() -> Game {
    Game::new(1).actor::<Desk>().effect(|_: Work, _| async { Do::Report("result".into()) })
}

fn start() -> (World, Session<Desk>) {
    let mut world = World::new(game());
    world.allow_warnings();
    let ann = world.join(&Desk::at("reporter"), "ann").unwrap();
    (world, ann)
}

/// What the editor has got, some time after it was backlogged during these `events`.
fn lines_after(world: &mut World, events: impl FnOnce(&mut World)) -> Vec<String> {
    let editor = &Desk::at("editor");
    world.set_backlogged(editor, true);
    events(world);
    world.advance(A_WHILE);
    world.set_backlogged(editor, false);
    world.advance(A_WHILE);
    world.state(editor).unwrap_or_default().lines
}

#[test]
fn timers_answers_results_returns_and_leaves_go_on_by_themselves() {
    for moves in [false, true] {
        let (mut world, ann) = start();
        let _keeps_it_awake = world.join(&Desk::at("reporter"), "bob").unwrap();
        let mut lines = lines_after(&mut world, |world| {
            world.ask(&ann, Do::Begin).unwrap();
            world.run_effects();
            world.leave(ann);
            if moves {
                world.move_to(game()).unwrap();
            }
        });
        lines.sort();
        assert_eq!(lines, ["answer", "leave", "result", "timer", "undelivered"]);
        assert!(world.parked(&Desk::at("reporter")).is_empty());
    }
}

#[test]
fn the_actor_hears_in_the_end_whether_a_client_is_away() {
    let (mut world, ann) = start();
    assert_eq!(lines_after(&mut world, |world| world.drop_out(&ann)), ["away"]);
    assert_eq!(lines_after(&mut world, |world| world.come_back(&ann)), ["away", "back"]);
    let flickers = |world: &mut World| {
        world.drop_out(&ann);
        world.come_back(&ann);
    };
    assert_eq!(lines_after(&mut world, flickers), ["away", "back"]);
}

#[test]
fn what_waits_runs_before_a_turn_ends_its_actor() {
    let ((mut world, ann), editor) = (start(), &Desk::at("editor"));
    world.set_backlogged(editor, true);
    world.ask(&ann, Do::Begin).unwrap();
    world.run_effects();
    world.advance(A_WHILE);
    world.ask(&ann, Do::End).unwrap();
    let mut lines = world.state(editor).unwrap_or_default().lines;
    lines.sort();
    assert_eq!(lines, ["answer", "result", "timer", "undelivered"]);
    assert!(world.state(&Desk::at("reporter")).is_none());
}

#[test]
fn so_it_does_before_a_later_firing_of_an_earlier_clock_ends_it() {
    let (mut world, ann) = start();
    let lines = lines_after(&mut world, |world| world.ask(&ann, Do::Kickoff).unwrap());
    assert_eq!(lines, [&["round"; 7][..], &["goal", "round"]].concat());
}

#[test]
fn and_so_does_an_absence() {
    let (mut world, ann) = start();
    let lines = lines_after(&mut world, |world| {
        world.drop_out(&ann);
        world.ask_as_actor(&Desk::at("reporter"), Do::End).unwrap();
    });
    assert_eq!(lines, ["away"]);
}

#[test]
fn a_timer_asks_for_no_more_while_its_answers_wait_and_then_catches_up() {
    let (mut world, ann) = start();
    let lines = lines_after(&mut world, |world| {
        world.ask(&ann, Do::Subscribe).unwrap();
        world.advance(A_WHILE);
        assert_eq!(world.parked(&Desk::at("reporter")).len(), 3);
    });
    assert_eq!(lines.len(), 60);
}

/// Only a sweep finds that the backlog is over, and the place of an actor in a sweep depends on its name.
#[test]
fn one_long_leap_of_the_clock_runs_what_has_waited() {
    for name in 0..20 {
        let (mut world, editor) = (World::new(game()), &Desk::at("editor"));
        world.allow_warnings();
        world.set_backlogged(editor, true);
        world.ask_as_actor(&Desk::at(name), Do::Begin).unwrap();
        world.advance(Duration::from_secs(1));
        world.set_backlogged(editor, false);
        world.advance(Duration::from_secs(3600));
        assert_eq!(world.state(editor).unwrap_or_default().lines.len(), 3, "desk {name}");
    }
}
