//! Finds the way to another node's admin port, which leads through a third node if the two have lost only each other.
//!
//! Harmless questions find the way before a command is sent. The command then goes one way, once, so no order runs twice.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use decant_core::{
    api::operator::{Command, MemberStatus, Standing},
    ids::NodeId,
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep, timeout},
};

use crate::{Client, messages::CommandRequest};

/// The node itself has this long to answer, before others are asked too.
const HEAD_START: Duration = Duration::from_millis(400);
const THIRDS_ASKED: usize = 3;
/// A node that no way has reached in this time may be slow, and gets the command directly.
const SEARCH_TIME: Duration = Duration::from_secs(2);
const WAY_LASTS: Duration = Duration::from_secs(1);

/// The commands for one node share one search.
#[derive(Default)]
pub(super) struct Detours(Mutex<HashMap<NodeId, Arc<OnceCell<Way>>>>);

struct Way {
    /// The third node's admin address.
    via: Option<String>,
    found_at: Instant,
}

impl Detours {
    /// The admin address of the one of these `others` that must pass a command on, if one must.
    pub(super) async fn third_on_the_way(
        &self,
        peers: &Client,
        to: &MemberStatus,
        mut others: Vec<&MemberStatus>,
    ) -> Option<String> {
        others.retain(|it| matches!(it.standing, Standing::Active | Standing::Draining));
        if others.is_empty() || to.standing == Standing::Dead {
            return None;
        }
        let find = async || {
            let thirds = fastrand::choose_multiple(others, THIRDS_ASKED);
            let via = timeout(SEARCH_TIME, search(peers, to, thirds)).await.ok().flatten();
            Way { via, found_at: Instant::now() }
        };
        self.way_to(to.identity.id).get_or_init(find).await.via.clone()
    }

    fn way_to(&self, node: NodeId) -> Arc<OnceCell<Way>> {
        let mut all = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        all.retain(|_, way| match way.get() {
            Some(way) => way.found_at.elapsed() < WAY_LASTS,
            None => Arc::strong_count(way) > 1,
        });
        all.entry(node).or_default().clone()
    }
}

async fn search(peers: &Client, to: &MemberStatus, thirds: Vec<&MemberStatus>) -> Option<String> {
    let node = peers.at(&to.identity.admin_address);
    let mut direct = std::pin::pin!(node.clock());
    let has_failed = tokio::select! {
        biased;
        answer = &mut direct => match answer {
            Ok(_) => return None,
            Err(_) => true,
        },
        () = sleep(HEAD_START) => false,
    };
    let through = async |third: &MemberStatus| {
        let (node, command) = (Some(to.identity.name.clone()), Command::Where(Vec::new()));
        let third = peers.at(&third.identity.admin_address);
        let answer = third.send_command(CommandRequest { node, command, pass_on: true }).await;
        answer.ok().map(|_| third.address().to_owned())
    };
    let mut answers = FuturesUnordered::from_iter(thirds.into_iter().map(through));
    let detour = async {
        loop {
            if let Some(via) = answers.next().await? {
                return Some(via);
            }
        }
    };
    tokio::select! {
        biased;
        Ok(_) = direct, if !has_failed => None,
        via = detour => via,
    }
}
