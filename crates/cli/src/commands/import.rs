//! `decant import` and `decant actor restore`: giving actors the states that an export has.

use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::PathBuf,
    time::{Duration, Instant},
};

use clap::Args;
use decant_admin::{ClientError, GivenOrder, Settlement};
use decant_core::api::{
    dumps::{Dump, Lines, Wanted},
    operator::{Refusal, Standing},
    orders::Order,
};
use decant_wire::Address;
use encoding_rs_io::DecodeReaderBytesBuilder;
use futures_util::future::join_all;
use serde::Serialize;
use tokio::time::sleep;

use super::{
    actor::still_in_quarantine,
    export::read_backup,
    order::{how_to_settle, is_passing, settle},
};
use crate::{
    cluster::Cluster,
    failure::{Failure, Kind},
    json_records::records,
    output::{Output, count},
};

const BATCH_LINES: usize = 8000;
/// A node holds a request as text and parsed, before its budget of memory can make any actor wait. So a batch takes one
/// part in this many of what is free of that budget, within these sizes. The first batch has the least.
const PARTS_OF_THE_BUDGET: u64 = 32;
const BATCH_BYTES: (u64, u64) = (256 << 10, 16 << 20);
const PAUSE: Duration = Duration::from_millis(500);
/// The order for a batch expires after so long. That outlasts a recovery.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Args)]
pub(crate) struct Import {
    /// Lines as `decant export` writes them, or a JSON array of those. Without a file, they are read from standard input
    file: Option<PathBuf>,
    /// Reset an actor that exists, and give it the line's state. By default it is left alone
    #[arg(long)]
    replace: bool,
}

#[derive(Args)]
pub(crate) struct Restore {
    /// Such as player/7
    actor: Address,
    /// The backup: s3://BUCKET/PREFIX or file:///PATH
    #[arg(long, value_name = "URL")]
    from: String,
}

/// What has become of the lines.
#[derive(Default, Serialize)]
struct Tally {
    imported: u64,
    existed: u64,
    /// Those that had no outcome when the command gave up, though a try may have imported them.
    in_doubt: u64,
    refused: u64,
    /// Those of the imported ones whose quarantine could not be lifted.
    in_quarantine: u64,
}

struct Line {
    number: usize,
    dump: Dump,
    /// Whether a try has had no clear answer.
    is_in_doubt: bool,
}

struct Importer<'a> {
    cluster: &'a Cluster,
    replace: bool,
    from_backup: bool,
    batch_bytes: u64,
    tally: Tally,
    /// The lines that their actors have refused, while an earlier try may still be on its way.
    refused_for_now: Vec<(Line, Refusal)>,
}

impl Import {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let bytes: Box<dyn Read> = match &self.file {
            Some(path) => Box::new(
                File::open(path)
                    .map_err(|why| Kind::Usage.because(format!("{}: {why}", path.display())))?,
            ),
            None => Box::new(io::stdin()),
        };
        let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes);
        let mut importer = Importer::new(cluster, self.replace);
        let read = importer.read(BufReader::new(text)).await;
        let tally @ Tally { imported, existed, in_doubt, refused, in_quarantine } = &importer.tally;
        output.result(tally, || {
            let others = [
                (existed, "existed, and were left alone"),
                (in_doubt, "got no answer, and may have been imported"),
                (refused, "were refused"),
            ];
            let others = others
                .iter()
                .filter(|it| *it.0 > 0)
                .map(|(n, what)| format!("\n{} {what}.", count(**n)));
            format!("Imported {} actors.{}", count(*imported), String::from_iter(others))
        });
        read.and(match (existed + refused, in_quarantine) {
            (0, 0) => Ok(()),
            (0, _) => Err(Failure { kind: Kind::Unhealthy, error: None }),
            _ => Err(Failure { kind: Kind::Refused, error: None }),
        })
    }
}

impl Restore {
    pub(crate) async fn run(self, cluster: &Cluster, output: Output) -> Result<(), Failure> {
        let (Self { actor, from }, mut text) = (self, String::new());
        let mut keep = |lines: Lines| {
            text += &lines.text;
            lines.unreadable.first().map_or(Ok(()), |why| Err(Kind::Failed.because(why)))
        };
        read_backup(&from, &Wanted::Actor(actor.clone()), &mut keep).await?;
        let mut importer = Importer { from_backup: true, ..Importer::new(cluster, true) };
        importer.read(text.as_bytes()).await?;
        match importer.tally {
            Tally { in_quarantine: 1, .. } => {
                return Err(Kind::Unhealthy
                    .because(format!("{actor} was restored, and is still in quarantine")));
            }
            Tally { imported: 1, .. } => output
                .result(&serde_json::json!({ "restored": actor }), || {
                    format!("{actor} was restored.")
                }),
            Tally { refused: 0, .. } => {
                return Err(Kind::Usage.because(format!("{from} has no {actor}")));
            }
            _ => return Err(Kind::Refused.because(format!("{actor} is as it was"))),
        }
        Ok(())
    }
}

