//! Load that checks itself: numbered entries from clients to ledgers, and on to other ledgers.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use arcade::At;
use decant::{Actor, Ref};
use decant_client::{Answer, Client};
use decant_e2e::ledger::{Account, Audit, Enter, Ledger};
use tokio::{sync::watch, task::JoinHandle};

use super::{Line, PATIENCE, Stage, eventually};

const WRITERS: usize = 40;
const LEDGERS: usize = 20;
const PERIOD: Duration = Duration::from_millis(25);

pub(crate) struct Crowd<'a> {
    stage: &'a Stage,
    writers: Vec<Writer>,
    stop: watch::Sender<bool>,
}

struct Writer {
    client: Client,
    answers: JoinHandle<Result<Vec<(Account, At)>>>,
}

fn name(writer: usize) -> String {
    format!("writer-{writer}")
}

fn copy_of(writer: usize) -> Ref<Ledger> {
    Ledger::at(format!("copy-{writer}"))
}

impl<'a> Crowd<'a> {
    /// The ledger that a writer sends to.
    pub(crate) fn ledger(writer: usize) -> Ref<Ledger> {
        Ledger::at(writer % LEDGERS)
    }

    pub(crate) fn start(stage: &'a Stage) -> Result<Self> {
        let (stop, stopped) = watch::channel(false);
        let writers = (0..WRITERS).map(|writer| {
            let client = stage.connect(&name(writer), false)?;
            let line = Line::join(stage.tasks.handle(), &client, &Self::ledger(writer))?;
            let answers = stage.tasks.spawn(write(writer, line.channel, stopped.clone()));
            Ok(Writer { client, answers })
        });
        Ok(Self { stage, writers: writers.collect::<Result<_>>()?, stop })
    }

    /// Stops, and checks that every entry ran once and in order, at both of its ledgers, and that
    /// each ledger had one owner at a time. Returns how many connections were lost on the way.
    pub(crate) fn finish(self) -> Result<u64> {
        self.stop.send_replace(true);
        let Stage { tasks, .. } = self.stage;
        let auditor = self.stage.connect("auditor", true)?;
        let (mut owners, mut resumes) = (BTreeMap::new(), 0);
        for (writer, Writer { client, answers }) in self.writers.into_iter().enumerate() {
            let ledger = Self::ledger(writer);
            let answers = tasks.block_on(answers)?.with_context(|| format!("at {ledger:?}"))?;
            ensure!(answers.is_sorted_by_key(|(_, at)| at.generation), "{ledger:?} went back");
            for (number, (account, at)) in (1..).zip(&answers) {
                ensure!(*account == Account::clean(number), "entry {number} left {account:?}");
                let owner =
                    owners.entry((ledger.clone(), at.generation)).or_insert(at.node.clone());
                ensure!(*owner == at.node, "{ledger:?} ran on {owner} and at {at:?}");
            }
            for ledger in [ledger, copy_of(writer)] {
                let line = Line::join(tasks.handle(), &auditor, &ledger)?;
                let expected = Account::clean(answers.len() as u64);
                eventually(|| {
                    let account = line.ask(Audit { writer: name(writer) })?;
                    check!(account == expected, "{ledger:?} has {account:?}, not {expected:?}")
                })?;
            }
            resumes += client.status().borrow().resumes;
        }
        self.stage.check_processes()?;
        Ok(resumes)
    }

    /// The same where no node died, so that no connection may have been lost.
    pub(crate) fn finish_undisturbed(self) -> Result<()> {
        let resumes = self.finish()?;
        check!(resumes == 0, "{resumes} connections were lost")
    }
}

/// Sends without waiting for answers, so that a pause meets many messages in flight.
async fn write(
    writer: usize,
    ledger: decant_client::Actor,
    stopped: watch::Receiver<bool>,
) -> Result<Vec<(Account, At)>> {
    let mut pending: Vec<Answer<Enter>> = Vec::new();
    while pending.is_empty() || !*stopped.borrow() {
        let number = pending.len() as u64 + 1;
        let entry = Enter { writer: name(writer), number, copy_to: Some(copy_of(writer)) };
        let sent = tokio::time::timeout(PATIENCE, ledger.start_ask(&entry)).await;
        pending.push(sent.with_context(|| format!("entry {number} found no room"))??);
        tokio::time::sleep(PERIOD).await;
    }
    let mut answers = Vec::new();
    for answer in pending {
        let answer = tokio::time::timeout(PATIENCE, answer).await;
        answers.push(answer.with_context(|| format!("no answer to entry {}", answers.len() + 1))??);
    }
    Ok(answers)
}
