//! `drain` and `uncordon`.

use std::time::{Duration, Instant};

use clap::Args;
use decant_admin::{Client, ClientError};
use decant_core::api::operator::{ClusterStatus, DrainStatus, MemberStatus, Refusal, Standing};
use decant_core::api::{config::Identity, tuning::Tuning};
use futures_util::future::try_join_all;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::json;

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind, interruptible},
    output::{Output, count, printable},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node may be silent, or not ready, before the command gives it up.
const MOST_SILENCE: Duration = Duration::from_secs(10);
/// How long past the deadline the command waits, unless it is told otherwise.
const OVERTIME: Duration = Duration::from_secs(30);
/// How many of the clients that a drain closed its last line names.
const SUBJECTS_SHOWN: usize = 5;
/// Without a terminal, progress is a line this often.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Args)]
pub(crate) struct Drain {
    /// Their names. They drain at the same time
    #[arg(required = true)]
    nodes: Vec<String>,
    /// The time after which they may be killed, such as 15s. Without it a drain has 90 s, which
    /// don't count an outage of the directory
    #[arg(long)]
    within: Option<humantime::Duration>,
    /// Give the order, and don't wait for the end
    #[arg(long)]
    no_wait: bool,
    /// How long to wait. The default is 30 s longer than the deadline
    #[arg(long)]
    timeout: Option<humantime::Duration>,
}

#[derive(Serialize)]
pub(crate) struct Drained {
    pub(crate) node: String,
    #[serde(flatten)]
    pub(crate) drain: DrainStatus,
}

impl Drain {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let nodes = self.nodes.iter().map(|name| Ok(cluster.member(name)?.identity.clone()));
        let nodes: Vec<_> = nodes.collect::<Result<_, Failure>>()?;
        let names = self.nodes.join(" ");
        let within = self.within.map(Duration::from);
        order(&cluster.entry, &nodes, within).await?;
        if self.no_wait {
            output.result(&json!({ "draining": self.nodes }), || format!("Draining {names}."));
            return Ok(());
        }
        let deadline = within.unwrap_or(Tuning::DEFAULT.drains.drain_within);
        let timeout = self.timeout.map_or(deadline + OVERTIME, Duration::from);
        let drained = interruptible(follow(&cluster.entry, &nodes, timeout)).await;
        let drained = drained.map_err(|failure| match failure.kind {
            Kind::Interrupted | Kind::TimedOut => failure.and(how_to_cancel(&names)),
            _ => failure,
        })?;
        let line = |it: &Drained| format!("{}: {}", it.node, progress(&it.drain));
        output.result(&drained, || drained.iter().map(line).collect::<Vec<_>>().join("\n"));
        Ok(())
    }
}

fn how_to_cancel(names: &str) -> String {
    format!(
        "The drain goes on. Follow it with `decant drain {names}`, or cancel it with `decant uncordon {names}`."
    )
}

/// One after the other, so that each node's check for room knows of the drains before it.
pub(crate) async fn order(
    client: &Client,
    nodes: &[Identity],
    within: Option<Duration>,
) -> Result<(), Failure> {
    let began = Instant::now();
    for (index, node) in nodes.iter().enumerate() {
        let within = within.map(|time| time.saturating_sub(began.elapsed()));
        if let Err(error) = client.at(&node.admin_address).drain(&node.name, within).await {
            let failure = Failure::from(error);
            let started: Vec<_> = nodes[..index].iter().map(|node| &*node.name).collect();
            if started.is_empty() {
                return Err(failure);
            }
            let advice = format!("That was {}, after {}.", node.name, started.join(" "));
            let failure = failure.and(advice).and(how_to_cancel(&started.join(" ")));
            return Err(Failure { kind: Kind::Failed, ..failure });
        }
    }
    Ok(())
}

/// Waits until all are safe to switch off at once.
pub(crate) async fn follow(
    client: &Client,
    nodes: &[Identity],
    timeout: Duration,
) -> Result<Vec<Drained>, Failure> {
    let bars = MultiProgress::new();
    let style = ProgressStyle::with_template("{prefix:.bold} {bar:24.cyan/240} {wide_msg}");
    let style = style.expect("the template is valid").progress_chars("━╸━");
    let each = nodes.iter().map(|node| {
        let bar =
            bars.add(ProgressBar::new(1).with_style(style.clone()).with_prefix(node.name.clone()));
        follow_one(client.at(&node.admin_address), node, bar, timeout)
    });
    let drained = try_join_all(each).await;
    let _ = bars.clear();
    let drained = drained?;
    confirm(client, nodes).await?;
    Ok(drained)
}

/// Fails unless all these nodes, which have each been safe to switch off, still are.
pub(crate) async fn confirm(client: &Client, nodes: &[Identity]) -> Result<(), Failure> {
    try_join_all(nodes.iter().map(|node| confirm_one(client, node))).await.map(drop)
}

