//! What the library does around a game's handlers.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use decant::{
    Actor, Address, Client, Code, Context, Failure, Game, Handle, HandleAnswer, Inbox, Job, Ref,
    SessionId, TimerId, data, message,
};
use decant_testing::{Session, World};

const SECOND: Duration = Duration::from_secs(1);

/// Does as it is told, and writes down what happens to it.
#[data]
#[derive(Default)]
struct Diary {
    lines: Vec<String>,
    timer: Option<TimerId>,
}

#[data]
enum Do {
    Panic,
    Repeat,
    Cancel,
    Relay(Ref<Diary>, Note),
    Consult(Ref<Diary>, Note),
    Mumble(Ref<Diary>),
    Fetch,
    Shout,
    Ramble,
    Roll,
    Kick,
    Expel,
    End,
    /// Asks and tells another diary, and ends. Its own letter then starts its next life.
    Vanish(Ref<Diary>),
    Unlisted,
}
message!(Do, "do");

#[data]
#[derive(Debug, PartialEq)]
struct Note(String);
message!(Note, "note" => usize);

#[data]
struct Audit;
message!(Audit, "audit");

#[data]
struct Unlisted;
message!(Unlisted, "unlisted");

/// Shares a name with [`Do`], but not its shape.
#[data]
struct Garbage(f64);
message!(Garbage, "do");

#[data]
struct Fetch;
message!(Fetch, "fetch" => Note);

impl Actor for Diary {
    const KIND: &str = "diary";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>().backend::<Audit>().internal::<Note>().answer::<Note>();
        inbox.undelivered::<Note>();
    }

    fn admit(&self, _: &Address, client: &Client) -> Result<(), String> {
        match client.subject.as_str() {
            "troll" => Err("no trolls".into()),
            "bore" => Err("no ".repeat(2 << 20)),
            _ => Ok(()),
        }
    }

    fn on_start(&mut self, _: &mut Context<Self>) {
        self.lines.push("start".into());
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, why: &Failure, _: &mut Context<Self>) {
        self.lines.push(format!("{} {:?}", client.subject, why.code));
    }
}

impl decant::HandleUndelivered<Note> for Diary {
    fn on_undelivered(&mut self, _: Note, to: &Address, why: &Failure, _: &mut Context<Self>) {
        self.lines.push(format!("note to {to} {:?}", why.code));
    }
}

impl Handle<Do> for Diary {
    fn handle(&mut self, order: Do, cx: &mut Context<Self>) {
        match order {
            Do::Panic => {
                self.lines.clear();
                cx.broadcast(&note("never seen"));
                panic!("as ordered");
            }
            Do::Repeat => self.timer = Some(cx.every(SECOND, note("tick"))),
            Do::Cancel => cx.cancel(self.timer.unwrap()),
            Do::Relay(to, note) => cx.tell(&to, note),
            Do::Consult(to, note) => cx.ask(&to, note, "answer".into()),
            Do::Mumble(to) => cx.tell(&to, Unlisted),
            Do::Fetch => _ = cx.effect(Fetch),
            Do::Shout => cx.broadcast(&note("hear ye")),
            Do::Ramble => {
                self.lines.clear();
                cx.broadcast(&note(&"a".repeat(4 << 20)));
            }
            Do::Roll => self.lines.push(cx.random().u64(..).to_string()),
            Do::Kick => cx.close(cx.session().unwrap(), "out"),
            Do::Expel => {
                let session = cx.session().unwrap();
                cx.broadcast(&note("before"));
                cx.close(session, "out");
                cx.broadcast(&note("after"));
                cx.push(session, &note("pushed"));
                cx.push_newest(session, "key", &note("newest"));
            }
            Do::End => cx.end(),
            Do::Vanish(to) => {
                cx.tell(&Self::at(cx.key()), note("reborn"));
                cx.ask(&to, note("question"), "secret".into());
                cx.tell(&to, note("poison"));
                cx.end();
            }
            Do::Unlisted => _ = cx.after(SECOND, Unlisted),
        }
    }
}

impl Handle<Note> for Diary {
    fn handle(&mut self, Note(line): Note, _: &mut Context<Self>) -> usize {
        assert_ne!(line, "poison");
        self.lines.push(line);
        self.lines.len()
    }
}

impl HandleAnswer<Note> for Diary {
    type Then = String;

    fn handle_answer(
        &mut self,
        lines: Result<usize, Failure>,
        then: String,
        _: &mut Context<Self>,
    ) {
        self.lines.push(format!("{then} {:?}", lines.map_err(|why| why.code)));
    }
}

