//! Chat, which lobbies and rooms share.

use decant::{Actor, Context, data, message};

use crate::At;

/// Longer lines are cut to this many characters.
pub const LONGEST_LINE: usize = 280;

/// Says a line to everyone present.
#[data]
#[derive(Debug)]
pub struct Say {
    pub text: String,
}
message!(Say, "say" => At);

/// Broadcast for each line.
#[data]
#[derive(Debug)]
pub struct Said {
    pub from: String,
    pub text: String,
    pub at: At,
}
message!(Said, "said");

/// Broadcasts a line under the name in its sender's token, so that nobody speaks for another.
pub(crate) fn relay(say: Say, cx: &mut Context<impl Actor>) -> At {
    let from = cx.client().map_or("arcade", |client| &client.subject).into();
    let text = say.text.chars().take(LONGEST_LINE).collect();
    cx.broadcast(&Said { from, text, at: At::turn(cx) });
    At::turn(cx)
}
