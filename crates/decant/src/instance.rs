//! A typed actor, as the untyped [`Instance`] that the protocol runs.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use decant_core::api::calls::Forwarded;
use decant_core::api::game::{Call, Frozen, Instance, LoadError, Turn};
use decant_core::api::tags::{Answered, Tagging};
use decant_core::api::views::{View, ViewKind};
use decant_data::shape::Shape;
use decant_schema::{RiskyStates, Schema};
use decant_wire::typed;

use crate::builtin::{deduplicator::Deduplicator, part::Part};
use crate::effect::Returned;
use crate::exposed::Exposed;
use crate::namesakes::{Listed, Taker};
use crate::shapes::Role;
use crate::state::State;
use crate::{
    Actor, Client, Code, Context, Create, Failure, Inbox, Message, Query, Sender, SessionId, Tags,
};

/// Makes and loads the actors of one kind.
pub(crate) trait Kind: Send + Sync {
    /// The same kind, in a game that lists these types.
    fn among(&self, listed: Arc<Listed>, risky: RiskyStates) -> Arc<dyn Kind>;

    fn create(self: Arc<Self>) -> Box<dyn Instance>;
    fn load(self: Arc<Self>, state: &[u8]) -> Result<Box<dyn Instance>, LoadError>;
    fn import(self: Arc<Self>, state: &[u8]) -> Result<Box<dyn Instance>, LoadError>;

    fn is_real_time(&self) -> bool;
    fn watches_presence(&self) -> bool;
    fn has_seats(&self) -> bool;
    fn view_kind(&self) -> Option<ViewKind>;
    fn tagging(&self) -> Tagging;
    fn creation(&self) -> Create;
    fn pool(&self) -> Option<&'static str>;
    fn is_created_by(&self, call: Call<'_>) -> bool;
    fn takes_back(&self, name: &str) -> bool;
    fn check(&self, message: (&str, &[u8]), from: Sender) -> Result<(), Failure>;
    fn respell(&self, message: (&str, &[u8]), from: Sender) -> Result<Bytes, Failure>;
    fn are_same(&self, name: &str, bodies: [&[u8]; 2]) -> bool;
    fn shape_of(&self, name: &str) -> Option<Shape>;
    fn version(&self) -> u32;
    fn type_name(&self) -> &'static str;
    fn describe(&self, schema: &mut Schema);

    fn exposed(&self) -> &Exposed;
}

impl<A: Actor> Kind for Inbox<A> {
    fn among(&self, listed: Arc<Listed>, risky: RiskyStates) -> Arc<dyn Kind> {
        let mut inbox = Self::of_kind(self.game.clone());
        (inbox.listed, inbox.risky) = (listed, risky);
        Arc::new(inbox)
    }

    fn is_real_time(&self) -> bool {
        A::REAL_TIME
    }

    fn watches_presence(&self) -> bool {
        A::PRESENCE
    }

    fn has_seats(&self) -> bool {
        A::SEATS
    }

    fn view_kind(&self) -> Option<ViewKind> {
        self.view.as_ref().map(|it| it.kind)
    }

    fn tagging(&self) -> Tagging {
        Tagging { kind: A::KIND, names: A::TAGS, versions: [A::VERSION, A::TAGS_VERSION] }
    }

    fn creation(&self) -> Create {
        A::CREATE
    }

    fn pool(&self) -> Option<&'static str> {
        A::POOL
    }

    fn is_created_by(&self, call: Call<'_>) -> bool {
        match (A::CREATE, call) {
            // The actor has ended since its job listed it.
            (_, Call::Message { from: Sender::Actor(by), .. }) if by.kind() == Part::KIND => false,
            (Create::ByAnything, _) => true,
            // One that this build doesn't know may create it in another. It fails as unknown, and so is parked.
            (Create::OnlyBy(names), Call::Message { message, .. }) => {
                names.contains(&&*message.name) || !self.takes(&message.name)
            }
            (Create::OnlyBy(_), _) => false,
        }
    }

    fn takes_back(&self, name: &str) -> bool {
        self.undelivered_handler(Taker::Effect, name, false).is_ok()
    }

    fn check(&self, message: (&str, &[u8]), from: Sender) -> Result<(), Failure> {
        self.check(message, from)
    }

