//! Unit tests for a game's actors, with no cluster and a clock that the test turns. Add this crate
//! to the game's `[dev-dependencies]`.
//!
//! A [`World`] is a real node, whose disk, directory and object store are in memory. Timers, letters,
//! sessions, parking and the limits on sizes are those of a cluster with the default settings. It has
//! no sockets or tokens, and it doesn't slow down a client that sends fast.
//!
//! It also checks every turn, with no assertion of the test's own. A state that can't be saved fails
//! the test, and so does one that differs from its snapshot plus its patches. After each save the actor
//! goes on from those, as if it had moved, so a [`Local`](decant::Local) field is emptied at once.
//!
//! ```
//! # use std::time::Duration;
//! # use decant::*;
//! # #[data] #[derive(Default)] struct Bomb { lit: bool }
//! # #[data] struct Light;
//! # #[data] #[derive(Debug, PartialEq)] struct Boom;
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
//! let mut world = decant_testing::World::new(Game::new(1).actor::<Bomb>());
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

mod bodies;
mod checked;
mod cluster;
mod driver;
mod envoy;
mod losses;
mod player;
mod storage;
mod views;

use std::cell::RefCell;
use std::marker::PhantomData;
use std::time::Duration;

use decant::{
    Actor, Client, Failure, Found, Game, HandleLater, HasView, Message, Query, Ref, SessionId,
};
pub use decant_core::api::actors::{ParkedInput, ParkedSort};

use self::bodies::{pack, read};
use self::driver::Driver;
pub use self::views::ViewTraffic;

/// A game's actors in one thread. Each call returns once all the messages that it set off have run.
///
/// # Panics
///
/// When a check on a turn fails, and when the node would warn its operator, as it does when a timer
/// or a letter can't run and is parked. See [`allow_warnings`](Self::allow_warnings).
pub struct World {
    /// Even looking at an actor is work for its node.
    driver: RefCell<Driver>,
    /// The test's session with the actor that writes its letters, once it has needed one.
    envoy: Option<usize>,
}

/// A test's session with one actor of the kind `A`.
#[derive(Debug)]
pub struct Session<A> {
    id: SessionId,
    player: usize,
    actor: PhantomData<fn() -> A>,
}

impl<A> Session<A> {
    /// What its actor knows it by.
    pub fn id(&self) -> SessionId {
        self.id
    }
}

/// An ask of an `M`, whose answer [`World::answer`] gives once there is one.
#[derive(Debug)]
pub struct Pending<M> {
    player: usize,
    number: u64,
    message: PhantomData<fn() -> M>,
}

impl World {
    /// A world with no actors, whose clock stands at the start of 2030.
    pub fn new(game: Game) -> Self {
        Self::with_seed(game, 0)
    }

    /// The same, with other values from [`Context::random`](decant::Context::random).
    pub fn with_seed(game: Game, seed: u64) -> Self {
        Self { driver: Driver::new(game, seed).into(), envoy: None }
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
        let driver = self.driver.get_mut();
        let player = driver.join(actor.address(), client)?;
        Ok(Session { id: driver.players[player].id(), player, actor: PhantomData })
    }

    /// Ends a session as its client would. At a [real-time](Actor::REAL_TIME) actor that waits until
    /// the session's messages are saved, which takes up to 250 ms of the world's time.
    #[track_caller]
    pub fn leave<A>(&mut self, session: Session<A>) {
        self.driver.get_mut().leave(session.player);
    }

    /// Has a session's client drop out, which calls [`Actor::on_away`]. It receives nothing until
    /// it [comes back](Self::come_back), and its session expires soon after two minutes.
    #[track_caller]
    pub fn drop_out<A>(&mut self, session: &Session<A>) {
        let is_open = self.closed(session).is_none();
        let driver = self.driver.get_mut();
        match driver.connection_of(session.player) {
            Some(connection) => driver.disconnect(connection),
            None => assert!(!is_open, "this client is away already"),
        }
    }

    /// Puts a session's client in doubt, which calls [`Actor::on_doubt`] if the kind has [`PRESENCE`](Actor::PRESENCE).
    /// It still receives everything. The doubt ends once it sends something, [comes back](Self::come_back) or
    /// [drops out](Self::drop_out).
    #[track_caller]
    pub fn doubt<A>(&mut self, session: &Session<A>) {
        if self.closed(session).is_none() {
            self.driver.get_mut().set_in_doubt(session.player, true);
        }
    }

