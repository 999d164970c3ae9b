//! Carries commands to this node's event loop, or to the node that they concern.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use decant_core::api::directory::{Entry, LAST_LIFT, LAST_LOOK, LAST_SALVAGE, Outcome, Txn};
use decant_core::api::operator::{
    ClusterStatus, Command, Location, MemberStatus, NodeStatus, Refusal, Reply, Standing,
};
use decant_core::api::{
    backup::Manifest,
    directory::{BAN, SCHEMA},
    orders::Order,
    tuning::calls::SALVAGE_NOTED_EVERY,
};
use decant_core::time::WallTime;
use decant_directory::Directory;
use decant_wire::Address;
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout},
};

use super::{NodeHandle, detours::Detours, extra_time, readiness::Readiness, tail::Followed};
use crate::{
    Checkup, Client, ClientError, Metrics, Top, TopActor,
    messages::{CloseBackupRequest, CommandRequest, MoveRequest, OwnReport},
};

const COMMAND_TIME: Duration = Duration::from_secs(3);
const STUCK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How many owners a move request is sent to, if the actor keeps moving before it arrives.
const MOST_OWNERS: usize = 3;

pub(super) type Answer<T> = Result<T, ClientError>;

pub(super) struct Node {
    pub(super) handle: Arc<dyn NodeHandle>,
    pub(super) readiness: Readiness,
    pub(super) metrics: Metrics,
    pub(super) peers: Client,
    pub(super) followed: Followed,
    detours: Detours,
    name: OnceCell<String>,
    started: Instant,
    /// When a health check last asked `/readyz`, counted from `started`.
    probed_ms: AtomicU64,
}

impl Node {
    pub(super) fn new(handle: Arc<dyn NodeHandle>, metrics: Metrics, peers: Client) -> Self {
        Self {
            handle,
            readiness: Readiness::default(),
            metrics,
            peers: peers.with_timeout(COMMAND_TIME * 2),
            followed: Followed::default(),
            detours: Detours::default(),
            name: OnceCell::new(),
            started: Instant::now(),
            probed_ms: AtomicU64::new(0),
        }
    }

    pub(super) fn note_probe(&self) {
        self.probed_ms.store(self.age_ms(), Relaxed);
    }

    fn age_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    pub(super) async fn checkup(&self) -> Checkup {
        let unprobed_ms = self.age_ms().saturating_sub(self.probed_ms.load(Relaxed));
        Checkup { unprobed_ms, ..self.handle.checkup().await }
    }

    pub(super) async fn close_backup(&self, request: CloseBackupRequest) -> Answer<()> {
        let (bans, schemas) = (self.entries(BAN)?, self.entries(SCHEMA)?);
        let manifest = request.manifest.map(|manifest| Manifest { bans, schemas, ..manifest });
        self.handle.close_backup(request.url, manifest).await
    }

    /// A node that has yet to read the directory has none, and that must not pass for a cluster without any.
    pub(super) fn shapes(&self) -> Answer<Vec<serde_json::Value>> {
        let records = self.entries(SCHEMA)?;
        if records.is_empty() {
            return Err(Refusal::NotReady.into());
        }
        let parse = |(key, text): &(String, String)| {
            serde_json::from_str(text)
                .map_err(|why| ClientError::BadAnswer(format!("{key}: {why}")))
        };
        records.iter().map(parse).collect()
    }

    pub(super) fn check_loop(&self) -> Answer<()> {
        self.handle.stuck().map_or(Ok(()), |what| Err(ClientError::Stuck(what)))
    }

    pub(super) fn directory(&self) -> Answer<Directory> {
        self.handle.directory().ok_or(Refusal::NotReady.into())
    }

    /// Having yet to read the directory must not pass for finding nothing there.
    pub(super) fn entries(&self, prefix: &str) -> Answer<Vec<(String, String)>> {
        let directory = self.directory()?;
        directory.is_read().then(|| directory.entries(prefix)).ok_or(Refusal::NotReady.into())
    }

