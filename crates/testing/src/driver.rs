//! All that surrounds a node in a test: its clients, its effects, its operator and its clock.

use std::collections::BTreeMap;
use std::time::Duration;

use decant::internals::App;
use decant::{Address, Client, EffectId, Failure, Game};
use decant_core::api::actors::{ActorContents, ActorName, ListRequest, Remedy};
use decant_core::api::client::{Check, ClientAction, ClientEvent};
use decant_core::api::config::{Config, Identity};
use decant_core::api::game::Instance;
use decant_core::api::listing::ListKind;
use decant_core::api::operator::{Command, Location, NodeStatus, Notice, Refusal, Reply, Ticket};
use decant_core::api::tags::{AdmittedFind, Find, Found, Query};
use decant_core::api::tuning::actors::LONGEST_SWEEP;
use decant_core::driver::{Action, Event};
use decant_core::ids::{ActorId, ConnectionId, DiskId, NodeId};
use decant_core::time::{Instant, WallTime};
use decant_schema::{History, Record};
use decant_wire::typed::{self, Message as _};
use decant_wire::{ClientFrame, DoorFrame, Message};

use crate::checked::{Board, CheckedGame, tally};
use crate::cluster::Cluster;
use crate::envoy;
use crate::player::{Player, through_a_door};
use crate::storage::Disk;

const START_OF_2030: WallTime = WallTime(1_893_456_000_000_000);
/// How long a node may take to start, or to drain.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// Past this, actors are taken to be messaging each other for ever.
const MOST_PASSES_AT_ONE_TIME: usize = 1_000_000;

pub(crate) struct Driver {
    cluster: Cluster,
    /// The node that has the actors and the clients, and its game.
    node: Identity,
    app: App,
    /// The shapes of the games that have run.
    shapes: History,
    seed: u64,
    pub(crate) board: Board,
    pub(crate) players: Vec<Player>,
    /// The open connections, each with the index of its player.
    connections: BTreeMap<ConnectionId, usize>,
    connections_made: u64,
    effects: Vec<Effect>,
    reply: Option<Result<Reply, Refusal>>,
    /// The actors' queries under way, which need no call of the test's.
    finds: BTreeMap<Ticket, (Effect, Find)>,
    /// Until then the node may have work that it finds only by its ticks, such as a session that expires.
    ticks_until: Instant,
    pub(crate) allows_warnings: bool,
}

struct Effect {
    actor: ActorId,
    address: Address,
    id: EffectId,
    work: Message,
}

impl Driver {
    pub(crate) fn new(game: Game, seed: u64) -> Self {
        let app = App::from(game);
        let mut driver = Self {
            cluster: Cluster::new(WallTime(START_OF_2030.0 - LONGEST_WAIT.as_micros() as u64)),
            node: identity(NodeId(1), &app),
            app,
            shapes: History::default(),
            seed,
            board: Board::default(),
            players: Vec::new(),
            connections: BTreeMap::new(),
            connections_made: 0,
            effects: Vec::new(),
            reply: None,
            finds: BTreeMap::new(),
            ticks_until: Instant(0),
            allows_warnings: false,
        };
        driver.start_node(Disk::default());
        driver.advance(LONGEST_WAIT - driver.cluster.now.since(Instant(0)));
        driver
    }

    fn start_node(&mut self, disk: Disk) {
        let news = self.shapes.news(&self.app.schema);
        let parts = news.map(|(part, shape)| (part.clone(), shape.clone())).collect();
        self.shapes.push(Record { game_version: self.app.version, exact: true, parts });
        let game = CheckedGame { game: self.app.game.clone(), board: self.board.clone() };
        let seed = self.seed.rotate_left(32) ^ self.node.id.0;
        self.cluster.start(config(), self.node.clone(), std::sync::Arc::new(game), seed, disk);
        self.wait_for(self.node.id, |status| status.ready).expect("a node starts");
    }

