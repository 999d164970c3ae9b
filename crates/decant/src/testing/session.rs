//! A test's client, as its actor and the test see it.

use decant_wire::Message;

use crate::{Address, Client, Failure};

/// What a message must share with an earlier one to replace it, besides its name.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Key {
    pub(super) is_broadcast: bool,
    pub(super) key: String,
}

pub(super) struct Session {
    pub(super) actor: Address,
    pub(super) client: Client,
    pub(super) unread: Vec<Message>,
    /// What its actor keeps for it, if it is away.
    pub(super) kept: Option<Vec<(Option<Key>, Message)>>,
    pub(super) closed: Option<Failure>,
}

impl Session {
    pub(super) fn new(actor: Address, client: Client) -> Self {
        Self { actor, client, unread: Vec::new(), kept: None, closed: None }
    }

    pub(super) fn deliver(&mut self, key: Option<Key>, message: Message) {
        let Some(kept) = &mut self.kept else { return self.unread.push(message) };
        kept.retain(|(other, old)| key.is_none() || (other, &old.name) != (&key, &message.name));
        kept.push((key, message));
    }

    /// Takes what was kept for it, and returns whether it was away.
    pub(super) fn come_back(&mut self) -> bool {
        let Some(kept) = self.kept.take() else { return false };
        self.unread.extend(kept.into_iter().map(|(_, message)| message));
        true
    }
}
