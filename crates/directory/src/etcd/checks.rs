//! Looks at each member of etcd by itself.

use std::time::Duration;

use futures_util::future::join_all;

use super::{
    members::{connect, disagreement},
    messages::Range,
};
use crate::{Error, EtcdOptions, store::within};

const DEADLINE: Duration = Duration::from_secs(3);

/// Connects anew to each member of etcd. Returns their URLs, each with why it can't be used.
pub async fn check_members(options: &EtcdOptions) -> Vec<(String, Option<String>)> {
    let ids = cluster_ids(options).await;
    let finding = |(url, id): &(&String, Result<u64, Error>)| match id {
        Ok(id) => (url.to_string(), rival(&ids, *id).map(|other| disagreement(url, other))),
        Err(why) => (url.to_string(), Some(why.to_string())),
    };
    ids.iter().map(finding).collect()
}

pub(crate) async fn require_one_etcd(options: &EtcdOptions) -> Result<(), Error> {
    let ids = cluster_ids(options).await;
    let conflict =
        ids.iter().find_map(|(url, id)| Some(disagreement(url, rival(&ids, *id.as_ref().ok()?)?)));
    conflict.map_or(Ok(()), |why| Err(Error::Unsafe(why)))
}

async fn cluster_ids(options: &EtcdOptions) -> Vec<(&String, Result<u64, Error>)> {
    let ask = async |url: &str| {
        // A member answers a linearizable read only while it is part of a majority.
        let any_key = Range { key: format!("{}/", options.prefix), end: String::new() };
        let read = connect(url, options.tls.as_ref())?.range(any_key);
        Ok(within(DEADLINE, read).await?.header.cluster_id)
    };
    join_all(options.endpoints.iter().map(|url| async move { (url, ask(url).await) })).await
}

/// A member of another etcd, if at least as many have answered for that as for this one.
fn rival<'a>(ids: &[(&'a String, Result<u64, Error>)], own: u64) -> Option<&'a String> {
    let answers = || ids.iter().filter_map(|(url, id)| Some((*url, *id.as_ref().ok()?)));
    let size = |etcd| answers().filter(|(_, id)| *id == etcd).count();
    answers().find(|(_, id)| *id != own && size(*id) >= size(own)).map(|(url, _)| url)
}
