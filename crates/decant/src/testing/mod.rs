//! Unit tests for actors, with no cluster and a clock that the test turns.
//!
//! A [`World`] runs every turn twice: on the actor, and on a copy that was saved and loaded as a
//! move or a recovery would. So it catches a state that doesn't survive serialization, with no
//! assertion of the test's own.
//!
//! For a kind with [`REPLAY`](crate::Actor::REPLAY), the test also fails if the two runs differ in
//! what they send or in the state that they reach, and names the handler. On Linux with glibc it
//! fails as soon as such a handler reads the system's time of day.
//!
//! ```
//! # use std::time::Duration;
//! # use decant::*;
//! # use serde::{Deserialize, Serialize};
//! # #[derive(Default, Serialize, Deserialize)] struct Bomb { lit: bool }
//! # #[derive(Serialize, Deserialize)] struct Light;
//! # #[derive(Debug, PartialEq, Serialize, Deserialize)] struct Boom;
//! # message!(Light, "light");
//! # message!(Boom, "boom");
//! # impl Actor for Bomb {
//! #     const KIND: &str = "bomb";
//! #     fn register(inbox: &mut Inbox<Self>) { inbox.public::<Light>().internal::<Boom>(); }
//! # }
//! # impl Handle<Light> for Bomb {
//! #     fn handle(&mut self, _: Light, cx: &mut Context<Self>) {
//! #         self.lit = true;
//! #         cx.after(Duration::from_secs(60), Boom);
//! #     }
//! # }
//! # impl Handle<Boom> for Bomb {
//! #     fn handle(&mut self, boom: Boom, cx: &mut Context<Self>) { cx.broadcast(&boom); cx.end(); }
//! # }
//! let mut world = testing::World::new(Game::new(1).actor::<Bomb>());
//! let bomb = Bomb::at("red");
//! let ann = world.join(&bomb, "ann")?;
//!
//! world.ask(&ann, Light)?;
//! assert!(world.state(&bomb).unwrap().lit);
//!
//! world.advance(Duration::from_secs(60));
//! assert_eq!(world.received::<Boom>(&ann), [Boom]);
//! assert!(world.state(&bomb).is_none());
//! # Ok::<(), Failure>(())
//! ```

mod runtime;
#[cfg(all(feature = "linux", target_os = "linux", target_env = "gnu"))]
mod system_clock;
mod twin;

/// Elsewhere, only a difference between the two runs gives the clock away.
#[cfg(not(all(feature = "linux", target_os = "linux", target_env = "gnu")))]
mod system_clock {
    pub(super) fn is_read_by<T>(code: impl FnOnce() -> T) -> (T, bool) {
        (code(), false)
    }
}

use std::time::Duration;

use decant_core::api::game::{Call, Sender};
use decant_wire::typed;

use self::runtime::Runtime;
use crate::context::pack;
use crate::state::State;
use crate::{Actor, Client, Code, Failure, Game, Handle, Message, Ref, SessionId};

/// A game's actors in one thread. Each call returns once all the messages that it set off have run.
///
/// # Panics
///
/// When a check on a turn fails, and when a turn that no client or actor waits for fails, such as
/// a timer's. A node would only log the latter.
pub struct World {
    runtime: Runtime,
}

/// A test's session with one actor of the kind `A`.
#[derive(Debug)]
pub struct Session<A> {
    id: SessionId,
    actor: Ref<A>,
}

impl World {
    /// A world with no actors, whose clock stands at the start of 2030.
    pub fn new(game: Game) -> Self {
        Self::with_seed(game, 0)
    }

    /// The same, with other values from [`Context::random`](crate::Context::random).
    pub fn with_seed(game: Game, seed: u64) -> Self {
        Self { runtime: Runtime::new(game, seed) }
    }

    /// Opens a subscribed session for the client whose token names `subject`.
    #[track_caller]
    pub fn join<A>(&mut self, actor: &Ref<A>, subject: &str) -> Result<Session<A>, Failure> {
        self.join_as(
            actor,
            Client { subject: subject.into(), subscribed: true, ..Client::default() },
        )
    }