impl<'a> Importer<'a> {
    fn new(cluster: &'a Cluster, replace: bool) -> Self {
        Self {
            cluster,
            replace,
            from_backup: false,
            batch_bytes: BATCH_BYTES.0,
            tally: Tally::default(),
            refused_for_now: Vec::new(),
        }
    }

    async fn read(&mut self, text: impl BufRead) -> Result<(), Failure> {
        let (mut batch, mut bytes, mut seen) = (Vec::new(), 0, HashSet::new());
        let (records, are_lines) = records(text).map_err(|why| Kind::Usage.because(why))?;
        if !are_lines {
            note!("This isn't JSON Lines, so each actor counts as one line.");
        }
        for (line, number) in records.zip(1..) {
            let line = match line {
                Ok(line) => line,
                Err(why) if why.kind() == io::ErrorKind::UnexpectedEof => {
                    self.refuse(number, why.to_string());
                    continue;
                }
                Err(why) => {
                    self.send(batch).await?;
                    return Err(
                        Kind::Usage.because(format!("line {number} and all after it: {why}"))
                    );
                }
            };
            match serde_json::from_slice::<Dump>(&line) {
                Err(_) if line.trim_ascii().is_empty() => {}
                Err(why) => self.refuse(number, why.to_string().replace(" at line 1 ", " at ")),
                Ok(dump) if dump.actor.kind().starts_with(Address::RESERVED) => {
                    self.refuse(number, format!("{} is one of Decant's own actors", dump.actor));
                }
                Ok(dump) if !seen.insert(dump.actor.clone()) => {
                    self.refuse(number, format!("an earlier line has {} too", dump.actor));
                }
                Ok(dump) => batch.push(Line { number, dump, is_in_doubt: false }),
            }
            bytes += line.len();
            if batch.len() >= BATCH_LINES || bytes as u64 >= self.batch_bytes {
                self.send(std::mem::take(&mut batch)).await?;
                bytes = 0;
            }
        }
        self.send(batch).await
    }

    fn refuse(&mut self, number: usize, why: String) {
        note!("Line {number}: {why}");
        self.tally.refused += 1;
    }

    /// Tries until each line has an outcome, while nodes may leave or die. All tries are one order.
    async fn send(&mut self, mut lines: Vec<Line>) -> Result<(), Failure> {
        let (began, mut given) = (Instant::now(), None);
        let (mut sent, mut first_try) = (Ok(()), began);
        while !lines.is_empty() {
            let this_try = Instant::now();
            if given.is_none() {
                first_try = this_try;
            }
            sent = async {
                let order = match given {
                    Some(order) => order,
                    None => *given.insert(self.new_order(PATIENCE + began.elapsed() * 2).await?),
                };
                self.try_to_send(&order, &mut lines).await
            }
            .await;
            let has_time = given.map_or(began.elapsed() < PATIENCE, |it| it.is_valid());
            let is_in_doubt =
                !self.refused_for_now.is_empty() || lines.iter().any(|it| it.is_in_doubt);
            let was_slow = this_try.elapsed() >= this_try - first_try;
            match &sent {
                // The link is too slow for that order. It has had no effect on these lines, so another may.
                // An order that failed tries have used up is not renewed, or those might never end.
                Err(ClientError::Refused(Refusal::Expired)) if !is_in_doubt && was_slow => {
                    given = None
                }
                Err(ClientError::Refused(Refusal::NoRoom(_))) => break,
                Err(why) if is_passing(why) && has_time => {}
                _ => break,
            }
            sleep(PAUSE).await;
        }
        let mut unknown = Vec::new();
        if let Some(given) = given {
            unknown = self.settle(given.order, &mut lines).await;
        }
        let Some(first) = lines.iter().chain(&unknown).map(|it| it.number).min() else {
            return Ok(());
        };
        let failure = sent
            .map_or_else(Failure::from, |()| Kind::Unreachable.because("a request got no answer"))
            .and(format!("The lines before {first} are dealt with."));
        let actors = Vec::from_iter(unknown.into_iter().map(|it| it.dump.actor));
        Err(match given.filter(|_| !actors.is_empty()) {
            Some(given) => as_unanswered(failure.and(how_to_settle(given.order, &actors))),
            None => failure,
        })
    }