    /// Returns the index of the new player.
    #[track_caller]
    pub(crate) fn join(&mut self, actor: &Address, client: Client) -> Result<usize, Failure> {
        let player = self.players.len();
        self.players.push(Player::new(player.to_string(), actor.clone(), client));
        self.connect(player);
        match &self.players[player] {
            it @ Player { closed: Some(why), .. } if !it.has_joined() => Err(why.clone()),
            _ => Ok(player),
        }
    }

    pub(crate) fn connection_of(&self, player: usize) -> Option<ConnectionId> {
        self.connections.iter().find(|(_, it)| **it == player).map(|(id, _)| *id)
    }

    #[track_caller]
    pub(crate) fn connect(&mut self, player: usize) {
        self.connections_made += 1;
        let connection = ConnectionId(self.connections_made);
        self.connections.retain(|_, it| *it != player);
        self.connections.insert(connection, player);
        self.players[player].is_in_doubt = false;
        self.players[player].greet().into_iter().for_each(|event| self.say(connection, event));
        self.settle();
    }

    #[track_caller]
    pub(crate) fn disconnect(&mut self, connection: ConnectionId) {
        self.ticks_until = self.cluster.now + config().session_timeout * 2;
        self.say(connection, ClientEvent::Closed);
        self.settle();
    }

    #[track_caller]
    pub(crate) fn set_in_doubt(&mut self, player: usize, is_in_doubt: bool) {
        let connection = self.connection_of(player).expect("this client is away");
        self.players[player].is_in_doubt = is_in_doubt;
        self.say(connection, if is_in_doubt { ClientEvent::InDoubt } else { ClientEvent::Heard });
        self.settle();
    }

    /// Does nothing if the player's session is closed.
    #[track_caller]
    pub(crate) fn send(&mut self, player: usize, frame: ClientFrame) {
        let Player { client: Client { subject, .. }, closed: None, .. } = &self.players[player]
        else {
            return;
        };
        let Some(connection) = self.connection_of(player) else {
            panic!("{subject} is away, and can send nothing until `come_back`");
        };
        if self.players[player].is_in_doubt {
            self.set_in_doubt(player, false);
        }
        let event = match through_a_door(&frame) {
            Ok(frame) => Some(ClientEvent::Frame(frame)),
            Err(why) => self.players[player].hear(DoorFrame::Error { why }),
        };
        event.into_iter().for_each(|event| self.say(connection, event));
        self.settle();
    }

    /// A door passes a `leave` on once all is acknowledged, so a real-time actor must be saved first.
    #[track_caller]
    pub(crate) fn leave(&mut self, player: usize) {
        self.send(player, self.players[player].leave());
        let end = self.cluster.now + config().tuning.turns.real_time_save;
        while self.players[player].awaits_ack() && self.cluster.now < end {
            self.cluster.now = self.cluster.next_alarm().min(end);
            self.settle();
        }
    }

    pub(crate) fn say(&mut self, connection: ConnectionId, event: ClientEvent) {
        if matches!(event, ClientEvent::Closed) {
            self.connections.remove(&connection);
        }
        self.cluster.post(self.node.id, Event::Client(connection, event));
    }

    /// The clock leaps from one alarm to the next, so that a month takes no longer than its timers.
    /// To the node that is as if it had been frozen in between. So it first ticks until its sweeps have found all
    /// that the test has done, and have put the idle actors to sleep.
    #[track_caller]
    pub(crate) fn advance(&mut self, span: Duration) {
        let swept = self.cluster.now + config().sleep_after + LONGEST_SWEEP * 2;
        self.ticks_until = self.ticks_until.max(swept);
        let end = self.cluster.now + span;
        while self.cluster.now < end {
            let ticks = self.cluster.now < self.ticks_until;
            let next = if ticks { self.cluster.deadline() } else { self.cluster.next_alarm() };
            self.cluster.now = next.min(end);
            self.settle();
        }
    }

