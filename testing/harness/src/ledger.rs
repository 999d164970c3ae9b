//! The counting game: an actor that shows every message lost, repeated or reordered on its way there.

use std::collections::BTreeMap;

use decant::{Actor, Context, Handle, Inbox, Ref, Tags, data, message};

/// Counts the entries of each writer.
#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: BTreeMap<String, Account>,
}

/// What a ledger has had from one writer, whose entries are numbered from 1.
#[data]
#[derive(Debug, Copy, Default, PartialEq, Eq)]
pub struct Account {
    /// How many came.
    pub entries: u64,
    /// How many of them had another number than was due.
    pub out_of_turn: u64,
}

impl Account {
    /// The account after this many entries, each once and in order.
    pub fn clean(entries: u64) -> Self {
        Self { entries, out_of_turn: 0 }
    }
}

/// Where a turn ran.
#[data]
#[derive(Debug, PartialEq, Eq)]
pub struct At {
    /// The name of the node.
    pub node: String,
    /// The generation at which that node owned the actor.
    pub generation: u64,
}

/// An entry. It is answered with the writer's account after it.
#[data]
#[derive(Debug)]
pub struct Enter {
    /// Whose account it is for.
    pub writer: String,
    /// One more than that of the writer's entry before.
    pub number: u64,
    /// Another ledger, which gets the entry as a letter.
    pub copy_to: Option<Ref<Ledger>>,
}
message!(Enter, "enter" => (Account, At));

/// Asks for a writer's account.
#[data]
#[derive(Debug)]
pub struct Audit {
    /// Whose account.
    pub writer: String,
}
message!(Audit, "audit" => Account);

impl Actor for Ledger {
    const KIND: &str = "ledger";
    const TAGS: &[&str] = &["accounts"];

    fn tags(&self, tags: &mut Tags) {
        tags.add("accounts", self.accounts.len());
    }

    fn register(inbox: &mut Inbox<Self>) {
        inbox.public::<Enter>().backend::<Audit>();
    }
}

impl Handle<Enter> for Ledger {
    fn handle(&mut self, mut entry: Enter, cx: &mut Context<Self>) -> (Account, At) {
        let account = self.accounts.entry(entry.writer.clone()).or_default();
        account.entries += 1;
        account.out_of_turn += u64::from(entry.number != account.entries);
        if let Some(other) = entry.copy_to.take() {
            cx.tell(&other, entry);
        }
        (*account, At { node: cx.node().into(), generation: cx.generation() })
    }
}

impl Handle<Audit> for Ledger {
    fn handle(&mut self, audit: Audit, _: &mut Context<Self>) -> Account {
        self.accounts.get(&audit.writer).copied().unwrap_or_default()
    }
}
