//! Clients that count aloud in one lobby, and the check of what each of them heard.

use std::time::Duration;

use anyhow::{Result, ensure};
use decant_harness::cluster::retry;
use serde::Deserialize;

pub(crate) const LOBBY: &str = "lobby/main";

/// Only bounds a test that has already failed. The lab measures delays.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    /// Say 1, 2, 3 and so on, the odd ones by ask and the even ones by tell, without waiting.
    Talk,
    /// Stop, and wait until all is acknowledged and answered.
    Hush,
    Report,
}

#[derive(Debug, Clone, Default, Deserialize)]
pub(crate) struct Report {
    pub(crate) name: String,
    /// The node that holds the connection.
    pub(crate) node: Option<String>,
    pub(crate) said: u64,
    /// Each broadcast line: who said it, and what.
    pub(crate) heard: Vec<(String, String)>,
    /// The number of each ask, in the order of the answers.
    pub(crate) answered: Vec<u64>,
    pub(crate) handovers: u64,
    pub(crate) resumes: u64,
    #[serde(default)]
    pub(crate) rewinds: Vec<Rewind>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
pub(crate) struct Rewind {
    /// The last of the client's lines that the actor kept.
    pub(crate) ran: u64,
    /// How many lines the client had heard by then.
    pub(crate) heard: usize,
}

/// A client that has subscribed to [`LOBBY`].
pub(crate) trait Talker {
    fn order(&mut self, order: Order) -> Result<Report>;

    fn node(&mut self) -> Result<String> {
        retry(PATIENCE, || self.order(Order::Report)?.node.ok_or(anyhow::anyhow!("not connected")))
    }
}

pub(crate) struct Talk(pub(crate) Vec<Box<dyn Talker>>);

impl Talk {
    pub(crate) fn start(talkers: Vec<Box<dyn Talker>>) -> Result<Self> {
        let mut talk = Self(talkers);
        talk.order(Order::Talk)?;
        talk.wait_for_progress()?;
        Ok(talk)
    }

    /// Waits until everyone has an answer to something that it says from now on.
    pub(crate) fn wait_for_progress(&mut self) -> Result<()> {
        for talker in &mut self.0 {
            let said = talker.order(Order::Report)?.said;
            retry(PATIENCE, || {
                let Report { name, answered, node, .. } = talker.order(Order::Report)?;
                let last = answered.last();
                ensure!(last > Some(&said), "{name} at {node:?} is stuck after answer {last:?}");
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Ends the talk, and checks that everyone heard every line once, in the same order.
    pub(crate) fn finish(&mut self) -> Result<Vec<Report>> {
        let lines: u64 = self.order(Order::Hush)?.iter().map(|report| report.said).sum();
        let reports = retry(PATIENCE, || {
            let reports = self.order(Order::Report)?;
            for Report { name, heard, .. } in &reports {
                ensure!(heard.len() as u64 >= lines, "{name} heard {} of {lines}", heard.len());
            }
            Ok(reports)
        })?;
        for Report { name, said, heard, answered, .. } in &reports {
            ensure!(*heard == reports[0].heard, "{name} heard another talk than the first client");
            let own = heard.iter().filter(|(from, _)| from == name).map(|(_, text)| text.clone());
            ensure!(own.eq((1..=*said).map(|n| n.to_string())), "{name}'s lines: {heard:?}");
            let asks = (1..=*said).step_by(2);
            ensure!(answered.iter().copied().eq(asks), "{name}'s answers: {answered:?}");
        }
        println!("each of {} clients heard {lines} lines once and in order", reports.len());
        Ok(reports)
    }

    pub(crate) fn order(&mut self, order: Order) -> Result<Vec<Report>> {
        self.0.iter_mut().map(|talker| talker.order(order)).collect()
    }
}
