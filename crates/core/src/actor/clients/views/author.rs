//! Who answers for a showing that hangs or ends its process.
//!
//! That is the player behind the turns that it shows, if there is only one, as for a save that turns share. A client
//! that follows its view is shown the turns since the last showing. Any other may be the first to see what an old
//! turn has left, so its showing is of the actor's whole life.
//!
//! Once showings that are nobody's have ended too many processes or threads, none may run. They are then laid on a
//! player who is shown them. So those who spoil their own rooms lose their views, and all others keep theirs.

use super::{Flow, Views};
use crate::actor::Setup;
use crate::actor::clients::sessions::Sessions;
use crate::api::work::{Caller, VIEW};

/// Who has caused some turns.
#[derive(Debug, Default, Clone, serde::Serialize, serde::Deserialize)]
pub(crate) enum Author {
    /// There were none.
    Nobody,
    Player(Box<str>),
    /// Several callers, one that is no player, or one that wasn't noted.
    #[default]
    Unknown,
}

impl Author {
    pub(in crate::actor) fn add(&mut self, caller: Caller) {
        self.changed_by(caller).into_iter().for_each(|new| *self = new);
    }

    /// Who it is after one more turn, unless that is the same.
    pub(in crate::actor) fn changed_by(&self, caller: Caller) -> Option<Self> {
        match (self, caller.player()) {
            (Self::Nobody, Some(player)) => Some(Self::Player(player.into())),
            (Self::Player(only), Some(player)) if **only == *player => None,
            (Self::Unknown, _) => None,
            _ => Some(Self::Unknown),
        }
    }

    pub(super) fn caller(&self) -> Caller<'_> {
        if let Self::Player(player) = self {
            Caller::Originator(player, None)
        } else {
            Caller::Other
        }
    }
}

impl Views {
    pub(in crate::actor) fn note_turn(&mut self, caller: Caller) {
        self.author.add(caller);
    }

    pub(super) fn author_of_showing(&self, of_life: &Author) -> Author {
        let all_follow = || {
            self.watchers.values().all(|it| matches!(it.flow, Flow::Following(_) | Flow::Paused))
        };
        let is_recent = matches!(self.author, Author::Player(_)) && all_follow();
        if is_recent { &self.author } else { of_life }.clone()
    }

    /// A player whose view the next showing may make. One who catches up goes first, since it has asked for that.
    pub(super) fn watcher_to_answer(&self, setup: &Setup, sessions: &Sessions) -> Option<Author> {
        let player_of = |id| {
            let client = &sessions.get(id).filter(|it| it.is_open() && !it.is_away())?.client;
            let is_barred = setup.bar(Caller::Player(&client.subject), VIEW).is_some();
            (!client.backend && !is_barred).then_some(&client.subject)
        };
        let shown = self.watchers.iter().filter(|(_, it)| !matches!(it.flow, Flow::Paused));
        let catching_up = shown.clone().filter(|(_, it)| !matches!(it.flow, Flow::Following(_)));
        let player = catching_up.chain(shown).find_map(|(id, _)| player_of(*id))?;
        Some(Author::Player(player.as_str().into()))
    }
}
