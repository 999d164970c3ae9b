//! The effect by which a job learns which actors there are. The driver carries it out, and not the game.

use decant_data::data;
use decant_wire::{Address, message};

use super::actors::{ActorPage, ListRequest};
use crate::ids::ActorId;

/// Asks for the next actors of one kind, whose ids are from `from` to `last`.
#[data]
pub struct ListKind {
    /// The kind.
    pub kind: String,
    /// The first id that may be listed.
    pub from: u128,
    /// The last.
    pub last: u128,
}
message!(ListKind, "decant.list" => Listed);

/// Some of those actors.
#[data]
pub struct Listed {
    /// There may be none, though more follow.
    pub actors: Vec<Address>,
    /// How many actors among them can't be told apart, since their images are lost.
    pub unreadable: u64,
    /// Where the list goes on, if it does.
    pub next: Option<u128>,
}
message!(Listed, "decant.listed");

impl ListKind {
    /// The operator's request that answers it.
    pub fn request(&self) -> ListRequest {
        ListRequest {
            from: ActorId(self.from),
            kind: Some(self.kind.clone()),
            ..ListRequest::default()
        }
    }

    /// Its answer, unless the page lacks a node or an address that a later try may have.
    pub fn answer(&self, page: ActorPage) -> Option<Listed> {
        let next = page.next.map(|it| it.0).filter(|it| *it <= self.last);
        let mut listed = Listed { actors: Vec::new(), unreadable: 0, next };
        for it in page.actors.into_iter().filter(|it| it.id.0 <= self.last) {
            match it.actor {
                Some(actor) => {
                    listed.actors.extend(Some(actor).filter(|it| it.kind() == self.kind))
                }
                None if it.why.is_some() => listed.unreadable += 1,
                None => return None,
            }
        }
        page.missing.is_empty().then_some(listed)
    }
}