    /// Writes an operator's order to the directory, under `key` and any `others`.
    ///
    /// A write that gets no answer may land at any later time. So that is no refusal, and the write expects the
    /// key's present value and the last lift, or it could undo a later order.
    pub(super) async fn store(
        &self,
        (key, value): Entry,
        others: Vec<Entry>,
        order: Option<Order>,
    ) -> Answer<()> {
        let (directory, guards) =
            (self.directory()?, [key.clone(), LAST_LIFT.into(), LAST_LOOK.into()]);
        let mut expect = Vec::from_iter(guards.iter().map(|it| (it.clone(), directory.value(it))));
        let lift = value.is_none().then(|| (LAST_LIFT.into(), Some(fastrand::u64(..).to_string())));
        let write = [vec![(key, value)], others, Vec::from_iter(lift)].concat();
        while directory.cluster().is_some() {
            if order.is_some() {
                // The event loop has the clock, and refuses any command of an order that has expired.
                self.ask(under(order, Command::Where(Vec::new()))).await?;
            }
            match directory.transact(Txn { expect, write: write.clone() }).await {
                Outcome::Won => return Ok(()),
                Outcome::Lost(all) => {
                    expect = all.into_iter().filter(|it| guards.contains(&it.0)).collect()
                }
                Outcome::Unknown => {
                    let why = "the order may yet be carried out; look again once it answers";
                    return Err(ClientError::no_answer("the directory", why));
                }
            }
        }
        Err(Refusal::DirectoryUnreachable.into())
    }

    /// Voids each write of [`store`](Self::store) that is still on its way, and learns of all that have landed.
    pub(super) async fn settle_writes(&self) -> Answer<()> {
        let write = vec![(LAST_LOOK.into(), Some(fastrand::u64(..).to_string()))];
        let directory = self.directory()?;
        let is_settled = directory.transact(Txn { expect: Vec::new(), write }).await
            == Outcome::Won
            && directory.catch_up().await;
        is_settled.then_some(()).ok_or(Refusal::DirectoryUnreachable.into())
    }

    /// All nodes must know of a salvage before its dead node leaves their views.
    pub(super) async fn note_salvage(&self) -> Answer<()> {
        let (now, directory) =
            (self.status().await?.time.ok_or(Refusal::NotReady)?, self.directory()?);
        let mut known = directory.value(LAST_SALVAGE);
        while known
            .as_ref()
            .and_then(|it| it.parse().ok())
            .is_none_or(|it| WallTime(it) + SALVAGE_NOTED_EVERY < now)
        {
            let [expect, write] =
                [known, Some(now.0.to_string())].map(|it| vec![(LAST_SALVAGE.into(), it)]);
            match directory.transact(Txn { expect, write }).await {
                Outcome::Won => break,
                Outcome::Lost(found) => known = found.into_iter().find_map(|it| it.1),
                Outcome::Unknown => return Err(Refusal::DirectoryUnreachable.into()),
            }
        }
        Ok(())
    }

    /// Runs a command on this node. It is refused if the event loop is known to be stuck, since the
    /// loop would otherwise carry it out long afterwards.
    pub(super) async fn ask(&self, command: Command) -> Answer<Reply> {
        self.check_loop()?;
        let is_order = matches!(command, Command::Ordered(..) | Command::Treat(..));
        let limit = extra_time(&command).max(COMMAND_TIME);
        let (started, mut reply) = (Instant::now(), self.handle.submit(command));
        while started.elapsed() < limit {
            match timeout(STUCK_CHECK_INTERVAL, &mut reply).await {
                Ok(Ok(reply)) => return Ok(self.complete(reply?)),
                Ok(Err(_)) if is_order => {
                    return Err(ClientError::no_answer("the node", "it restarts"));
                }
                Ok(Err(_)) => return Err(Refusal::NotReady.into()),
                Err(_) => self.check_loop()?,
            }
        }
        Err(ClientError::Stuck(format!("no reply in {limit:?}; an order may yet be carried out")))
    }

    fn complete(&self, mut reply: Reply) -> Reply {
        if let Reply::Status(status) = &mut reply {
            status.problems.extend(self.handle.directory().and_then(|d| d.problem()));
            status.problems.extend(self.handle.problems());
            status.warnings.extend(self.handle.warnings());
        }
        reply
    }

    pub(super) async fn status(&self) -> Answer<NodeStatus> {
        as_status(self.ask(Command::Status).await?)
    }

    pub(super) async fn cluster(&self) -> Answer<ClusterStatus> {
        match self.ask(Command::Cluster).await? {
            Reply::Cluster(cluster) => Ok(cluster),
            other => Err(unexpected(&other)),
        }
    }