    #[track_caller]
    pub(crate) fn run_effects(&mut self) {
        // The results may start more effects, which wait for the next call.
        for Effect { actor, address, id, work } in std::mem::take(&mut self.effects) {
            let attempt = || self.app.effects.run(address.clone(), id, work.clone());
            let result = match work.name == ListKind::NAME {
                true => self.list(typed::decode(&work.body).expect("a job wrote it")),
                false => block_on(async {
                    attempt().await;
                    attempt().await
                }),
            };
            self.cluster
                .post(self.node.id, Event::EffectDone { actor, effect: id, result, trace: None });
            self.settle();
        }
    }

    /// Carries out the effect by which a job lists actors.
    fn list(&mut self, wanted: ListKind) -> Message {
        let reply = self.command(self.node.id, Command::ListActors(wanted.request()));
        let Ok(Reply::Actors(page)) = reply else { panic!("no actors are listed: {reply:?}") };
        typed::pack(&wanted.answer(page).expect("one node has them all")).expect("it is plain data")
    }

    #[track_caller]
    pub(crate) fn find(&mut self, query: Query) -> Found {
        match self.command(self.node.id, Command::Find(query)) {
            Ok(Reply::Found(found)) => found,
            other => panic!("the query has failed: {other:?}"),
        }
    }

    /// Starts a node with `game`, hands the clients over to it, and drains the old one.
    #[track_caller]
    pub(crate) fn move_to(&mut self, game: Game) -> Result<(), String> {
        let app = App::from(game);
        let node = identity(NodeId(self.node.id.0 + 1), &app);
        if let Some(conflict) = self.shapes.conflicts(&app.schema, app.version).first() {
            return Err(format!("a cluster would refuse this build: {conflict}"));
        }
        self.check_states(&app)?;
        if let Some(kind) = node.unreadable_kind(&self.node) {
            return Err(format!("version {} of the game can't read a {kind}", app.version));
        }
        self.app = app;
        let old = std::mem::replace(&mut self.node, node);
        self.start_node(Disk::default());
        for (connection, player) in self.connections.clone() {
            self.connect(player);
            self.cluster.post(old.id, Event::Client(connection, ClientEvent::Closed));
        }
        let drained = self.command(old.id, Command::Drain).map_err(|why| why.to_string());
        let is_safe = |status: &NodeStatus| status.drain.as_ref().is_some_and(|it| it.safe);
        if let Err(why) = drained.and_then(|_| self.wait_for(old.id, is_safe)) {
            panic!("{} can't be drained: {why}", old.name);
        }
        self.cluster.stop(&old);
        self.settle();
        Ok(())
    }

    /// Kills the node, starts it again on its disk, and has the clients resume.
    #[track_caller]
    pub(crate) fn crash(&mut self) {
        let disk = self.cluster.stop(&self.node);
        self.node.id = NodeId(self.node.id.0 + 1);
        self.start_node(disk);
        for player in std::mem::take(&mut self.connections).into_values() {
            self.connect(player);
        }
        self.wait_for(self.node.id, has_all_shards).expect("a node recovers its own log");
    }

