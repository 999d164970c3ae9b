//! Listing, showing and treating actors, whichever nodes own them.

use std::time::Duration;

use decant_core::api::{
    aborts::Abort,
    actors::{ActorDetails, ActorName, ActorPage, ListRequest, Remedy},
    directory::{ABORT, QUARANTINE},
    dumps::{Dump, Import},
    operator::{Command, Refusal, Reply},
    orders::Order,
    tags::{Found, Query},
    work::{Quarantine, is_effect_task},
};
use decant_wire::Address;
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::node::{Answer, Node, under, unexpected};
use crate::{
    ClientError, Settlement,
    messages::{ImportRequest, SettleRequest},
};

/// A page takes in no further shard once it has this many actors, or has taken this long.
const PAGE_ACTORS: usize = 500;
const PAGE_TIME: Duration = Duration::from_secs(1);
/// Each may take a connection to another node, whose port holds only a few times as many.
const ACTORS_AT_ONCE: usize = 128;
/// How many nodes are asked in turn, while the actor keeps moving ahead of the command.
const MOST_HOPS: u32 = 32;
/// Nodes learn of a move at different times, and may redirect to each other until all have.
/// The pause doesn't grow, or an actor that moves often would be gone again after each.
const PAUSE_PER_HOP: Duration = Duration::from_millis(20);

impl Node {
    pub(super) async fn list_actors(&self, mut request: ListRequest) -> Answer<ActorPage> {
        let (mut page, began) = (ActorPage::default(), Instant::now());
        loop {
            let part = self.list_shard(&request, &page.missing).await?;
            page.actors.extend(part.actors);
            page.missing.extend(part.missing);
            page.missing.sort();
            page.missing.dedup();
            page.next = part.next;
            let has_room = page.actors.len() < PAGE_ACTORS && began.elapsed() < PAGE_TIME;
            let Some(next) = page.next.filter(|_| has_room) else { return Ok(page) };
            request.from = next;
        }
    }

    /// A node that is down must not hide the actors of the others, so the page only names it.
    async fn list_shard(&self, request: &ListRequest, silent: &[String]) -> Answer<ActorPage> {
        let as_page = |reply| match reply {
            Reply::Actors(page) => Ok(page),
            other => Err(unexpected(&other)),
        };
        let mut page = as_page(self.ask(Command::ListActors(request.clone())).await?)?;
        for hop in 0..MOST_HOPS {
            let Some(owner) = page.missing.first().filter(|it| !silent.contains(it)) else { break };
            sleep_before(hop).await;
            match self.ask_node(owner, Command::ListActors(request.clone())).await {
                Ok(reply) => page = as_page(reply)?,
                Err(refused @ ClientError::Refused(Refusal::TimedOut(_))) => return Err(refused),
                Err(_) => break,
            }
        }
        Ok(page)
    }

    pub(super) async fn find_actors(&self, query: Query) -> Answer<Found> {
        match self.ask(Command::Find(query)).await? {
            Reply::Found(found) => Ok(found),
            other => Err(unexpected(&other)),
        }
    }

    pub(super) async fn show_actor(&self, actor: ActorName) -> Answer<ActorDetails> {
        match self.ask_owner(Command::ShowActor(actor)).await? {
            Reply::Actor(details) => Ok(*details),
            other => Err(unexpected(&other)),
        }
    }

    pub(super) async fn treat_actor(
        &self,
        actor: ActorName,
        remedy: Remedy,
        order: Option<Order>,
    ) -> Answer<()> {
        self.ask_owner(under(order, Command::Treat(actor.clone(), remedy.clone()))).await?;
        match actor {
            ActorName::Address(actor) if remedy.ends_actor() => {
                let lifted = self.end_quarantine(&actor, order).await;
                lifted.map_err(|_| Refusal::StillInQuarantine.into())
            }
            _ => Ok(()),
        }
    }

    /// The quarantine applied to the actor's old state, which is now gone. Its effects are not.
    async fn end_quarantine(&self, actor: &Address, order: Option<Order>) -> Answer<()> {
        let directory = self.directory()?;
        let value = |prefix: &str| directory.value(&format!("{prefix}{actor}"));
        let Some(quarantine) = value(QUARANTINE) else { return Ok(()) };
        let aborts = value(ABORT).and_then(|it| serde_json::from_str::<Vec<Abort>>(&it).ok());
        let listed = serde_json::from_str::<Quarantine>(&quarantine).ok();
        let tasks = aborts.iter().flatten().map(|it| &*it.task);
        let holds_an_effect = tasks
            .chain(listed.iter().flat_map(Quarantine::parts).map(Quarantine::task))
            .any(is_effect_task);
        if holds_an_effect {
            return Ok(());
        }
        // One that names the ended life stops nothing.
        let is_harmless = listed.is_some_and(|it| it.life().is_some());
        self.lift_quarantine(actor, order).await.or_else(|why| is_harmless.then_some(()).ok_or(why))
    }

    /// Says for each actor why it was not imported.
    pub(super) async fn import(
        &self,
        ImportRequest { actors, replace, from_backup }: ImportRequest,
        order: Option<Order>,
    ) -> Vec<Option<ClientError>> {
        let import = async |dump: Dump| {
            let actor = ActorName::Address(dump.actor.clone());
            self.treat_actor(
                actor,
                Remedy::Import(Import { dump, replace, from_backup }.into()),
                order,
            )
            .await
            .err()
        };
        stream::iter(actors).map(import).buffered(ACTORS_AT_ONCE).collect().await
    }

    pub(super) async fn settle(&self, request: SettleRequest) -> Vec<Settlement> {
        let settle = async |actor| {
            let command = Command::Treat(ActorName::Address(actor), Remedy::Settle(request.order));
            Settlement::of(self.ask_owner(command).await)
        };
        stream::iter(request.actors).map(settle).buffered(ACTORS_AT_ONCE).collect().await
    }

    pub(super) async fn lift_quarantine(
        &self,
        actor: &Address,
        order: Option<Order>,
    ) -> Answer<()> {
        let [quarantine, aborts] = [QUARANTINE, ABORT].map(|it| (format!("{it}{actor}"), None));
        self.store(quarantine, vec![aborts], order).await
    }

    async fn ask_owner(&self, command: Command) -> Answer<Reply> {
        let mut answer = self.ask(command.clone()).await;
        for hop in 0..MOST_HOPS {
            let Err(ClientError::Refused(Refusal::NotOwner(owner))) = answer else { break };
            sleep_before(hop).await;
            answer = self.ask_node(&owner, command.clone()).await;
        }
        answer
    }
}

async fn sleep_before(hop: u32) {
    if hop > 0 {
        sleep(PAUSE_PER_HOP).await;
    }
}
