//! `decant export`: actors as lines of JSON, from a cluster or from a backup.

use std::{
    cell::RefCell,
    io::{self, Write},
    time::{Duration, Instant},
};

use clap::Args;
use decant_core::{
    Pack,
    api::{
        backup::{BackupOrder, BackupStep, CutNumber, divide},
        disk::READ_FORMATS,
        dumps::{Lines, Wanted},
        orders::OrderId,
    },
    ids::Range,
};
use decant_object_store::{Backup, Options};
use decant_wire::Address;
use futures_util::{StreamExt, TryStreamExt, future::join_all, future::try_join_all, stream};
use tokio::{task::spawn_blocking, time::sleep};

use super::backup::{Node, cut_all, next_cut};
use crate::{
    cluster::{Access, Cluster},
    failure::{Failure, Kind, interruptible},
    output::{count, printable_json, time},
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const REMINDER_INTERVAL: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_secs(1);
/// It gives up after so long without a new page. That outlasts a recovery, and most backups.
const PATIENCE: Duration = Duration::from_secs(60);
const OBJECTS_AT_ONCE: usize = 8;

#[derive(Args)]
pub(crate) struct Export {
    /// Only the actors of this kind, such as player
    #[arg(long)]
    kind: Option<String>,
    /// Only this one, such as player/7
    #[arg(long, conflicts_with = "kind")]
    actor: Option<Address>,
    /// Read this backup, and no cluster: s3://BUCKET/PREFIX or file:///PATH
    #[arg(long, value_name = "URL")]
    from: Option<String>,
}

impl Export {
    pub(crate) async fn run(self, access: &Access) -> Result<(), Failure> {
        let wanted =
            self.kind.map(Wanted::Kind).or(self.actor.map(Wanted::Actor)).unwrap_or(Wanted::All);
        let (mut actors, mut unreadable) = (0, 0);
        let mut print = |lines: Lines| {
            lines.unreadable.iter().for_each(|it| note!("Left out {it}"));
            (actors, unreadable) = (actors + lines.actors, unreadable + lines.unreadable.len());
            io::stdout().write_all(printable_json(&lines.text).as_bytes()).map_err(|why| match why
                .kind()
            {
                io::ErrorKind::BrokenPipe => Failure { kind: Kind::Interrupted, error: None },
                _ => Kind::Interrupted.because(format!("the output is not whole: {why}")),
            })
        };
        match self.from {
            Some(url) => interruptible(read_backup(&url, &wanted, &mut print)).await?,
            None => {
                interruptible(read_cluster(&access.connect().await?, &wanted, &mut print)).await?
            }
        }
        note!("Exported {} actors.", count(actors));
        match unreadable {
            0 => Ok(()),
            _ => Err(Kind::Failed
                .because(format!("{unreadable} actors can't be read, and are left out"))),
        }
    }
}

/// Takes each piece of an export. An `Err` of the kind [`Kind::Interrupted`] ends it.
pub(super) type Sink<'a> = &'a mut dyn FnMut(Lines) -> Result<(), Failure>;

/// Reads each object of the backup once at most.
pub(super) async fn read_backup(url: &str, wanted: &Wanted, sink: Sink<'_>) -> Result<(), Failure> {
    let failed = |why: &dyn std::fmt::Display| Kind::Failed.because(format!("{url}: {why}"));
    let place =
        Options::from_url(url).map_err(|why| Kind::Usage.because(format!("{url}: {why}")))?;
    let backup = &Backup::open(place).await.map_err(|why| failed(&why))?;
    let manifest = &backup.manifest;
    if !READ_FORMATS.contains(&manifest.format) {
        return Err(failed(&format!("this command can't read its format, {}", manifest.format)));
    }
    note!("{url} is as of {}.", time(manifest.time));
    for part in &manifest.parts {
        let Some(key) = part.keys().next() else { continue };
        let index = backup.get(part, &key).await.map_err(|why| failed(&why))?;
        let packs = Pack::all_in(manifest, (&key, index), wanted).map_err(|why| failed(&why))?;
        let read = async |pack: Pack| {
            let (object, wanted) =
                (backup.get(part, &pack.key).await.map_err(|why| failed(&why))?, wanted.clone());
            spawn_blocking(move || pack.lines(&object, &wanted)).await.map_err(|why| failed(&why))
        };
        let mut pieces = stream::iter(packs).map(read).buffered(OBJECTS_AT_ONCE);
        while let Some(lines) = pieces.try_next().await? {
            sink(lines)?;
        }
    }
    Ok(())
}

/// An export from a cluster, which may take several cuts.
struct Reading<'a> {
    wanted: &'a Wanted,
    sink: RefCell<Sink<'a>>,
    last_page: RefCell<Instant>,
}

