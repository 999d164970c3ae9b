//! A game: its kinds of actor, its effects and its version.

use std::{any::TypeId, collections::BTreeMap, path::Path, process::ExitCode, sync::Arc};

use decant_core::api::game::{self as protocol, Instance, LoadError, catching};
use decant_core::api::tags::Tagging;
use decant_core::api::tuning::gateway::MOST_SEATS;
use decant_core::api::tuning::tags::MAX_TAGS;
use decant_core::api::views::ViewKind;
use decant_data::shape::Shape;
use decant_node::{App, Config};
use decant_schema::{Schema, clients::Interface};

use crate::builtin::{deduplicator::Deduplicator, part::Part};
use crate::effect::{Effects, Runner};
use crate::instance::Kind;
use crate::namesakes::{Listed, Taker};
use crate::state::version_of;
use crate::{Actor, Address, Code, Create, Failure, Inbox, Job, Jobs, Message, NodeError, Sender};

/// Everything that a node runs. Build it in `main`, or hand it to a `World` of `decant-testing`.
#[derive(Clone)]
#[must_use = "a game does nothing until `main` is called"]
pub struct Game {
    version: u32,
    kinds: Kinds,
    effects: Effects,
    listed: Listed,
    allows_seats: bool,
}

impl Game {
    /// A game with no actors yet.
    ///
    /// Raise `version` with each release that changes a state, or adds or drops a kind. If a release
    /// raises a kind's [`VERSION`](Actor::VERSION) or adds a kind, then going back from it stops the
    /// actors of that kind that it has saved, until it returns.
    pub fn new(version: u32) -> Self {
        Self {
            version,
            kinds: Kinds::default(),
            effects: Effects::default(),
            listed: Listed::default(),
            allows_seats: true,
        }
    }

    /// Turns off every kind's [`SEATS`](Actor::SEATS), for a cluster whose clients can't reach all of its doors.
    pub fn without_seats(self) -> Self {
        Self { allows_seats: false, ..self }
    }

    /// Adds a kind of actor.
    ///
    /// # Panics
    ///
    /// If its [`KIND`](Actor::KIND) is taken, empty, has a slash after its start or begins with `decant.`, if two of its messages share a
    /// name, if its [`VERSION`](Actor::VERSION) is above the game's, or if its [`POOL`](Actor::POOL) has a name that no node
    /// could have, or is that of a kind of members.
    #[track_caller]
    pub fn actor<A: Actor>(mut self) -> Self {
        // The node's own check doesn't see a flag that only the game's crate is compiled with.
        const { assert!(A::UNWINDS, "a game can't be built with `panic = \"abort\"`") };
        const { assert!(A::TAGS.len() <= MAX_TAGS, "a kind may have 128 names of tags") };
        let kind = A::KIND;
        let word = kind.strip_prefix('/').unwrap_or(kind);
        assert!(!word.is_empty() && !word.contains('/'), "{kind:?} is empty or has a slash");
        assert!(!kind.starts_with(Address::RESERVED), "{kind:?} begins as Decant's own kinds do");
        assert!(
            A::VERSION <= self.version,
            "the state of a {kind} is at version {}, so raise the version in `Game::new`",
            A::VERSION
        );
        assert!(
            A::POOL.is_none_or(decant_core::api::config::is_plain_name),
            "the pool of a {kind} must be named with 1 to 63 letters, digits, `-`, `_` and `.`"
        );
        assert!(
            A::POOL.is_none() || word == kind,
            "a {kind} runs in its anchor's pool, and can't name one"
        );
        let inbox = Inbox::<A>::of_kind(Kinds::default());
        inbox.list_types(&mut self.listed);
        let taken = self.kinds.0.insert(kind, Arc::new(inbox));
        assert!(taken.is_none(), "two kinds of actor are named {kind:?}");
        self
    }