macro_rules! ignores {
    ($($message:ty),*) => {$(
        impl Handle<$message> for Diary {
            fn handle(&mut self, _: $message, _: &mut Context<Self>) {}
        }
    )*};
}
ignores!(Audit, Unlisted, Garbage);

fn note(line: &str) -> Note {
    Note(line.into())
}

fn game() -> Game {
    Game::new(1).actor::<Diary>()
}

fn start(game: Game) -> (World, Session<Diary>) {
    let mut world = World::new(game);
    let ann = world.join(&Diary::at("a"), "ann").unwrap();
    (world, ann)
}

fn lines(world: &World) -> Vec<String> {
    world.state(&Diary::at("a")).unwrap().lines
}

#[test]
fn an_actor_starts_once_in_each_life_and_not_again_after_a_move() {
    let (mut world, ann) = start(game());
    world.move_to(game()).unwrap();
    world.ask(&ann, Do::Repeat).unwrap();
    assert_eq!(lines(&world), ["start"]);

    world.ask(&ann, Do::End).unwrap();
    assert_eq!(world.ask(&ann, Do::Shout).unwrap_err().code, Code::Ended);
    world.ask_as_actor(&Diary::at("a"), note("again")).unwrap();
    world.advance(5 * SECOND);
    assert_eq!(lines(&world), ["start", "again"]);
}

#[test]
fn a_refusal_that_is_larger_than_a_message_may_be_is_cut_short() {
    let why = World::new(game()).join(&Diary::at("a"), "bore").err().unwrap();
    assert_eq!((why.code, why.reason.len()), (Code::Denied, 1000));
}

#[test]
fn neither_a_refused_client_nor_a_bad_message_starts_an_actor() {
    let (mut world, diary) = (World::new(game()), Diary::at("a"));
    assert_eq!(world.join(&diary, "troll").err(), Some(Failure::new(Code::Denied, "no trolls")));
    assert!(world.state(&diary).is_none());

    world.allow_warnings();
    let bob = world.join(&Diary::at("b"), "bob").unwrap();
    assert_eq!(world.ask(&bob, Garbage(0.5)).unwrap_err().code, Code::Malformed);
    assert_eq!(world.ask(&bob, Unlisted).unwrap_err().code, Code::Unknown);
    world.ask(&bob, Do::Mumble(diary.clone())).unwrap();
    assert_eq!(world.parked(&diary).len(), 1);
    let garbled = std::panic::AssertUnwindSafe(|| world.ask_as_actor(&diary, Garbage(0.5)));
    assert!(std::panic::catch_unwind(garbled).is_err(), "a parked letter gets no answer");
    assert_eq!(world.parked(&diary).len(), 2);
    assert!(world.state(&diary).is_none());
}

#[test]
fn each_sender_reaches_only_the_messages_listed_for_it() {
    let (mut world, ann) = start(game());
    let backend = Client { subject: "shop".into(), backend: true, ..Client::default() };
    let backend = world.join_as(&Diary::at("a"), backend).unwrap();

    assert_eq!(world.ask(&ann, Audit).unwrap_err().code, Code::Denied);
    assert_eq!(world.ask(&ann, note("forged")).unwrap_err().code, Code::Denied);
    assert_eq!(world.ask(&backend, note("forged")).unwrap_err().code, Code::Denied);
    assert_eq!(world.ask(&backend, Audit), Ok(()));
    assert_eq!(world.ask(&backend, Do::Shout), Ok(()));
    assert_eq!(world.received::<Note>(&ann), [note("hear ye")]);
    assert_eq!(world.received::<Note>(&backend), []);
}

#[test]
fn a_panic_fails_one_message_and_leaves_no_trace() {
    let (mut world, ann) = start(game());
    assert_eq!(world.ask(&ann, Do::Panic), Err(Failure::new(Code::Panicked, "as ordered")));
    assert_eq!(lines(&world), ["start"]);
    assert_eq!(world.received::<Note>(&ann), []);
}

#[test]
fn a_turn_that_makes_a_huge_message_is_undone_as_on_a_node() {
    let (mut world, ann) = start(game());
    assert_eq!(world.ask(&ann, Do::Ramble).unwrap_err().code, Code::TooLarge);
    assert_eq!(lines(&world), ["start"]);
    assert_eq!(world.received::<Note>(&ann), []);
}

