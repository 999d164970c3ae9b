//! A counter that misbehaves on request. Every message is answered with its value.

use std::{
    cell::Cell,
    collections::HashSet,
    fs, hint,
    path::PathBuf,
    ptr,
    sync::{
        Barrier,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::{Duration, UNIX_EPOCH},
};

use decant::{Actor, Address, Client, Code, Context, Failure, Game, Handle, HandleUndelivered};
use decant::{Inbox, Job, SessionId, message};
use decant_harness::clock::burn;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::Error};

/// It is replayed if `R` is true, and else saved after each turn.
#[derive(Default)]
pub struct CounterOf<const R: bool>(u64, Fuse);
pub type Counter = CounterOf<false>;
pub type ReplayedCounter = CounterOf<true>;

/// A part of the state that isn't saved, and whose peril happens when it is dropped.
#[derive(Default)]
struct Fuse(Option<Peril>);

impl Drop for Fuse {
    fn drop(&mut self) {
        self.0.into_iter().for_each(Peril::happen);
    }
}

/// Lights the fuse, and then has the turn end so.
#[derive(Serialize, Deserialize)]
pub struct Light(pub Peril, pub Ending);
message!(Light, "light" => u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Ending {
    Well,
    Panic,
    FailedSave,
    LargeOutput,
    EndOfActor,
}

impl<const R: bool> Handle<Light> for CounterOf<R> {
    fn handle(&mut self, Light(peril, ending): Light, cx: &mut Context<Self>) -> u64 {
        self.1.0 = Some(peril);
        match ending {
            Ending::Well => {}
            Ending::Panic => panic!("as requested"),
            Ending::FailedSave => self.0 = SAVE_FAILS,
            Ending::LargeOutput => cx.broadcast(&padded_add(5 << 20)),
            Ending::EndOfActor => cx.end(),
        }
        self.0
    }
}

/// Values at which the code around the handlers goes wrong.
const SAVE_FAILS: u64 = 1 << 40;
const SAVE_HANGS: u64 = 1 << 41;
const LOAD_HANGS: u64 = 1 << 42;
const SAVE_ABORTS: u64 = 1 << 43;
const SAVE_IS_SLOW: u64 = 1 << 44;
/// And one at which a handler does.
const RISK_HANGS: u64 = 1 << 45;

thread_local! {
    /// A save writes the state, reads it back and writes the copy. Only a later load is to hang.
    static IS_SAVING: Cell<bool> = const { Cell::new(false) };
}

const HOUR: Duration = Duration::from_secs(3600);

impl<const R: bool> Serialize for CounterOf<R> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            SAVE_FAILS => Err(S::Error::custom("as requested")),
            SAVE_HANGS => hang(),
            SAVE_ABORTS => std::process::abort(),
            SAVE_IS_SLOW => {
                burn(Duration::from_millis(20));
                SAVE_IS_SLOW.serialize(serializer)
            }
            LOAD_HANGS => {
                IS_SAVING.set(!IS_SAVING.get());
                LOAD_HANGS.serialize(serializer)
            }
            value => value.serialize(serializer),
        }
    }
}

impl<'de, const R: bool> Deserialize<'de> for CounterOf<R> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u64::deserialize(deserializer)? {
            LOAD_HANGS if !IS_SAVING.get() => hang(),
            value => Ok(Self(value, Fuse::default())),
        }
    }
}

