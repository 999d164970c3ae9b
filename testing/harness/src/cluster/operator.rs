//! What an operator can do to a cluster, through the admin API.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use decant_admin::{Client, ClientError};
use decant_core::api::operator::{
    ClusterStatus, Command, DrainStatus, Location, NodeStatus, Parked, Phase, Refusal, Reply,
    Standing,
};
use decant_wire::Address;

use super::{Cluster, machines::Condition, retry};
use crate::clock::{self, Time};

/// How long a drain may take.
pub const DRAIN_LIMIT: Duration = Duration::from_secs(90);
/// So many nodes must agree that a cluster has settled. Only the lab has more.
const VIEWS_COMPARED: usize = 12;

impl Cluster {
    /// An admin client of this node, for use on [`Cluster::tasks`].
    pub fn admin(&self, node: &str) -> Client {
        self.admin.at(&self.admin_address(node).to_string())
    }

    /// Runs a future in the clients' network, and waits for it.
    pub fn wait<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        self.site.wait(work)
    }

    /// Gives a node a command. The outer error means that it didn't answer.
    pub fn command(&self, node: &str, command: Command) -> Result<Result<Reply, Refusal>> {
        let admin = self.admin(node);
        match self.wait(async move { admin.command(command).await }) {
            Err(ClientError::Refused(refusal)) => Ok(Err(refusal)),
            answer => Ok(Ok(answer?)),
        }
    }

    /// A node's status.
    pub fn status(&self, node: &str) -> Result<NodeStatus> {
        let admin = self.admin(node).with_timeout(Duration::from_secs(3));
        Ok(self.wait(async move { admin.status().await })?)
    }

    /// The status of every node that answers within a few seconds.
    pub fn statuses(&self) -> Vec<NodeStatus> {
        self.ask_all(async |admin| admin.status().await).into_iter().flatten().collect()
    }

    /// The cluster, as some unharmed node sees it once it has caught up with the directory. So that is never
    /// older than what another node has just said.
    pub fn overview(&self) -> Result<ClusterStatus> {
        let admin = self.any_admin()?;
        Ok(self.wait(async move { admin.current_cluster().await })?)
    }

    /// The same from a view that may be behind. It costs the directory nothing, so measurements use it.
    pub fn glance(&self) -> Result<ClusterStatus> {
        let admin = self.any_admin()?;
        Ok(self.wait(async move { admin.cluster().await })?)
    }

    /// Where these actors are, as some unharmed node sees it.
    pub fn locate(&self, actors: &[Address]) -> Result<Vec<Location>> {
        retry(Duration::from_secs(10), || {
            let (admin, actors) = (self.any_admin()?, actors.to_vec());
            Ok(self.wait(async move { admin.locate(&actors).await })?)
        })
    }

    /// Moves an actor, and keeps it fenced for `hold` on the way.
    pub fn move_actor(&self, actor: &Address, to: &str, hold: Duration) -> Result<Location> {
        let (admin, actor, to) = (self.any_admin()?, actor.clone(), to.to_owned());
        let hold_ms = hold.as_millis().try_into()?;
        Ok(self.wait(async move { admin.move_actor(&actor, &to, hold_ms).await })?)
    }

    /// Drains a node, and waits until it is safe to switch off.
    pub fn drain(&self, node: &str) -> Result<DrainStatus> {
        self.command(node, Command::Drain)??;
        retry(DRAIN_LIMIT, || match self.status(node)?.drain {
            Some(drain) if drain.safe => Ok(drain),
            drain => bail!("the drain of {node} isn't done after {DRAIN_LIMIT:?}: {drain:?}"),
        })
    }

    /// Waits until the running nodes, and no others, are the members of a settled cluster.
    pub fn wait_settled(&self) -> Result<()> {
        let patience = Duration::from_secs(60 + self.running().len() as u64);
        retry(patience, || {
            self.check_processes().map_or_else(|died| Ok(Err(died)), |()| self.is_settled().map(Ok))
        })
        .with_context(|| format!("the cluster didn't settle within {patience:?}"))?
    }

    /// Kills two nodes at once that share a zone, when no log has a replica on both.
    pub fn kill_pair(&self, pair: [&str; 2]) -> Result<()> {
        let pair = pair.map(String::from);
        // A replica that was slow is passed over for 30 s, whatever the zones.
        retry(Duration::from_secs(90), || {
            let overview = self.overview()?;
            // Only then is the newest segment of each log, which is the one that it lists, the only one.
            ensure!(overview.settled, "it says: {overview:?}");
            let mut members = overview.members.iter();
            let shared = members.find(|it| pair.iter().all(|node| it.replicas.contains(node)));
            ensure!(shared.is_none(), "a log has replicas on both: {shared:?}");
            Ok(())
        })?;
        self.kill_together(&pair)
    }

    fn is_settled(&self) -> Result<()> {
        let overview = self.glance()?;
        ensure!(overview.settled, "it says: {overview:?}");
        let statuses = self.statuses();
        for node in self.unharmed() {
            let status = statuses.iter().find(|status| status.name == node);
            let status = status.with_context(|| format!("{node} doesn't answer"))?;
            let is_member = overview.members.iter().any(|member| member.identity.id == status.id);
            ensure!(is_member && (status.ready || status.drain.is_some()), "{node} hasn't joined");
            ensure!(!status.ready || status.time.is_some(), "{node} doesn't know the time yet");
            ensure!(status.moves.is_empty(), "{node} has moves under way: {:?}", status.moves);
        }
        let running = self.running();
        for member in overview.members.iter().filter(|m| m.standing != Standing::Drained) {
            let node = &member.identity.name;
            ensure!(running.contains(node), "{node} is gone, and still listed");
        }
        let ready = statuses.iter().filter(|status| status.ready && status.drain.is_none());
        let ready: Vec<_> = ready.map(|status| status.name.as_str()).collect();
        // A test may ask any node next, and one node's view can be behind another's.
        let unharmed = self.unharmed();
        for node in
            ready.iter().filter(|it| unharmed.contains(&it.to_string())).take(VIEWS_COMPARED)
        {
            let admin = self.admin(node);
            let own = self.wait(async move { admin.cluster().await })?;
            let ids = |it: &ClusterStatus| Vec::from_iter(it.members.iter().map(|m| m.identity.id));
            let agrees = ids(&own) == ids(&overview) && own.doors == overview.doors;
            ensure!(own.settled && agrees, "{node} says: {own:?}");
        }
        self.check_front()?;
        self.balancer.iter().try_for_each(|balancer| balancer.check_uses(&ready))
    }

    /// Has every node park the next move that reaches this phase.
    pub fn arm(&self, phase: Phase) -> Result<()> {
        let answers =
            self.ask_all(move |admin| async move { admin.command(Command::Park(phase)).await });
        let refused = |answer| matches!(answer, &Err(ClientError::Refused(Refusal::HoldPointsOff)));
        ensure!(!answers.iter().any(refused), Refusal::HoldPointsOff);
        Ok(())
    }

    /// [Arms](Cluster::arm) the nodes, and waits until a move is parked.
    pub fn park(&self, phase: Phase, patience: Duration) -> Result<Parked> {
        self.park_noting(phase, patience, &mut HashMap::new())
    }

    /// The same, and notes for each node the last time at which it is known to have parked nothing.
    pub fn park_noting(
        &self,
        phase: Phase,
        patience: Duration,
        unparked_at: &mut HashMap<String, Time>,
    ) -> Result<Parked> {
        retry(patience, || {
            let (asked, statuses) = (clock::now(), self.statuses());
            let unparked = statuses.iter().filter(|status| status.parked.is_none());
            unparked_at.extend(unparked.map(|status| (status.name.clone(), asked)));
            let parked = statuses.into_iter().find_map(|status| status.parked);
            if parked.is_none() {
                self.arm(phase)?;
            }
            parked.with_context(|| format!("no move reached {phase:?} within {patience:?}"))
        })
    }

    /// Lets every parked move go on, except on paused nodes.
    pub fn unpark(&self) -> Result<()> {
        let once = || self.ask_all(async |admin| admin.command(Command::Unpark).await);
        retry(Duration::from_secs(30), || {
            once().into_iter().try_for_each(|answer| Ok(answer.map(drop)?))
        })
    }

    fn any_admin(&self) -> Result<Client> {
        let node = fastrand::choice(self.unharmed()).context("no node is running unharmed")?;
        Ok(self.admin(&node))
    }

    /// Asks all nodes that are awake, at once.
    fn ask_all<F: Future<Output: Send + 'static> + Send + 'static>(
        &self,
        ask: impl Fn(Client) -> F,
    ) -> Vec<F::Output> {
        let awake = self.nodes_that_are(|c| matches!(c, Condition::Well | Condition::CutOff));
        let admins = awake.iter().map(|node| self.admin(node).with_timeout(Duration::from_secs(3)));
        self.wait(futures_util::future::join_all(admins.map(ask)))
    }
}