    /// Opens a session for any client, such as a backend.
    #[track_caller]
    pub fn join_as<A>(&mut self, actor: &Ref<A>, client: Client) -> Result<Session<A>, Failure> {
        let id = self.runtime.join(actor.address(), client)?;
        Ok(Session { id, actor: actor.clone() })
    }

    /// Ends a session as its client would.
    #[track_caller]
    pub fn leave<A>(&mut self, session: Session<A>) {
        self.runtime.leave(session.id, &Failure::new(Code::Left, "the client left"));
    }

    /// Sends a message as a session's client, and returns the answer.
    #[track_caller]
    pub fn ask<A: Handle<M>, M: Message>(
        &mut self,
        session: &Session<A>,
        message: M,
    ) -> Result<M::Reply, Failure> {
        let open = self.runtime.session(session.id);
        let client = open.closed.clone().map_or(Ok(open.client.clone()), Err)?;
        self.send(&session.actor, Sender::Session(session.id, &client), &message)
    }

    /// Sends a message as another actor would, so an internal one too, and returns the answer.
    #[track_caller]
    pub fn ask_as_actor<A: Handle<M>, M: Message>(
        &mut self,
        actor: &Ref<A>,
        message: M,
    ) -> Result<M::Reply, Failure> {
        let from = "test/world".parse().expect("a valid address");
        self.send(actor, Sender::Actor(&from), &message)
    }

    /// Takes the pushes and broadcasts of type `M` that a session has received, oldest first.
    #[track_caller]
    pub fn received<M: Message>(&mut self, session: &Session<impl Actor>) -> Vec<M> {
        let unread = &mut self.runtime.session(session.id).unread;
        let taken = unread.extract_if(.., |message| message.name == M::NAME);
        taken.map(|message| read(&message.body)).collect()
    }

    /// Why the session is closed, if it is.
    pub fn closed<A>(&mut self, session: &Session<A>) -> Option<Failure> {
        self.runtime.session(session.id).closed.clone()
    }

    /// A copy of an actor's state, unless it hasn't started or has ended.
    pub fn state<A: Actor>(&self, actor: &Ref<A>) -> Option<A> {
        let state = State::<A>::load(self.runtime.saved(actor.address())?);
        let state = state.unwrap_or_else(|why| panic!("{why}"));
        state.started.then_some(state.actor)
    }

    /// Turns the clock forward, and fires the timers on the way, in order.
    #[track_caller]
    pub fn advance(&mut self, span: Duration) {
        self.runtime.advance(span);
    }

    /// Runs the effects that wait, and hands each result to its actor. Each runs twice under one
    /// id, as it may across a move. Effects wait until this is called.
    ///
    /// # Panics
    ///
    /// If an effect panics.
    #[track_caller]
    pub fn run_effects(&mut self) {
        self.runtime.run_effects();
    }

    /// Moves every actor to a new node that runs `game`, at a higher generation. With a newer game
    /// this tests [`Actor::migrate`]. If a state can't be loaded nothing moves, and the error says
    /// why.
    pub fn move_to(&mut self, game: Game) -> Result<(), String> {
        self.runtime.move_to(game)
    }

    #[track_caller]
    fn send<A, M: Message>(
        &mut self,
        to: &Ref<A>,
        from: Sender,
        message: &M,
    ) -> Result<M::Reply, Failure> {
        let call = Call::Message { from, message: &pack(message), ask: true };
        let answer = self.runtime.turn(to.address(), call);
        self.runtime.settle();
        Ok(read(&answer?.unwrap_or_default()))
    }
}

fn read<T: serde::de::DeserializeOwned>(body: &[u8]) -> T {
    typed::decode(body)
        .unwrap_or_else(|error| panic!("a {} can't be read: {error}", std::any::type_name::<T>()))
}