/// Defines each message with its name, its body and its handler, and registers them all.
macro_rules! messages {
    ($($type:ident $name:literal ($body:ty) |$counter:pat_param, $value:pat_param, $cx:pat_param| $turn:expr;)*) => {
        $(
            #[derive(Serialize, Deserialize)]
            pub struct $type(pub $body);
            message!($type, $name => u64);

            impl<const R: bool> Handle<$type> for CounterOf<R> {
                fn handle(&mut self, message: $type, cx: &mut Context<Self>) -> u64 {
                    let turn: fn(&mut u64, $body, &mut Context<Self>) =
                        |$counter, $value, $cx| $turn;
                    turn(&mut self.0, message.0, cx);
                    self.0
                }
            }
        )*

        impl<const R: bool> Actor for CounterOf<R> {
            const KIND: &str = if R { "replayed-counter" } else { "counter" };
            const REPLAY: bool = R;
            const REPLAY_FROM_BYTES: usize = 0;

            fn register(inbox: &mut Inbox<Self>) {
                $(inbox.public::<$type>();)*
                inbox.public::<Light>().undelivered::<Fetch>();
            }

            fn on_leave(&mut self, _: SessionId, client: &Client, _: &Failure, _: &mut Context<Self>) {
                if client.subject == "hangs-on-leave" {
                    hang();
                }
            }
        }
    };
}

/// A body that does nothing but take room.
type Padding = Option<String>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Peril {
    None,
    Hang,
    /// Only the first time in its process, as when another service is down for a while.
    HangOnce,
    /// Blocks its thread for a second, as a slow service does.
    Dawdle,
    Panic,
    Spin,
    Overflow,
    Segfault,
    /// On many threads at once.
    Segfaults,
    Exit,
    /// The same, but only in the process with this id.
    ExitIn(u32),
    /// An abort on a thread that the game has started itself.
    AbortOnOwnThread,
    OverflowOnOwnThread,
    ExitOnOwnThread,
    /// Takes much memory, and then works with it for a minute.
    Feast,
    /// Takes memory until it is killed for that.
    Devour,
    /// As the kernel does to a process that has next to no memory left.
    Kill,
}

impl Peril {
    #[allow(unsafe_code, reason = "it stands for a bug in a C library")]
    fn happen(self) {
        static HAS_HUNG: AtomicBool = AtomicBool::new(false);
        match self {
            Self::None => {}
            Self::Hang => hang(),
            Self::HangOnce if !HAS_HUNG.swap(true, Ordering::Relaxed) => hang(),
            Self::HangOnce => {}
            Self::Dawdle => thread::sleep(Duration::from_secs(1)),
            Self::Panic => panic!("as asked"),
            Self::Spin => loop {
                hint::spin_loop();
            },
            Self::Overflow => _ = descend(0),
            // SAFETY: there is none.
            Self::Segfault => unsafe {
                hint::black_box(ptr::dangling_mut::<u64>()).write_volatile(1)
            },
            Self::Segfaults => {
                let all = Barrier::new(32);
                let crash = || (all.wait(), Self::Segfault.happen());
                thread::scope(|scope| (0..32).for_each(|_| _ = scope.spawn(crash)));
            }
            Self::Exit => std::process::exit(1),
            Self::OverflowOnOwnThread => _ = thread::spawn(|| descend(0)).join(),
            Self::ExitOnOwnThread => _ = thread::spawn(|| Self::Exit.happen()).join(),
            Self::Feast => {
                let _kept = take_much_memory();
                thread::sleep(Duration::from_secs(60));
            }
            Self::Devour => {
                let _kept = take_much_memory();
                Self::Kill.happen();
            }
            Self::Kill => {
                _ = std::process::Command::new("sh").args(["-c", "kill -KILL $PPID"]).status();
            }
            Self::ExitIn(pid) if pid == std::process::id() => Self::Exit.happen(),
            Self::ExitIn(_) => {}
            Self::AbortOnOwnThread => _ = thread::spawn(|| std::process::abort()).join(),
        }
    }
}

/// A way to a peril that is not a client's own message.
#[derive(Clone, Serialize, Deserialize)]
pub enum Detour {
    /// To the counter with this key.
    Letter(String),
    Timer,
    /// A timer that repeats.
    Clock,
    Effect,
    /// A thread that an effect waits for.
    TaskOfEffect,
}

