//! Heroes with timers, purchases and gifts. Release 2 adds the gift, and changes no state.

use std::{collections::BTreeMap, path::PathBuf, thread::sleep, time::Duration};

use decant::{
    Actor, Address, Context, Failure, Game, Handle, HandleUndelivered, Inbox, Job, Sender, data,
    message,
};
use decant_harness::ledger::Ledger;

/// The game that a node's first argument names, if it is one of these.
pub fn game(name: &str) -> Option<Game> {
    let game = match name {
        "gifts-1" => Game::new(1).actor::<Hero<1>>(),
        "gifts-2" => Game::new(2).actor::<Hero<2>>(),
        _ => return None,
    };
    Some(game.actor::<Ledger>().effect(charge))
}

#[data]
#[derive(Default)]
pub struct Hero<const RELEASE: u32 = 2> {
    diary: Diary,
}

#[data]
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Diary {
    pub coins: i64,
    pub given: u64,
    pub refunded: u64,
    pub rings: u64,
    pub granted: u64,
    /// The number of the last letter to and from each hero.
    pub sent: BTreeMap<String, u64>,
    pub heard: BTreeMap<String, u64>,
    pub out_of_order: u64,
}

#[data]
pub enum Wish {
    Show,
    /// Sends a coin if the release has gifts, and then a greeting, which every release knows.
    Give {
        to: String,
        is_cursed: bool,
    },
    Ring {
        in_ms: u64,
        repeats: bool,
        ring: Ring,
    },
    /// Sets a timer that only release 2 knows.
    Bonus {
        in_ms: u64,
    },
    Buy {
        times: u64,
        charge: Charge,
    },
    Think {
        ms: u64,
    },
    End,
}
message!(Wish, "wish" => Diary);

#[data]
pub struct Gift {
    pub number: u64,
    /// Its handler panics.
    pub is_cursed: bool,
}
message!(Gift, "gift");

#[data]
pub struct Greeting(u64);
message!(Greeting, "greeting");

#[data]
#[derive(Default)]
pub struct Ring {
    pub panics_while: PathBuf,
}
message!(Ring, "ring");

#[data]
pub struct Bonus {}
message!(Bonus, "bonus");

#[data]
#[derive(Default)]
pub struct Charge {
    pub receipt_bytes: usize,
    /// The work ends only once this file is gone.
    pub waits_while: PathBuf,
    /// So does the turn of its result.
    pub hangs_while: PathBuf,
}
message!(Charge, "charge" => Charged);

#[data]
pub struct Charged {
    receipt: String,
    hangs_while: PathBuf,
}
message!(Charged, "charged");

async fn charge(charge: Charge, _: Job) -> Charged {
    let receipt = "r".repeat(charge.receipt_bytes);
    while charge.waits_while.exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    Charged { receipt, hangs_while: charge.hangs_while }
}

impl<const RELEASE: u32> Actor for Hero<RELEASE> {
    const KIND: &str = "hero";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Wish>().internal::<Greeting>().internal::<Ring>().internal::<Charged>();
        if RELEASE > 1 {
            inbox.internal::<Gift>().undelivered::<Gift>().internal::<Bonus>();
        }
    }
}

impl Diary {
    fn next_number(&mut self, to: &str) -> u64 {
        *self.sent.entry(to.into()).and_modify(|number| *number += 1).or_insert(1)
    }

    fn hear(&mut self, number: u64, sender: Sender) {
        let Sender::Actor(from) = sender else { unreachable!("only heroes send letters") };
        let last = self.heard.insert(from.key().into(), number);
        self.out_of_order += u64::from(last >= Some(number));
    }
}

impl<const RELEASE: u32> Handle<Wish> for Hero<RELEASE> {
    fn handle(&mut self, wish: Wish, cx: &mut Context<Self>) -> Diary {
        let diary = &mut self.diary;
        match wish {
            Wish::Show => {}
            Wish::Give { to, is_cursed } => {
                if RELEASE > 1 {
                    (diary.coins, diary.given) = (diary.coins - 1, diary.given + 1);
                    let gift = Gift { number: diary.next_number(&to), is_cursed };
                    cx.tell(&Self::at(&to), gift);
                }
                let greeting = Greeting(diary.next_number(&to));
                cx.tell(&Self::at(&to), greeting);
            }
            Wish::Ring { in_ms, repeats: true, ring } => {
                _ = cx.every(Duration::from_millis(in_ms), ring)
            }
            Wish::Ring { in_ms, ring, .. } => _ = cx.after(Duration::from_millis(in_ms), ring),
            Wish::Bonus { in_ms } => _ = cx.after(Duration::from_millis(in_ms), Bonus {}),
            Wish::Buy { times, charge } => (0..times).for_each(|_| _ = cx.effect(charge.clone())),
            Wish::Think { ms } => sleep(Duration::from_millis(ms)),
            Wish::End => cx.end(),
        }
        diary.clone()
    }
}

impl<const RELEASE: u32> Handle<Gift> for Hero<RELEASE> {
    fn handle(&mut self, gift: Gift, cx: &mut Context<Self>) {
        self.diary.coins += 1;
        assert!(!gift.is_cursed, "the gift is cursed");
        self.diary.hear(gift.number, cx.sender());
    }
}

impl<const RELEASE: u32> HandleUndelivered<Gift> for Hero<RELEASE> {
    fn on_undelivered(&mut self, _: Gift, _: &Address, _: &Failure, _: &mut Context<Self>) {
        self.diary.coins += 1;
        self.diary.refunded += 1;
    }
}

impl<const RELEASE: u32> Handle<Greeting> for Hero<RELEASE> {
    fn handle(&mut self, Greeting(number): Greeting, cx: &mut Context<Self>) {
        self.diary.hear(number, cx.sender());
    }
}

impl<const RELEASE: u32> Handle<Ring> for Hero<RELEASE> {
    fn handle(&mut self, ring: Ring, _: &mut Context<Self>) {
        assert!(!ring.panics_while.exists(), "the bell is cracked");
        self.diary.rings += 1;
    }
}

impl<const RELEASE: u32> Handle<Bonus> for Hero<RELEASE> {
    fn handle(&mut self, _: Bonus, _: &mut Context<Self>) {
        self.diary.rings += 1;
    }
}

impl<const RELEASE: u32> Handle<Charged> for Hero<RELEASE> {
    fn handle(&mut self, charged: Charged, _: &mut Context<Self>) {
        while charged.hangs_while.exists() {
            sleep(Duration::from_millis(10));
        }
        self.diary.granted += 1;
    }
}
