//! What one thread does about each turn that it runs.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use decant_admin::{Cursor, Tally, TurnLine, Wait};
use decant_core::api::{
    calls::{DEDUPLICATOR, Forwarded},
    game::{Call, Client, Sender},
    observed::{Observed, TurnStart},
    tuning::limits::PANIC_CHARS,
    work::{LOAD, SAVE, VIEW},
};
use decant_wire::{Address, Code, Failure, json};

use super::{Observer, handlers::Handler, spans::OpenSpan};
use crate::logging::{self, Scope};
use crate::{clock::Clock, tuning::observing::TAILED_BODY_BYTES};

pub(crate) struct TurnObserver {
    observer: Observer,
    clock: Clock,
    /// One for each handler, once this thread has run that.
    tallies: Vec<Option<Arc<Tally>>>,
    /// A copy of the followed actors, with its version.
    followed: (u64, Vec<Address>),
    running: Option<Running>,
    /// The handler under which the save or load that is under way counts.
    state_task: Option<usize>,
}

struct Running {
    handler: usize,
    began: Instant,
    span: Option<OpenSpan>,
}

/// A turn that has ended.
struct Ended<'a> {
    turn: &'a TurnStart<'a>,
    wait: Wait,
    took: Duration,
    failure: Option<&'a Failure>,
}

impl TurnObserver {
    pub(crate) fn new(observer: &Observer, clock: Clock) -> Self {
        let tallies = vec![None; observer.0.handlers.all().len()];
        let (observer, followed) = (observer.clone(), (0, Vec::new()));
        Self { observer, clock, tallies, followed, running: None, state_task: None }
    }

    /// Several turns may share a save, so saves, loads and views count as handlers of their own.
    pub(crate) fn enter(&mut self, actor: &Address, task: &str) {
        if self.running.is_none() && [SAVE, LOAD, VIEW].contains(&task) {
            let handlers = &self.observer.0.handlers;
            let index = *self.state_task.insert(handlers.index_of(actor.kind(), task));
            let (actor, (_, handler)) = (actor.clone(), handlers.all()[index].name);
            logging::set_scope(Some(Scope { actor, handler, trace: None }));
        }
    }

    pub(crate) fn leave(&mut self, entered: decant_core::time::Instant) {
        let Some(index) = self.state_task.take() else { return };
        let now = Instant::now();
        let took = self.clock.instant(now).since(entered);
        self.tally(index).count(took, Wait::Unknown, 0, None);
        if took >= self.observer.0.slow_turn
            && let Some(left_out) = self.observer.0.handlers.all()[index].slow.pass(now)
        {
            tracing::warn!(
                ms = took.as_millis() as u64,
                left_out,
                "a state was slow to save, load or show"
            );
        }
        logging::set_scope(None);
    }

    /// Counts the failure of a turn that has ended well, and whose state then couldn't be saved.
    pub(crate) fn note_unsaved(&mut self, actor: &Address, handler: &str, code: Code) {
        self.tally(self.observer.0.handlers.index_of(actor.kind(), handler)).count_failure(code);
    }

    /// The watchdog has counted the call that it has abandoned, and nothing after it has any effect.
    pub(crate) fn stop_counting(&mut self) {
        self.tallies.fill(Some(Arc::default()));
    }

    fn tally(&mut self, index: usize) -> &Tally {
        let shared = &*self.observer.0;
        let new = || shared.metrics.turns.tally(shared.handlers.all()[index].name);
        self.tallies[index].get_or_insert_with(new)
    }

    pub(crate) fn begin(&mut self, turn: &TurnStart) {
        let shared = &*self.observer.0;
        let handler = match turn.call {
            Call::Message { message, .. } => {
                shared.handlers.index_of_message(turn.actor.kind(), &message.name)
            }
            call => shared.handlers.index_of(turn.actor.kind(), call.name()),
        };
        let span = shared.tracer.as_ref().and_then(|tracer| tracer.open_turn(turn));
        let trace = span.as_ref().map(|it| &it.context).or(turn.trace).map(|it| **it);
        let (actor, (_, message)) = (turn.actor.clone(), shared.handlers.all()[handler].name);
        logging::set_scope(Some(Scope { actor, handler: message, trace }));
        self.running = Some(Running { handler, began: Instant::now(), span });
    }

