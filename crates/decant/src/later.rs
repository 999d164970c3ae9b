//! Answering an ask in a later turn.

use std::{fmt, marker::PhantomData, time::Duration};

use decant_core::ids::AskId;
use decant_data::shape::{Builder, Format};
use serde::{Deserialize, Serialize};

use crate::{Actor, Context, Data, Handle, Message};

/// An actor's handler for a message that it may answer in a later turn: after an ask of its own, an
/// effect, a timer or another client's message.
///
/// Implement it instead of [`Handle`], and list the message in [`Actor::register`] as usual. Every
/// [`Handle`] is also one of these, which answers at once.
///
/// ```
/// # use decant::*;
/// # #[data]
/// # #[derive(Default)] struct Bank;
/// # #[data]
/// # #[derive(Default)] struct Hero;
/// # #[data] struct Buy;
/// # #[data] struct Pay { coins: u64 }
/// # message!(Pay, "pay" => bool);
/// # impl Actor for Bank { const KIND: &str = "bank"; fn register(_: &mut Inbox<Self>) {} }
/// # impl Actor for Hero { const KIND: &str = "hero"; fn register(_: &mut Inbox<Self>) {} }
/// # impl Handle<Pay> for Bank { fn handle(&mut self, _: Pay, _: &mut Context<Self>) -> bool { true } }
/// message!(Buy, "buy" => bool);
///
/// impl HandleLater<Buy> for Hero {
///     fn handle_later(&mut self, _: Buy, buyer: Asker<Buy>, cx: &mut Context<Self>) {
///         cx.ask(&Bank::at(cx.key()), Pay { coins: 10 }, buyer);
///     }
/// }
///
/// impl HandleAnswer<Pay> for Hero {
///     type Then = Asker<Buy>;
///
///     fn handle_answer(&mut self, paid: Result<bool, Failure>, buyer: Asker<Buy>, cx: &mut Context<Self>) {
///         cx.answer(buyer, paid == Ok(true));
///     }
/// }
/// ```
#[diagnostic::on_unimplemented(
    message = "`{Self}` has no handler for `{M}`",
    note = "implement `Handle<{M}>` for `{Self}`, and list `{M}` in its `Actor::register`"
)]
pub trait HandleLater<M: Message>: Actor {
    /// How long an ask waits for its answer. Then it fails with
    /// [`Code::Expired`](crate::Code::Expired), so that a forgotten asker doesn't wait for ever.
    /// If the actor ends first, it fails with [`Code::Ended`](crate::Code::Ended).
    const PATIENCE: Duration = Duration::from_secs(60);

    /// Runs one turn. Give `asker` to [`Context::answer`], now or in a later turn of this actor.
    fn handle_later(&mut self, message: M, asker: Asker<M>, cx: &mut Context<Self>);
}

impl<A: Handle<M>, M: Message> HandleLater<M> for A {
    fn handle_later(&mut self, message: M, asker: Asker<M>, cx: &mut Context<Self>) {
        let reply = self.handle(message, cx);
        cx.answer(asker, reply);
    }
}

/// The client or actor that waits for the answer to one `M`.
///
/// Keep it in the state, in the `then` of an ask, or in the message of a timer or an effect. It
/// stays good through moves and crashes, and means something only to the actor that was asked.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
#[must_use = "the asker waits until it is given to `Context::answer`"]
pub struct Asker<M> {
    /// Absent if the message was told, and nobody waits.
    pub(crate) ask: Option<AskId>,
    #[serde(skip)]
    message: PhantomData<fn() -> M>,
}

impl<M> Asker<M> {
    pub(crate) fn new(ask: Option<AskId>) -> Self {
        Self { ask, message: PhantomData }
    }
}

// These are implemented by hand, because deriving them would require the same traits of `M`.

impl<M> Clone for Asker<M> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<M> Copy for Asker<M> {}

impl<M> fmt::Debug for Asker<M> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Asker").field(&self.ask).finish()
    }
}

impl<M: Message> Data for Asker<M> {
    fn format(shape: &mut Builder) -> Format {
        shape.of::<Option<AskId>>().restricted(format!("Asker<{}>", M::NAME))
    }

    fn same(&self, other: &Self) -> bool {
        self.ask == other.ask
    }
}
