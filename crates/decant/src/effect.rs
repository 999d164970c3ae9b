//! Outside work.

use std::{any::TypeId, collections::BTreeMap, pin::Pin, sync::Arc};

use decant_core::api::tuning::limits::MAX_BODY_BYTES;
use decant_node::EffectRunner;
use decant_schema::{Part, Reader, Schema};

use crate::context::pack;
use crate::shapes::read_whole;
use crate::{Address, EffectId, Message};

/// Which piece of outside work this is.
#[derive(Debug, Clone)]
#[non_exhaustive]
pub struct Job {
    /// The actor that started it.
    pub actor: Address,
    /// The same each time that this work is run. Give it to the outside service as the idempotency
    /// key, and the work takes effect once.
    pub id: EffectId,
}

type Attempt = Pin<Box<dyn Future<Output = decant_wire::Message> + Send>>;
type Worker = Arc<dyn Fn(&Reader, &[u8], Job) -> Result<Attempt, String> + Send + Sync>;

/// The game's functions for outside work, by the name of the work.
#[derive(Clone, Default)]
pub(crate) struct Effects(BTreeMap<&'static str, (Worker, TypeId, Arc<Reader>)>);

impl Effects {
    #[track_caller]
    pub(crate) fn add<E, F>(&mut self, run: impl Fn(E, Job) -> F + Send + Sync + 'static)
    where
        E: Message<Reply: Message>,
        F: Future<Output = E::Reply> + Send + 'static,
    {
        let worker: Worker = Arc::new(move |reader, body, job| {
            let reply = run(read_whole(reader, body)?, job);
            Ok(Box::pin(async move { pack_result(&reply.await) }))
        });
        let taken =
            self.0.insert(E::NAME, (worker, TypeId::of::<E>(), Arc::new(Reader::of::<E>())));
        assert!(taken.is_none(), "two effects are named {:?}", E::NAME);
    }

    /// The readers of one type.
    pub(crate) fn readers_of(&mut self, wanted: TypeId) -> impl Iterator<Item = &mut Reader> {
        self.0.values_mut().filter(move |it| it.1 == wanted).map(|it| Arc::make_mut(&mut it.2))
    }

    pub(crate) fn describe(&self, schema: &mut Schema) {
        for (name, (.., reader)) in &self.0 {
            schema.insert(Part::Effect { name: name.to_string() }, reader.shape().clone());
        }
    }
}

/// A result that is too large is a panic too. So the work stays unfinished and is named, until a
/// release gives a smaller one.
fn pack_result<M: Message>(result: &M) -> decant_wire::Message {
    let message = pack(result);
    let (name, bytes) = (M::NAME, message.body.len());
    assert!(
        bytes <= MAX_BODY_BYTES,
        "the effect's result {name:?} has {bytes} bytes; return {MAX_BODY_BYTES} at most"
    );
    message
}

impl EffectRunner for Effects {
    /// Runs the work once. Every failure is a panic inside the future, which a node answers by
    /// running it again: giving up would leave its actor waiting for ever.
    fn run(&self, actor: Address, id: EffectId, work: decant_wire::Message) -> Attempt {
        let worker = self.0.get(&*work.name).cloned();
        Box::pin(async move {
            let name = work.name;
            let Some((worker, _, reader)) = worker else {
                panic!("the game has no effect {name:?}; add it with `Game::effect`");
            };
            let running = worker(&reader, &work.body, Job { actor, id });
            running
                .unwrap_or_else(|error| panic!("the effect {name:?} can't be read: {error}"))
                .await
        })
    }
}