    /// Adds the function that carries out [`Context::effect`](crate::Context::effect) for one type
    /// of work. It runs on Tokio, away from the turns.
    ///
    /// If it panics it is run again, after ever longer pauses, until it returns. Put a failure that
    /// the actor should know about in the reply.
    ///
    /// A reply may have 8 MiB. If it has more, or wouldn't be read again as it is, the actor gets its
    /// work back as [undelivered](crate::HandleUndelivered). If the actor doesn't take that, the reply
    /// counts as a panic, so that a release can still deliver it.
    ///
    /// ```
    /// # use decant::{Game, Job, message};
    /// # use decant::data;
    /// # async fn charge_card(cents: u64, idempotency_key: String) -> bool { true }
    /// #[data]
    /// struct Charge { cents: u64 }
    /// message!(Charge, "charge" => Charged);
    ///
    /// #[data]
    /// struct Charged { paid: bool }
    /// message!(Charged, "charged");
    ///
    /// let game = Game::new(1).effect(|charge: Charge, job: Job| async move {
    ///     Charged { paid: charge_card(charge.cents, job.id.to_string()).await }
    /// });
    /// ```
    ///
    /// # Panics
    ///
    /// If the game already has an effect of this name.
    #[track_caller]
    pub fn effect<E, F>(mut self, run: impl Fn(E, Job) -> F + Send + Sync + 'static) -> Self
    where
        E: Message<Reply: Message>,
        F: Future<Output = E::Reply> + Send + 'static,
    {
        self.effects.add(run);
        self.listed.add(Taker::Effect, E::NAME, TypeId::of::<E>());
        self
    }

    /// Runs a node until it is told to stop, as the command line says: `--dev`, or `--config FILE`.
    /// With `--shapes` it only prints its shapes, and with `--check-shapes FILE` it only checks them.
    /// With `--write-types FILE` it only writes its clients' types.
    ///
    /// It blocks the calling thread. That may be one of a Tokio runtime, as under `#[tokio::main]`.
    pub fn main(self) -> ExitCode {
        decant_node::main(self.clone().into(), |backend| self.interface(backend))
    }

    /// What `--write-types` writes its files from. Only a `backend`'s have the messages for backends.
    pub fn interface(&self, backend: bool) -> Interface {
        Interface::new(|builder| {
            let kinds = self.kinds.0.iter();
            kinds.map(|(name, kind)| kind.exposed().describe(name, backend, builder)).collect()
        })
    }

    /// Runs a node with this configuration file, for a game that has a command line of its own.
    ///
    /// The node takes the process over: it handles signals, and if the cluster gives it up it
    /// executes the program anew, with the same arguments.
    pub fn run(self, config: impl AsRef<Path>) -> Result<(), NodeError> {
        decant_node::run(Config::load(config.as_ref())?, self.into())
    }

    /// The shapes of its states, messages and replies. A cluster refuses a build whose shapes
    /// conflict with those of an earlier one.
    pub fn schema(&self) -> Schema {
        let mut schema = Schema::default();
        self.kinds.0.values().for_each(|kind| kind.describe(&mut schema));
        self.effects.describe(&mut schema);
        schema
    }
}

#[doc(hidden)]
impl From<Game> for App {
    fn from(game: Game) -> Self {
        let (schema, Game { version, mut kinds, effects, listed, allows_seats }) =
            (game.schema(), game);
        let listed = Arc::new(listed);
        kinds
            .0
            .values_mut()
            .for_each(|kind| *kind = kind.among(listed.clone(), schema.risky_states.clone()));
        let types = kinds.0.values().map(|kind| kind.type_name()).collect();
        let has_seats = allows_seats && kinds.0.values().any(|kind| kind.has_seats());
        let kinds = Arc::new(kinds.with::<Jobs>().with::<Part>().with::<Deduplicator>());
        let effects = Arc::new(Runner(effects, kinds.clone()));
        Self { game: kinds, version, types, schema, has_seats, effects }
    }
}

/// The game's kinds of actor, by name.
#[derive(Clone, Default)]
pub(crate) struct Kinds(BTreeMap<&'static str, Arc<dyn Kind>>);

impl Kinds {
    /// Adds one of Decant's own kinds, which may write to all that are here so far.
    fn with<A: Actor>(mut self) -> Self {
        self.0.insert(A::KIND, Arc::new(Inbox::<A>::of_kind(self.clone())));
        self
    }

    /// Fails if an actor of this kind wouldn't take the message from this sender.
    pub(crate) fn check(
        &self,
        kind: &str,
        message: (&str, &[u8]),
        from: Sender,
    ) -> Result<(), Failure> {
        self.named(kind).map_err(|reason| Failure::new(Code::Unknown, reason))?.check(message, from)
    }

    /// Whether two bodies of a message to this kind have one value.
    pub(crate) fn are_same(&self, kind: &str, name: &str, bodies: [&[u8]; 2]) -> bool {
        bodies[0] == bodies[1] || self.named(kind).is_ok_and(|kind| kind.are_same(name, bodies))
    }

    pub(crate) fn shape_of(&self, kind: &str, message: &str) -> Option<Shape> {
        self.0.get(kind)?.shape_of(message)
    }

    /// The body that a letter to this kind would have, in place of one that a backend has written.
    pub(crate) fn respell(
        &self,
        kind: &str,
        message: (&str, &[u8]),
        from: Sender,
    ) -> Result<bytes::Bytes, Failure> {
        self.named(kind)
            .map_err(|reason| Failure::new(Code::Unknown, reason))?
            .respell(message, from)
    }

    /// Whether this actor has a handler for an undelivered effect of this name.
    pub(crate) fn takes_back(&self, address: &Address, name: &str) -> bool {
        self.0.get(address.kind()).is_some_and(|kind| kind.takes_back(name))
    }

    fn of(&self, address: &Address) -> Result<Arc<dyn Kind>, String> {
        self.named(address.kind()).cloned()
    }

    fn named(&self, kind: &str) -> Result<&Arc<dyn Kind>, String> {
        self.0.get(kind).ok_or_else(|| format!("the game has no actors of kind {kind:?}"))
    }
}

impl protocol::Game for Kinds {
    fn migrates(&self, address: &Address, state: &[u8]) -> bool {
        let versions = version_of(state).zip(self.0.get(address.kind()));
        // In development, any load may fit the state to edited types.
        let may_refit = decant_node::is_development();
        versions.is_some_and(|(saved, kind)| saved < kind.version() || may_refit)
    }

    fn fold(&self, state: &[u8], patches: &[&[u8]]) -> Result<Vec<u8>, String> {
        decant_data::header::fold(state, patches).map_err(|why| why.to_string())
    }

    fn foreign_version(&self, address: &Address, state: &[u8]) -> Option<u32> {
        let known = self.0.get(address.kind()).map(|kind| kind.version());
        version_of(state).filter(|saved| Some(*saved) > known)
    }

    fn fields<'a>(&self, state: &'a [u8]) -> &'a [u8] {
        state.get(decant_data::header::HEADER_BYTES..).unwrap_or_default()
    }