    /// A drain would move some actors before it found one that can't move, and no test could go on
    /// from there.
    #[track_caller]
    fn check_states(&mut self, app: &App) -> Result<(), String> {
        let mut next = Some(ActorId::default());
        while let Some(from) = next {
            let list = Command::ListActors(ListRequest { from, ..ListRequest::default() });
            let Ok(Reply::Actors(page)) = self.command(self.node.id, list) else {
                unreachable!("a node that has all actors can list them");
            };
            let actors = page.actors.into_iter().filter_map(|summary| summary.actor);
            for actor in actors.filter(|actor| actor.as_str() != envoy::ADDRESS) {
                let saved = self.show(&actor).saved;
                if !saved.is_empty() {
                    app.game.load(&actor, &saved).map_err(|why| why.to_string())?;
                    let [before, after] = [&self.app, app].map(|it| {
                        it.game.taggings().into_iter().find(|it| it.kind == actor.kind())
                    });
                    // A `migrate` that draws its tags has none that a release could change.
                    let tally_in = |app: &App| {
                        let tries = if app.game.migrates(&actor, &saved) { 32 } else { 1 };
                        let tally_of = |it: Box<dyn Instance>| it.tags().map(|it| tally(&it));
                        let mut all =
                            (0..tries).map(|_| app.game.load(&actor, &saved).ok().map(tally_of));
                        all.next()
                            .flatten()
                            .filter(|first| all.all(|it| it.as_ref() == Some(first)))
                    };
                    let differ = || {
                        tally_in(&self.app).zip(tally_in(app)).is_some_and(|(old, new)| old != new)
                    };
                    if before.is_some() && before == after && differ() {
                        return Err(format!(
                            "{actor} would get other tags; raise its `TAGS_VERSION`"
                        ));
                    }
                }
            }
            next = page.next;
        }
        Ok(())
    }

    /// What `decant where` would name.
    pub(crate) fn locate(&mut self, actor: &Address) -> Option<Location> {
        let reply = self.command(self.node.id, Command::Where(vec![actor.clone()]));
        let Ok(Reply::Locations(mut all)) = reply else { panic!("{actor} is nowhere: {reply:?}") };
        all.pop()
    }

    /// What `decant actor show` would find.
    #[track_caller]
    pub(crate) fn show(&mut self, actor: &Address) -> ActorContents {
        match self.command(self.node.id, Command::PeekAtActor(ActorName::Address(actor.clone()))) {
            Ok(Reply::Actor(details)) => details.contents.unwrap_or_default(),
            Err(Refusal::NoSuchActor) => ActorContents::default(),
            other => panic!("{actor} can't be shown: {other:?}"),
        }
    }

    #[track_caller]
    pub(crate) fn treat(&mut self, actor: &Address, remedy: Remedy) {
        let order = Command::Treat(ActorName::Address(actor.clone()), remedy);
        if let Err(why) = self.command(self.node.id, order) {
            panic!("{actor} can't be treated: {why}");
        }
    }

    #[track_caller]
    fn command(&mut self, node: NodeId, command: Command) -> Result<Reply, Refusal> {
        self.cluster.post(node, Event::Command(Ticket(0), command));
        self.settle();
        self.reply.take().expect("a node that waits for no IO replies at once")
    }

    #[track_caller]
    fn wait_for(&mut self, node: NodeId, is_so: fn(&NodeStatus) -> bool) -> Result<(), String> {
        let end = self.cluster.now + LONGEST_WAIT;
        loop {
            match self.command(node, Command::Status) {
                Ok(Reply::Status(status)) if is_so(&status) => return Ok(()),
                status if self.cluster.now >= end => return Err(format!("{status:?}")),
                _ => self.cluster.now = self.cluster.deadline(),
            }
        }
    }

    /// Lets the nodes work until only time could give them more to do.
    #[track_caller]
    fn settle(&mut self) {
        for _ in 0..MOST_PASSES_AT_ONE_TIME {
            let Some(actions) = self.cluster.step() else { return };
            if let Some(fault) = self.board.notes().fault.take() {
                panic!("{fault}");
            }
            for action in actions {
                self.act(action);
            }
        }
        panic!("the actors don't stop messaging each other");
    }