    fn respell(&self, message: (&str, &[u8]), from: Sender) -> Result<Bytes, Failure> {
        self.respell(message, from)
    }

    fn are_same(&self, name: &str, bodies: [&[u8]; 2]) -> bool {
        self.are_same(name, bodies)
    }

    fn shape_of(&self, name: &str) -> Option<Shape> {
        self.shape_of(name)
    }

    fn version(&self) -> u32 {
        A::VERSION
    }

    fn type_name(&self) -> &'static str {
        std::any::type_name::<A>()
    }

    fn describe(&self, schema: &mut Schema) {
        self.shapes.describe::<A>(schema);
    }

    fn exposed(&self) -> &Exposed {
        &self.exposed
    }

    fn create(self: Arc<Self>) -> Box<dyn Instance> {
        Box::new(Typed { state: State::new(), inbox: self, turns: 0 })
    }

    fn import(self: Arc<Self>, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        Ok(Box::new(Typed { state: State::import(state, &self.risky)?, inbox: self, turns: 0 }))
    }

    fn load(self: Arc<Self>, state: &[u8]) -> Result<Box<dyn Instance>, LoadError> {
        Ok(Box::new(Typed { state: State::load(state, &self.risky)?, inbox: self, turns: 0 }))
    }
}

struct Typed<A: Actor> {
    state: State<A>,
    inbox: Arc<Inbox<A>>,
    /// How many turns it has logged. Each time that this wraps around, the state is measured.
    turns: u8,
}

/// To compare so many elements takes some tens of microseconds, several times what the rest of a turn does.
const MANY_STD_ELEMENTS: usize = 10_000;

impl<A: Actor> Typed<A> {
    fn warn_if_outgrown(&mut self) {
        static WARNED: Mutex<BTreeSet<(&str, &str)>> = Mutex::new(BTreeSet::new());
        self.turns = self.turns.wrapping_add(1);
        let actor = &self.state.actor.live;
        if self.turns != 1 || actor.std_elements() < MANY_STD_ELEMENTS {
            return;
        }
        let (kind, field) = (A::KIND, actor.largest_field().unwrap_or("self"));
        if WARNED.lock().unwrap_or_else(PoisonError::into_inner).insert((kind, field)) {
            tracing::warn!(
                kind,
                field,
                "this field has outgrown the standard collections, which each turn compares whole; \
                 use a `decant::Map`, `Set`, `List` or `Blob`"
            );
        }
    }
}

impl<A: Actor> Typed<A> {
    /// Runs a call by HTTP as its caller's message. The caller doesn't join, but must be admitted.
    fn run_forwarded(
        &mut self,
        letter: &decant_wire::Message,
        turn: &mut Turn<'_>,
    ) -> Result<Option<Bytes>, Failure> {
        let (session, client, body) = Forwarded::open(&letter.body)?;
        let admitted = self.state.actor.live.admit(turn.address, &client);
        admitted.map_err(|reason| Failure::new(Code::Denied, reason))?;
        let from = Sender::Session(session, &client);
        let cx = &mut Context::new(turn, &self.inbox, from);
        self.inbox.handler(&letter.name, from)?(&mut self.state, &body, true, cx)
    }
}