messages! {
    Read "read" (Padding) |_, _, _| {};
    Add "add" (Padding) |count, _, _| *count += 1;
    Panic "panic" (()) |count, (), _| {
        *count += 1000;
        panic!("as requested");
    };
    Spin "spin" (()) |_, (), _| loop {
        hint::spin_loop();
    };
    Hang "hang" (()) |_, (), _| hang();
    // Counts, unless this file exists.
    HangIf "hang_if" (PathBuf) |count, file, _| {
        if file.exists() {
            hang();
        }
        *count += 1;
    };
    // Counts, unless its peril happens.
    Risk "risk" (Peril) |count, peril, _| {
        peril.happen();
        if *count == RISK_HANGS {
            hang();
        }
        *count += 1;
    };
    SetTrap "set_trap" (()) |count, (), _| *count = RISK_HANGS;
    RiskBy "risk_by" ((Detour, Peril)) |_, (detour, peril), cx| match detour {
        Detour::Letter(key) => cx.tell(&Self::at(key), Risk(peril)).expect("the receiver keeps up"),
        Detour::Timer => _ = cx.after(Duration::ZERO, Risk(peril)),
        Detour::Clock => _ = cx.every(Duration::from_millis(100), Risk(peril)),
        Detour::Effect => _ = cx.effect(Venture { peril, spawns: false }),
        Detour::TaskOfEffect => _ = cx.effect(Venture { peril, spawns: true }),
    };
    // Counts, and then hangs if it is the first to make the file that the body names.
    HangOnce "hang_once" (PathBuf) |count, marker, _| {
        *count += 1;
        if fs::File::create_new(marker).is_ok() {
            hang();
        }
    };
    Overflow "overflow" (()) |count, (), _| *count = descend(0);
    Abort "abort" (()) |_, (), _| std::process::abort();
    // Gives the counter a value that no other process would.
    Cheat "cheat" (()) |count, (), _| *count = std::process::id().into();
    // Gives it one that not even this process would again.
    Glance "glance" (()) |count, (), _| *count = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as _;
    // Broadcasts its process's id every millisecond, and leaves the counter as it is.
    Gossip "gossip" (bool) |_, has_begun, cx| match has_begun {
        false => _ = cx.every(Duration::from_millis(1), Gossip(true)),
        true => cx.broadcast(&Add(Some(std::process::id().to_string()))),
    };
    FailToSave "fail_to_save" (()) |count, (), _| *count = SAVE_FAILS;
    SpoilAmongTimers "spoil_among_timers" (()) |_, (), cx| {
        cx.after(Duration::ZERO, Read(None));
        cx.after(Duration::ZERO, FailToSave(()));
        cx.after(Duration::ZERO, Read(None));
    };
    HangInSave "hang_in_save" (()) |count, (), _| *count = SAVE_HANGS;
    AbortInSave "abort_in_save" (()) |count, (), _| *count = SAVE_ABORTS;
    SlowSaves "slow_saves" (()) |count, (), _| *count = SAVE_IS_SLOW;
    HangInLoad "hang_in_load" (()) |count, (), _| *count = LOAD_HANGS;
    // A letter that no link can carry.
    Bloat "bloat" (()) |count, (), cx| {
        *count += 1000;
        cx.tell(&Self::at(cx.key()), padded_add(65 << 20)).expect("the receiver keeps up");
    };
    // Takes 32 MB in timers, each just under the size limit of a message.
    Grow "grow" (()) |_, (), cx| for _ in 0..8 {
        cx.after(HOUR, padded_add((4 << 20) - 8));
    };
    // Goes round for ever, and is slow on any node but the process that the body names.
    Toil "toil" ((u32, String)) |_, (pid, padding), cx| {
        if pid != std::process::id() {
            thread::sleep(Duration::from_millis(10));
        }
        cx.tell(&Self::at(cx.key()), Toil((pid, padding))).expect("the receiver keeps up");
    };
    // Half of them fire at once.
    ManyTimers "many_timers" (()) |_, (), cx| for _ in 0..100_000 {
        cx.after(HOUR, Add(None));
        cx.after(Duration::ZERO, Add(None));
    };
    // Makes the file that the body names, and then takes a while.
    Dawdle "dawdle" (PathBuf) |_, marker, _| {
        let _ = fs::write(marker, "");
        (0..50).for_each(|_| thread::sleep(Duration::from_millis(10)));
    };
    // Takes half a core for ever, in five turns a second.
    Ponder "ponder" (bool) |_, has_begun, cx| match has_begun {
        false => _ = cx.every(Duration::from_millis(200), Ponder(true)),
        true => burn(Duration::from_millis(100)),
    };
    // Takes as long, but no CPU time.
    Doze "doze" (bool) |_, has_begun, cx| match has_begun {
        false => _ = cx.every(Duration::from_millis(200), Doze(true)),
        true => thread::sleep(Duration::from_millis(100)),
    };
    BlockingEffect "blocking_effect" (()) |_, (), cx| _ = cx.effect(Work::Block);
    UnknownEffect "unknown_effect" (()) |_, (), cx| _ = cx.effect(Novelty);
    BloatedEffect "bloated_effect" (()) |_, (), cx| _ = cx.effect(Work::BloatOnce);
    HugeEffect "huge_effect" (()) |_, (), cx| _ = cx.effect(Work::Bloat);
    Order "order" (usize) |_, bytes, cx| _ = cx.effect(Fetch(bytes));
    FlakyEffect "flaky_effect" (()) |_, (), cx| _ = cx.effect(Work::FailOnce);
}

