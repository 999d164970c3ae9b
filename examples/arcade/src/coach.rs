//! A player's coach, which lives beside the room for one match.

use decant::{
    Actor, Address, Asker, Client, Context, Failure, HandleAnswer, HandleLater, Inbox, SessionId,
    data, message,
};

use crate::room::{Board, Cell, Look};
use crate::{Player, Room};

/// How many hints a coach gives.
pub const HINTS: u32 = 3;

/// The actor `/coach/NAME/room/KEY`. It is always on its room's node, so its questions cross no link.
#[data]
#[derive(Default)]
pub struct Coach {
    hints_given: u32,
}

/// Asks for the nearest coin.
#[data]
#[derive(Debug)]
pub struct Hint {}
message!(Hint, "hint" => Option<Cell>);

impl Actor for Coach {
    const KIND: &str = "/coach";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Hint>().answer::<Look>();
    }

    fn admit(&self, address: &Address, client: &Client) -> Result<(), String> {
        let is_own = client.subject == address.name() && address.anchor().kind() == Room::KIND;
        is_own.then_some(()).ok_or("that is no coach of yours".into())
    }

    fn on_leave(&mut self, _: SessionId, _: &Client, _: &Failure, cx: &mut Context<Self>) {
        cx.end();
    }
}

impl HandleLater<Hint> for Coach {
    fn handle_later(&mut self, _: Hint, asker: Asker<Hint>, cx: &mut Context<Self>) {
        match cx.anchor::<Room>().filter(|_| self.hints_given < HINTS) {
            Some(room) => {
                self.hints_given += 1;
                cx.ask(&room, Look {}, asker);
            }
            None => cx.answer(asker, None),
        }
    }
}

impl HandleAnswer<Look> for Coach {
    type Then = Asker<Hint>;

    fn handle_answer(
        &mut self,
        board: Result<Board, Failure>,
        asker: Asker<Hint>,
        cx: &mut Context<Self>,
    ) {
        let nearest = board.ok().and_then(|board| {
            let me = board.players.get(&Player::at(cx.name()))?;
            let steps = |coin: &Cell| coin.x.abs_diff(me.x) + coin.y.abs_diff(me.y);
            board.coins.into_iter().min_by_key(steps)
        });
        cx.answer(asker, nearest);
    }
}
