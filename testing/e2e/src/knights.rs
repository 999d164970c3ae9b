//! Knights, whose second release adds a field to their state and another to their swords.

use decant::{Actor, Context, Game, Handle, Inbox, List, data, message};
use decant_harness::ledger::Ledger;

/// The release of this name.
pub fn game(name: &str) -> Option<Game> {
    let game = match name {
        "knights-1" => Game::new(1).actor::<Knight>(),
        "knights-2" => Game::new(2).actor::<LaterKnight>(),
        "knights-2-unversioned" => Game::new(1).actor::<LaterKnight>(),
        _ => return None,
    };
    Some(game.actor::<Ledger>())
}

#[data]
#[derive(Default)]
pub struct Knight {
    sword: Sword,
}

#[data]
#[derive(Default)]
struct Sword {
    strikes: u32,
}

#[data]
#[derive(Default)]
struct LaterKnight {
    sword: LaterSword,
    #[data(added)]
    pets: List<u32>,
}

#[data]
#[derive(Default)]
struct LaterSword {
    strikes: u32,
    #[data(added)]
    charms: u32,
}

/// Is answered with the strikes so far.
#[data]
pub struct Strike;
message!(Strike, "strike" => u32);

/// Is answered with all pets so far.
#[data]
pub struct Tame(pub u32);
message!(Tame, "tame" => Vec<u32>);

/// Is answered with the charms so far.
#[data]
pub struct Enchant;
message!(Enchant, "enchant" => u32);

impl Actor for Knight {
    const KIND: &str = "knight";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Strike>();
    }
}

impl Handle<Strike> for Knight {
    fn handle(&mut self, _: Strike, _: &mut Context<Self>) -> u32 {
        self.sword.strikes += 1;
        self.sword.strikes
    }
}

impl Actor for LaterKnight {
    const KIND: &str = "knight";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Strike>().public::<Tame>().public::<Enchant>();
    }
}

impl Handle<Strike> for LaterKnight {
    fn handle(&mut self, _: Strike, _: &mut Context<Self>) -> u32 {
        self.sword.strikes += 1;
        self.sword.strikes
    }
}

impl Handle<Tame> for LaterKnight {
    fn handle(&mut self, Tame(pet): Tame, _: &mut Context<Self>) -> Vec<u32> {
        self.pets.push(pet);
        self.pets.to_vec()
    }
}

impl Handle<Enchant> for LaterKnight {
    fn handle(&mut self, _: Enchant, _: &mut Context<Self>) -> u32 {
        self.sword.charms += 1;
        self.sword.charms
    }
}
