//! `roll`.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    io,
    net::SocketAddrV4,
    num::NonZeroUsize,
    process::Stdio,
    time::{Duration, Instant},
};

use clap::{Args, builder::NonEmptyStringValueParser};
use decant_admin::Fleet;
use decant_core::api::actors::{SEE_PARKED, SEE_TOP};
use decant_core::api::operator::Health;
use decant_core::api::{config::Identity, operator::Standing};
use decant_core::{api::front::FrontStatus, ids::NodeId};
use futures_util::future::join_all;
use serde_json::json;
use tokio::{process::Command, time::sleep};

use super::drain;
use crate::{
    cluster::Cluster,
    failure::{Failure, Kind, interruptible},
    output::Output,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Trouble holds the roll at once, but stops it only after lasting this long. Among many nodes,
/// some disk is likely to stall for a second or two.
const PASSING_TROUBLE: Duration = Duration::from_secs(10);

#[derive(Args)]
pub(crate) struct Roll {
    /// Their names, in the order in which they go
    #[arg(required_unless_present_any = ["all", "forwarders"], requires = "exec")]
    nodes: Vec<String>,
    /// Every active node
    #[arg(long, conflicts_with = "nodes", requires = "exec")]
    all: bool,
    /// The shell command for a drained node, which finds it in $NODE_NAME and $NODE_HOST
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Then replace each forwarder by this shell command, which stops it with SIGTERM and starts another
    #[arg(long, value_name = "COMMAND")]
    forwarders: Option<String>,
    /// How many go at a time
    #[arg(long, default_value = "1", value_name = "COUNT")]
    batch: NonZeroUsize,
    /// The command leaves the node running, so uncordon it rather than wait for a restart
    #[arg(long)]
    no_restart: bool,
    /// Overlook problems that have these words, such as `halted` when the roll brings the fix
    #[arg(long, value_name = "WORDS", value_parser = NonEmptyStringValueParser::new())]
    despite: Vec<String>,
    /// How long each step may take: the drain, the command, the return, and settling
    #[arg(long, default_value = "10m")]
    timeout: humantime::Duration,
}

struct Forwarder {
    name: String,
    id: NodeId,
    address: SocketAddrV4,
}

impl Roll {
    pub(crate) async fn run(mut self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        if self.all && !cluster.status.directory_reachable {
            let why = "no node that answers reaches the directory, so it is unknown which nodes there are";
            return Err(Kind::Unhealthy.because(why));
        } else if self.all {
            let active = cluster.live().filter(|member| {
                member.standing == Standing::Active || member.health == Health::Emptying
            });
            self.nodes = active.map(|member| member.identity.name.clone()).collect();
            self.nodes.sort_by_key(|name| (name.len(), name.clone()));
        }
        for (index, name) in self.nodes.iter().enumerate() {
            cluster.member(name)?;
            if self.nodes[..index].contains(name) {
                return Err(Kind::Usage.because(format!("{name} is named twice")));
            }
        }
        let forwarders = self.list_forwarders(cluster)?;
        let (mut done, mut begun) = (0, 0);
        let rolled = interruptible(async {
            let mut fleet = self.healthy(cluster).await?;
            for batch in self.nodes.chunks(self.batch.get()) {
                begun += batch.len();
                fleet = self.roll(cluster, &fleet, batch).await?;
                done = begun;
            }
            for forwarder in &forwarders {
                self.roll_forwarder(cluster, forwarder, forwarders.len()).await?;
            }
            Ok(())
        });
        rolled.await.map_err(|failure| failure.and(self.account(done, begun)))?;
        self.nodes.extend(forwarders.into_iter().map(|it| it.name));
        output.result(&json!({ "rolled": self.nodes }), || {
            format!("Rolled {}.", self.nodes.join(" "))
        });
        Ok(())
    }

    /// The holder comes last, so that the address moves only once.
    fn list_forwarders(&self, cluster: &Cluster) -> Result<Vec<Forwarder>, Failure> {
        if self.forwarders.is_none() {
            return Ok(Vec::new());
        }
        let front =
            cluster.status.front.as_ref().filter(|it| it.runs.len() > 1).ok_or_else(|| {
                Kind::Usage
                    .because("a roll of forwarders needs two, so that one can take the address")
            })?;
        let all = front.forwarders.iter().cloned().zip(&front.runs);
        let mut all =
            Vec::from_iter(all.map(|(name, &(id, address))| Forwarder { name, id, address }));
        all.sort_by_key(|it| front.holder.as_ref() == Some(&it.name));
        Ok(all)
    }

    async fn roll_forwarder(
        &self,
        cluster: &Cluster,
        old: &Forwarder,
        count: usize,
    ) -> Result<(), Failure> {
        self.healthy(cluster).await?;
        note!("{}: replacing", old.name);
        self.execute(&self.forwarders, &old.name, &old.address.to_string()).await?;
        let what =
            format!("a forwarder in place of {}; if that has exited, its log says why", old.name);
        let is_replaced = |it: &FrontStatus| {
            let is_at_rest = it.holder.is_some() && it.moving_from.is_none();
            is_at_rest && it.runs.len() >= count && it.runs.iter().all(|(id, _)| *id != old.id)
        };
        self.wait(cluster, &what, |now| Ok(now.cluster.front.iter().any(is_replaced)))
            .await
            .map(drop)
    }

    fn account(&self, done: usize, begun: usize) -> String {
        let parts = [
            ("Done", &self.nodes[..done]),
            ("Begun, and perhaps still cordoned (see `decant uncordon`)", &self.nodes[done..begun]),
            ("Not begun", &self.nodes[begun..]),
        ];
        let parts = parts.iter().filter(|(_, names)| !names.is_empty());
        let parts = parts.map(|(what, names)| format!(" {what}: {}.", names.join(" ")));
        format!("The roll has stopped.{}", parts.collect::<String>())
    }

    /// Takes one batch through, and returns the fleet once it has settled again.
    async fn roll(
        &self,
        cluster: &Cluster,
        before: &Fleet,
        names: &[String],
    ) -> Result<Fleet, Failure> {
        let live = before.cluster.members.iter().filter(|member| member.standing != Standing::Dead);
        let batch: Vec<_> =
            live.map(|m| m.identity.clone()).filter(|m| names.contains(&m.name)).collect();
        if batch.len() != names.len() {
            return Err(Kind::Unhealthy.because(format!("one of {} has gone", names.join(" "))));
        }
        note!("{}: draining", names.join(" "));
        drain::order(&cluster.entry, &batch, None).await?;
        for drained in drain::follow(&cluster.entry, &batch, *self.timeout).await? {
            note!("{}: {}", drained.node, drain::progress(&drained.drain));
        }
        // The last look before machines go down.
        let are_well = |now: &Fleet| check_bystanders(before, now, names).map(|()| true);
        self.wait(cluster, "the other nodes to be well", are_well).await?;
        drain::confirm(&cluster.entry, &batch).await?;

        // A command that fails doesn't cut its neighbours short, since they may be half-way.
        let commands = join_all(
            batch.iter().map(|node| self.execute(&self.exec, &node.name, &node.admin_address)),
        )
        .await;
        commands.into_iter().collect::<Result<(), _>>()?;
        let what = format!("{} to return", names.join(" "));
        let cordoned = if self.no_restart {
            batch.clone()
        } else {
            let (since, notes) = (Instant::now(), RefCell::new(BTreeSet::new()));
            let note_once = |text: String| {
                if notes.borrow_mut().insert(text.clone()) {
                    note!("{text}");
                }
            };
            let started = self.wait(cluster, &what, |now| {
                for node in batch.iter().filter(|node| next_run(node, now).is_none()) {
                    let (name, refusal) = (&node.name, now.refusals.get(&node.name));
                    // A machine that has just booted may be refused until it has its mounts.
                    if let Some(why) = refusal.filter(|it| before.refusals.get(name) != Some(it)) {
                        let text = format!("{name} refuses to start: {why}");
                        note_once(text.clone());
                        return Err(Kind::Failed.because(text));
                    } else if since.elapsed() > PASSING_TROUBLE {
                        note_once(format!(
                            "{name}: not back yet; if it has exited, its log says why"
                        ));
                    }
                }
                check_bystanders(before, now, names)?;
                Ok(batch.iter().all(|node| next_run(node, now).is_some()))
            });
            let started = started.await?;
            let runs = batch.iter().filter_map(|node| next_run(node, &started));
            runs.filter(|(_, is_cordoned)| *is_cordoned).map(|(run, _)| run.clone()).collect()
        };
        for node in &cordoned {
            let client = cluster.entry.at(&node.admin_address);
            drain::once_ready(*self.timeout, async || client.uncordon(&node.name).await).await?;
        }
        let returned = self.wait(cluster, &what, |now| {
            check_bystanders(before, now, names)?;
            Ok(batch.iter().all(|node| self.has_returned(node, now)))
        });
        let returned = returned.await?;
        note!("{}: back", names.join(" "));
        self.wait(cluster, "the cluster to settle", |now| {
            check_bystanders(&returned, now, &[])?;
            Ok(may_drain(now) && now.problems.is_empty())
        })
        .await
    }

    async fn execute(
        &self,
        command: &Option<String>,
        name: &str,
        address: &str,
    ) -> Result<(), Failure> {
        let host = address.rsplit_once(':').map_or("", |(host, _)| host);
        let mut shell = Command::new("sh");
        shell.arg("-c").args(command).stdin(Stdio::null()).stdout(io::stderr());
        shell.env("NODE_NAME", name).env("NODE_HOST", host.trim_matches(['[', ']']));
        let failed = |kind: Kind, how| kind.because(format!("the command for {name} {how}"));
        match tokio::time::timeout(*self.timeout, shell.status()).await {
            Ok(Ok(status)) if status.success() => Ok(()),
            Ok(Ok(status)) => Err(failed(Kind::Failed, format!("ended with {status}"))),
            Ok(Err(error)) => Err(failed(Kind::Failed, format!("did not start: {error}"))),
            Err(_) => Err(failed(Kind::TimedOut, format!("still runs after {}", self.timeout))),
        }
    }

    fn has_returned(&self, old: &Identity, fleet: &Fleet) -> bool {
        fleet.cluster.members.iter().zip(&fleet.nodes).any(|(member, report)| {
            member.identity.name == old.name
                && (self.no_restart || member.identity.id != old.id)
                && member.standing == Standing::Active
                && report.status.as_ref().is_some_and(|it| it.ready)
                && !fleet.problems.iter().any(|problem| problem.nodes.contains(&old.name))
        })
    }

    /// The fleet, without the problems that are to be overlooked.
    async fn look(&self, cluster: &Cluster) -> Result<Fleet, Failure> {
        let mut fleet = cluster.fleet().await?;
        // A release parks letters that only its nodes know, until it has reached their receivers.
        fleet.problems.retain(|it| !it.text.ends_with(SEE_PARKED));
        // Any player can overload an actor of its own.
        fleet.problems.retain(|it| !it.text.ends_with(SEE_TOP));
        fleet.problems.retain(|it| !self.despite.iter().any(|words| it.text.contains(words)));
        Ok(fleet)
    }

    async fn healthy(&self, cluster: &Cluster) -> Result<Fleet, Failure> {
        self.wait(cluster, "the cluster to settle", |now| match now.problems.first() {
            Some(problem) => Err(Kind::Unhealthy
                .because(problem)
                .and("If the roll is the cure for that, see --despite.")),
            None => Ok(may_drain(now)),
        })
        .await
    }

    /// Looks until `done` says so. A look that fails, or an error of `done`, is trouble, which may pass.
    async fn wait(
        &self,
        cluster: &Cluster,
        what: &str,
        done: impl Fn(&Fleet) -> Result<bool, Failure>,
    ) -> Result<Fleet, Failure> {
        let (started, mut troubled_since) = (Instant::now(), None);
        loop {
            let look = self.look(cluster).await.and_then(|fleet| Ok((done(&fleet)?, fleet)));
            let is_late = started.elapsed() > *self.timeout;
            match look {
                Ok((true, fleet)) => return Ok(fleet),
                Ok((false, fleet)) if is_late => {
                    let late =
                        Kind::TimedOut.because(format!("waited {} for {what}", self.timeout));
                    return Err(fleet.problems.iter().fold(late, Failure::and));
                }
                Ok((false, _)) => troubled_since = None,
                Err(trouble) => {
                    let since = troubled_since.get_or_insert_with(Instant::now);
                    if is_late || since.elapsed() > PASSING_TROUBLE {
                        return Err(trouble);
                    }
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// The run that has followed `old`, and whether it has kept the roll's cordon, as a supervised node
/// does. One that has only restarted itself doesn't count, since the command may yet end it.
fn next_run<'a>(old: &Identity, fleet: &'a Fleet) -> Option<(&'a Identity, bool)> {
    fleet.cluster.members.iter().zip(&fleet.nodes).find_map(|(member, report)| {
        let (run, status) = (&member.identity, report.status.as_ref()?);
        let is_cordoned = status.drain.is_some() && member.health != Health::Emptying;
        let is_next = run.name == old.name && run.id != old.id && run.id == status.id;
        (is_next && !(is_cordoned && status.restarted_because.is_some()))
            .then_some((run, is_cordoned))
    })
}

/// Fails if a node that was active `before`, and is not one of `rolling`, has since had trouble.
fn check_bystanders(before: &Fleet, now: &Fleet, rolling: &[String]) -> Result<(), Failure> {
    let active = before.cluster.members.iter().filter(|member| member.standing == Standing::Active);
    for Identity { name, id, .. } in active.map(|member| &member.identity) {
        if rolling.contains(name) {
            continue;
        }
        let same_run = now.cluster.members.iter().find(|member| member.identity.id == *id);
        if same_run.is_none_or(|member| member.standing == Standing::Dead) {
            return Err(Kind::Unhealthy.because(format!("{name} went down, and not by this roll")));
        }
    }
    // That includes nodes that have only just joined.
    let mut problems =
        now.problems.iter().filter(|it| it.nodes.iter().any(|name| !rolling.contains(name)));
    if let Some(first) = problems.next() {
        // The first may only count the actors that the others don't name.
        return Err(problems.take(2).fold(Kind::Unhealthy.because(first), Failure::and));
    }
    Ok(())
}

/// A roll doesn't wait for clients to even out, since its next drain fills the emptiest nodes anyway.
fn may_drain(fleet: &Fleet) -> bool {
    fleet.cluster.settled || fleet.cluster.evens_out_clients
}

#[test]
fn a_problem_of_a_node_that_has_joined_meanwhile_holds_a_roll_up() {
    let before = Fleet::default();
    let problem = decant_admin::Problem { nodes: vec!["new".into()], text: "it lacks etcd".into() };
    let now = Fleet { problems: vec![problem], ..before.clone() };
    assert!(check_bystanders(&before, &now, &["n1".into()]).is_err());
    assert!(check_bystanders(&before, &now, &["new".into()]).is_ok());
}
