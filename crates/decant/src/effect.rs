//! Outside work.

use std::{collections::BTreeMap, pin::Pin, sync::Arc};

use bytes::Bytes;
use decant_core::api::tuning::limits::MAX_RESULT_BYTES;
use decant_data::{codec, data};
use decant_node::EffectRunner;
use decant_schema::{Part, Schema, Shape};
use decant_wire::typed;

use crate::game::Kinds;
use crate::{Address, Code, EffectId, Failure, Message};

/// Which piece of outside work this is.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct Job {
    /// The actor that started it.
    pub actor: Address,
    /// The same each time that this work is run. Give it to the outside service as the idempotency
    /// key, and the work takes effect once.
    pub id: EffectId,
    /// If the turn that started it is traced, the value for a `traceparent` header. An outside service that
    /// gets it puts its own spans into that trace.
    pub traceparent: Option<String>,
}

/// What an actor gets in place of a result that can't be delivered: its work, and the reason.
#[data]
pub(crate) struct Returned {
    pub(crate) name: String,
    pub(crate) work: Bytes,
    pub(crate) why: Failure,
}
crate::message!(Returned, "(undelivered)");

type Running<T> = Pin<Box<dyn Future<Output = T> + Send>>;
type Attempt = Running<Result<decant_wire::Message, Failure>>;
type Worker = Arc<dyn Fn(&[u8], Job) -> decant_data::Result<Attempt> + Send + Sync>;

/// The game's functions for outside work, by the name of the work.
#[derive(Clone, Default)]
pub(crate) struct Effects(BTreeMap<&'static str, (Worker, Shape)>);

impl Effects {
    #[track_caller]
    pub(crate) fn add<E, F>(&mut self, run: impl Fn(E, Job) -> F + Send + Sync + 'static)
    where
        E: Message<Reply: Message>,
        F: Future<Output = E::Reply> + Send + 'static,
    {
        let worker: Worker = Arc::new(move |body, job| {
            let reply = run(typed::decode_whole(body)?, job);
            Ok(Box::pin(async move { pack_result(&reply.await) }))
        });
        let taken = self.0.insert(E::NAME, (worker, Shape::of_message::<E>()));
        assert!(taken.is_none(), "two effects are named {:?}", E::NAME);
    }

    pub(crate) fn describe(&self, schema: &mut Schema) {
        for (name, (_, shape)) in &self.0 {
            schema.insert(Part::Effect { name: name.to_string() }, shape.clone());
        }
    }
}

fn pack_result<M: Message>(result: &M) -> Result<decant_wire::Message, Failure> {
    let (name, mut body) = (M::NAME, Vec::with_capacity(128));
    let saved = codec::save(&mut body, result, MAX_RESULT_BYTES);
    if body.len() > MAX_RESULT_BYTES {
        let reason = format!(
            "the effect's result {name:?} has too many bytes; return {MAX_RESULT_BYTES} at most"
        );
        return Err(Failure::new(Code::TooLarge, reason));
    }
    saved.map_err(|error| {
        Failure::new(Code::Malformed, format!("{name:?} can't be serialized: {error:.1000}"))
    })?;
    Ok(decant_wire::Message { name: name.into(), body: body.into() })
}

/// The game's effects, and the kinds that their results go to.
pub(crate) struct Runner(pub(crate) Effects, pub(crate) Arc<Kinds>);

impl EffectRunner for Runner {
    /// Runs the work once. Every failure that its actor can't be told of is a panic inside the future,
    /// which a node answers by running it again: giving up would leave the actor waiting for ever.
    fn run(
        &self,
        actor: Address,
        id: EffectId,
        work: decant_wire::Message,
    ) -> Running<decant_wire::Message> {
        let (worker, kinds) = (self.0.0.get(&*work.name).map(|it| it.0.clone()), self.1.clone());
        Box::pin(async move {
            let name = work.name;
            let Some(worker) = worker else {
                panic!("the game has no effect {name:?}; add it with `Game::effect`");
            };
            let traceparent = decant_node::current_trace().map(|it| it.to_string());
            let running = worker(&work.body, Job { actor: actor.clone(), id, traceparent });
            let running = running
                .unwrap_or_else(|error| panic!("the effect {name:?} can't be read: {error}"));
            let result = running.await.or_else(|why| match kinds.takes_back(&actor, &name) {
                true => pack_result(&Returned { name: name.clone(), work: work.body, why }),
                false => Err(why),
            });
            result.unwrap_or_else(|why| {
                panic!("{}, or take {name:?} back with `inbox.undelivered`", why.reason)
            })
        })
    }
}