/// It sets `REPLAY` as a game would. The other replayed kinds of the tests stand for large states.
#[derive(Default, Serialize, Deserialize)]
struct SmallCounter(ReplayedCounter);

impl Actor for SmallCounter {
    const KIND: &str = "small-counter";
    const REPLAY: bool = true;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>().public::<FailToSave>();
    }
}

impl Handle<Add> for SmallCounter {
    fn handle(&mut self, _: Add, _: &mut Context<Self>) -> u64 {
        self.0.0 += 1;
        self.0.0
    }
}

impl Handle<FailToSave> for SmallCounter {
    fn handle(&mut self, _: FailToSave, _: &mut Context<Self>) -> u64 {
        self.0.0 = SAVE_FAILS;
        self.0.0
    }
}

/// A replayed state whose snapshots go wrong on request, though its turns pass their checks. For that an
/// element changes how it is read, and not what it writes.
#[derive(Serialize, Deserialize)]
struct Roster(Vec<Member>);

#[derive(Serialize, Deserialize)]
#[serde(try_from = "u32")]
struct Member(u32);

/// How the process reads the roster's middle member: well, or as a counter of this value is saved.
static MIDDLE_MEMBER: AtomicU64 = AtomicU64::new(0);

fn spoil_the_middle_member(how: u64) -> u64 {
    let _ = MIDDLE_MEMBER.compare_exchange(0, how, Ordering::Relaxed, Ordering::Relaxed);
    0
}

impl TryFrom<u32> for Member {
    type Error = &'static str;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        match (number, MIDDLE_MEMBER.load(Ordering::Relaxed)) {
            (2500, SAVE_FAILS) => Err("as requested"),
            (2500, SAVE_HANGS) => {
                // Only the snapshot is to hang, and not the replay that follows.
                MIDDLE_MEMBER.store(1, Ordering::Relaxed);
                hang()
            }
            _ => Ok(Self(number)),
        }
    }
}

impl Default for Roster {
    fn default() -> Self {
        Self((0..5000).map(Member).collect())
    }
}

impl Actor for Roster {
    const KIND: &str = "roster";
    const REPLAY: bool = true;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Read>().public::<FailToSave>().public::<HangInSave>();
    }
}

impl Handle<Read> for Roster {
    fn handle(&mut self, _: Read, _: &mut Context<Self>) -> u64 {
        0
    }
}

