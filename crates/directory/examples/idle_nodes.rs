//! Measures swaps beside many idle nodes, and how soon those notice an outage.
//!
//! `cargo run --release -p decant-directory --example idle_nodes -- NODES ENDPOINT...`
//!
//! It times swaps for ten seconds, and then prints a line whenever a node's opinion of the
//! directory changes. Stop or kill members of etcd meanwhile. It ends by itself after a minute.

use std::time::{Duration, Instant, SystemTime};

use decant_core::api::directory::{DirectoryEvent, Outcome, Txn};
use decant_directory::{Backend, Directory, Error, EtcdOptions, Options};
use tokio::time::sleep;

#[tokio::main]
async fn main() -> Result<(), Error> {
    let mut arguments = std::env::args().skip(1);
    let nodes = arguments.next().and_then(|it| it.parse().ok()).unwrap_or(1);
    let prefix = format!("measure-{:08x}", fastrand::u32(..));
    let backend = Backend::Etcd(EtcdOptions { endpoints: arguments.collect(), prefix, tls: None });
    let mut all = Vec::new();
    for node in 0..nodes {
        let options = Options { backend: backend.clone(), data_folder: None, may_found: true };
        all.push(Directory::start(options, move |event| {
            if let DirectoryEvent::Reachable(reachable) = event {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
                println!("{now} node {node} reachable {reachable}");
            }
        })?);
        sleep(Duration::from_millis(2)).await;
    }
    sleep(Duration::from_secs(10)).await;

    let (mut times, started) = (Vec::new(), Instant::now());
    while started.elapsed() < Duration::from_secs(10) {
        let write = vec![("shard".into(), Some(times.len().to_string()))];
        let sent = Instant::now();
        let outcome = all[0].transact(Txn { expect: Vec::new(), write }).await;
        times.push(if outcome == Outcome::Won { sent.elapsed() } else { Duration::MAX });
        sleep(Duration::from_millis(50)).await;
    }
    times.sort_unstable();
    let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    println!("{} swaps: p50 {p50:.1?}, p99 {p99:.1?}", times.len());
    sleep(Duration::from_secs(40)).await;
    Ok(())
}