    pub(crate) fn end(&mut self, turn: &TurnStart, result: Result<usize, &Failure>) -> Observed {
        let Running { handler: index, began, span } = self.running.take().expect("it has begun");
        let took = began.elapsed();
        let waited = turn.waited.map(|(waited, at)| waited + self.clock.instant(began).since(at));
        let wait = match turn.call {
            Call::Message { from: Sender::Timer(_), .. } => waited.map(Wait::Timer),
            _ => waited.map(Wait::Mailbox),
        };
        let ended =
            Ended { turn, wait: wait.unwrap_or(Wait::Unknown), took, failure: result.err() };

        let bytes = body_of(turn.call).map_or(0, <[u8]>::len) + result.unwrap_or(0);
        self.tally(index).count(took, ended.wait, bytes, ended.failure.map(|why| why.code));
        let shared = &*self.observer.0;
        let (handler, turns) = (&shared.handlers.all()[index], &shared.metrics.turns);
        ended.warn(handler, shared.slow_turn, began);
        logging::set_scope(None);

        let trace = match (&shared.tracer, span) {
            (Some(tracer), Some(span)) => Some(tracer.close(ended.describe(span, handler), took)),
            (Some(_), None) => None,
            // Other nodes may have a collector, and so may the services that effects call.
            (None, _) => turn.trace.cloned(),
        };
        let version = turns.tails.version();
        if self.followed.0 != version {
            self.followed = (version, turns.tails.actors());
        }
        if self.followed.1.contains(turn.actor) {
            let id = trace.as_deref().filter(|it| it.is_sampled).map(logging::trace_id);
            turns.tails.record(turn.actor, ended.line(&shared.node, id));
        }
        Observed { waited: waited.unwrap_or_default(), trace }
    }
}

impl Observer {
    pub(crate) fn count_abandoned(&self, actor: &Address, task: &str, took: Duration) {
        let handler = &self.0.handlers.all()[self.0.handlers.index_of(actor.kind(), task)];
        self.0.metrics.turns.tally(handler.name).count(took, Wait::Unknown, 0, Some(Code::Halted));
    }
}

