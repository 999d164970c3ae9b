//! Decides whether the directory is reachable, and whether it is the one that the node knew.

use std::{sync::Arc, time::Duration};

use decant_core::api::directory::DirectoryEvent;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{Shared, about, lock};
use crate::{
    Error, Watermark,
    lineage::{Distrust, Lineage, Mark, judge},
    store::{Head, LINEAGE_KEY, Store, Write, within},
};

const INTERVAL: Duration = Duration::from_millis(400);
/// Most nodes of a large cluster don't watch. With 1,000 this is 830 small reads a second, which etcd serves in batches.
const INTERVAL_WITHOUT_A_WATCH: Duration = Duration::from_millis(1200);
const LEAST_INTERVAL: Duration = Duration::from_millis(20);
/// The pause after a failure doubles from this. Most outages are elections, and a failover may wait for their end.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const ALARM_INTERVAL: Duration = Duration::from_secs(2);
const WRITE_DEADLINE: Duration = Duration::from_secs(1);

pub(super) async fn run<S: Store>(
    store: Arc<S>,
    shared: Arc<Shared>,
    first_snapshot: watch::Receiver<bool>,
) {
    let (mut alarm, mut pause) = (Alarm::default(), FIRST_PAUSE);
    loop {
        let verdict = probe(&*store, &shared).await;
        shared.answering.send_replace(verdict.is_ok());
        match verdict {
            Ok(Some(distrust)) => {
                shared.trusted.send_replace(None);
                report(&shared, Some(format!("the directory can't be trusted: {distrust}")));
            }
            Ok(None) if *first_snapshot.borrow() => {
                let alarm = alarm.check(&*store, &shared).await;
                report(&shared, alarm.or_else(|| lag(&shared)))
            }
            Ok(None) => {}
            Err(error) => {
                report(&shared, Some(error.to_string()));
                sleep(about(pause)).await;
                pause = INTERVAL.min(pause * 2);
                continue;
            }
        }
        pause = FIRST_PAUSE;
        sleep(LEAST_INTERVAL).await;
        let watches = shared.gathering.borrow().is_some();
        let interval = if watches { INTERVAL } else { INTERVAL_WITHOUT_A_WATCH };
        tokio::select! {
            () = sleep(interval - LEAST_INTERVAL) => {}
            () = shared.probe_now.notified() => {}
        }
    }
}

/// A node whose view is far behind can do no more than one without the directory, and counts as that.
fn lag(shared: &Shared) -> Option<String> {
    let delivered = shared.memory().view.as_ref()?.count;
    lock(&shared.lag).problem(delivered)
}

/// A store that takes no writes counts as unreachable, so that moves are refused rather than hang.
#[derive(Default)]
struct Alarm {
    raised: Option<String>,
    checked: Option<Instant>,
}

impl Alarm {
    async fn check<S: Store>(&mut self, store: &S, shared: &Shared) -> Option<String> {
        let suspect = self.raised.is_some() || lock(&shared.failures).are_recent();
        if (suspect || self.checked.is_none_or(|at| at.elapsed() >= ALARM_INTERVAL))
            && let Ok(raised) = store.alarm().await
        {
            (self.raised, self.checked) = (raised, Some(Instant::now()));
        }
        self.raised.clone()
    }
}

async fn probe<S: Store>(store: &S, shared: &Shared) -> Result<Option<Distrust>, Error> {
    loop {
        let request = lock(&shared.delivered).asked;
        let mark = shared.memory().mark.clone();
        let watermarks = shared.memory().watermarks.clone();
        let head = store.head(mark.as_ref()).await?;
        let deadline = WRITE_DEADLINE + store.slowness();
        match (judge(mark.as_ref(), &head), mark) {
            (Ok(Some(lineage)), _) => {
                let found = Watermark::new(&lineage, head.count);
                if let Some(above) = watermarks.into_iter().find(|it| it.is_above(found)) {
                    let distrust = Distrust::BelowWatermark(above);
                    // No count makes up for a recovery.
                    let count = if above.era == found.era { above.count } else { i64::MAX as u64 };
                    let closing = close(store, &head, Mark { lineage, count }, &distrust);
                    match within(deadline + store.slowness(), closing).await? {
                        true => return Ok(Some(distrust)),
                        false => continue,
                    }
                }
                trust(shared, lineage.clone(), head.count);
                shared.compare_with_head(&Mark { lineage, count: head.count }, request);
                return Ok(None);
            }
            (Ok(None), _) if !shared.may_found => return Ok(Some(Distrust::Unused)),
            (Ok(None), _) => {
                let first = Write::lineage(&head, Lineage::new(head.store).encode());
                within(deadline, store.commit(&first)).await?;
            }
            (
                Err(distrust @ (Distrust::Empty | Distrust::WentBack { .. } | Distrust::OldEra)),
                Some(mark),
            ) => {
                if within(deadline + store.slowness(), close(store, &head, mark, &distrust)).await?
                {
                    return Ok(Some(distrust));
                }
            }
            (Err(distrust), _) => return Ok(Some(distrust)),
        }
    }
}

fn trust(shared: &Shared, lineage: Lineage, count: u64) {
    let mut memory = shared.memory();
    memory.adopt(lineage, count);
    memory.first_hand = true;
    lock(&shared.lag).note(count, memory.view.as_ref().map_or(0, |view| view.count));
    if *shared.trusted.borrow() != memory.mark {
        shared.trusted.send_replace(memory.mark.clone());
    }
}

/// Marks a store that has lost writes as closed, to warn nodes that have seen too little to notice.
/// Returns false if `head` was merely a stale read, which etcd 3.4 can give after a pause.
async fn close<S: Store>(
    store: &S,
    head: &Head,
    mark: Mark,
    why: &Distrust,
) -> Result<bool, Error> {
    let expect = vec![(LINEAGE_KEY.into(), Some(mark.lineage.encode()))];
    let check = Write { at_least: mark.count, expect, write: Vec::new() };
    if store.commit(&check).await?.lost.is_none() {
        return Ok(false);
    }
    let closed = Lineage { closed: Some(why.to_string()), ..mark.lineage };
    store.commit(&Write::lineage(head, closed.encode())).await?;
    Ok(true)
}

fn report(shared: &Shared, problem: Option<String>) {
    let reachable = problem.is_none();
    let before = std::mem::replace(&mut *lock(&shared.problem), problem.clone());
    if let Some(problem) = problem.filter(|problem| Some(problem) != before.as_ref()) {
        tracing::warn!("{problem}");
    }
    if std::mem::replace(&mut shared.memory().reachable, reachable) != reachable {
        shared.emit(DirectoryEvent::Reachable(reachable));
        if !reachable {
            shared.outage.notify_one();
        }
    }
}
