//! A whole game: one kind of actor, with one message.

use decant::{Actor, Context, Game, Handle, Inbox, data, message};

#[data]
#[derive(Default)]
struct Counter {
    total: u64,
}

#[data]
struct Add {
    amount: u64,
}
message!(Add, "add" => u64);

impl Actor for Counter {
    const KIND: &str = "counter";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Add>();
    }
}

impl Handle<Add> for Counter {
    fn handle(&mut self, add: Add, cx: &mut Context<Self>) -> u64 {
        self.total = self.total.saturating_add(add.amount);
        cx.broadcast(&add);
        self.total
    }
}

fn main() -> std::process::ExitCode {
    Game::new(1).actor::<Counter>().main()
}
