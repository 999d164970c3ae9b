//! What a kind of actor shows its clients.

use std::time::Duration;

use decant_core::api::views::{View, ViewKind};
use decant_data::codec;

use crate::{Actor, Client, Data, Key, SessionId};

/// An actor whose clients can mirror a part of its state. List it with [`Inbox::view`](crate::Inbox::view) too.
///
/// Each client is in a *group*, and each group has a *view*. A client that watches gets its view whole, and
/// then only what changes in it. Nothing else of the state reaches it. `docs/views.md` has the details.
///
/// ```
/// # use decant::*;
/// # use std::collections::BTreeMap;
/// #[data]
/// #[derive(Default)]
/// struct Table { pot: u32, hands: BTreeMap<String, Vec<u8>> }
///
/// #[data]
/// struct Seat { pot: u32, hand: Option<Vec<u8>> }
///
/// impl Actor for Table {
///     const KIND: &str = "table";
///
///     fn register(inbox: &mut Inbox<Self>) {
///         inbox.view();
///     }
/// }
///
/// impl HasView for Table {
///     type Group = String;
///     type View = Seat;
///
///     fn group(&self, _: SessionId, client: &Client) -> String {
///         client.subject.clone()
///     }
///
///     fn view(&self, player: &String) -> Seat {
///         Seat { pot: self.pot, hand: self.hands.get(player).cloned() }
///     }
/// }
/// ```
///
/// Both functions run between turns, as often as the runtime likes. If one panics, the clients that it
/// was for are told that their mirrors are stale, and all else goes on.
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no view",
    note = "implement `decant::HasView` for `{Self}`"
)]
pub trait HasView: Actor {
    /// Tells apart the clients who see different things: a team, a player's name, or `()` if all see the same.
    /// A view is made and encoded once for its whole group, so use as few as the game allows.
    type Group: Key;

    /// What a group sees. It may have 4 MiB, and nest 64 levels deep.
    ///
    /// A [`Map`](crate::Map), [`List`](crate::List) or [`Blob`](crate::Blob) that is cloned into it from the
    /// state costs only what has changed in it.
    type View: Data;

    /// Clients get one patch in this time at most, on average. It covers all turns since the last.
    ///
    /// For a game with a tick, make it the tick's period.
    const PERIOD: Duration = Duration::from_millis(50);

    /// The group that a client is in now. It is asked anew for each patch.
    fn group(&self, session: SessionId, client: &Client) -> Self::Group;

    /// What this group may see now.
    fn view(&self, group: &Self::Group) -> Self::View;
}

/// A kind's [`HasView`], with its groups as bytes.
pub(crate) struct Viewing<A> {
    pub(crate) kind: ViewKind,
    pub(crate) group: fn(&A, SessionId, &Client, &mut Vec<u8>),
    pub(crate) view: fn(&A, &[u8]) -> Box<dyn View>,
}

impl<A: HasView> Viewing<A> {
    pub(crate) fn new() -> Self {
        Self {
            kind: ViewKind::of::<A::View>(A::PERIOD),
            group: |actor, session, client, out| {
                codec::write(out, &actor.group(session, client)).expect("a group can be written");
            },
            view: |actor, group| {
                Box::new(actor.view(&codec::load(group).expect("a group can be read back")))
            },
        }
    }
}
