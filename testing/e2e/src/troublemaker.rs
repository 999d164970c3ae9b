//! A counter that misbehaves on request. Every message is answered with its value.

use std::{
    fs, hint,
    path::PathBuf,
    ptr,
    sync::{
        Barrier,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use decant::internals::data::shape::{Builder, Format};
use decant::{Actor, Address, Client, Code, Context, Failure, Game, Handle, HandleUndelivered};
use decant::{Data, Inbox, Job, SessionId, data, message};
use decant_harness::clock::burn;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::Error};

/// It implements `Data` by hand, as no game may, so that its saves and loads can go wrong too.
#[derive(Default)]
pub struct Counter(u64, Fuse);

impl Clone for Counter {
    fn clone(&self) -> Self {
        Self(self.0, Fuse::default())
    }
}

impl Data for Counter {
    fn format(shape: &mut Builder) -> Format {
        shape.of::<u64>()
    }

    fn same(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

/// A part of the state that isn't saved, and whose peril happens when it is dropped.
#[derive(Default)]
pub(crate) struct Fuse(pub(crate) Option<Peril>);

impl Drop for Fuse {
    fn drop(&mut self) {
        self.0.into_iter().for_each(Peril::happen);
    }
}

/// Lights the fuse, and then has the turn end so.
#[data]
pub struct Light(pub Peril, pub Ending);
message!(Light, "light" => u64);

/// This turn panics, and so does its undo. The instance is then given up, and the next turn loads the state.
pub const UNLOAD: Light = Light(Peril::Panic, Ending::Panic);

#[data]
#[derive(Copy)]
pub enum Ending {
    Well,
    Panic,
    FailedSave,
    LargeOutput,
    EndOfActor,
}

impl Handle<Light> for Counter {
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
const LOAD_FAILS: u64 = 1 << 44;
/// And one at which a handler does.
const RISK_HANGS: u64 = 1 << 45;

const HOUR: Duration = Duration::from_secs(3600);

impl Serialize for Counter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            SAVE_FAILS => Err(S::Error::custom("as requested")),
            SAVE_HANGS => hang(),
            SAVE_ABORTS => std::process::abort(),
            value => value.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Counter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u64::deserialize(deserializer)? {
            LOAD_HANGS => hang(),
            LOAD_FAILS => panic!("as requested"),
            value => Ok(Self(value, Fuse::default())),
        }
    }
}

/// Defines each message with its name, its body and its handler, and registers them all.
macro_rules! messages {
    ($($type:ident $name:literal ($body:ty) |$counter:pat_param, $value:pat_param, $cx:pat_param| $turn:expr;)*) => {
        $(
            #[data]
            pub struct $type(pub $body);
            message!($type, $name => u64);

            impl Handle<$type> for Counter {
                fn handle(&mut self, message: $type, cx: &mut Context<Self>) -> u64 {
                    let turn: fn(&mut u64, $body, &mut Context<Self>) =
                        |$counter, $value, $cx| $turn;
                    turn(&mut self.0, message.0, cx);
                    self.0
                }
            }
        )*

        impl Actor for Counter {
            const KIND: &str = "counter";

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

#[data]
#[derive(Copy)]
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
#[data]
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
    // Takes the value of its node's allocations so far, or of their bytes.
    CountAllocations "count_allocations" (bool) |count, in_bytes, _| {
        let so_far = decant::internals::Allocations::so_far();
        *count = if in_bytes { so_far.bytes } else { so_far.count };
    };
    Panic "panic" (()) |count, (), _| {
        *count += 1000;
        panic!("as requested");
    };
    Spin "spin" (()) |_, (), _| loop {
        hint::spin_loop();
    };
    Hang "hang" (()) |_, (), _| hang();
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
        Detour::Letter(key) => cx.tell(&Self::at(key), Risk(peril)),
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
    FailToLoad "fail_to_load" (()) |count, (), _| *count = LOAD_FAILS;
    HangInLoad "hang_in_load" (()) |count, (), _| *count = LOAD_HANGS;
    // A letter that no link can carry.
    Bloat "bloat" (()) |count, (), cx| {
        *count += 1000;
        cx.tell(&Self::at(cx.key()), padded_add(65 << 20));
    };
    // Takes 32 MB in timers, each just under the size limit of a message.
    Grow "grow" (()) |_, (), cx| for _ in 0..8 {
        cx.after(HOUR, padded_add((4 << 20) - 8));
    };
    // Goes round for ever, as fast as it can.
    Toil "toil" (String) |_, padding, cx| {
        cx.tell(&Self::at(cx.key()), Toil(padding));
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

#[data]
#[derive(PartialEq)]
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
#[data]
struct Fetch(usize);
message!(Fetch, "fetch" => Add);

impl HandleUndelivered<Fetch> for Counter {
    fn on_undelivered(&mut self, work: Fetch, _: &Address, why: &Failure, _: &mut Context<Self>) {
        assert_eq!(why.code, Code::TooLarge);
        self.0 += work.0 as u64;
    }
}

/// Work that counts, unless its peril happens.
#[data]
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
#[data]
struct Novelty;
message!(Novelty, "novelty" => Add);

pub(crate) fn add_to(game: Game) -> Game {
    let game = game.actor::<Counter>();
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
