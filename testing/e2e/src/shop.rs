//! An actor that answers with a `Result`, and that can end in the middle of a client's messages.

use decant::{Actor, Asker, Context, Handle, HandleLater, Inbox, data, message};

#[data]
#[derive(Default)]
pub struct Shop;

impl Actor for Shop {
    const KIND: &str = "shop";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Buy>().public::<Shut>().public::<Offend>();
    }
}

/// Is answered with its price, unless that is over 100.
#[data]
pub struct Buy(pub u64);
message!(Buy, "buy" => Result<u64, String>);

impl Handle<Buy> for Shop {
    fn handle(&mut self, Buy(price): Buy, _: &mut Context<Self>) -> Result<u64, String> {
        if price > 100 { Err("too dear".into()) } else { Ok(price) }
    }
}

#[data]
pub struct Shut {}
message!(Shut, "shut");

impl Handle<Shut> for Shop {
    fn handle(&mut self, _: Shut, cx: &mut Context<Self>) {
        cx.end();
    }
}

/// Runs, and has its channel closed before it is answered.
#[data]
pub struct Offend {}
message!(Offend, "offend");

impl HandleLater<Offend> for Shop {
    fn handle_later(&mut self, _: Offend, _: Asker<Offend>, cx: &mut Context<Self>) {
        cx.close(cx.session().expect("a client has sent it"), "get out");
    }
}