    #[track_caller]
    fn act(&mut self, action: Action) {
        match action {
            Action::Client(connection, ClientAction::Send(frame)) => {
                let player = self.connections.get(&connection);
                if let Some(event) = player.and_then(|it| self.players[*it].hear(frame)) {
                    self.say(connection, event);
                }
            }
            Action::Client(connection, ClientAction::ReportWritten) => {
                self.say(connection, ClientEvent::Written);
            }
            Action::Client(connection, ClientAction::CheckOutflow) => {
                self.say(connection, ClientEvent::Checked(Check::default()));
            }
            // An actor's new owner starts its unfinished effects again.
            Action::RunEffect { effect, .. } if self.effects.iter().any(|it| it.id == effect) => {}
            Action::RunEffect { actor, address, effect: id, work, .. }
                if work.name == Find::NAME =>
            {
                let (command, find) = AdmittedFind::of(&work).expect("it has that name").open();
                let ticket = Ticket(self.finds.last_key_value().map_or(1, |(last, _)| last.0 + 1));
                self.cluster.post(self.node.id, Event::Command(ticket, command));
                self.finds.insert(ticket, (Effect { actor, address, id, work }, find));
            }
            Action::RunEffect { actor, address, effect, work, .. } => {
                self.effects.push(Effect { actor, address, id: effect, work });
            }
            Action::Reply(ticket, reply) => match self.finds.remove(&ticket) {
                Some((Effect { actor, id: effect, .. }, find)) => {
                    let result = find.answer(reply);
                    self.cluster.post(
                        self.node.id,
                        Event::EffectDone { actor, effect, result, trace: None },
                    );
                }
                None => self.reply = Some(reply),
            },
            Action::Notice(Notice::Warning(warning)) if !self.allows_warnings => {
                panic!("the node warns: {warning}\nIf that is expected, call `allow_warnings`.");
            }
            Action::Exit => unreachable!("the test kit tells no node to stop"),
            Action::Restart { reason } => panic!("the node gave up, because {reason}"),
            _ => {}
        }
    }
}

/// A node's defaults, but for what a clock that stands still or leaps can't do with.
fn config() -> Config {
    let mut config = Config {
        replicas: 1,
        commit_interval: Duration::ZERO,
        rebalance: false,
        self_emptying: false,
        shows_panics: true,
        ..Config::default()
    };
    for limits in [&mut config.access.player, &mut config.access.backend] {
        // Each of a test's sessions has a connection of its own.
        limits.connections = usize::MAX;
        limits.messages_per_second = u64::MAX;
        limits.delivered_bytes_per_second = u64::MAX;
        limits.new_actors_per_hour = u64::MAX;
    }
    config.tuning.credit.fan_out_per_second = u64::MAX;
    // A gateway counts ticks until it next tells an actor that a client is still there, whereas the
    // actor goes by the clock. After a leap, the next tick is due at once.
    config.tuning.gateway.refreshes_per_timeout = 120;
    config
}

fn has_all_shards(status: &NodeStatus) -> bool {
    let widths = status.ranges.iter().map(|range| range.last.0 - range.first.0);
    widths.reduce(|sum, width| sum + width + 1) == Some(u128::MAX)
}

fn identity(id: NodeId, app: &App) -> Identity {
    Identity {
        id,
        name: format!("node-{}", id.0),
        disk: DiskId(id.0),
        zone: None,
        peer_address: String::new(),
        admin_address: String::new(),
        client_url: format!("ws://node-{}/", id.0),
        max_actors: u32::MAX.into(),
        game_version: app.version,
        build: app.build(0),
        versions: decant_core::version::Versions::OWN,
        kinds: app.schema.kinds(),
        created_only_by: app.game.created_only_by(),
        tag_rules: decant_core::api::tags::rules_of(app.game.taggings()),
        pool: None,
        pools: app.game.pools(),
        cores: config().workers,
        hosts: config().tuning.hosts.count,
        canary_millionths: None,
        room_for_sleepers: None,
        takes_doors: false,
        has_seats: app.has_seats,
        terms: (&config()).into(),
    }
}

/// Runs `work` on a thread of its own, because a test may be inside a Tokio runtime already.
fn block_on<T: Send>(work: impl Future<Output = T> + Send) -> T {
    let run = || {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build();
        tokio.expect("a runtime for effects").block_on(work)
    };
    let ended = std::thread::scope(|scope| scope.spawn(run).join());
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