    /// Gives a client that dropped out what it has missed, but for the messages that
    /// [newer ones replaced](decant::Context::broadcast_newest), and calls [`Actor::on_back`].
    /// For one that is only [in doubt](Self::doubt), it calls [`Actor::on_heard`].
    #[track_caller]
    pub fn come_back<A>(&mut self, session: &Session<A>) {
        if self.closed(session).is_none() {
            let driver = self.driver.get_mut();
            let is_away = driver.connection_of(session.player).is_none();
            if !is_away && driver.players[session.player].is_in_doubt {
                return driver.set_in_doubt(session.player, false);
            }
            assert!(is_away, "this client is not away; call `drop_out` first");
            driver.connect(session.player);
        }
    }

    /// Makes every tell and ask to this actor fail with [`Backlogged`](decant::Backlogged), as if
    /// it were halted or far behind, or lets it take mail again.
    pub fn set_backlogged<A>(&mut self, actor: &Ref<A>, is_backlogged: bool) {
        let backlogged = &mut self.driver.get_mut().board.notes().backlogged;
        backlogged.retain(|other| other != actor.address());
        backlogged.extend(is_backlogged.then(|| actor.address().clone()));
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
        self.send(session.player, pack(&message))
    }

    /// The answer to an ask that was [begun](Self::begin), if it has come.
    #[track_caller]
    pub fn answer<M: Message>(&self, ask: &Pending<M>) -> Option<Result<M::Reply, Failure>> {
        let mut answer = self.driver.borrow().players[ask.player].answer(ask.number)?;
        if self.envoy == Some(ask.player) {
            answer = answer.and_then(|body| envoy::outcome(&body));
        }
        Some(answer.map(|body| read(&body)))
    }

    /// Sends a message as another actor would, so an internal one too, and returns the answer. It
    /// comes from `test/world`.
    #[track_caller]
    pub fn ask_as_actor<A: HandleLater<M>, M: Message>(
        &mut self,
        actor: &Ref<A>,
        message: M,
    ) -> Result<M::Reply, Failure> {
        let envoy = *self.envoy.get_or_insert_with(|| {
            let test =
                Client { subject: envoy::ADDRESS.into(), backend: true, ..Client::default() };
            let address = envoy::ADDRESS.parse().expect("a valid address");
            self.driver.get_mut().join(&address, test).expect("it admits everybody")
        });
        let pending = self.send::<M>(envoy, envoy::errand(actor.address(), pack(&message)));
        self.expect_answer(&pending)
    }

    /// Takes the pushes and broadcasts of type `M` that a session has received, oldest first.
    #[track_caller]
    pub fn received<M: Message>(&mut self, session: &Session<impl Actor>) -> Vec<M> {
        let unread = &mut self.driver.get_mut().players[session.player].unread;
        let taken = unread.extract_if(.., |message| message.name == M::NAME);
        taken.map(|message| read(&message.body)).collect()
    }

    /// The session's mirror of its [view](HasView), or why the actor can't make that.
    ///
    /// The client begins to watch at the first call. From then on its mirror follows at the kind's rate,
    /// so [advance](Self::advance) the clock by its [`PERIOD`](HasView::PERIOD) to see the last turns.
    ///
    /// # Panics
    ///
    /// If the client is away or closed at the first call.
    #[track_caller]
    pub fn view<A: HasView>(&mut self, session: &Session<A>) -> Result<A::View, Failure> {
        let driver = self.driver.get_mut();
        if let Some(watch) = driver.players[session.player].watch() {
            driver.send(session.player, watch);
        }
        loop {
            if let Some(view) =
                driver.players[session.player].mirror.as_ref().and_then(|it| it.read())
            {
                return view;
            }
            assert!(
                driver.connection_of(session.player).is_some(),
                "this client is away or closed"
            );
            // An actor writes only so many whole views at once.
            driver.advance(Duration::from_millis(10));
        }
    }

    /// What the session's client has been sent of its [view](Self::view).
    pub fn view_traffic<A: HasView>(&self, session: &Session<A>) -> ViewTraffic {
        let mirror = &self.driver.borrow().players[session.player].mirror;
        mirror.as_ref().map(|it| it.traffic).unwrap_or_default()
    }