async fn confirm_one(client: &Client, node: &Identity) -> Result<(), Failure> {
    let (name, started) = (&node.name, Instant::now());
    let doubt = |why| Kind::Failed.because(format!("{name} was safe to switch off, but {why}"));
    loop {
        let why = match client.at(&node.admin_address).status().await {
            Ok(status) => match status.drain {
                Some(drain) if drain.safe => return Ok(()),
                // It has restarted itself, and is still cordoned.
                Some(drain) => format!("no longer says so: {}", printable(&progress(&drain))),
                None => return Err(doubt("has come back; drain it again".into())),
            },
            // It may have been switched off already, which the others can tell.
            Err(_) if client.cluster().await.is_ok_and(|it| can_do_without(&it, name)) => {
                return Ok(());
            }
            Err(error) => format!("can't be asked again: {}", printable(&error.to_string())),
        };
        if started.elapsed() > MOST_SILENCE {
            return Err(doubt(why));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn can_do_without(cluster: &ClusterStatus, name: &String) -> bool {
    let needs = |member: &MemberStatus| {
        let is_out = matches!(member.standing, Standing::Drained | Standing::Dead);
        member.replicas.contains(name) || (member.identity.name == *name && !is_out)
    };
    cluster.directory_reachable && !cluster.members.iter().any(needs)
}

async fn follow_one(
    client: Client,
    node: &Identity,
    bar: ProgressBar,
    timeout: Duration,
) -> Result<Drained, Failure> {
    let (name, started) = (&node.name, Instant::now());
    let (mut heard, mut printed) = (started, started);
    loop {
        let news = match client.status().await {
            Ok(status) if status.id != node.id => {
                return Err(Kind::Failed.because(format!("{name} restarted during its drain")));
            }
            Ok(status) => {
                let cancelled =
                    || Kind::Refused.because(format!("the drain of {name} was cancelled"));
                let drain = status.drain.ok_or_else(cancelled)?;
                if drain.safe {
                    return Ok(Drained { node: name.clone(), drain });
                }
                heard = Instant::now();
                // The last part of the bar stands for the replicas.
                let all = drain.actors_at_start + drain.connections_at_start;
                bar.set_length(all + all / 10 + 1);
                bar.set_position(all.saturating_sub(drain.actors_left + drain.connections_left));
                printable(&progress(&drain))
            }
            Err(
                error @ (ClientError::Unreachable { .. }
                | ClientError::Stuck(_)
                | ClientError::Refused(_)),
            ) if heard.elapsed() < MOST_SILENCE => printable(&error.to_string()),
            Err(error) => {
                return Err(Failure::from(error)
                    .and(format!("{name} is not known to be safe to switch off.")));
            }
        };
        if started.elapsed() > timeout {
            return Err(
                Kind::TimedOut.because(format!("{name} is not yet safe to switch off: {news}"))
            );
        }
        if bar.is_hidden() && printed.elapsed() > LINE_INTERVAL {
            note!("{name}: {news}");
            printed = Instant::now();
        }
        bar.set_message(news);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub(crate) fn progress(drain: &DrainStatus) -> String {
    let seconds = drain.elapsed_ms as f64 / 1e3;
    if drain.safe {
        let (actors, connections) =
            (count(drain.actors_at_start), count(drain.connections_at_start));
        let cut = match drain.connections_cut {
            0 => String::new(),
            cut => {
                let named = &drain.subjects_cut[..drain.subjects_cut.len().min(SUBJECTS_SHOWN)];
                format!(", cut: {}, such as {}", count(cut), printable(&named.join(", ")))
            }
        };
        return format!(
            "safe to switch off after {seconds:.1} s (actors: {actors}, connections: {connections}{cut})"
        );
    }
    let (actors, connections) = (count(drain.actors_left), count(drain.connections_left));
    let replicas = drain.replicas_left;
    let left = format!(
        "{actors} actors, {connections} connections and {replicas} log replicas to go after {seconds:.1} s"
    );
    let left = match drain.time_left_ms.filter(|_| drain.is_late) {
        Some(0) => format!("past its deadline, with {left}"),
        Some(ms) => format!("too slow for its deadline in {} s, with {left}", ms.div_ceil(1000)),
        None => left,
    };
    match &drain.blocked {
        Some(why) => format!("blocked: {why} ({left})"),
        None if drain.notice_left_ms > 0 => {
            let notice = drain.notice_left_ms.div_ceil(1000);
            format!("{left}; the load balancer has {notice} s more to notice")
        }
        None => left,
    }
}

#[derive(Args)]
pub(crate) struct Uncordon {
    /// Their names
    #[arg(required = true)]
    nodes: Vec<String>,
}

impl Uncordon {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        for node in &self.nodes {
            once_ready(MOST_SILENCE, async || cluster.entry.uncordon(node).await).await?;
        }
        let text = || format!("Uncordoned {}.", self.nodes.join(" "));
        output.result(&json!({ "uncordoned": self.nodes }), text);
        Ok(())
    }
}

/// Others list a new run before it knows that it has joined, and what time it is. Until then it refuses orders.
pub(crate) async fn once_ready(
    limit: Duration,
    order: impl AsyncFn() -> Result<(), ClientError>,
) -> Result<(), ClientError> {
    let started = Instant::now();
    loop {
        match order().await {
            Err(ClientError::Refused(Refusal::NotReady)) if started.elapsed() < limit => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            outcome => return outcome,
        }
    }
}

#[tokio::test]
async fn a_node_that_has_only_just_joined_gets_its_order_again() {
    let outcome = async |limit, first: Refusal| {
        let answers = std::cell::RefCell::new(vec![Ok(()), Err(first.into())]);
        once_ready(limit, async || answers.borrow_mut().pop().unwrap()).await
    };
    assert!(outcome(Duration::MAX, Refusal::NotReady).await.is_ok());
    assert!(outcome(Duration::ZERO, Refusal::NotReady).await.is_err());
    assert!(outcome(Duration::MAX, Refusal::DiskFailed).await.is_err());
}
