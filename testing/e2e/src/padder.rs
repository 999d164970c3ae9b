//! An actor whose answers are as large as its client likes.

use decant::{Actor, Context, Handle, Inbox, data, message};

#[data]
#[derive(Default)]
pub struct Padder;

impl Actor for Padder {
    const KIND: &str = "padder";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Pad>();
    }
}

/// Asks for a text of this many bytes.
#[data]
pub struct Pad(pub u32);
message!(Pad, "pad" => String);

impl Handle<Pad> for Padder {
    fn handle(&mut self, Pad(bytes): Pad, _: &mut Context<Self>) -> String {
        "x".repeat(bytes as usize)
    }
}