impl Ended<'_> {
    fn warn(&self, handler: &Handler, limit: Duration, now: Instant) {
        if self.took >= limit
            && let Some(left_out) = handler.slow.pass(now)
        {
            let (ms, from) = (self.took.as_millis() as u64, sender_of(self.turn.call));
            tracing::warn!(ms, from, left_out, "a turn was slow");
        }
        if let Wait::Timer(late) = self.wait
            && late >= limit
            && let Some(left_out) = handler.late.pass(now)
        {
            tracing::warn!(ms = late.as_millis() as u64, left_out, "a timer was late");
        }
    }

    fn describe(&self, span: OpenSpan, handler: &Handler) -> OpenSpan {
        let (kind, message) = handler.name;
        span.named(format!("{kind} {message}"))
            .with_text("decant.actor", self.turn.actor.as_str())
            .with_text("decant.from", &sender_of(self.turn.call))
            .with_number("decant.wait_us", self.wait.time().map(micros))
            // A panic's words may quote the state, so they are only for the node's log.
            .failed_if(self.failure.map(|why| format!("{:?}", why.code)))
    }

    fn line(&self, node: &str, trace: Option<String>) -> TurnLine {
        let TurnStart { call, generation, .. } = *self.turn;
        let at = decant_core::time::WallTime(Clock::wall().0.saturating_sub(micros(self.took)));
        let forwarded = forwarded_in(call);
        let body = forwarded.as_ref().map(|(_, body)| &**body).or(body_of(call));
        let body = body.filter(|body| body.len() <= TAILED_BODY_BYTES);
        TurnLine {
            cursor: Cursor { generation, at, number: 0, members: None },
            node: node.into(),
            message: call.name().chars().take(PANIC_CHARS).collect(),
            from: sender_of(call),
            body: body.map(json::from_message_pack),
            wait_us: self.wait.time().map(micros),
            took_us: micros(self.took),
            failure: self.failure.cloned(),
            trace,
        }
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

fn body_of(call: Call<'_>) -> Option<&[u8]> {
    match call {
        Call::Message { message, .. } | Call::Undelivered { message, .. } => Some(&message.body),
        Call::Answer { answer, .. } => answer.ok().map(|body| &**body),
        _ => None,
    }
}

/// The caller and the body of a call by HTTP, which comes as a deduplicator's letter.
fn forwarded_in(call: Call) -> Option<(Client, bytes::Bytes)> {
    match call {
        Call::Message { from: Sender::Actor(deduplicator), message, .. }
            if deduplicator.kind() == DEDUPLICATOR =>
        {
            Forwarded::open(&message.body).ok().map(|(_, client, body)| (client, body))
        }
        _ => None,
    }
}

fn sender_of(call: Call) -> String {
    let name =
        |it: &Client| format!("{} {}", if it.backend { "backend" } else { "player" }, it.subject);
    if let Some((client, _)) = forwarded_in(call) {
        return name(&client);
    }
    match call {
        Call::Message { from: Sender::Session(_, client), .. }
        | Call::Join { client, .. }
        | Call::Admit { client, .. }
        | Call::Leave { client, .. }
        | Call::Away { client, .. }
        | Call::Doubt { client, .. }
        | Call::Heard { client, .. }
        | Call::Back { client, .. } => name(client),
        Call::Message { from: Sender::Actor(actor), .. } | Call::Undelivered { to: actor, .. } => {
            format!("actor {actor}")
        }
        Call::Answer { from, .. } => format!("the answer of {from}"),
        Call::Message { from: Sender::Timer(_), .. } => "a timer".into(),
        Call::Message { from: Sender::Effect(_), .. } => "an effect".into(),
        _ => "an operator".into(),
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use decant_core::{api::work::Caller, ids::Generation};
    use decant_schema::{Part, Schema, Shape};
    use decant_wire::Message;

    use super::*;
    use crate::config::Config;

    const CONFIG: &str = "name = 'n1'\ndata_dir = 'n1'\ncredentials.dir = '.'\n\
        peers.listen = '127.0.0.1:1'\nclients.listen = '127.0.0.1:2'\n\
        admin.listen = '127.0.0.1:3'\ndirectory.embedded = '127.0.0.1:4'\n";

    #[test]
    fn a_bad_table_of_traces_is_named() {
        for (table, key) in [
            ("collector = 'localhost:4318'", "traces.collector: give the URL"),
            ("sample = 0.5", "traces.collector: this key is required"),
            ("collector = 'http://localhost:4318'\nsample = 5", "traces.sample: use a number"),
            ("collector = 'http://localhost:4318'\nsample = nan", "traces.sample: use a number"),
        ] {
            let why = Config::parse(&format!("{CONFIG}[traces]\n{table}"), Path::new(""));
            assert!(why.as_ref().is_err_and(|why| why.to_string().contains(key)), "{why:?}");
        }
    }

    #[test]
    #[ignore = "it only prints times"]
    fn what_a_turn_and_its_save_cost_to_observe() {
        let config = Config::parse(CONFIG, Path::new("")).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        for handlers in [1, 1000] {
            let (mut schema, kind) = (Schema::default(), "room".to_owned());
            let names = Vec::from_iter((0..handlers).map(|it| format!("message-{it}")));
            let parts =
                names.iter().map(|it| Part::Message { kind: kind.clone(), name: it.clone() });
            let parts = parts.chain([Part::State { kind: kind.clone(), version: 1 }]);
            parts.for_each(|part| schema.insert(part, Shape::of::<u8>()));
            let observer =
                Observer::new(&config, (&schema, 1), &Default::default(), runtime.handle());
            let (clock, actor) = (Clock::new(), &"room/7".parse().unwrap());
            let mut observer = TurnObserver::new(&observer.unwrap(), clock);
            let messages = names.into_iter().map(|name| Message { name, body: Default::default() });
            let messages = Vec::from_iter(messages);
            let mut batches = [(); 1001].map(|()| {
                let (began, now) = (Instant::now(), clock.read().instant);
                for message in messages.iter().cycle().take(1000) {
                    let call = Call::Message { from: Sender::Actor(actor), message, ask: false };
                    let (generation, waited) = (Generation(1), Some((Duration::ZERO, now)));
                    let caller = Caller::Other;
                    let turn = TurnStart { actor, generation, call, caller, waited, trace: None };
                    observer.begin(&turn);
                    observer.end(&turn, Ok(100));
                    observer.enter(actor, SAVE);
                    observer.leave(now);
                }
                began.elapsed() / 1000
            });
            batches.sort();
            println!("{handlers} handlers: {:?} a turn in the median batch", batches[500]);
        }
    }
}
