//! `backup`. The command only gives orders; the nodes write the backup themselves.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use clap::Args;
use decant_admin::{Client, ClientError};
use decant_core::{
    api::{
        backup::{BackupOrder, BackupStatus, BackupStep, Cut, CutNumber, Manifest, Part, divide},
        config::Identity,
        operator::{Command, Refusal, Reply, Standing},
        orders::{Order, OrderId},
    },
    ids::{NodeId, Range},
    time::WallTime,
};
use futures_util::future::{join_all, try_join_all};
use indicatif::HumanBytes;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    failure::{Failure, Kind, interruptible},
    output::{Output, count, time},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long enough that a few attempts outlast the recovery of a node.
const PAUSE: Duration = Duration::from_secs(1);
const LINE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Args)]
pub(crate) struct Backup {
    /// An empty place that every node can write to: s3://BUCKET/PREFIX or file:///PATH
    url: String,
    /// How often to try, since a node that dies, joins or leaves may make an attempt fail
    #[arg(long, default_value_t = 20, value_name = "N")]
    attempts: u32,
}

/// What the attempts have done.
#[derive(Default)]
struct SoFar {
    written: Option<Manifest>,
    /// Whether a closing has gone without a clear answer.
    may_be_closed: bool,
}

impl Backup {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        cluster.entry.close_backup(&self.url, None).await?;
        let manifest = interruptible(self.keep_trying(cluster)).await?;
        output.result(&manifest, || describe(&self.url, &manifest));
        Ok(())
    }

    async fn keep_trying(&self, cluster: &Cluster) -> Result<Manifest, Failure> {
        let (mut so_far, owner) = (SoFar::default(), OrderId(fastrand::u64(..)));
        for attempt in 1..=self.attempts {
            match self.attempt(cluster, owner, &mut so_far).await {
                Ok(manifest) => return Ok(manifest),
                Err(failure)
                    if matches!(failure.kind, Kind::Refused | Kind::Unauthorized)
                        && !so_far.may_be_closed =>
                {
                    return Err(failure);
                }
                Err(failure) => {
                    let why = failure.error.unwrap_or_default();
                    note!("Attempt {attempt} of {} failed: {why}", self.attempts);
                }
            }
            sleep(PAUSE).await;
        }
        let url = &self.url;
        Err(if so_far.may_be_closed {
            let why =
                format!("{url} may be complete, but nothing confirms it; take another backup");
            Kind::Unreachable.because(why)
        } else {
            Kind::Failed.because(format!("every attempt failed, so {url} is no backup"))
        })
    }

    /// Once all parts are written, only the closing is tried again. It may have taken effect
    /// though it failed, and then no other manifest would be taken.
    async fn attempt(
        &self,
        cluster: &Cluster,
        owner: OrderId,
        so_far: &mut SoFar,
    ) -> Result<Manifest, Failure> {
        let SoFar { written, may_be_closed } = so_far;
        let manifest = match written {
            Some(manifest) => manifest,
            None => written.insert(self.cut_and_write(cluster, owner).await?),
        };
        // It adds the bans and the shapes that it knows of.
        let node = cluster.best_informed_node().await?;
        let closed = node.close_backup(&self.url, Some(manifest)).await;
        *may_be_closed |= !matches!(closed, Err(ClientError::Refused(Refusal::BadBackup(_))));
        if !*may_be_closed && node.cluster().await?.upgrade.version.0 != manifest.format {
            *written = None;
            return Err(Kind::Failed.because("an upgrade of Decant was finished meanwhile"));
        }
        Ok(closed.map(|()| manifest.clone())?)
    }

    async fn cut_and_write(&self, cluster: &Cluster, owner: OrderId) -> Result<Manifest, Failure> {
        let nodes = Node::all(cluster, owner).await?;
        // An export that this cuts short goes on afterwards.
        let number = next_cut(&nodes, |it| matches!(it, BackupStep::Writing(_))).await?;
        let written = self.write(&nodes, number).await;
        join_all(nodes.iter().map(|node| node.obey(BackupOrder::End(number)))).await;
        written
    }

    async fn write(&self, nodes: &[Node], number: CutNumber) -> Result<Manifest, Failure> {
        let cuts = cut_all(nodes, number).await?;
        let ranges = divide(&cuts).map_err(|why| Kind::Failed.because(why))?;
        let write = |node| Node::write(node, number, &self.url, &ranges[&node.identity.id]);
        let mut parts = try_join_all(nodes.iter().map(write)).await?;
        parts.retain(|part| part.objects > 0);
        let first = cuts.values().min_by_key(|cut| cut.time).expect("some node has the shards");
        let shards = cuts.values().flat_map(|cut| &cut.shards);
        Ok(Manifest {
            format: cuts.values().map(|cut| cut.format).max().unwrap_or_default(),
            time: first.time,
            cluster_time: cuts.values().map(|cut| cut.cluster_time).max().unwrap_or_default(),
            clock_steps: cuts.values().map(|cut| cut.clock_steps).max().unwrap_or_default(),
            game_version: nodes.iter().map(|node| node.identity.game_version).max().unwrap_or(0),
            address_key: first.address_key,
            generation: shards.map(|(_, generation)| *generation).max().unwrap_or_default(),
            parts,
            bans: Vec::new(),
            schemas: Vec::new(),
        })
    }
}

