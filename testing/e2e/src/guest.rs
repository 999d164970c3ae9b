//! An actor that shows what reaches a game from a client: its token's claims, and a body that nests.

use decant::{Actor, Context, Handle, Inbox, data, message};

#[data]
#[derive(Default)]
pub struct Guest;

impl Actor for Guest {
    const KIND: &str = "guest";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<WhoAmI>();
        inbox.public::<Find>();
    }
}

/// Asks for the sender's subject, whether it is a backend, and the text of the claim of this name.
#[data]
pub struct WhoAmI(pub String);
message!(WhoAmI, "who_am_i" => (String, bool, Option<String>));

impl Handle<WhoAmI> for Guest {
    fn handle(&mut self, name: WhoAmI, cx: &mut Context<Self>) -> (String, bool, Option<String>) {
        let client = cx.client().expect("only clients ask");
        (client.subject.clone(), client.backend, client.claim(&name.0))
    }
}

/// A type whose reading takes stack for each level.
#[data]
pub enum Find {
    Any,
    Not(Box<Find>),
}
message!(Find, "find");

impl Handle<Find> for Guest {
    fn handle(&mut self, _: Find, _: &mut Context<Self>) {}
}
