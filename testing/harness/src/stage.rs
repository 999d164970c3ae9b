//! A cluster with clients that block, so that a test reads from top to bottom.

use std::{ops::Deref, sync::LazyLock, time::Duration};

use anyhow::{Context, Result};
use decant::{Message, Ref};
use decant_client::{Client, Config};
use decant_core::api::operator::Location;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    PATIENCE, check,
    cluster::{Cluster, Plan},
    eventually,
};

/// Clusters that starve each other of CPU would take each other's slowness for deaths.
static CLUSTERS_AT_ONCE: LazyLock<Semaphore> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // Some tests have two clusters.
    Semaphore::new((cores / 2).clamp(2, 4))
});

/// A cluster for one test. Only a few run at once, and a failed test shows its nodes' warnings.
pub struct Stage {
    cluster: Cluster,
    _turn: SemaphorePermit<'static>,
}

impl Deref for Stage {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for Stage {
    /// The test runner shows this only if the test failed.
    fn drop(&mut self) {
        for node in self.running() {
            let log = self.log(&node);
            let complaints: Vec<_> = log.lines().filter(|line| !line.contains(" INFO ")).collect();
            let last = &complaints[complaints.len().saturating_sub(10)..];
            last.iter().for_each(|line| println!("{node}: {line}"));
        }
    }
}

impl Stage {
    /// Waits for its turn, and starts the cluster.
    pub fn start(plan: Plan) -> Result<Self> {
        let waiting = tokio::runtime::Builder::new_current_thread().build()?;
        let turn = waiting.block_on(CLUSTERS_AT_ONCE.acquire())?;
        Ok(Self { cluster: Cluster::start(plan)?, _turn: turn })
    }
}

impl Cluster {
    /// A new client, subscribed to one actor.
    pub fn player<A>(&self, subject: &str, actor: &Ref<A>) -> Result<Line> {
        Line::join(self.tasks(), &self.connect(subject, false)?, actor)
    }

    /// The same with the token of a backend.
    pub fn backend<A>(&self, actor: &Ref<A>) -> Result<Line> {
        Line::join(self.tasks(), &self.connect("backend", true)?, actor)
    }

    /// A new client, whose token covers every actor.
    pub fn connect(&self, subject: &str, backend: bool) -> Result<Client> {
        let config = Config::new(self.doors(), self.token(subject, &["*"], backend));
        Ok(self.tasks().block_on(Client::connect(config.trust(&self.credentials().ca)?))?)
    }

    /// Where the actor is.
    pub fn location<A>(&self, actor: &Ref<A>) -> Result<Location> {
        self.locate(&[actor.address().clone()])?.pop().context("no location")
    }

    /// The running nodes but these.
    pub fn others(&self, these: &[&str]) -> Vec<String> {
        self.running().into_iter().filter(|node| !these.contains(&node.as_str())).collect()
    }

    /// Moves the actor to another node.
    pub fn displace<A>(&self, actor: &Ref<A>) -> Result<()> {
        let to = &self.others(&[&self.location(actor)?.node])[0];
        self.move_actor(actor.address(), to, Duration::ZERO).map(drop)
    }

    /// Kills the actor's node, and starts it again once the actor is elsewhere.
    pub fn crash_owner<A>(&self, actor: &Ref<A>) -> Result<()> {
        let node = self.location(actor)?.node;
        self.kill(&node)?;
        eventually(|| check!(self.location(actor)?.node != node, "it is still on {node}"))?;
        self.restart(&node)?;
        self.wait_settled()
    }

    /// All that the running nodes say needs an operator.
    pub fn problems(&self) -> Result<Vec<String>> {
        let statuses: Result<Vec<_>> =
            self.running().iter().map(|node| self.status(node)).collect();
        Ok(statuses?.into_iter().flat_map(|status| status.problems).collect())
    }
}

/// A client's channel to one actor.
pub struct Line {
    tasks: Handle,
    /// The library's own handle, whose calls don't block.
    pub channel: decant_client::Actor,
}

impl Line {
    /// Subscribes the client to the actor.
    pub fn join<A>(tasks: &Handle, client: &Client, actor: &Ref<A>) -> Result<Self> {
        let channel = within(tasks, PATIENCE, client.subscribe(actor.address().clone()));
        let channel = channel.with_context(|| format!("joining {actor:?}"))?;
        Ok(Self { tasks: tasks.clone(), channel })
    }

    /// Sends a message, and waits for its answer.
    pub fn ask<M: Message>(&self, message: M) -> Result<M::Reply> {
        self.ask_within(PATIENCE, message)
    }

    /// The same with a time limit of its own.
    pub fn ask_within<M: Message>(&self, limit: Duration, message: M) -> Result<M::Reply> {
        within(&self.tasks, limit, self.channel.ask(&message))
    }

    /// Why the actor didn't run this message.
    pub fn refusal<M: Message>(&self, message: M) -> Result<decant::Failure> {
        match self.ask(message).err().context("the message ran")?.downcast()? {
            decant_client::Error::Failed { why, .. } => Ok(why),
            other => Err(other.into()),
        }
    }

    /// The next push, which must be an `M`.
    pub fn push<M: Message>(&self) -> Result<M> {
        let push = within(&self.tasks, PATIENCE, self.channel.next_push())?;
        push.read()?.with_context(|| format!("{:?} came instead of {:?}", push.name(), M::NAME))
    }
}

fn within<T>(
    tasks: &Handle,
    limit: Duration,
    call: impl Future<Output = Result<T, decant_client::Error>>,
) -> Result<T> {
    Ok(tasks.block_on(async { tokio::time::timeout(limit, call).await }).context("no answer")??)
}