    /// Settles each line of which a try got no answer. Those that are void stay. Returns those that are unknown.
    async fn settle(&mut self, order: Order, lines: &mut Vec<Line>) -> Vec<Line> {
        let unanswered = lines.extract_if(.., |it| it.is_in_doubt).map(|line| (line, None));
        let refused = self.refused_for_now.drain(..).map(|(line, why)| (line, Some(why)));
        let (open, mut unknown) = (Vec::from_iter(unanswered.chain(refused)), Vec::new());
        if open.is_empty() {
            return unknown;
        }
        let actors = Vec::from_iter(open.iter().map(|it| it.0.dump.actor.clone()));
        let mut settled = settle(self.cluster, order, &actors).await.into_iter().flatten();
        for (line, refusal) in open {
            match (settled.next(), refusal) {
                (Some(Settlement::Done), _) => self.tally.imported += 1,
                (Some(Settlement::Void), Some(why)) => self.count_refusal(&line, why),
                (Some(Settlement::Void), None) => lines.push(line),
                _ => {
                    note!("Line {}: {} may have been imported", line.number, line.dump.actor);
                    self.tally.in_doubt += 1;
                    unknown.push(line);
                }
            }
        }
        unknown
    }

    fn count_refusal(&mut self, Line { number, dump, .. }: &Line, why: Refusal) {
        if why == Refusal::ActorExists {
            note!("Line {number}: {} exists; --replace would reset it", dump.actor);
            self.tally.existed += 1;
        } else if let Refusal::StillStopped(why) = why {
            self.refuse(*number, format!("{}: {why}; --replace would give it up", dump.actor));
        } else {
            self.refuse(*number, format!("{}: {why}", dump.actor));
        }
    }

    async fn new_order(&mut self, lifetime: Duration) -> Result<GivenOrder, ClientError> {
        let status = self.cluster.ready_node().await?.status().await?;
        let free_bytes = status.memory.budget_bytes.saturating_sub(status.memory.used_bytes);
        self.batch_bytes = (free_bytes / PARTS_OF_THE_BUDGET).clamp(BATCH_BYTES.0, BATCH_BYTES.1);
        GivenOrder::new(&status, lifetime)
    }

    /// Gives each line to its actor's node. Those without an outcome stay.
    async fn try_to_send(
        &mut self,
        order: &GivenOrder,
        lines: &mut Vec<Line>,
    ) -> Result<(), ClientError> {
        let (entry, replace, from_backup) =
            (self.cluster.ready_node().await?, self.replace, self.from_backup);
        let places =
            entry.locate(&Vec::from_iter(lines.iter().map(|it| it.dump.actor.clone()))).await?;
        let (members, mut shares) = (entry.cluster().await?.members, BTreeMap::<_, Vec<_>>::new());
        lines
            .drain(..)
            .zip(places)
            .for_each(|(line, place)| shares.entry(place.node).or_default().push(line));
        let send = async |(name, share): (String, Vec<Line>)| {
            let owner =
                members.iter().find(|it| it.identity.name == name && it.standing != Standing::Dead);
            let node = owner.map_or(entry.clone(), |it| entry.at(&it.identity.admin_address));
            let answer = node
                .import(
                    order,
                    share.iter().map(|it| it.dump.clone()).collect(),
                    replace,
                    from_backup,
                )
                .await;
            let outcomes = answer.unwrap_or_else(|why| vec![Some(why); share.len()]);
            share.into_iter().zip(outcomes)
        };
        let mut trouble = Ok(());
        for (line, outcome) in join_all(shares.into_iter().map(send)).await.into_iter().flatten() {
            let actor = &line.dump.actor;
            match outcome {
                None => self.tally.imported += 1,
                Some(ClientError::Refused(Refusal::StillInQuarantine)) => {
                    note!("Line {}: {}", line.number, still_in_quarantine(actor, "imported"));
                    self.tally.imported += 1;
                    self.tally.in_quarantine += 1;
                }
                Some(ClientError::Refused(
                    why @ (Refusal::ActorExists | Refusal::BadImport(_) | Refusal::StillStopped(_)),
                )) => match line.is_in_doubt {
                    true => self.refused_for_now.push((line, why)),
                    false => self.count_refusal(&line, why),
                },
                Some(why) => {
                    lines
                        .push(Line { is_in_doubt: line.is_in_doubt || why.leaves_doubt(), ..line });
                    trouble = Err(why);
                }
            }
        }
        trouble
    }
}

/// A refusal would say that nothing was done, and a timeout that the work goes on.
fn as_unanswered(failure: Failure) -> Failure {
    match failure.kind {
        Kind::Refused | Kind::TimedOut => Failure { kind: Kind::Unreachable, ..failure },
        _ => failure,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_import_in_doubt_exits_as_unanswered_whatever_its_last_try_met() {
        for refusal in [Refusal::TimedOut("its log stands still".into()), Refusal::Expired] {
            assert_eq!(as_unanswered(ClientError::Refused(refusal).into()).kind, Kind::Unreachable);
        }
    }
}