    /// Why the session is closed, if it is. A client that is away finds out when it comes back.
    pub fn closed<A>(&self, session: &Session<A>) -> Option<Failure> {
        self.driver.borrow().players[session.player].closed.clone()
    }

    /// How many rewinds the session's client has been told of. See [`crash`](Self::crash).
    pub fn rewinds<A>(&self, session: &Session<A>) -> u64 {
        self.driver.borrow().players[session.player].rewinds
    }

    /// A copy of an actor's state, unless it hasn't started or has ended.
    #[track_caller]
    pub fn state<A: Actor>(&self, actor: &Ref<A>) -> Option<A> {
        let saved = self.driver.borrow_mut().show(actor.address()).saved;
        decant::internals::load(&saved).unwrap_or_else(|why| panic!("{why}"))
    }

    /// What [`Context::url_of`](decant::Context::url_of) says of an actor. It is another after [`move_to`](Self::move_to).
    pub fn url_of<A>(&self, actor: &Ref<A>) -> Option<String> {
        self.driver.borrow_mut().locate(actor.address())?.url
    }

    /// The [pool](Actor::POOL) in which a cluster would run the actor. The world has one node, which runs all.
    pub fn pool<A>(&self, actor: &Ref<A>) -> Option<String> {
        self.driver.borrow_mut().locate(actor.address())?.pool
    }

    /// The actors that a query [finds](decant::Context::find). It panics if the query fails.
    #[track_caller]
    pub fn find(&self, query: Query) -> Found {
        self.driver.borrow_mut().find(query)
    }

    /// Lets the test go on when the node warns of something, so that it can see what becomes of
    /// [parked](Self::parked) inputs.
    ///
    /// It is off by default so that no test overlooks what would call an operator. Call it only in
    /// a test of such a failure. There is no gain to measure. See `journal/test-kit.md`.
    pub fn allow_warnings(&mut self) {
        self.driver.get_mut().allows_warnings = true;
    }

    /// The timers, results and letters that couldn't run at an actor, oldest first, as
    /// `decant parked` would show them.
    #[track_caller]
    pub fn parked<A>(&self, actor: &Ref<A>) -> Vec<ParkedInput> {
        self.driver.borrow_mut().show(actor.address()).parked
    }

    /// Turns the clock forward, and fires the timers on the way, in order.
    #[track_caller]
    pub fn advance(&mut self, span: Duration) {
        self.driver.get_mut().advance(span);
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
        self.driver.get_mut().run_effects();
    }

    /// Drains the node into a new one that runs `game`, which takes a second or so of the world's
    /// time. With a newer game this tests [`Actor::migrate`]. If a cluster would refuse the game's
    /// shapes, a state can't be loaded, or tags change under the same [`TAGS_VERSION`](Actor::TAGS_VERSION), nothing moves, and the error says why.
    #[track_caller]
    pub fn move_to(&mut self, game: Game) -> Result<(), String> {
        self.driver.get_mut().move_to(game)
    }

    /// Kills the node and starts it again, which takes a few seconds of the world's time. The clients
    /// resume as the libraries do.
    ///
    /// A [real-time](Actor::REAL_TIME) actor goes back to its last save, which lacks up to 250 ms of
    /// its turns. Its clients are [told](Self::rewinds), and the messages of those turns run again.
    /// Their pushes are received again, but their asks keep their first answers. No other actor
    /// loses anything.
    #[track_caller]
    pub fn crash(&mut self) {
        self.driver.get_mut().crash();
    }

    #[track_caller]
    fn send<M>(&mut self, player: usize, message: decant_wire::Message) -> Pending<M> {
        let driver = self.driver.get_mut();
        let (number, frame) = driver.players[player].ask(message);
        driver.send(player, frame);
        Pending { player, number, message: PhantomData }
    }

    #[track_caller]
    fn expect_answer<M: Message>(&self, ask: &Pending<M>) -> Result<M::Reply, Failure> {
        let Some(answer) = self.answer(ask) else {
            panic!("{:?} has no answer yet; ask with `begin`, and later call `answer`", M::NAME);
        };
        answer
    }
}
