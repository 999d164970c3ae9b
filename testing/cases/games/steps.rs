//! Actors that carry out the steps in their messages. A `match` is real-time.
use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

use decant::{Actor, Context, Game, Handle, Inbox, Job, data, message};

#[data]
enum Step {
    Tell(String, Vec<Step>),
    /// An effect with this name, of so many milliseconds.
    Effect(String, u64),
    Times(u64, Vec<Step>),
    Micros(u64),
    Dice,
    Push,
    /// A broadcast of so many bytes.
    Shout(u32),
}

#[data]
struct Do {
    steps: Vec<Step>,
}
message!(Do, "do" => Done);

#[data]
struct Done {
    notes: BTreeMap<String, u64>,
}
message!(Done, "done");

#[data]
struct Noise {
    text: String,
}
message!(Noise, "noise");

#[data]
struct Work {
    name: String,
    ms: u64,
}
message!(Work, "work" => Worked);

#[data]
struct Worked {
    name: String,
}
message!(Worked, "worked");

#[data]
#[derive(Default)]
struct Cell<const IS_MATCH: bool> {
    notes: BTreeMap<String, u64>,
}

impl<const IS_MATCH: bool> Actor for Cell<IS_MATCH> {
    const KIND: &str = if IS_MATCH { "match" } else { "cell" };
    const REAL_TIME: bool = IS_MATCH;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Do>().internal::<Worked>();
    }
}

impl<const IS_MATCH: bool> Cell<IS_MATCH> {
    fn run(&mut self, steps: Vec<Step>, cx: &mut Context<Self>) {
        for step in steps {
            match step {
                Step::Tell(to, steps) => cx.tell(&Self::at(to), Do { steps }),
                Step::Effect(name, ms) => _ = cx.effect(Work { name, ms }),
                Step::Times(count, steps) => (0..count).for_each(|_| self.run(steps.clone(), cx)),
                Step::Micros(micros) => std::thread::sleep(Duration::from_micros(micros)),
                Step::Dice => _ = self.notes.insert("dice".into(), cx.random().u64(..1_000_000)),
                Step::Shout(bytes) => cx.broadcast(&Noise { text: "x".repeat(bytes as usize) }),
                Step::Push => cx.broadcast(&Done { notes: self.notes.clone() }),
            }
        }
    }
}

impl<const IS_MATCH: bool> Handle<Do> for Cell<IS_MATCH> {
    fn handle(&mut self, Do { steps }: Do, cx: &mut Context<Self>) -> Done {
        self.run(steps, cx);
        Done { notes: self.notes.clone() }
    }
}

impl<const IS_MATCH: bool> Handle<Worked> for Cell<IS_MATCH> {
    fn handle(&mut self, Worked { name }: Worked, _: &mut Context<Self>) {
        *self.notes.entry(format!("result {name}")).or_default() += 1;
    }
}

/// Each run of an effect leaves a line in the file `effects`.
async fn work(Work { name, ms }: Work, job: Job) -> Worked {
    let mut file = std::fs::File::options().append(true).create(true).open("effects").unwrap();
    file.write_all(format!("{name} {}\n", job.id).as_bytes()).unwrap();
    drop(file);
    tokio::time::sleep(Duration::from_millis(ms)).await;
    Worked { name }
}

fn main() -> std::process::ExitCode {
    Game::new(1).actor::<Cell<false>>().actor::<Cell<true>>().effect(work).main()
}