    fn creates(&self, address: &Address, call: protocol::Call<'_>) -> bool {
        self.0.get(address.kind()).is_none_or(|kind| kind.is_created_by(call))
    }

    fn created_only_by(&self) -> BTreeMap<String, Vec<String>> {
        let each = self.0.iter().filter_map(|(name, kind)| match kind.creation() {
            Create::OnlyBy(all) => {
                Some((name.to_string(), all.iter().map(|&it| it.into()).collect()))
            }
            Create::ByAnything => None,
        });
        each.collect()
    }

    fn pools(&self) -> BTreeMap<String, String> {
        self.0
            .iter()
            .filter_map(|(name, kind)| Some((name.to_string(), kind.pool()?.into())))
            .collect()
    }

    fn import_timer(
        &self,
        address: &Address,
        message: &decant_wire::Message,
    ) -> Result<bytes::Bytes, Failure> {
        self.respell(address.kind(), (&message.name, &message.body), Sender::Actor(address))
    }

    fn is_real_time(&self, address: &Address) -> bool {
        self.0.get(address.kind()).is_some_and(|kind| kind.is_real_time())
    }

    fn taggings(&self) -> Vec<Tagging> {
        self.0.values().map(|kind| kind.tagging()).filter(|it| !it.names.is_empty()).collect()
    }

    fn view_kind(&self, address: &Address) -> Option<ViewKind> {
        self.0.get(address.kind())?.view_kind()
    }

    fn seats(&self, address: &Address) -> u8 {
        if self.0.get(address.kind()).is_some_and(|kind| kind.has_seats()) { MOST_SEATS } else { 0 }
    }

    fn watches_presence(&self, address: &Address) -> bool {
        self.0.get(address.kind()).is_some_and(|kind| kind.watches_presence())
    }

    fn create(&self, address: &Address) -> Result<Box<dyn Instance>, Failure> {
        Ok(self.of(address).map_err(|reason| Failure::new(Code::Unknown, reason))?.create())
    }

    fn import(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        self.of(address).map_err(LoadError::Foreign)?.import(state)
    }

    fn load(&self, address: &Address, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        let kind = self.of(address).map_err(LoadError::Foreign)?;
        // A migration is the game's code. If it panics, that must abort one move and leave the node
        // running.
        catching(|| kind.load(state)).unwrap_or_else(|panic| {
            Err(LoadError::Broken(format!("loading {address} panicked: {panic}")))
        })
    }
}
