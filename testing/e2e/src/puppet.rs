//! An actor that does on request all that a game can do, and all that it can do wrong.

use std::{fs, io::Write, path::PathBuf, time::Duration};

use decant::{
    Actor, Address, Client, Code, Context, Failure, Handle, HandleAnswer, HandleUndelivered, Inbox,
    Job, Ref, SessionId, TimerId, data, message,
};
use decant_harness::ledger::{Enter, Ledger};

/// The state is also the answer to every [`Order`].
#[data]
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Puppet {
    pub count: u64,
    /// The time of each [`Order::Mark`], in milliseconds since 1970.
    pub marks: Vec<u64>,
    pub timer: Option<TimerId>,
    pub chores_started: Vec<String>,
    pub chores_done: Vec<String>,
    /// Why each session ended, with its subject.
    pub departures: Vec<(String, Code)>,
    /// The failures of its own tells and asks.
    pub failures: Vec<Code>,
    pub answers: u64,
    /// How many firings its ticks have skipped.
    pub missed: u64,
}

#[data]
#[derive(Debug)]
pub enum Order {
    Show,
    Count,
    Mark,
    After(u64, Box<Order>),
    Every(u64, Box<Order>),
    Cancel,
    Tell(Ref<Puppet>, Box<Order>),
    Ask(Ref<Puppet>, Box<Order>),
    Start(Chore),
    /// Spoils the state, broadcasts, and panics.
    Panic,
    /// Makes the entry and ends.
    End(Ref<Ledger>, Enter),
    /// Broadcasts a [`Noise`] of this many bytes.
    Shout(usize),
    /// Sends `width` of [`Order::Echo`] at once.
    Flood {
        other: Ref<Puppet>,
        width: u64,
        echoes: u64,
    },
    /// Starts this many puppets, whose keys are numbers.
    Found {
        first: u64,
        count: u64,
    },
    /// Counts, and goes back to `other` this many more times.
    Echo {
        other: Ref<Puppet>,
        echoes: u64,
        ballast: String,
    },
    /// The same as [`Order::Shout`], with a text that is six times as long in JSON.
    Beep(usize),
    /// Marks the time now, and then with a tick of this period that skips.
    Tick(u64),
}
message!(Order, "order" => Puppet);

/// The puppet's broadcast, numbered by its count.
#[data]
#[derive(Debug)]
pub struct Noise {
    pub number: u64,
    pub text: String,
}
message!(Noise, "noise");

/// Outside work. Each attempt adds its id to `journal`, and the first one panics.
#[data]
#[derive(Debug)]
pub struct Chore {
    pub journal: PathBuf,
    /// It finishes only once this file exists.
    pub gate: PathBuf,
}
message!(Chore, "chore" => ChoreDone);

#[data]
#[derive(Debug)]
pub struct ChoreDone {
    pub id: String,
}
message!(ChoreDone, "chore_done");

pub(crate) async fn do_chore(chore: Chore, job: Job) -> ChoreDone {
    let id = job.id.to_string();
    let tried = fs::read_to_string(&chore.journal).unwrap_or_default().contains(&id);
    let journal = fs::File::options().create(true).append(true).open(&chore.journal);
    journal.and_then(|mut file| file.write_all(format!("{id}\n").as_bytes())).expect("a journal");
    assert!(tried, "a first attempt always fails");
    while !chore.gate.exists() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    ChoreDone { id }
}

impl Actor for Puppet {
    const KIND: &str = "puppet";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>().internal::<ChoreDone>().answer::<Order>().undelivered::<Order>();
    }

    fn on_leave(&mut self, _: SessionId, client: &Client, why: &Failure, _: &mut Context<Self>) {
        self.departures.push((client.subject.clone(), why.code));
    }
}

impl HandleUndelivered<Order> for Puppet {
    fn on_undelivered(&mut self, _: Order, _: &Address, why: &Failure, _: &mut Context<Self>) {
        self.failures.push(why.code);
    }
}

impl Handle<Order> for Puppet {
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> Puppet {
        match order {
            Order::Show => {}
            Order::Count => self.count += 1,
            Order::Mark => {
                let since_1970 = cx.now().duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
                self.marks.push(since_1970.as_millis() as u64);
                self.missed += cx.missed();
            }
            Order::After(ms, order) => _ = cx.after(Duration::from_millis(ms), *order),
            Order::Every(ms, order) => {
                self.timer = Some(cx.every(Duration::from_millis(ms), *order));
                return self.handle(Order::Mark, cx);
            }
            Order::Tick(ms) => {
                let period = Duration::from_millis(ms);
                self.timer = Some(cx.tick(period, decant::Missed::Skip, Order::Mark));
                return self.handle(Order::Mark, cx);
            }
            Order::Cancel => self.timer.take().into_iter().for_each(|timer| cx.cancel(timer)),
            Order::Tell(other, order) => cx.tell(&other, *order),
            Order::Ask(other, order) => cx.ask(&other, *order, ()),
            Order::Start(chore) => self.chores_started.push(cx.effect(chore).to_string()),
            Order::Panic => {
                self.handle(Order::Shout(1), cx);
                panic!("as ordered");
            }
            Order::End(ledger, entry) => {
                cx.tell(&ledger, entry);
                cx.end();
            }
            Order::Shout(bytes) => {
                self.count += 1;
                cx.broadcast(&Noise { number: self.count, text: "x".repeat(bytes) });
            }
            Order::Beep(bytes) => {
                cx.broadcast(&Noise { number: self.count, text: "\u{7}".repeat(bytes) });
            }
            Order::Flood { other, width, echoes } => {
                let echo =
                    Order::Echo { other: Self::at(cx.key()), echoes, ballast: "x".repeat(200) };
                (0..width).for_each(|_| cx.tell(&other, echo.clone()));
            }
            Order::Found { first, count } => {
                (first..first + count).for_each(|key| cx.tell(&Self::at(key), Order::Count))
            }
            Order::Echo { other, echoes, ballast } => {
                self.count += 1;
                if let Some(echoes) = echoes.checked_sub(1) {
                    cx.tell(&other, Order::Echo { other: Self::at(cx.key()), echoes, ballast });
                }
            }
        }
        self.clone()
    }
}

impl Handle<ChoreDone> for Puppet {
    fn handle(&mut self, done: ChoreDone, _: &mut Context<Self>) {
        self.chores_done.push(done.id);
    }
}

impl HandleAnswer<Order> for Puppet {
    type Then = ();

    fn handle_answer(&mut self, answer: Result<Puppet, Failure>, (): (), _: &mut Context<Self>) {
        match answer {
            Ok(_) => self.answers += 1,
            Err(why) => self.failures.push(why.code),
        }
    }
}