#[test]
fn the_seed_of_a_world_fixes_its_randomness() {
    let [first, again, other] = [1, 1, 2].map(|seed| {
        let mut world = World::with_seed(game(), seed);
        world.ask_as_actor(&Diary::at("a"), Do::Roll).unwrap();
        lines(&world)
    });
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[test]
fn a_timer_repeats_until_it_is_cancelled() {
    let (mut world, ann) = start(game());
    world.ask(&ann, Do::Repeat).unwrap();
    world.advance(2 * SECOND);
    world.ask(&ann, Do::Cancel).unwrap();
    world.advance(2 * SECOND);
    assert_eq!(lines(&world), ["start", "tick", "tick"]);
}

#[test]
fn a_timer_for_an_unlisted_message_fails_the_turn_that_sets_it() {
    let (mut world, ann) = start(game());
    assert!(world.ask(&ann, Do::Unlisted).unwrap_err().reason.contains("inbox.internal"));
}

#[test]
fn an_actor_hears_of_answers_and_of_failures() {
    let (mut world, ann) = start(game());
    world.ask(&ann, Do::Consult(Diary::at("b"), note("hello"))).unwrap();
    world.ask(&ann, Do::Consult(Diary::at("b"), note("poison"))).unwrap();
    world.ask(&ann, Do::Relay(Diary::at("b"), note("poison"))).unwrap();
    let expected = ["start", "answer Ok(2)", "answer Err(Panicked)", "note to diary/b Panicked"];
    assert_eq!(lines(&world), expected);
}

#[test]
fn on_leave_is_for_sessions_that_the_actor_did_not_close() {
    let (mut world, ann) = start(game());
    let bob = world.join(&Diary::at("a"), "bob").unwrap();
    world.ask(&bob, Do::Kick).unwrap();
    assert_eq!(world.closed(&bob), Some(Failure::new(Code::Ended, "out")));
    world.leave(bob);
    world.leave(ann);
    assert_eq!(lines(&world), ["start", "ann Left"]);
}

#[test]
fn a_closed_session_gets_its_answer_and_nothing_that_the_turn_sends_after_the_close() {
    let (mut world, ann) = start(game());
    let bob = world.join(&Diary::at("a"), "bob").unwrap();
    assert_eq!(world.ask(&bob, Do::Expel), Ok(()));
    assert_eq!(world.received::<Note>(&bob), [note("before")]);
    assert_eq!(world.closed(&bob), Some(Failure::new(Code::Ended, "out")));
    assert_eq!(world.received::<Note>(&ann), [note("before"), note("after")]);
}

#[test]
fn a_sender_learns_at_once_that_its_receiver_is_backlogged() {
    let (mut world, ann) = start(game());
    let relay = || Do::Relay(Diary::at("b"), note("hello"));
    world.set_backlogged(&Diary::at("b"), true);
    assert!(world.ask(&ann, relay()).unwrap_err().reason.contains("takes no more mail"));
    assert!(world.state(&Diary::at("b")).is_none());
    world.set_backlogged(&Diary::at("b"), false);
    world.ask(&ann, relay()).unwrap();
    assert_eq!(world.state(&Diary::at("b")).unwrap().lines, ["start", "hello"]);
}

#[test]
fn neither_an_answer_nor_a_letter_that_comes_back_reaches_the_next_life_of_an_actor() {
    let (mut world, ann) = start(game());
    world.allow_warnings();
    world.ask(&ann, Do::Vanish(Diary::at("b"))).unwrap();
    world.move_to(game()).unwrap();
    world.advance(SECOND);
    assert_eq!(lines(&world), ["start", "reborn"]);
    assert_eq!(world.parked(&Diary::at("a")).len(), 1);
}

#[test]
fn the_effect_of_an_actor_that_ended_runs_and_its_result_is_dropped() {
    let runs = Arc::new(Mutex::new(0));
    let counted = runs.clone();
    let (mut world, ann) = start(game().effect(move |Fetch, _| {
        *counted.lock().unwrap() += 1;
        async { note("late") }
    }));
    world.ask(&ann, Do::Fetch).unwrap();
    world.ask(&ann, Do::End).unwrap();
    world.ask_as_actor(&Diary::at("a"), note("again")).unwrap();
    world.run_effects();
    assert_eq!(*runs.lock().unwrap(), 2);
    assert_eq!(lines(&world), ["start", "again"]);
}

// A test may be async, as this one is.
#[tokio::test]
async fn an_effect_may_run_twice_under_its_id_but_its_result_comes_once() {
    let ids = Arc::new(Mutex::new(Vec::new()));
    let seen = ids.clone();
    let (mut world, ann) = start(game().effect(move |Fetch, job: Job| {
        seen.lock().unwrap().push(job.id);
        async move { note(job.actor.as_str()) }
    }));
    world.ask(&ann, Do::Fetch).unwrap();
    world.ask(&ann, Do::Fetch).unwrap();
    world.run_effects();

    assert_eq!(lines(&world), ["start", "diary/a", "diary/a"]);
    let ids = ids.lock().unwrap();
    assert!(matches!(ids[..], [a, b, c, d] if a == b && b != c && c == d));
}
