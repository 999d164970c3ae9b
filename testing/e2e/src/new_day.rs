//! A daily reset, in which rosters ask all players in turn, beside matches that tick.

use std::{ops::Range, time::Duration};

use decant::{Actor, Context, Failure, Game, Handle, HandleAnswer, Inbox, data, message};

/// How many asks each roster has under way.
const IN_FLIGHT: usize = 4;

pub fn game() -> Game {
    Game::new(1).actor::<Roster>().actor::<Member>().actor::<Match>()
}

#[data]
#[derive(Default)]
pub struct Member {
    quests: Vec<u64>,
}

#[data]
pub struct NewDay;
message!(NewDay, "new_day" => ());

impl Actor for Member {
    const KIND: &str = "member";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<NewDay>();
    }
}

impl Handle<NewDay> for Member {
    fn handle(&mut self, _: NewDay, cx: &mut Context<Self>) {
        self.quests = (0..16).map(|_| cx.random().u64(..)).collect();
    }
}

#[data]
#[derive(Default)]
pub struct Roster {
    next: u32,
    end: u32,
    unanswered: u32,
}

/// Resets the members from the first number up to the second. With none, it only asks how many are left.
#[data]
pub struct Reset(Option<(u32, u32)>);
message!(Reset, "reset" => u32);

impl Reset {
    pub const LEFT: Self = Self(None);

    pub fn of(members: Range<u32>) -> Self {
        Self(Some((members.start, members.end)))
    }
}

impl Roster {
    fn ask_next(&mut self, cx: &mut Context<Self>) {
        if self.next < self.end {
            cx.ask(&Member::at(self.next), NewDay, ());
            self.next += 1;
        }
    }
}

impl Actor for Roster {
    const KIND: &str = "roster";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.backend::<Reset>();
        inbox.answer::<NewDay>();
    }
}

impl Handle<Reset> for Roster {
    fn handle(&mut self, Reset(members): Reset, cx: &mut Context<Self>) -> u32 {
        if let Some((next, end)) = members {
            *self = Self { next, end, unanswered: end - next };
            (0..IN_FLIGHT).for_each(|_| self.ask_next(cx));
        }
        self.unanswered
    }
}

impl HandleAnswer<NewDay> for Roster {
    type Then = ();

    fn handle_answer(&mut self, answer: Result<(), Failure>, (): (), cx: &mut Context<Self>) {
        answer.expect("a member always takes a new day");
        self.unanswered -= 1;
        self.ask_next(cx);
    }
}

#[data]
#[derive(Default)]
pub struct Match {
    units: Vec<u32>,
}

#[data]
pub struct Tick(Vec<u32>);
message!(Tick, "tick");

#[data]
pub struct Steer;
message!(Steer, "steer" => ());

impl Actor for Match {
    const KIND: &str = "match";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Tick>();
        inbox.public::<Steer>();
    }

    fn on_start(&mut self, cx: &mut Context<Self>) {
        self.units = vec![0; 300];
        cx.every(Duration::from_millis(50), Tick(Vec::new()));
    }
}

impl Handle<Tick> for Match {
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) {
        self.units.fill_with(|| cx.random().u32(..));
        cx.broadcast(&Tick(self.units.clone()));
    }
}

impl Handle<Steer> for Match {
    fn handle(&mut self, _: Steer, _: &mut Context<Self>) {
        self.units[0] ^= 1;
    }
}
