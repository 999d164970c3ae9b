//! An actor whose letters and timers can panic, and that remembers what became of each.

use std::time::Duration;

use decant::{Actor, Address, Context, Failure, Handle, HandleUndelivered, Inbox, data, message};

#[data]
#[derive(Default)]
pub(crate) struct Courier {
    /// The letters and timers that ran here, in that order.
    ran: Vec<String>,
    /// Its own letters that came back.
    back: Vec<String>,
    /// Whether its timers, and its letters that come back, have stopped panicking.
    is_mended: bool,
}

#[data(rename_all = "snake_case")]
#[derive(Copy, PartialEq)]
enum Errand {
    Letter,
    /// A letter that panics at its receiver.
    BadLetter,
    /// One that also panics at its sender when it has come back.
    BadReturn,
    Timer,
    BadTimer,
}

#[data]
struct Order {
    id: String,
    errand: Errand,
    to: String,
    after_ms: u64,
}
message!(Order, "order");

#[data]
struct Parcel {
    id: String,
    errand: Errand,
}
message!(Parcel, "parcel");

#[data]
struct Mend {}
message!(Mend, "mend");

#[data]
struct Tally {}
message!(Tally, "tally" => Courier);

impl Actor for Courier {
    const KIND: &str = "courier";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Order>().public::<Mend>().public::<Tally>();
        inbox.internal::<Parcel>().undelivered::<Parcel>();
    }
}

impl Handle<Order> for Courier {
    fn handle(&mut self, Order { id, errand, to, after_ms }: Order, cx: &mut Context<Self>) {
        let parcel = Parcel { id, errand };
        if matches!(errand, Errand::Timer | Errand::BadTimer) {
            cx.after(Duration::from_millis(after_ms), parcel);
        } else {
            cx.tell(&Self::at(to), parcel);
        }
    }
}

impl Handle<Parcel> for Courier {
    fn handle(&mut self, Parcel { id, errand }: Parcel, _: &mut Context<Self>) {
        self.ran.push(id);
        let can_run = match errand {
            Errand::Letter | Errand::Timer => true,
            Errand::BadTimer => self.is_mended,
            Errand::BadLetter | Errand::BadReturn => false,
        };
        assert!(can_run, "asked to, after changing the state");
    }
}

impl HandleUndelivered<Parcel> for Courier {
    fn on_undelivered(&mut self, parcel: Parcel, _: &Address, _: &Failure, _: &mut Context<Self>) {
        self.back.push(parcel.id);
        let can_run = self.is_mended || parcel.errand != Errand::BadReturn;
        assert!(can_run, "asked to, after changing the state");
    }
}

impl Handle<Mend> for Courier {
    fn handle(&mut self, _: Mend, _: &mut Context<Self>) {
        self.is_mended = true;
    }
}

impl Handle<Tally> for Courier {
    fn handle(&mut self, _: Tally, _: &mut Context<Self>) -> Self {
        self.clone()
    }
}
