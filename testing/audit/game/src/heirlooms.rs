//! Three small actors whose types a release can change, each in a way that could lose a field.

use std::marker::PhantomData;
use std::time::Duration;

use decant::{Actor, Context, Data, Game, Handle, Inbox, Message, data, message};

use crate::has_change;

pub(crate) fn add_to(game: Game) -> Game {
    let game = match has_change("gems") {
        true => game.actor::<Purse<GoldAndGem>>(),
        false => game.actor::<Purse<Gold>>(),
    };
    let game = match has_change("levels") {
        true => game.actor::<Bag<ItemWithLevels>>(),
        false => game.actor::<Bag<PlainItem>>(),
    };
    match has_change("renamed") {
        true => game.actor::<RenamedSafe>(),
        false => game.actor::<Safe>(),
    }
}

/// Adds so much to a bag's sword or to a safe, and asks what that has now.
#[data]
struct Add {
    count: u64,
}
message!(Add, "add" => Option<u64>);

/// Gets gifts. The change `gems` puts a gem into each, beside its gold.
#[data]
#[derive(Default)]
struct Purse<G> {
    gold: u64,
    gems: u64,
    gifts: PhantomData<G>,
}

trait Gift: Message<Reply = ()> + Default + Send + Sync {
    const ONE: Self;

    fn gems(&self) -> u64;
}

#[data]
#[derive(Default)]
struct Gold {
    gold: u64,
}
message!(Gold, "gift");

#[data]
#[derive(Default)]
struct GoldAndGem {
    gold: u64,
    #[data(added)]
    gems: u64,
}
message!(GoldAndGem, "gift");

impl Gift for Gold {
    const ONE: Self = Self { gold: 1 };

    fn gems(&self) -> u64 {
        0
    }
}

impl Gift for GoldAndGem {
    const ONE: Self = Self { gold: 1, gems: 1 };

    fn gems(&self) -> u64 {
        self.gems
    }
}

/// Sends one gift to another purse, and one to this purse by a timer. The reply is the gems in each.
#[data]
struct Give {
    to: String,
    after_ms: u64,
}
message!(Give, "give" => u64);

/// Asks for the gold and the gems.
#[data]
struct Count {}
message!(Count, "count" => (u64, u64));

impl<G: Gift> Actor for Purse<G> {
    const KIND: &str = "purse";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Give>().public::<Count>().internal::<G>();
    }
}

impl<G: Gift> Handle<Give> for Purse<G> {
    fn handle(&mut self, Give { to, after_ms }: Give, cx: &mut Context<Self>) -> u64 {
        cx.tell(&Self::at(to), G::ONE);
        cx.after(Duration::from_millis(after_ms), G::ONE);
        G::ONE.gems()
    }
}

impl<G: Gift> Handle<Count> for Purse<G> {
    fn handle(&mut self, _: Count, _: &mut Context<Self>) -> (u64, u64) {
        (self.gold, self.gems)
    }
}

impl<G: Gift> Handle<G> for Purse<G> {
    fn handle(&mut self, gift: G, _: &mut Context<Self>) {
        self.gold += 1;
        self.gems += gift.gems();
    }
}

/// Has a sword and a shield. The change `levels` gives the sword a level, as the shield has.
/// An older build can't carry that field along, since it is below the state's root.
#[data]
struct Bag<I> {
    items: Vec<I>,
    visits: u64,
}

trait Item: Data {
    const SWORD: Self;
    const SHIELD: Self;

    fn level_of_sword(&mut self) -> Option<&mut u64> {
        None
    }
}

#[data]
enum PlainItem {
    Sword { damage: u64 },
    Shield { level: u64 },
}

#[data]
enum ItemWithLevels {
    Sword {
        damage: u64,
        #[data(added)]
        level: u64,
    },
    Shield {
        level: u64,
    },
}

impl Item for PlainItem {
    const SWORD: Self = Self::Sword { damage: 5 };
    const SHIELD: Self = Self::Shield { level: 1 };
}

impl Item for ItemWithLevels {
    const SWORD: Self = Self::Sword { damage: 5, level: 0 };
    const SHIELD: Self = Self::Shield { level: 1 };

    fn level_of_sword(&mut self) -> Option<&mut u64> {
        let Self::Sword { level, .. } = self else { return None };
        Some(level)
    }
}

impl<I: Item> Default for Bag<I> {
    fn default() -> Self {
        Self { items: vec![I::SWORD, I::SHIELD], visits: 0 }
    }
}

impl<I: Item> Actor for Bag<I> {
    const KIND: &str = "bag";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>();
    }
}

impl<I: Item> Handle<Add> for Bag<I> {
    fn handle(&mut self, Add { count }: Add, _: &mut Context<Self>) -> Option<u64> {
        // Each turn changes the state, so a build that has dropped a field also saves it that way.
        self.visits += 1;
        let level = self.items[0].level_of_sword()?;
        *level += count;
        Some(*level)
    }
}

#[data]
#[derive(Default)]
struct Safe {
    #[data(added)]
    gems: u64,
}

/// The change `renamed` raises `VERSION`, as it must, but gives the field neither its old stored name nor a
/// `migrate`.
#[data]
#[derive(Default)]
struct RenamedSafe {
    #[data(added)]
    diamonds: u64,
}

impl Actor for Safe {
    const KIND: &str = "safe";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>();
    }
}

impl Actor for RenamedSafe {
    const KIND: &str = "safe";
    const VERSION: u32 = 2;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>();
    }
}

impl Handle<Add> for Safe {
    fn handle(&mut self, Add { count }: Add, _: &mut Context<Self>) -> Option<u64> {
        self.gems += count;
        Some(self.gems)
    }
}

impl Handle<Add> for RenamedSafe {
    fn handle(&mut self, Add { count }: Add, _: &mut Context<Self>) -> Option<u64> {
        self.diamonds += count;
        Some(self.diamonds)
    }
}
