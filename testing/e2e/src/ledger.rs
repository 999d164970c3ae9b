//! An actor that shows every message lost, repeated or reordered on its way there.

use std::collections::BTreeMap;

use arcade::At;
use decant::{Actor, Context, Handle, Inbox, Ref, message};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    accounts: BTreeMap<String, Account>,
}

/// What a ledger has had from one writer, whose entries are numbered from 1.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub entries: u64,
    pub out_of_turn: u64,
}

impl Account {
    /// The account after this many entries, each once and in order.
    pub fn clean(entries: u64) -> Self {
        Self { entries, out_of_turn: 0 }
    }
}

/// An entry, which the ledger passes on to `copy_to`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Enter {
    pub writer: String,
    pub number: u64,
    pub copy_to: Option<Ref<Ledger>>,
}
message!(Enter, "enter" => (Account, At));

/// Asks for a writer's account.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Audit {
    pub writer: String,
}
message!(Audit, "audit" => Account);

impl Actor for Ledger {
    const KIND: &str = "ledger";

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
        (*account, At::turn(cx))
    }
}

impl Handle<Audit> for Ledger {
    fn handle(&mut self, audit: Audit, _: &mut Context<Self>) -> Account {
        self.accounts.get(&audit.writer).copied().unwrap_or_default()
    }
}