    pub(super) async fn locate(&self, actors: Vec<Address>) -> Answer<Vec<Location>> {
        let asked = actors.len();
        match self.ask(Command::Where(actors)).await? {
            Reply::Locations(locations) if locations.len() == asked => Ok(locations),
            Reply::Locations(_) => Err(Refusal::NotReady.into()),
            other => Err(unexpected(&other)),
        }
    }

    pub(super) async fn name(&self) -> Answer<&str> {
        Ok(self
            .name
            .get_or_try_init(async || self.status().await.map(|status| status.name))
            .await?)
    }

    /// Runs a command on the node with this name.
    pub(super) async fn ask_node(&self, name: &str, command: Command) -> Answer<Reply> {
        let me = self.name().await?;
        if me == name {
            return self.ask(command).await;
        }
        let members = self.cluster().await?.members;
        let member = named(&members, name)?;
        let others = members.iter().filter(|it| ![me, name].contains(&&*it.identity.name));
        let via = self.detours.third_on_the_way(&self.peers, member, others.collect()).await;
        let request = CommandRequest { node: Some(name.into()), command, pass_on: via.is_some() };
        let address = via.as_ref().unwrap_or(&member.identity.admin_address);
        self.peers.at(address).send_command(request).await
    }

    /// The same for a node that can't reach that one. It takes no further detour.
    pub(super) async fn pass_on(&self, name: &str, command: Command) -> Answer<Reply> {
        let members = self.cluster().await?.members;
        let request = CommandRequest { node: Some(name.into()), command, pass_on: false };
        self.peers.at(&named(&members, name)?.identity.admin_address).send_command(request).await
    }

    pub(super) async fn move_actor(
        &self,
        request: MoveRequest,
        order: Option<Order>,
    ) -> Answer<Location> {
        let MoveRequest { actor, to, hold_ms } = request;
        let mut owner = only(self.locate(vec![actor.clone()]).await?)?.node;
        let command = under(order, Command::Move { actor, to, hold_ms });
        for _ in 0..MOST_OWNERS {
            match self.ask_node(&owner, command.clone()).await {
                Ok(Reply::Locations(locations)) => return only(locations),
                Ok(other) => return Err(unexpected(&other)),
                Err(ClientError::Refused(Refusal::NotOwner(next))) => owner = next,
                Err(error) => return Err(error),
            }
        }
        Err(Refusal::NotOwner(owner).into())
    }

    pub(super) async fn own_report(&self, seconds: u64) -> Answer<OwnReport> {
        // The shards of a thousand nodes would be most of the answer, and nobody looks at them.
        // The token that only reads gets this too, and must not get the key.
        let mut status = NodeStatus {
            ranges: Vec::new(),
            host_shares: Vec::new(),
            address_key: Default::default(),
            ..self.status().await?
        };
        let (actors, mut top) = (std::mem::take(&mut status.top_actors), Top::default());
        if seconds > 0 {
            let here = |used| TopActor { node: status.name.clone(), used };
            top.actors = actors.into_iter().map(here).collect();
            top.handlers = self.metrics.turns.recent();
        }
        Ok(OwnReport {
            status,
            top,
            delays: self.metrics.recent(seconds),
            lacks_keys: self.handle.lacks_keys(),
        })
    }
}

pub(super) fn under(order: Option<Order>, command: Command) -> Command {
    order.into_iter().fold(command, |command, order| Command::Ordered(order, command.into()))
}

pub(super) fn as_status(reply: Reply) -> Answer<NodeStatus> {
    match reply {
        Reply::Status(status) => Ok(*status),
        other => Err(unexpected(&other)),
    }
}

/// The run that lives, if one does.
fn named<'a>(members: &'a [MemberStatus], name: &str) -> Answer<&'a MemberStatus> {
    let runs = members.iter().filter(|member| member.identity.name == name);
    let member = runs.min_by_key(|member| member.standing == Standing::Dead);
    member.ok_or_else(|| ClientError::UnknownNode(name.into()))
}

fn only(mut locations: Vec<Location>) -> Answer<Location> {
    locations.pop().ok_or(Refusal::NotReady.into())
}

pub(super) fn unexpected(reply: &Reply) -> ClientError {
    ClientError::BadAnswer(format!("the node replied {reply:?}"))
}
