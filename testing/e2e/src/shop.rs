//! An actor that answers with a `Result`, and that can end in the middle of a client's messages.

use decant::{Actor, Context, Handle, Inbox, message};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Shop;

impl Actor for Shop {
    const KIND: &str = "shop";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Buy>().public::<Shut>();
    }
}

/// Is answered with its price, unless that is over 100.
#[derive(Serialize, Deserialize)]
pub struct Buy(pub u64);
message!(Buy, "buy" => Result<u64, String>);

impl Handle<Buy> for Shop {
    fn handle(&mut self, Buy(price): Buy, _: &mut Context<Self>) -> Result<u64, String> {
        if price > 100 { Err("too dear".into()) } else { Ok(price) }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Shut {}
message!(Shut, "shut");

impl Handle<Shut> for Shop {
    fn handle(&mut self, _: Shut, cx: &mut Context<Self>) {
        cx.end();
    }
}
