//! A real-time match, which gives loot to a durable wallet.

use std::{collections::BTreeMap, time::Duration};

use decant::{Actor, Context, Handle, Inbox, Ref, data, message};
use decant_harness::ledger::{Account, Enter, Ledger};

#[data]
#[derive(Debug, Default)]
pub struct Raid {
    /// The shots of each subject.
    pub shots: BTreeMap<String, Account>,
    /// How much loot it has given at each generation, which is the writer in the wallet. A turn that
    /// runs again so gives other loot, and the wallet can't take that for a letter that it has had.
    pub loot: BTreeMap<String, u64>,
    pub beats: u64,
}

/// Starts the beats, which keep the raid busy.
#[data]
#[derive(Debug)]
pub struct Begin;
message!(Begin, "begin");

/// It is answered with the sender's shots after it.
#[data]
#[derive(Debug)]
pub struct Shoot {
    /// One more than that of the sender's shot before.
    pub number: u64,
    pub loot_to: Option<Ref<Ledger>>,
}
message!(Shoot, "shoot" => Account);

#[data]
#[derive(Debug)]
pub struct Score;
message!(Score, "score" => Raid);

#[data]
#[derive(Debug)]
pub struct Tick;
message!(Tick, "tick");

/// The broadcast of each tick.
#[data]
#[derive(Debug, Copy)]
pub struct Beat {
    pub number: u64,
    pub generation: u64,
}
message!(Beat, "beat");

impl Actor for Raid {
    const KIND: &str = "raid";
    const REAL_TIME: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Begin>().public::<Shoot>().public::<Score>().internal::<Tick>();
    }
}

impl Handle<Begin> for Raid {
    fn handle(&mut self, _: Begin, cx: &mut Context<Self>) {
        cx.every(Duration::from_millis(50), Tick);
    }
}

impl Handle<Tick> for Raid {
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) {
        self.beats += 1;
        cx.broadcast(&Beat { number: self.beats, generation: cx.generation() });
    }
}

impl Handle<Shoot> for Raid {
    fn handle(&mut self, Shoot { number, loot_to }: Shoot, cx: &mut Context<Self>) -> Account {
        if let Some(wallet) = loot_to {
            let writer = cx.generation().to_string();
            let given = self.loot.entry(writer.clone()).or_default();
            *given += 1;
            let loot = Enter { writer, number: *given, copy_to: None };
            cx.tell(&wallet, loot);
        }
        let subject = cx.client().expect("only clients shoot").subject.clone();
        let shots = self.shots.entry(subject).or_default();
        shots.entries += 1;
        shots.out_of_turn += u64::from(number != shots.entries);
        *shots
    }
}

impl Handle<Score> for Raid {
    fn handle(&mut self, _: Score, _: &mut Context<Self>) -> Raid {
        self.clone()
    }
}