/// The number for a new cut, unless a node `is_busy` with another command's.
pub(super) async fn next_cut(
    nodes: &[Node],
    is_busy: fn(&BackupStep) -> bool,
) -> Result<CutNumber, Failure> {
    let statuses = try_join_all(nodes.iter().map(|node| node.obey(BackupOrder::Look))).await?;
    if nodes
        .iter()
        .zip(&statuses)
        .any(|(node, it)| is_busy(&it.step) && it.owner.is_some_and(|it| it != node.owner))
    {
        return Err(
            Kind::Refused.because("another backup or export is under way; try again after it")
        );
    }
    Ok(CutNumber(statuses.iter().map(|it| it.number.0).max().unwrap_or(0) + 1))
}

/// Of several commands that have chosen this number, the first node lets only one go on.
pub(super) async fn cut_all(
    nodes: &[Node],
    number: CutNumber,
) -> Result<BTreeMap<NodeId, Cut>, Failure> {
    if let Some(first) = nodes.iter().min_by_key(|node| node.identity.id) {
        first.cut(number).await?;
    }
    Ok(try_join_all(nodes.iter().map(|node| node.cut(number))).await?.into_iter().collect())
}

pub(super) struct Node {
    pub(super) identity: Identity,
    admin: Client,
    /// Names this command as the owner of its cuts.
    owner: OrderId,
}

impl Node {
    /// Those that may have actors.
    pub(super) async fn all(cluster: &Cluster, owner: OrderId) -> Result<Vec<Self>, Failure> {
        let status = async { cluster.ready_node().await?.cluster().await }.await;
        let mut nodes = Vec::new();
        for member in status.map_err(|why| Kind::Failed.because(why))?.members {
            let (identity, name) = (member.identity.clone(), member.identity.name);
            match member.standing {
                Standing::Dead => {
                    return Err(
                        Kind::Failed.because(format!("{name} is dead, and not yet recovered"))
                    );
                }
                Standing::Drained => {}
                _ => {
                    // A node gives a cut up by itself, once nobody asks about it.
                    let order = Order { id: owner, until: WallTime(u64::MAX) };
                    nodes.push(Self {
                        admin: cluster.entry.at(&identity.admin_address).under(order),
                        identity,
                        owner,
                    });
                }
            }
        }
        Ok(nodes)
    }

    pub(super) fn failure(&self, why: impl std::fmt::Display) -> Failure {
        Kind::Failed.because(format!("{}: {why}", self.identity.name))
    }

    pub(super) async fn obey(&self, order: BackupOrder) -> Result<BackupStatus, Failure> {
        match self.admin.command(Command::Backup(order)).await {
            Ok(Reply::Backup(status)) if status.node == self.identity.id => Ok(status),
            Ok(_) => Err(self.failure("it has restarted")),
            Err(ClientError::BadRequest(_)) => Err(self.failure("its release takes no backups")),
            Err(why @ (ClientError::Unauthorized | ClientError::ReadOnly)) => Err(why.into()),
            Err(why) => Err(self.failure(why)),
        }
    }

    /// Gives an order about the cut `number`, and says what has become of that.
    pub(super) async fn follow(
        &self,
        number: CutNumber,
        order: BackupOrder,
    ) -> Result<BackupStep, Failure> {
        let status = self.obey(order).await?;
        match status.step {
            _ if (status.number, status.owner) != (number, Some(self.owner)) => {
                Err(self.failure("another backup or export has begun"))
            }
            BackupStep::Failed(why) => Err(self.failure(why)),
            step => Ok(step),
        }
    }

    pub(super) async fn cut(&self, number: CutNumber) -> Result<(NodeId, Cut), Failure> {
        match self.follow(number, BackupOrder::Cut(number)).await? {
            BackupStep::Cut(cut) => Ok((self.identity.id, cut)),
            _ => Err(self.failure("it no longer has its cut")),
        }
    }

    async fn write(&self, number: CutNumber, url: &str, ranges: &[Range]) -> Result<Part, Failure> {
        let order = BackupOrder::Write { number, url: url.into(), ranges: ranges.into() };
        let mut last_line = Instant::now();
        loop {
            match self.follow(number, order.clone()).await? {
                BackupStep::Written(part) => return Ok(part),
                BackupStep::Writing(actors) if last_line.elapsed() > LINE_INTERVAL => {
                    note!("{} has written {} actors.", self.identity.name, count(actors));
                    last_line = Instant::now();
                }
                BackupStep::Writing(_) => sleep(POLL_INTERVAL).await,
                _ => return Err(self.failure("it no longer has its cut")),
            }
        }
    }
}

fn describe(url: &str, manifest: &Manifest) -> String {
    let total = |figure: fn(&Part) -> u64| manifest.parts.iter().map(figure).sum();
    let (actors, bytes) = (count(total(|it| it.actors)), HumanBytes(total(|it| it.bytes)));
    let done = format!("{url} has {actors} actors in {bytes}, as of {}.", time(manifest.time));
    let halted = manifest.parts.iter().flat_map(|part| &part.halted);
    let text = halted
        .fold(done, |text, why| format!("{text}\nwarning\tkept as it is, and will halt: {why}"));
    match total(|it| it.more_halted) {
        0 => text,
        more => format!("{text}\nwarning\tand so are {} more", count(more)),
    }
}
