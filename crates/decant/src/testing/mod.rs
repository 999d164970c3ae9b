//! Unit tests for actors, with no cluster and a clock that the test turns.
//!
//! A [`World`] checks every turn, with no assertion of the test's own:
//!
//! - An actor is saved and loaded after each turn, as if it moved every time. A state that doesn't
//!   come back as it was fails the test, and a field that isn't saved is lost at once.
//! - A kind that chose [`REPLAY`](Actor::REPLAY) runs each turn twice: on the actor, and on a copy
//!   that was saved and loaded. If the two differ in what they send or in the state that they
//!   reach, the test fails and names the handler. So it does if the handler reads the system's
//!   clock at all. That takes Linux; elsewhere the two runs only see different milliseconds.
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

mod checked;
mod clock;
mod runtime;
mod session;

use std::marker::PhantomData;
use std::time::Duration;

use decant_core::api::game::Sender;
use decant_schema::Reader;
use decant_wire::typed;

use self::runtime::Runtime;
use crate::context::pack;
use crate::state::State;
use crate::{Actor, Client, Code, Failure, Game, HandleLater, Message, Ref, SessionId};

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

/// An ask of an `M`, whose answer [`World::answer`] gives once there is one.
#[derive(Debug)]
pub struct Pending<M> {
    number: usize,
    message: PhantomData<fn() -> M>,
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

    /// Has a session's client drop out, which calls [`Actor::on_away`]. It receives nothing until
    /// it [comes back](Self::come_back), and its session expires if that takes two minutes.
    #[track_caller]
    pub fn drop_out<A>(&mut self, session: &Session<A>) {
        self.runtime.drop_out(session.id);
    }

    /// Gives a client that dropped out what it has missed, but for the messages that
    /// [newer ones replaced](crate::Context::broadcast_newest), and calls [`Actor::on_back`].
    #[track_caller]
    pub fn come_back<A>(&mut self, session: &Session<A>) {
        self.runtime.come_back(session.id);
    }

    /// Makes every tell and ask to this actor fail with [`Backlogged`](crate::Backlogged), as if it
    /// were halted or far behind, or lets it take mail again.
    pub fn set_backlogged<A>(&mut self, actor: &Ref<A>, is_backlogged: bool) {
        self.runtime.backlogged.retain(|other| other != actor.address());
        self.runtime.backlogged.extend(is_backlogged.then(|| actor.address().clone()));
    }

    /// Sends a message as a session's client, and returns the answer.
    ///
    /// # Panics
    ///
    /// If the answer waits for an effect, a timer or another client. See [`begin`](Self::begin).
    #[track_caller]
    pub fn ask<A: HandleLater<M>, M: Message>(
        &mut self,
        session: &Session<A>,
        message: M,
    ) -> Result<M::Reply, Failure> {
        let pending = self.begin(session, message);
        self.expect_answer(&pending)
    }

    /// Asks as a session's client, for an answer that may come [later](HandleLater).
    #[track_caller]
    pub fn begin<A: HandleLater<M>, M: Message>(
        &mut self,
        session: &Session<A>,
        message: M,
    ) -> Pending<M> {
        let open = self.runtime.session(session.id);
        let (client, is_away) = (open.client.clone(), open.kept.is_some());
        assert!(!is_away, "{} is away, and can send nothing until `come_back`", client.subject);
        self.send(&session.actor, Sender::Session(session.id, &client), &message)
    }

    /// The answer to an ask that was [begun](Self::begin), if it has come.
    #[track_caller]
    pub fn answer<M: Message>(&self, ask: &Pending<M>) -> Option<Result<M::Reply, Failure>> {
        Some(self.runtime.answers[ask.number].clone()?.map(|body| read(&body)))
    }

    /// Sends a message as another actor would, so an internal one too, and returns the answer.
    #[track_caller]
    pub fn ask_as_actor<A: HandleLater<M>, M: Message>(
        &mut self,
        actor: &Ref<A>,
        message: M,
    ) -> Result<M::Reply, Failure> {
        let from = "test/world".parse().expect("a valid address");
        let pending = self.send(actor, Sender::Actor(&from), &message);
        self.expect_answer(&pending)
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
        let state = State::<A>::load(self.runtime.saved(actor.address())?, &Reader::of::<A>());
        let state = state.unwrap_or_else(|why| panic!("{why}"));
        state.started.then_some(state.actor)
    }

    /// Turns the clock forward, and fires the timers on the way, in order.
    #[track_caller]
    pub fn advance(&mut self, span: Duration) {
        self.runtime.advance(span);
    }

    /// Runs the effects that wait, and hands each result to its actor. Each runs twice under one
    /// id, as it may across a move. Effects wait until this is called. Those of an actor that
    /// has ended run too, and their results are dropped.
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
    fn send<A, M: Message>(&mut self, to: &Ref<A>, from: Sender, message: &M) -> Pending<M> {
        let number = self.runtime.ask(to.address(), from, &pack(message));
        Pending { number, message: PhantomData }
    }

    #[track_caller]
    fn expect_answer<M: Message>(&self, ask: &Pending<M>) -> Result<M::Reply, Failure> {
        let Some(answer) = self.answer(ask) else {
            panic!("{:?} has no answer yet; ask with `begin`, and later call `answer`", M::NAME);
        };
        answer
    }
}

fn read<T: serde::de::DeserializeOwned>(body: &[u8]) -> T {
    typed::decode(body)
        .unwrap_or_else(|error| panic!("a {} can't be read: {error}", std::any::type_name::<T>()))
}
