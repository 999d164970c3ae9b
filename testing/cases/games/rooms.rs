//! A table that takes payments, a room that ticks, and a land that spectators watch.
use std::time::Duration;

use decant::*;

#[data]
#[derive(Default)]
struct Table {
    paid: u64,
}

#[data]
struct Pay {
    wait_ms: u64,
}
message!(Pay, "pay" => u64);

#[data]
struct Paid(Asker<Pay>, u64);
message!(Paid, "paid");

impl Actor for Table {
    const KIND: &str = "table";
    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Pay>().internal::<Paid>();
    }
}

impl HandleLater<Pay> for Table {
    fn handle_later(&mut self, pay: Pay, asker: Asker<Pay>, cx: &mut Context<Self>) {
        self.paid += 1;
        cx.after(Duration::from_millis(pay.wait_ms), Paid(asker, self.paid));
    }
}

impl Handle<Paid> for Table {
    fn handle(&mut self, Paid(asker, paid): Paid, cx: &mut Context<Self>) {
        cx.answer(asker, paid)
    }
}

#[data]
#[derive(Default)]
struct Room {
    ticks: u64,
}

#[data]
struct Tick;
message!(Tick, "tick");

impl Actor for Room {
    const KIND: &str = "room";
    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Tick>();
    }
    fn on_join(&mut self, _: SessionId, _: &Client, cx: &mut Context<Self>) {
        if self.ticks == 0 {
            self.ticks = 1;
            cx.every(Duration::from_millis(200), Tick);
        }
    }
}

impl Handle<Tick> for Room {
    fn handle(&mut self, tick: Tick, cx: &mut Context<Self>) {
        self.ticks += 1;
        cx.broadcast_newest(0, &tick);
    }
}

/// A terrain of which each tick changes some cells.
#[data]
#[derive(Default)]
struct Land {
    tick: u32,
    terrain: Blob,
    clock: Option<TimerId>,
}

#[data]
struct Make {
    bytes: u32,
}
message!(Make, "make");

#[data]
struct Dig {
    cells: u32,
}
message!(Dig, "dig" => u32);

#[data]
struct Erode {
    cells: u32,
}
message!(Erode, "erode" => u32);

impl Actor for Land {
    const KIND: &str = "land";
    fn register(inbox: &mut Inbox<Self>) {
        inbox.view().public::<Make>().public::<Dig>().public::<Erode>();
    }
}

impl HasView for Land {
    type Group = ();
    type View = Self;
    fn group(&self, _: SessionId, _: &Client) {}
    fn view(&self, _: &()) -> Self {
        self.clone()
    }
}

impl Handle<Make> for Land {
    fn handle(&mut self, it: Make, _: &mut Context<Self>) {
        self.terrain = Blob::from(vec![0; it.bytes as usize]);
    }
}

impl Handle<Dig> for Land {
    fn handle(&mut self, it: Dig, cx: &mut Context<Self>) -> u32 {
        self.tick += u32::from(it.cells > 0);
        for _ in 0..it.cells {
            let at = cx.random().usize(..self.terrain.len());
            self.terrain.write(at, &[cx.random().u8(1..)]);
        }
        self.tick
    }
}

impl Handle<Erode> for Land {
    fn handle(&mut self, Erode { cells }: Erode, cx: &mut Context<Self>) -> u32 {
        self.clock.take().into_iter().for_each(|it| cx.cancel(it));
        self.clock = (cells > 0).then(|| cx.every(Duration::from_millis(50), Dig { cells }));
        self.tick
    }
}

fn main() -> std::process::ExitCode {
    Game::new(1).actor::<Table>().actor::<Room>().actor::<Land>().main()
}
