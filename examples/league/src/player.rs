//! A player's account.

use std::time::Duration;

use decant::{Actor, Context, Create, Handle, Inbox, Jobs, Message, StartJob, data, message};

use crate::{Board, Score};

pub const DAILY_ENERGY: u32 = 5;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

#[data]
#[derive(Debug, Default, PartialEq)]
pub struct Player {
    pub name: String,
    pub gems: u64,
    /// How many more games it may play today.
    pub energy: u32,
    /// How many resets it has had.
    pub days: u32,
}

#[data]
pub struct Register {
    pub name: String,
}
message!(Register, "register");

#[data]
pub struct Show {}
message!(Show, "show" => Player);

/// A payment has come. The answer is the new balance.
#[data]
pub struct Credit {
    pub gems: u32,
}
message!(Credit, "credit" => u64);

#[data]
pub struct NewDay {}
message!(NewDay, "new_day");

/// The answer is the game's score, or nothing if the day's energy is spent.
#[data]
pub struct Play {}
message!(Play, "play" => Option<u32>);

impl Actor for Player {
    const KIND: &str = "player";
    // So a payment to a mistyped id fails, and creates nobody.
    const CREATE: Create = Create::OnlyBy(&[Register::NAME]);

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Register>().public::<Show>().public::<Play>();
        inbox.backend::<Credit>().backend::<NewDay>();
    }

    fn on_start(&mut self, _: &mut Context<Self>) {
        self.energy = DAILY_ENERGY;
    }
}

impl Player {
    /// Has every player reset at each midnight in UTC. A repeat changes nothing.
    pub(crate) fn schedule_resets(cx: &mut Context<impl Actor>) {
        cx.tell(&Jobs::all(), StartJob::to_each::<Self, _>("daily-reset", &NewDay {}).every(DAY));
    }
}

impl Handle<Register> for Player {
    fn handle(&mut self, Register { name }: Register, _: &mut Context<Self>) {
        self.name = name.chars().take(40).collect();
    }
}

impl Handle<Show> for Player {
    fn handle(&mut self, _: Show, _: &mut Context<Self>) -> Self {
        self.clone()
    }
}

impl Handle<Credit> for Player {
    fn handle(&mut self, Credit { gems }: Credit, _: &mut Context<Self>) -> u64 {
        self.gems = self.gems.checked_add(gems.into()).expect("nobody has that many gems");
        self.gems
    }
}

impl Handle<NewDay> for Player {
    fn handle(&mut self, _: NewDay, _: &mut Context<Self>) {
        (self.energy, self.days) = (DAILY_ENERGY, self.days + 1);
    }
}

impl Handle<Play> for Player {
    fn handle(&mut self, _: Play, cx: &mut Context<Self>) -> Option<u32> {
        self.energy = self.energy.checked_sub(1)?;
        let points = cx.random().u32(..1_000_000);
        cx.tell(&Board::at("all"), Score { player: cx.key().into(), points });
        Some(points)
    }
}
