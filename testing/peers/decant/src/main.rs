//! A node with one kind of actor, which counts its messages and keeps the last one's text.

use decant::{Actor, Context, Game, Handle, Inbox, data, message};

#[data]
#[derive(Default)]
struct Counter {
    count: u64,
    text: String,
}

#[data]
struct Add {
    seq: u64,
    text: String,
}
message!(Add, "add" => u64);

impl Actor for Counter {
    const KIND: &str = "counter";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>();
    }
}

impl Handle<Add> for Counter {
    fn handle(&mut self, add: Add, _: &mut Context<Self>) -> u64 {
        self.count += 1;
        self.text = add.text;
        self.count
    }
}

fn main() -> std::process::ExitCode {
    Game::new(1).actor::<Counter>().main()
}