impl Handle<FailToSave> for Roster {
    fn handle(&mut self, _: FailToSave, _: &mut Context<Self>) -> u64 {
        spoil_the_middle_member(SAVE_FAILS)
    }
}

impl Handle<HangInSave> for Roster {
    fn handle(&mut self, _: HangInSave, _: &mut Context<Self>) -> u64 {
        spoil_the_middle_member(SAVE_HANGS)
    }
}

/// A deterministic replayed kind, whose state is written in another order by each instance.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
struct Tiles(HashSet<u64>);

impl From<Vec<u64>> for Tiles {
    fn from(all: Vec<u64>) -> Self {
        Self(HashSet::from_iter(all))
    }
}

impl From<Tiles> for Vec<u64> {
    fn from(Tiles(all): Tiles) -> Self {
        Self::from_iter(all)
    }
}

impl Actor for Tiles {
    const KIND: &str = "tiles";
    const REPLAY: bool = true;
    const REPLAY_FROM_BYTES: usize = 0;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>();
    }
}

impl Handle<Add> for Tiles {
    fn handle(&mut self, _: Add, _: &mut Context<Self>) -> u64 {
        self.0.insert(self.0.len() as u64);
        self.0.len() as u64
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Work {
    /// Blocks its thread.
    Block,
    /// Panics if it is the first work that the process does.
    FailOnce,
    /// Gives a result that is too large if it is that.
    BloatOnce,
    /// Always does.
    Bloat,
}
message!(Work, "work" => Add);

/// Work whose result has this many bytes. If it comes back, the counter gains as many.
#[derive(Serialize, Deserialize)]
struct Fetch(usize);
message!(Fetch, "fetch" => Add);

impl<const R: bool> HandleUndelivered<Fetch> for CounterOf<R> {
    fn on_undelivered(&mut self, work: Fetch, _: &Address, why: &Failure, _: &mut Context<Self>) {
        assert_eq!(why.code, Code::TooLarge);
        self.0 += work.0 as u64;
    }
}

/// Work that counts, unless its peril happens.
#[derive(Serialize, Deserialize)]
struct Venture {
    peril: Peril,
    spawns: bool,
}
message!(Venture, "venture" => Add);

async fn venture(Venture { peril, spawns }: Venture, _: Job) -> Add {
    if spawns {
        _ = tokio::task::spawn_blocking(move || peril.happen()).await;
    } else {
        peril.happen();
    }
    Add(None)
}

/// Work that only a later release knows.
#[derive(Serialize, Deserialize)]
struct Novelty;
message!(Novelty, "novelty" => Add);

pub(crate) fn add_to(game: Game) -> Game {
    let game = game.actor::<Counter>().actor::<ReplayedCounter>().actor::<SmallCounter>();
    let game = game.actor::<Roster>().actor::<Tiles>();
    let game = game.effect(|Fetch(bytes), _: Job| async move { padded_add(bytes) });
    game.effect(venture).effect(|work: Work, _: Job| async move {
        static FAILED_BEFORE: AtomicBool = AtomicBool::new(false);
        if work == Work::Block {
            thread::sleep(HOUR);
        }
        if work == Work::Bloat {
            return padded_add(9 << 20);
        }
        if !FAILED_BEFORE.swap(true, Ordering::Relaxed) {
            assert!(work == Work::BloatOnce, "the first attempt fails");
            return padded_add(9 << 20);
        }
        Add(None)
    })
}

fn take_much_memory() -> Vec<Vec<u8>> {
    let bite = |_| {
        thread::sleep(Duration::from_millis(100));
        hint::black_box(vec![1_u8; 16 << 20])
    };
    (0..32).map(bite).collect()
}

fn padded_add(bytes: usize) -> Add {
    Add(Some("x".repeat(bytes)))
}

fn descend(depth: u64) -> u64 {
    if hint::black_box(depth) == u64::MAX { 0 } else { hint::black_box(descend(depth + 1)) + 1 }
}

fn hang() -> ! {
    loop {
        thread::park();
    }
}
