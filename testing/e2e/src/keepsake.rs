//! Today's release of the game whose stored data is in `old-data/`.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::{Duration, SystemTime};

use decant::{Actor, Context, Game, Handle, Inbox, Job, Ref, TimerId, data, message};

pub const SAVED: usize = 0;
/// The old release replayed this kind.
pub const LARGE: usize = 1;
pub const REAL_TIME: usize = 2;

pub fn game() -> Game {
    let game = Game::new(2).actor::<Keepsake<SAVED>>().actor::<Keepsake<LARGE>>();
    game.actor::<Keepsake<REAL_TIME>>().effect(work)
}

#[data]
#[derive(Debug, Default)]
pub struct Keepsake<const SORT: usize> {
    rows: BTreeMap<u32, Row>,
    rung: Vec<String>,
    last_timer: Option<TimerId>,
    /// The number of the last letter of a game of catch, and how many came out of turn.
    caught: u64,
    fumbled: u64,
}

/// Has each sort of value that a state commonly has.
#[data]
#[derive(Debug, PartialEq)]
pub struct Row {
    numbers: (i8, u64, u128, f32, f64),
    text: String,
    bytes: Vec<u8>,
    maybe: Option<char>,
    friend: Ref<Keepsake<SAVED>>,
    items: VecDeque<Item>,
    tags: BTreeSet<(u8, bool)>,
    counts: HashMap<String, [u16; 2]>,
    times: (Duration, SystemTime),
}

#[data(rename_all = "snake_case")]
#[derive(Debug, PartialEq)]
enum Item {
    OldKey,
    Coins(u32),
    Pair(u8, u8),
    Sword { edge: i32 },
}

impl Row {
    pub fn new(number: u32) -> Self {
        let (byte, span) = (number as u8, Duration::new(number.into(), number));
        let sword = Item::Sword { edge: -(number as i32) };
        Self {
            numbers: (byte as i8, u64::MAX - u64::from(number), u128::MAX, 0.1, -1e300),
            text: format!("rów {number}"),
            bytes: vec![byte; 20],
            maybe: (byte < 3).then_some('ß'),
            friend: Keepsake::at(number),
            items: [Item::OldKey, Item::Coins(number), Item::Pair(byte, 1), sword].into(),
            tags: [(byte, true), (0, false)].into(),
            counts: [("a".into(), [1, 2]), ("b".into(), [byte.into(), 300])].into(),
            times: (span, SystemTime::UNIX_EPOCH + span),
        }
    }
}

#[data]
pub enum Order {
    AddRows(u32),
    /// Notes these words, and broadcasts them.
    Ring(String),
    RingAfter(Duration, String),
    RingByEffect(String),
    /// Throws the ball with this number to the actor of this key, which throws the next one back.
    Throw(String, u64),
}
message!(Order, "order" => u64);

#[data]
pub struct Look {}
message!(Look, "look" => Seen);

#[data]
#[derive(Debug)]
pub struct Seen {
    pub rows: Vec<Row>,
    pub rung: Vec<String>,
    pub last_timer: Option<TimerId>,
    pub caught: u64,
    pub fumbled: u64,
}

#[data]
struct Work(String);
message!(Work, "work" => Order);

async fn work(Work(words): Work, _: Job) -> Order {
    Order::Ring(words)
}

impl<const SORT: usize> Actor for Keepsake<SORT> {
    const KIND: &str = ["saved", "large", "real-time"][SORT];
    const REAL_TIME: bool = SORT == REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>().public::<Look>();
    }
}

impl<const SORT: usize> Handle<Order> for Keepsake<SORT> {
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> u64 {
        let rows = self.rows.len() as u32;
        match order {
            Order::AddRows(more) => {
                self.rows.extend((rows..rows + more).map(|it| (it, Row::new(it))));
            }
            Order::Ring(words) => {
                cx.broadcast(&Order::Ring(words.clone()));
                self.rung.push(words);
            }
            Order::RingAfter(wait, words) => {
                self.last_timer = Some(cx.after(wait, Order::Ring(words)));
            }
            Order::RingByEffect(words) => _ = cx.effect(Work(words)),
            Order::Throw(to, ball) => {
                self.fumbled += u64::from(self.caught != ball.saturating_sub(2));
                self.caught = ball;
                let next = Order::Throw(cx.key().into(), ball + 1);
                cx.tell(&Self::at(to), next);
            }
        }
        self.rows.len() as u64
    }
}

impl<const SORT: usize> Handle<Look> for Keepsake<SORT> {
    fn handle(&mut self, _: Look, _: &mut Context<Self>) -> Seen {
        let Self { rows, rung, last_timer, caught, fumbled } = self.clone();
        Seen { rows: rows.values().cloned().collect(), rung, last_timer, caught, fumbled }
    }
}
