//! An actor that passes a player's text on to a handler that panics, and takes nothing back.

use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, Ref, data, message};

#[data]
#[derive(Default)]
pub struct Gossip;

/// The answer says whether it was passed on.
#[data]
pub enum Rumour {
    Idle,
    Pass(Ref<Gossip>, String),
    Later(String),
    Scandal(String),
}
message!(Rumour, "rumour" => bool);

impl Actor for Gossip {
    const KIND: &str = "gossip";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Rumour>();
    }
}

impl Handle<Rumour> for Gossip {
    fn handle(&mut self, rumour: Rumour, cx: &mut Context<Self>) -> bool {
        match rumour {
            Rumour::Idle => {}
            Rumour::Pass(to, text) => return cx.try_tell(&to, Rumour::Scandal(text)).is_ok(),
            Rumour::Later(text) => _ = cx.after(Duration::ZERO, Rumour::Scandal(text)),
            Rumour::Scandal(_) => panic!("a scandal"),
        }
        true
    }
}
