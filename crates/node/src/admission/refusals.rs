//! Leaves the reason why a node refused to join in the directory, where `decant roll` finds it.

use decant_core::api::directory::{FOUNDED, REFUSED, Txn};
use decant_directory::Directory;
use tokio::time::timeout;

use super::watermarks::Watermarks;
use crate::{config::ConfigError, tuning::startup::ANSWER_TIME};

/// A write to an empty directory, or to an old copy, would get in the way of its recovery.
pub(super) async fn publish(
    directory: &Directory,
    marks: &Watermarks<'_>,
    name: &str,
    why: &ConfigError,
) {
    if directory.value(FOUNDED).is_some()
        && timeout(ANSWER_TIME, marks.read()).await.is_ok_and(|it| it.is_ok())
        && directory.is_current()
    {
        let why = serde_json::to_string(&why.to_string()).expect("it is a string");
        set(directory, name, Some(why)).await;
    }
}

pub(super) async fn withdraw(directory: &Directory, name: &str) {
    set(directory, name, None).await;
}

/// A supervisor starts a refused node again every second, so only a change is written.
async fn set(directory: &Directory, name: &str, value: Option<String>) {
    let key = format!("{REFUSED}{name}");
    if directory.value(&key) != value {
        directory.transact(Txn { expect: Vec::new(), write: vec![(key, value)] }).await;
    }
}