impl<A: Actor> Instance for Typed<A> {
    fn turn(&mut self, mut call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        if let Call::Message { from: Sender::Actor(by), message, ask } = &mut call {
            match by.kind() {
                Deduplicator::KIND if A::KIND != Deduplicator::KIND => {
                    return self.run_forwarded(message, turn);
                }
                // A job only waits for the turn, and not for a reply that may come later or never.
                Part::KIND if A::KIND != crate::Jobs::KIND => *ask = false,
                _ => {}
            }
        }
        let (Self { state, inbox, .. }, address) = (self, turn.address);
        state.actor.prefetch();
        let cx = &mut Context::new(turn, inbox, sender_of(call, address));
        match call {
            Call::Message { from: Sender::Effect(_), message, .. }
                if message.name == Returned::NAME =>
            {
                let Returned { name, work, why } = typed::read(&message.body)
                    .map_err(|why| Role::Undelivered.malformed(&message.name, &why.to_string()))?;
                let run = inbox.undelivered_handler(Taker::Effect, &name, false)?;
                run(&mut state.actor.live, &work, address, &why, cx)?;
            }
            Call::Message { from: Sender::Effect(_), message, .. }
                if message.name == Answered::NAME =>
            {
                let Answered { found, then } = Role::Answer.read(Query::NAME, &message.body)?;
                let found = found.map(|it| typed::encode(&it).expect("it is plain data"));
                inbox.answer_handler(Query::NAME)?(
                    &mut state.actor.live,
                    found.as_ref(),
                    &then,
                    cx,
                )?;
            }
            Call::Message { from, message, ask } => {
                if let Sender::Session(session, client) = from
                    && !state.started
                {
                    cx.unannounced_sender = Some((session, client));
                }
                return inbox.handler(&message.name, from)?(state, &message.body, ask, cx);
            }
            Call::Join { session, client } | Call::Admit { session, client } => {
                let admitted = state.actor.live.admit(cx.address(), client);
                admitted.map_err(|reason| Failure::new(Code::Denied, reason))?;
                if let Call::Join { .. } = call {
                    state.start(cx).on_join(session, client, cx);
                }
            }
            // The other calls result from earlier turns. If the actor hasn't started, they were
            // meant for an earlier actor at this address, which has ended.
            _ if !state.started => {}
            Call::Delete => state.actor.live.on_delete(cx),
            Call::Leave { session, client, why } => {
                state.actor.live.on_leave(session, client, why, cx)
            }
            Call::Away { session, client } => state.actor.live.on_away(session, client, cx),
            Call::Back { session, client } => state.actor.live.on_back(session, client, cx),
            Call::Doubt { session, client } => state.actor.live.on_doubt(session, client, cx),
            Call::Heard { session, client } => state.actor.live.on_heard(session, client, cx),
            Call::Answer { then, answer, .. } => {
                inbox.answer_handler(&then.name)?(&mut state.actor.live, answer, &then.body, cx)?;
            }
            Call::Undelivered { to, message, why, had_namesake } => {
                let taker = Taker::Kind(to.kind());
                let run = inbox.undelivered_handler(taker, &message.name, had_namesake)?;
                run(&mut state.actor.live, &message.body, to, why, cx)?;
            }
        }
        Ok(None)
    }

    fn write_patch(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        self.state.write_patch(out)
    }

    fn write_whole(&mut self, out: &mut Vec<u8>) -> Result<(), String> {
        self.state.write_whole(out)
    }

    fn commit(&mut self) {
        self.state.commit();
        self.warn_if_outgrown();
    }

    fn keep(&mut self) -> Result<(), String> {
        self.state.keep()
    }

    fn undo(&mut self) {
        self.state.undo();
    }

    fn apply(&mut self, patches: &[&[u8]]) -> Result<(), String> {
        self.state.apply(patches).map_err(|why| why.to_string())
    }

    fn freeze(&self) -> Arc<dyn Frozen> {
        self.state.freeze()
    }

    fn tags(&self) -> Result<Vec<u8>, String> {
        Tags::collect(A::TAGS, |tags| self.state.actor.live.tags(tags))
    }

    fn group(&self, session: SessionId, client: &Client, out: &mut Vec<u8>) {
        if let Some(viewing) = &self.inbox.view {
            (viewing.group)(&self.state.actor.live, session, client, out);
        }
    }

    fn view(&self, group: &[u8]) -> Option<Box<dyn View>> {
        self.inbox.view.as_ref().map(|it| (it.view)(&self.state.actor.live, group))
    }
}

fn sender_of<'a>(call: Call<'a>, own: &'a crate::Address) -> Sender<'a> {
    match call {
        Call::Delete => Sender::Actor(own),
        Call::Message { from, .. } => from,
        Call::Join { session, client }
        | Call::Admit { session, client }
        | Call::Away { session, client }
        | Call::Back { session, client }
        | Call::Doubt { session, client }
        | Call::Heard { session, client }
        | Call::Leave { session, client, .. } => Sender::Session(session, client),
        Call::Answer { from: actor, .. } | Call::Undelivered { to: actor, .. } => {
            Sender::Actor(actor)
        }
    }
}
