//! The game's own server: it seeds the actors, replaces those whose time is up, and at the end asks
//! each for its summary.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use decant_client::{Actor, Client, Config, Message};
use decant_credentials::{Claims, Credentials};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, watch};

use crate::{
    clock::{self, Time, seconds},
    game::{self, Inspect, Key, ReportTo, Stop, Summary},
    load::{Generators, Records},
    workload::{Population, Purpose, Share, exponential},
};

/// How often a timer may be found behind before its missing firings count as skipped. It counts
/// answers and not time, because an actor that doesn't run can't catch up.
const CHANCES_TO_CATCH_UP: u32 = 300;
const ERRANDS_PER_CONNECTION: usize = 128;

pub(crate) struct Backend {
    population: Arc<Population>,
    /// The actors that it seeds and checks.
    share: Share,
    /// How long one errand may take.
    patience: Duration,
    connections: Mutex<Vec<Client>>,
    slots: Vec<Slot>,
    pub(crate) records: Mutex<Records>,
}

#[derive(Default)]
struct Slot {
    /// The newest life that is seeded.
    life: AtomicU32,
    /// The life before, until it has ended. Whoever talks to this slot's actors holds the lock.
    retiring: AsyncMutex<Option<Key>>,
}

impl Backend {
    pub(crate) fn new(population: Arc<Population>, share: Share, patience: Duration) -> Arc<Self> {
        let slots = population.actor_slots().map(|_| Slot::default()).collect();
        Arc::new(Self {
            population,
            share,
            patience,
            connections: Mutex::default(),
            slots,
            records: Mutex::default(),
        })
    }

    /// The actor that is in this slot now.
    pub(crate) fn current(&self, slot: u32) -> Key {
        self.population.actor(slot, self.slots[slot as usize].life.load(SeqCst))
    }

    pub(crate) fn has_mortals(&self) -> bool {
        self.population.workload.actors.iter().any(|block| block.lifetime_s > 0.0)
    }

    pub(crate) fn connections(&self) -> usize {
        self.connections.lock().len()
    }

    /// Opens about this many connections, spread over the doors, unless that is done.
    pub(crate) async fn connect(
        &self,
        doors: &[String],
        credentials: &Credentials,
        count: usize,
    ) -> Result<()> {
        if self.connections() > 0 {
            return Ok(());
        }
        let token = credentials
            .mint(&Claims::new("backend", ["*"], Duration::from_secs(7 * 86_400)).backend());
        let connect = async |first: usize| {
            let doors = doors.iter().cycle().skip(first).take(doors.len());
            let config = Config { connect_timeout: self.patience, ..Config::new(doors, &token) };
            Client::connect(config.trust(&credentials.ca)?).await
        };
        let count = count.clamp(1, 64);
        let firsts = (0..count).map(|nth| nth * doors.len() / count + self.share.index);
        *self.connections.lock() = try_join_all(firsts.map(connect)).await?;
        Ok(())
    }

    pub(crate) async fn disconnect(&self) {
        let connections = std::mem::take(&mut *self.connections.lock());
        futures_util::future::join_all(connections.iter().map(Client::close)).await;
    }

    fn own_slots(&self) -> impl Iterator<Item = u32> {
        self.population.actor_slots().filter(|slot| self.share.has(*slot))
    }

    pub(crate) async fn seed_all(self: &Arc<Self>) -> Result<()> {
        self.for_each(self.own_slots(), |this, actor| async move { this.seed(actor).await }).await
    }

    /// Only once all are seeded, or a report could reach an actor that has half of its state.
    pub(crate) async fn point_all_reports(self: &Arc<Self>) -> Result<()> {
        let reporters = self.own_slots().filter(|slot| self.population.reports_to(*slot).is_some());
        self.for_each(reporters, |this, actor| async move { this.point_reports(actor).await }).await
    }

    /// The slots whose actors this backend checks, given what the clients did.
    pub(crate) fn slots_to_check(&self, clients: &Records) -> Vec<u32> {
        let joined = clients.plays.iter().map(|plays| plays.to);
        let own = clients.careers.iter().map(|career| career.player);
        let had_a_client: HashSet<_> = joined.chain(own).map(Key::slot).collect();
        self.population.slots_to_check(self.share, &had_a_client)
    }

    pub(crate) async fn stop_timers(self: &Arc<Self>, slots: &[u32]) -> Result<()> {
        let timed =
            slots.iter().copied().filter(|slot| self.population.actor_block(*slot).timer_ms > 0);
        self.for_each(timed, |this, actor| async move { this.stop(actor).await }).await
    }

    /// Only once all timers are stopped, so that no report is on its way while summaries are taken.
    pub(crate) async fn inspect_all(self: &Arc<Self>, slots: &[u32]) -> Result<()> {
        let inspect = |this: Arc<Self>, actor| async move { this.inspect(actor, false).await };
        self.for_each(slots.iter().copied(), inspect).await
    }

