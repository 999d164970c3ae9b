//! Carries out the effects by which a job [lists](ListKind) actors and a handler [finds](AdmittedFind) them, as an operator would.

use std::{pin::Pin, sync::Arc};

use decant_admin::Reloader;
use decant_core::{
    api::{listing::ListKind, tags::AdmittedFind},
    ids::EffectId,
};
use decant_wire::{Address, Message, typed, typed::Message as _};
use tokio::sync::Semaphore;

use crate::effects::EffectRunner;
use crate::tuning::effects::{FIRST_RETRY, LISTINGS_AT_ONCE, SLOWEST_RETRY};

/// A listing goes to other nodes' admin ports, whose places must suffice for health checks too.
static LISTINGS: Semaphore = Semaphore::const_new(LISTINGS_AT_ONCE);

/// The game's effects, and those two.
pub(crate) struct WithListing {
    pub(crate) game: Arc<dyn EffectRunner>,
    pub(crate) admin: Reloader,
}

impl EffectRunner for WithListing {
    fn run(
        &self,
        actor: Address,
        key: EffectId,
        work: Message,
    ) -> Pin<Box<dyn Future<Output = Message> + Send>> {
        if let Some((command, find)) = AdmittedFind::of(&work).map(AdmittedFind::open) {
            let admin = self.admin.clone();
            return Box::pin(async move { find.answer(admin.ask(command).await) });
        }
        if work.name != ListKind::NAME || !actor.kind().starts_with(Address::RESERVED) {
            return self.game.run(actor, key, work);
        }
        let admin = self.admin.clone();
        Box::pin(async move {
            let wanted: ListKind = typed::decode_whole(&work.body).expect("a job wrote it");
            let mut pause = FIRST_RETRY;
            loop {
                let place = LISTINGS.acquire().await;
                let page = admin.list_actors(wanted.request()).await;
                drop(place);
                if let Some(listed) = page.ok().and_then(|page| wanted.answer(page)) {
                    return typed::pack(&listed).expect("a list is plain data");
                }
                tokio::time::sleep(pause).await;
                pause = (pause * 2).min(SLOWEST_RETRY);
            }
        })
    }
}
