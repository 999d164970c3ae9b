//! A game with groups: each player has a seat beside its table, and bets through that.

use decant::*;

pub fn game() -> Game {
    Game::new(1).actor::<Table>().actor::<Seat>()
}

#[data]
#[derive(Default)]
pub struct Table {
    pot: u64,
}

#[data]
#[derive(Default)]
pub struct Seat {
    staked: u64,
}

/// Is answered with the pot.
#[data]
pub struct Bet(pub u64);
message!(Bet, "bet" => u64);

impl Actor for Table {
    const KIND: &str = "table";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Bet>();
    }
}

impl Handle<Bet> for Table {
    fn handle(&mut self, Bet(chips): Bet, _: &mut Context<Self>) -> u64 {
        self.pot += chips;
        self.pot
    }
}

impl Actor for Seat {
    const KIND: &str = "/seat";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Bet>().answer::<Bet>();
    }

    fn admit(&self, address: &Address, client: &Client) -> Result<(), String> {
        let is_own = client.backend || client.subject == address.name();
        (is_own && address.anchor().kind() == Table::KIND)
            .then_some(())
            .ok_or("no such seat".into())
    }
}

impl HandleLater<Bet> for Seat {
    fn handle_later(&mut self, bet: Bet, asker: Asker<Bet>, cx: &mut Context<Self>) {
        self.staked += bet.0;
        let table: Ref<Table> = cx.anchor().expect("no other seat admits anybody");
        cx.ask(&table, bet, asker);
    }
}

impl HandleAnswer<Bet> for Seat {
    type Then = Asker<Bet>;

    fn handle_answer(
        &mut self,
        pot: Result<u64, Failure>,
        asker: Asker<Bet>,
        cx: &mut Context<Self>,
    ) {
        cx.answer(asker, pot.expect("a table takes every bet"));
    }
}
