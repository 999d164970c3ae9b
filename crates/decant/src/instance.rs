//! A typed actor, as the untyped [`Instance`] that the protocol runs.

use std::sync::Arc;

use bytes::Bytes;
use decant_core::api::game::{Call, Instance, Turn};
use decant_schema::Schema;
use decant_wire::typed;

use crate::effect::Returned;
use crate::shapes::{Role, Shapes};
use crate::state::State;
use crate::{Actor, Code, Context, Failure, Inbox, Message, Sender};

/// Makes and loads the actors of one kind.
pub(crate) trait Kind: Send + Sync {
    fn create(self: Arc<Self>) -> Box<dyn Instance>;
    fn load(self: Arc<Self>, state: &[u8]) -> Result<Box<dyn Instance>, String>;

    fn replays(&self) -> bool;
    fn replays_from_bytes(&self) -> usize;
    fn is_real_time(&self) -> bool;
    fn watches_presence(&self) -> bool;
    fn takes_back(&self, name: &str) -> bool;
    fn version(&self) -> u32;
    fn type_name(&self) -> &'static str;
    fn describe(&self, schema: &mut Schema);

    /// The same kind, with a change to how it reads.
    fn with_shapes(&self, change: &mut dyn FnMut(&mut Shapes)) -> Arc<dyn Kind>;
}

impl<A: Actor> Kind for Inbox<A> {
    fn replays(&self) -> bool {
        A::REPLAY
    }

    fn replays_from_bytes(&self) -> usize {
        A::REPLAY_FROM_BYTES
    }

    fn is_real_time(&self) -> bool {
        const { assert!(!(A::REAL_TIME && A::REPLAY), "a kind sets REAL_TIME or REPLAY, and not both") };
        A::REAL_TIME
    }

    fn watches_presence(&self) -> bool {
        A::PRESENCE
    }

    fn takes_back(&self, name: &str) -> bool {
        self.undelivered_handler(name).is_ok()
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

    fn with_shapes(&self, change: &mut dyn FnMut(&mut Shapes)) -> Arc<dyn Kind> {
        let mut inbox = Self::of_kind();
        inbox.shapes = self.shapes.clone();
        change(&mut inbox.shapes);
        Arc::new(inbox)
    }

    fn create(self: Arc<Self>) -> Box<dyn Instance> {
        Box::new(Typed { state: State::default(), inbox: self })
    }

    fn load(self: Arc<Self>, state: &[u8]) -> Result<Box<dyn Instance>, String> {
        Ok(Box::new(Typed { state: State::load(state, &self.shapes.state)?, inbox: self }))
    }
}

struct Typed<A: Actor> {
    state: State<A>,
    inbox: Arc<Inbox<A>>,
}

impl<A: Actor> Instance for Typed<A> {
    fn turn(&mut self, call: Call<'_>, turn: &mut Turn<'_>) -> Result<Option<Bytes>, Failure> {
        let (Self { state, inbox }, address) = (self, turn.address);
        let cx = &mut Context::new(turn, inbox, sender_of(call));
        match call {
            Call::Message { from: Sender::Effect(_), message, .. }
                if message.name == Returned::NAME =>
            {
                let Returned { name, work, why } = typed::read(&message.body)
                    .map_err(|why| Role::Undelivered.malformed(&message.name, &why.to_string()))?;
                inbox.undelivered_handler(&name)?(&mut state.actor, &work, address, &why, cx)?;
            }
            Call::Message { from, message, ask } => {
                return inbox.handler(&message.name, from)?(state, &message.body, ask, cx);
            }
            Call::Join { session, client } => {
                let admitted = state.actor.admit(cx.address(), client);
                admitted.map_err(|reason| Failure::new(Code::Denied, reason))?;
                state.start(cx).on_join(session, client, cx);
            }
            // The other calls result from earlier turns. If the actor hasn't started, they were
            // meant for an earlier actor at this address, which has ended.
            _ if !state.started => {}
            Call::Leave { session, client, why } => state.actor.on_leave(session, client, why, cx),
            Call::Away { session, client } => state.actor.on_away(session, client, cx),
            Call::Back { session, client } => state.actor.on_back(session, client, cx),
            Call::Answer { then, answer, .. } => {
                inbox.answer_handler(&then.name)?(&mut state.actor, answer, &then.body, cx)?;
            }
            Call::Undelivered { to, message, why } => {
                let run = inbox.undelivered_handler(&message.name)?;
                run(&mut state.actor, &message.body, to, why, cx)?;
            }
        }
        Ok(None)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        self.state.save(out)
    }

    fn is_migrated(&self) -> bool {
        self.state.is_migrated
    }

    fn check(&mut self) -> Result<typed::Summary, String> {
        self.state.check()
    }

    fn digest(&mut self) -> Result<typed::Digest, String> {
        typed::digest(&self.state.actor).map_err(|why| why.to_string())
    }
}

fn sender_of(call: Call<'_>) -> Sender<'_> {
    match call {
        Call::Message { from, .. } => from,
        Call::Join { session, client }
        | Call::Away { session, client }
        | Call::Back { session, client }
        | Call::Leave { session, client, .. } => Sender::Session(session, client),
        Call::Answer { from: actor, .. } | Call::Undelivered { to: actor, .. } => {
            Sender::Actor(actor)
        }
    }
}