/// If a node dies, joins or leaves meanwhile, the ids that are left come from a later cut.
async fn read_cluster<'a>(
    cluster: &Cluster,
    wanted: &'a Wanted,
    sink: Sink<'a>,
) -> Result<(), Failure> {
    let (mut left, owner) = (vec![Range::ALL], OrderId(fastrand::u64(..)));
    let reading = Reading { wanted, sink: sink.into(), last_page: Instant::now().into() };
    loop {
        let Err(failure) = reading.attempt(cluster, owner, &mut left).await else {
            return Ok(());
        };
        // The wait for its turn is no fault, and a cut whose owner has gone ends by itself.
        if failure.kind == Kind::Refused {
            reading.last_page.replace(Instant::now());
        }
        let is_final = matches!(failure.kind, Kind::Interrupted | Kind::Unauthorized);
        if is_final || reading.last_page.borrow().elapsed() > PATIENCE {
            return Err(failure);
        }
        note!("The rest will come from a later cut: {}", failure.error.unwrap_or_default());
        sleep(PAUSE.mul_f64(0.5 + fastrand::f64())).await;
    }
}

impl Reading<'_> {
    async fn attempt(
        &self,
        cluster: &Cluster,
        owner: OrderId,
        left: &mut Vec<Range>,
    ) -> Result<(), Failure> {
        let nodes = Node::all(cluster, owner).await?;
        let is_busy = |it: &BackupStep| {
            matches!(it, BackupStep::Cut(_) | BackupStep::Writing(_) | BackupStep::Exporting(_))
        };
        let number = next_cut(&nodes, is_busy).await?;
        let read = async {
            let cuts = cut_all(&nodes, number).await?;
            let owned = divide(&cuts).map_err(|why| Kind::Failed.because(why))?;
            if let (Wanted::Actor(actor), Some(cut)) = (self.wanted, cuts.values().next()) {
                *left = vec![Range::only(cut.address_key.id_of(actor))];
            }
            let share = |node: &Node| {
                let pairs = owned[&node.identity.id]
                    .iter()
                    .flat_map(|it| left.iter().map(move |other| (it, other)));
                let common = pairs.map(|(a, b)| a.overlap(*b));
                Vec::from_iter(common.filter(|it| it.first <= it.last))
            };
            let mut shares = Vec::from_iter(nodes.iter().map(share));
            let all = nodes
                .iter()
                .zip(&mut shares)
                .map(|(node, left)| self.read_node(node, number, left));
            let read = try_join_all(all).await;
            *left = shares.concat();
            read.map(drop)
        };
        let read = read.await;
        join_all(nodes.iter().map(|node| node.obey(BackupOrder::End(number)))).await;
        read
    }

    /// Takes each page's ids out of `left` as it passes the page on.
    async fn read_node(
        &self,
        node: &Node,
        number: CutNumber,
        left: &mut Vec<Range>,
    ) -> Result<(), Failure> {
        let mut taken = 0;
        while !left.is_empty() {
            let order = BackupOrder::Export {
                number,
                wanted: self.wanted.clone(),
                ranges: left.clone(),
                taken,
            };
            // A page may be on its way for longer than the node keeps a cut that nobody asks about.
            let remind = async {
                loop {
                    sleep(REMINDER_INTERVAL).await;
                    let _ = node.obey(BackupOrder::Cut(number)).await;
                }
            };
            let step = tokio::select! {
                step = node.follow(number, order) => step?,
                never = remind => never,
            };
            match step {
                BackupStep::Exporting(None) => sleep(POLL_INTERVAL).await,
                BackupStep::Exporting(Some(page)) if page.number == taken + 1 => {
                    (self.sink.borrow_mut())(page.lines)?;
                    (taken, *left) = (page.number, page.left);
                    self.last_page.replace(Instant::now());
                }
                _ => return Err(node.failure("it no longer has its cut")),
            }
        }
        Ok(())
    }
}