    /// Replaces each mortal actor when its time is up, until `is_over`.
    pub(crate) async fn replace_mortals(
        self: Arc<Self>,
        generators: Arc<Generators>,
        from: Time,
        is_over: watch::Receiver<bool>,
    ) -> Result<()> {
        let population = &self.population;
        let mut reporters = HashMap::<u32, Vec<u32>>::new();
        for slot in population.actor_slots() {
            if let Some(to) = population.reports_to(slot) {
                reporters.entry(to).or_default().push(slot);
            }
        }
        let mortals =
            population.actor_slots().filter(|slot| population.actor_block(*slot).lifetime_s > 0.0);
        let tasks = mortals.map(|slot| {
            let (this, generators, mut is_over) =
                (self.clone(), generators.clone(), is_over.clone());
            let reporters = reporters.remove(&slot).unwrap_or_default();
            let mean_s = population.actor_block(slot).lifetime_s;
            let (mut random, mut death) =
                (population.draws.of(Purpose::Lifetime, [slot.into()]), from);
            tokio::spawn(async move {
                loop {
                    death = death + seconds(exponential(&mut random) * mean_s);
                    tokio::select! {
                        biased;
                        _ = is_over.wait_for(|is_over| *is_over) => return anyhow::Ok(()),
                        () = tokio::time::sleep(death.since(clock::now())) => {}
                    }
                    this.replace(slot, &reporters, &generators).await?;
                }
            })
        });
        try_join_all(tasks.collect::<Vec<_>>()).await?.into_iter().collect()
    }

    async fn replace(&self, slot: u32, reporters: &[u32], generators: &Generators) -> Result<()> {
        let (old, place) = (self.current(slot), &self.slots[slot as usize]);
        let mut retiring = place.retiring.lock().await;
        self.seed(old.next()).await?;
        place.life.store(old.next().life(), SeqCst);
        *retiring = Some(old);
        self.point_reports(old.next()).await?;
        drop(retiring);

        let redirect = async |reporter: &u32| {
            let retiring = self.slots[*reporter as usize].retiring.lock().await;
            for actor in retiring.iter().copied().chain([self.current(*reporter)]) {
                self.point_reports(actor).await?;
            }
            anyhow::Ok(())
        };
        let vacated = tokio::time::timeout(self.patience, generators.vacate(old));
        let (vacated, redirected) =
            tokio::join!(vacated, try_join_all(reporters.iter().map(redirect)));
        redirected.and(vacated.with_context(|| format!("the members of {old:?} never left")))?;

        let mut retiring = place.retiring.lock().await;
        self.stop(old).await?;
        self.inspect(old, true).await?;
        *retiring = None;
        Ok(())
    }

    async fn seed(&self, actor: Key) -> Result<()> {
        let seeds = game::seeds(&self.population.state(actor), self.population.traits(actor));
        let stamp = self.visit(actor, |channel| async move {
            let mut answers = Vec::new();
            for seed in seeds {
                answers.push(channel.start_ask(&seed).await?);
            }
            try_join_all(answers).await?.pop().context("there is always one seed")
        });
        let stamp = stamp.await?;
        self.records.lock().owners.see(stamp);
        Ok(())
    }

    /// Has the actor report to the newest life in its target's slot, and no more to older ones.
    async fn point_reports(&self, actor: Key) -> Result<()> {
        let Some(slot) = self.population.reports_to(actor.slot()) else { return Ok(()) };
        let to = self.current(slot);
        self.visit(actor, |channel| ask_until_done(channel, move |_| ReportTo(to))).await
    }

    async fn stop(&self, actor: Key) -> Result<()> {
        let stop = |asked| Stop { now: asked >= CHANCES_TO_CATCH_UP };
        self.visit(actor, |channel| ask_until_done(channel, stop)).await
    }

    async fn inspect(&self, actor: Key, end: bool) -> Result<()> {
        let ask = |channel: Actor| async move { Ok(channel.ask(&Inspect { end }).await?) };
        let summary: Summary = self.visit(actor, ask).await?;
        let mut records = self.records.lock();
        records.owners.see(summary.stamp);
        records.summaries.push((actor, summary));
        Ok(())
    }

    /// Opens a channel for one errand, and leaves it afterwards.
    async fn visit<T, F: Future<Output = Result<T>>>(
        &self,
        actor: Key,
        errand: impl FnOnce(Actor) -> F,
    ) -> Result<T> {
        let connection = {
            let connections = self.connections.lock();
            connections[actor.slot() as usize % connections.len()].clone()
        };
        let visit = async {
            let channel = connection.join(actor.address()).await?;
            let outcome = errand(channel.clone()).await?;
            channel.leave().await?;
            anyhow::Ok(outcome)
        };
        let outcome = tokio::time::timeout(self.patience, visit).await.map_err(anyhow::Error::from);
        outcome.flatten().with_context(|| format!("the backend's errand to {actor:?} failed"))
    }

    async fn for_each<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        slots: impl Iterator<Item = u32>,
        errand: impl Fn(Arc<Self>, Key) -> F,
    ) -> Result<()> {
        let tasks =
            stream::iter(slots).map(|slot| tokio::spawn(errand(self.clone(), self.current(slot))));
        let outcomes = tasks.buffer_unordered(ERRANDS_PER_CONNECTION * self.connections());
        outcomes.map(|outcome| outcome?).try_collect().await
    }
}

async fn ask_until_done<M: Message<Reply = bool>>(
    channel: Actor,
    message: impl Fn(u32) -> M,
) -> Result<()> {
    let mut asked = 0;
    while !says_yes_for_good(&channel, &message(asked)).await? {
        asked += 1;
        // At random, so as not to fall in step with the actor's timer.
        tokio::time::sleep(Duration::from_millis(fastrand::u64(1..30))).await;
    }
    Ok(())
}

/// A real-time actor that goes back runs the ask again, and may then say no.
async fn says_yes_for_good(channel: &Actor, message: &impl Message<Reply = bool>) -> Result<bool> {
    let rewinds = channel.rewinds();
    if !channel.ask(message).await? {
        return Ok(false);
    }
    channel.flush().await?;
    Ok(channel.rewinds() == rewinds)
}
