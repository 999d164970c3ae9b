//! Accounts, which only a registration creates.

use decant::{
    Actor, Address, Client, Code, Context, Create, Failure, Game, Handle, HandleUndelivered, Inbox,
    Message, Ref, SessionId, data, message,
};

pub fn game() -> Game {
    Game::new(1).actor::<Account<false>>().actor::<Account<true>>()
}

#[data]
#[derive(Default)]
pub struct Account<const REAL_TIME: bool = false> {
    books: Books,
}

#[data]
#[derive(Debug, Default, PartialEq)]
pub struct Books {
    pub coins: u64,
    /// Who gets the coins when the account is deleted.
    pub heir: Option<Ref<Account>>,
    pub joined: Vec<String>,
    /// Why its payments came back.
    pub refunds: Vec<Code>,
}

#[data]
pub struct Register {
    pub coins: u64,
    pub heir: Option<Ref<Account>>,
}
message!(Register, "register" => Books);

#[data]
pub enum Deal {
    Show,
    Credit(u64),
    Pay(Ref<Account>, u64),
}
message!(Deal, "deal" => Books);

impl<const REAL_TIME: bool> Actor for Account<REAL_TIME> {
    const KIND: &str = if REAL_TIME { "quick-account" } else { "account" };
    const CREATE: Create = Create::OnlyBy(&[Register::NAME]);
    const REAL_TIME: bool = REAL_TIME;

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Register>();
        inbox.public::<Deal>();
        inbox.undelivered::<Deal>();
    }

    fn on_join(&mut self, _: SessionId, client: &Client, _: &mut Context<Self>) {
        self.books.joined.push(client.subject.clone());
    }

    fn on_delete(&mut self, cx: &mut Context<Self>) {
        let heir = self.books.heir.as_ref().expect("it has no heir");
        cx.tell(heir, Deal::Credit(self.books.coins));
    }
}

impl<const REAL_TIME: bool> Handle<Register> for Account<REAL_TIME> {
    fn handle(&mut self, Register { coins, heir }: Register, _: &mut Context<Self>) -> Books {
        (self.books.coins, self.books.heir) = (coins, heir);
        self.books.clone()
    }
}

impl<const REAL_TIME: bool> Handle<Deal> for Account<REAL_TIME> {
    fn handle(&mut self, deal: Deal, cx: &mut Context<Self>) -> Books {
        match deal {
            Deal::Show => {}
            Deal::Credit(coins) => self.books.coins += coins,
            Deal::Pay(to, coins) => {
                self.books.coins -= coins;
                cx.tell(&to, Deal::Credit(coins));
            }
        }
        self.books.clone()
    }
}

impl<const REAL_TIME: bool> HandleUndelivered<Deal> for Account<REAL_TIME> {
    fn on_undelivered(&mut self, deal: Deal, _: &Address, why: &Failure, _: &mut Context<Self>) {
        let Deal::Credit(coins) = deal else { return };
        self.books.coins += coins;
        self.books.refunds.push(why.code);
    }
}
