//! Clients that are in doubt, on the test kit.

use std::time::Duration;

use decant::{Actor, Client, Context, Game, Handle, Inbox, SessionId, data, message};
use decant_testing::{Session, World};

/// Each court tells the one with the key `clerk` what it hears of its clients.
#[data]
#[derive(Default)]
struct Court {
    lines: Vec<String>,
}

#[data]
struct Note(String);
message!(Note, "note");

fn report(cx: &mut Context<Court>, line: &str) {
    cx.tell(&Court::at("clerk"), Note(line.into()));
}

impl Actor for Court {
    const KIND: &str = "court";
    const PRESENCE: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Note>();
    }

    fn on_away(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        report(cx, "away");
    }

    fn on_back(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        report(cx, "back");
    }

    fn on_doubt(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        report(cx, "doubt");
    }

    fn on_heard(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        report(cx, "heard");
    }
}

impl Handle<Note> for Court {
    fn handle(&mut self, Note(line): Note, _: &mut Context<Self>) {
        self.lines.push(line);
    }
}

fn start() -> (World, Session<Court>) {
    let mut world = World::new(Game::new(1).actor::<Court>());
    world.allow_warnings();
    let ann = world.join(&Court::at(1), "ann").unwrap();
    (world, ann)
}

fn lines(world: &mut World) -> String {
    world.state(&Court::at("clerk")).unwrap_or_default().lines.join(" ")
}

/// So a game that ignores doubts gets `on_away` and `on_back` in turn.
#[test]
fn a_doubt_never_expires_and_ends_in_on_heard_or_on_away() {
    let (mut world, ann) = start();
    world.doubt(&ann);
    world.advance(Duration::from_secs(300));
    world.come_back(&ann);
    world.doubt(&ann);
    world.ask(&ann, Note("hello".into())).unwrap();
    world.doubt(&ann);
    world.drop_out(&ann);
    world.come_back(&ann);
    assert_eq!(lines(&mut world), "doubt heard doubt heard doubt away back");
}

#[test]
fn a_game_that_has_missed_news_is_told_the_least_that_puts_it_right() {
    type Step = fn(&mut World, &Session<Court>);
    let [doubt, drop_out, come_back]: [Step; 3] = [World::doubt, World::drop_out, World::come_back];
    let stories: [(&[Step], &[Step], &str); 6] = [
        (&[], &[doubt], "doubt"),
        (&[], &[doubt, come_back], ""),
        (&[], &[doubt, drop_out], "away"),
        (&[doubt], &[drop_out, come_back], "doubt heard"),
        (&[doubt], &[come_back, doubt], "doubt"),
        (&[drop_out], &[come_back, doubt], "away back doubt"),
    ];
    for (heard, missed, due) in stories {
        let ((mut world, ann), clerk) = (start(), &Court::at("clerk"));
        heard.iter().for_each(|step| step(&mut world, &ann));
        world.set_backlogged(clerk, true);
        missed.iter().for_each(|step| step(&mut world, &ann));
        world.set_backlogged(clerk, false);
        world.advance(Duration::from_secs(15));
        assert_eq!(lines(&mut world), due);
    }
}
