//! Load that checks itself: numbered entries from clients to ledgers, and on to other ledgers.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use decant::{Actor, Ref};
use decant_client::{Answer, Client};
use tokio::{sync::watch, task::JoinHandle};

use crate::{
    PATIENCE, check,
    cluster::Cluster,
    eventually,
    ledger::{Account, At, Audit, Enter, Ledger},
    raw::RawClient,
    stage::Line,
};

const WRITERS: usize = 40;
const LEDGERS: usize = 20;
const PERIOD: Duration = Duration::from_millis(25);

/// Clients that write entries until the crowd is finished or dropped. The cluster's game must have
/// the [`Ledger`].
pub struct Crowd<'a> {
    cluster: &'a Cluster,
    writers: Vec<Writer>,
    stop: watch::Sender<bool>,
}

type Answers = Vec<(Account, At)>;

enum Writer {
    Library(Client, JoinHandle<Result<Answers>>),
    Plain(thread::JoinHandle<Result<Answers>>),
}

fn name(writer: usize) -> String {
    format!("writer-{writer}")
}

fn copy_of(writer: usize) -> Ref<Ledger> {
    Ledger::at(format!("copy-{writer}"))
}

fn entry(writer: usize, number: usize) -> Enter {
    Enter { writer: name(writer), number: number as u64, copy_to: Some(copy_of(writer)) }
}

impl<'a> Crowd<'a> {
    /// The ledger that a writer sends to.
    pub fn ledger(writer: usize) -> Ref<Ledger> {
        Ledger::at(writer % LEDGERS)
    }

    /// Connects 40 clients of the Rust library, which resume when a connection breaks. With the
    /// copies of their entries they keep 60 ledgers.
    pub fn start(cluster: &'a Cluster) -> Result<Self> {
        let (stop, stopped) = watch::channel(false);
        let writers = (0..WRITERS).map(|writer| {
            let client = cluster.connect(&name(writer), false)?;
            let line = Line::join(cluster.tasks(), &client, &Self::ledger(writer))?;
            let answers = cluster.tasks().spawn(write(writer, line.channel, stopped.clone()));
            Ok(Writer::Library(client, answers))
        });
        Ok(Self { cluster, writers: writers.collect::<Result<_>>()?, stop })
    }

    /// Connects plain WebSockets to these URLs in turn. They can't resume or hand over, so any
    /// break fails the check.
    pub fn plain(cluster: &'a Cluster, urls: &[impl AsRef<str>], size: usize) -> Result<Self> {
        let (stop, stopped) = watch::channel(false);
        let writers = (0..size).zip(urls.iter().cycle()).map(|(writer, url)| {
            let mut client = RawClient::stranger_at(cluster, url.as_ref());
            client.hello(&cluster.token(&name(writer), &["ledger/*"], false), None)?;
            client.join(&Self::ledger(writer).address().to_string())?;
            let stopped = stopped.clone();
            Ok(Writer::Plain(thread::spawn(move || write_plainly(writer, client, &stopped))))
        });
        Ok(Self { cluster, writers: writers.collect::<Result<_>>()?, stop })
    }

    /// Has each client write one last entry. Then checks that every entry ran once and in order, at
    /// both of its ledgers, and that each ledger had one owner at a time. Returns how many
    /// connections were lost on the way.
    pub fn finish(self) -> Result<u64> {
        self.stop.send_replace(true);
        let tasks = self.cluster.tasks();
        let auditor = self.cluster.connect("auditor", true)?;
        let (mut owners, mut resumes) = (BTreeMap::new(), 0);
        for (writer, client) in self.writers.into_iter().enumerate() {
            let ledger = Self::ledger(writer);
            let (answers, client) = match client {
                Writer::Library(client, task) => (tasks.block_on(task)?, Some(client)),
                Writer::Plain(thread) => {
                    (thread.join().unwrap_or(Err(anyhow!("a plain connection broke"))), None)
                }
            };
            let answers = answers.with_context(|| format!("at {ledger:?}"))?;
            ensure!(answers.is_sorted_by_key(|(_, at)| at.generation), "{ledger:?} went back");
            for (number, (account, at)) in (1..).zip(&answers) {
                ensure!(*account == Account::clean(number), "entry {number} left {account:?}");
                let owner =
                    owners.entry((ledger.clone(), at.generation)).or_insert(at.node.clone());
                ensure!(*owner == at.node, "{ledger:?} ran on {owner} and at {at:?}");
            }
            for ledger in [ledger, copy_of(writer)] {
                let line = Line::join(tasks, &auditor, &ledger)?;
                let expected = Account::clean(answers.len() as u64);
                eventually(|| {
                    let account = line.ask(Audit { writer: name(writer) })?;
                    check!(account == expected, "{ledger:?} has {account:?}, not {expected:?}")
                })?;
            }
            resumes += client.map_or(0, |client| client.status().borrow().resumes);
        }
        self.cluster.check_processes()?;
        Ok(resumes)
    }

    /// The same where no node died, so that no connection may have been lost.
    pub fn finish_undisturbed(self) -> Result<()> {
        let resumes = self.finish()?;
        check!(resumes == 0, "{resumes} connections were lost")
    }
}

fn is_over(stopped: &watch::Receiver<bool>) -> bool {
    let is_dropped = stopped.has_changed().is_err();
    is_dropped || *stopped.borrow()
}

/// Sends without waiting for answers, so that a pause meets many messages in flight.
async fn write(
    writer: usize,
    ledger: decant_client::Actor,
    stopped: watch::Receiver<bool>,
) -> Result<Answers> {
    let mut pending: Vec<Answer<Enter>> = Vec::new();
    for number in 1.. {
        let is_last = is_over(&stopped);
        let entry = entry(writer, number);
        let sent = tokio::time::timeout(PATIENCE, ledger.start_ask(&entry)).await;
        pending.push(sent.with_context(|| format!("entry {number} found no room"))??);
        if is_last {
            break;
        }
        tokio::time::sleep(PERIOD).await;
    }
    let mut answers = Vec::new();
    for answer in pending {
        let answer = tokio::time::timeout(PATIENCE, answer).await;
        answers.push(answer.with_context(|| format!("no answer to entry {}", answers.len() + 1))??);
    }
    Ok(answers)
}

fn write_plainly(
    writer: usize,
    mut client: RawClient,
    stopped: &watch::Receiver<bool>,
) -> Result<Answers> {
    let mut answers = Vec::new();
    loop {
        let is_last = is_over(stopped);
        answers.push(client.call(&entry(writer, answers.len() + 1))?);
        if is_last {
            return Ok(answers);
        }
        thread::sleep(PERIOD);
    }
}
