//! A game that is being written. `EDIT` chooses a hero's types, as a developer's edit would.
use std::time::{Duration, Instant};

use decant::{Actor, Context, Game, Handle, Inbox, data, message};

#[data]
struct Add {
    n: u64,
}
message!(Add, "add" => u64);

macro_rules! hero {
    ($edit:ident, { $($hero:tt)* }, { $($pet:tt)* }) => {
        mod $edit {
            use super::*;
            #[data]
            #[derive(Default)]
            pub(crate) struct Hero { $($hero)* }
            #[data]
            #[derive(Default)]
            struct Pet { $($pet)* }
            impl Actor for Hero {
                const KIND: &str = "hero";
                fn register(inbox: &mut Inbox<Self>) { inbox.public::<Add>(); }
            }
            impl Handle<Add> for Hero {
                fn handle(&mut self, Add { n }: Add, _: &mut Context<Self>) -> u64 {
                    self.gold += n;
                    self.pet.level += 1;
                    self.gold
                }
            }
        }
    };
}
hero!(first, { gold: u64, mana: u64, pet: Pet }, { level: u64, age: u64 });
hero!(reordered, { pet: Pet, mana: u64, gold: u64 }, { age: u64, level: u64 });
hero!(new_field, { gold: u64, mana: u64, pet: Pet, luck: u64 }, { level: u64, age: u64 });

#[data]
#[derive(Default)]
struct Room {
    total: u64,
}

/// Spins for so long, or panics if that is no time.
#[data]
struct Op {
    spin_ms: u64,
}
message!(Op, "op");

impl Actor for Room {
    const KIND: &str = "room";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>().public::<Op>();
    }
}

impl Handle<Add> for Room {
    fn handle(&mut self, Add { n }: Add, _: &mut Context<Self>) -> u64 {
        self.total += n;
        self.total
    }
}

impl Handle<Op> for Room {
    fn handle(&mut self, Op { spin_ms }: Op, _: &mut Context<Self>) {
        assert!(spin_ms > 0, "as asked");
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(spin_ms) {}
    }
}

fn main() -> std::process::ExitCode {
    let game = Game::new(1).actor::<Room>();
    match std::env::var("EDIT").as_deref() {
        Ok("reordered") => game.actor::<reordered::Hero>(),
        Ok("new_field") => game.actor::<new_field::Hero>(),
        _ => game.actor::<first::Hero>(),
    }
    .main()
}
