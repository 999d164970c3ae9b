//! A cluster on other machines, as the director sees it: through the admin API and the parts' posts.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use decant_admin::{AdminToken, Client, ClientError};
use decant_core::api::operator::{ClusterStatus, Command, Location, NodeStatus, Refusal, Reply};
use decant_wire::Address;
use futures_util::future::join_all;
use tokio::runtime::{Handle, Runtime};

use super::{
    Part, Setup,
    board::{Board, Post},
    layout::ADMIN_PORT,
};
use crate::{
    clock::{self, seconds},
    cluster::{self, retry},
    run::operator::{Control, Onlooker, Operator},
};

/// A machine whose part has posted nothing for this long counts as down.
const SILENCE: Duration = Duration::from_secs(3);

pub(super) struct RemoteCluster<'a> {
    setup: &'a Setup,
    board: &'a Board,
    admin: Client,
    runtime: Runtime,
}

/// An admin client of the first node, which gives up after 3 s.
pub(super) fn admin_client(setup: &Setup) -> Result<Client> {
    let token = AdminToken::new(setup.credentials.admin_token.clone())?;
    let ca = setup.options.plan.tls.then_some(setup.credentials.ca.as_bytes());
    let client = Client::new(&setup.layout.node_address(1, ADMIN_PORT).to_string(), token, ca)?;
    Ok(client.with_timeout(Duration::from_secs(3)))
}

impl<'a> RemoteCluster<'a> {
    pub(super) fn new(setup: &'a Setup, board: &'a Board) -> Result<Self> {
        Ok(Self { setup, board, admin: admin_client(setup)?, runtime: Runtime::new()? })
    }

    fn post_of(&self, node: &str) -> (Post, Duration) {
        let part = cluster::number(node).map(Part::Node);
        part.ok().and_then(|part| self.board.post_of(part)).unwrap_or_default()
    }

    fn nodes_that(&self, wanted: impl Fn(&Post) -> bool) -> Vec<String> {
        let suits = |node: &String| matches!(self.post_of(node), (post, age) if age < SILENCE && wanted(&post));
        (1..=self.setup.layout.nodes.len()).map(cluster::name).filter(suits).collect()
    }

    fn any_admin(&self) -> Result<Client> {
        Ok(self.admin(&fastrand::choice(self.unharmed()).context("no node is running unharmed")?))
    }
}

impl Operator for RemoteCluster<'_> {
    fn running(&self) -> Vec<String> {
        self.nodes_that(|post| post.is_running)
    }

    fn unharmed(&self) -> Vec<String> {
        self.nodes_that(|post| post.is_running && !post.is_paused)
    }

    fn admin(&self, node: &str) -> Client {
        let number = cluster::number(node).expect("a node's name");
        self.admin.at(&self.setup.layout.node_address(number, ADMIN_PORT).to_string())
    }

    fn tasks(&self) -> &Handle {
        self.runtime.handle()
    }

    fn credentials_dir(&self) -> PathBuf {
        self.setup.layout.credentials.clone()
    }

    fn status(&self, node: &str) -> Result<NodeStatus> {
        Ok(self.runtime.block_on(self.admin(node).status())?)
    }

    fn statuses(&self) -> Vec<NodeStatus> {
        let ask = async |node: String| self.admin(&node).status().await;
        self.runtime
            .block_on(join_all(self.unharmed().into_iter().map(ask)))
            .into_iter()
            .flatten()
            .collect()
    }

    fn command(&self, node: &str, command: Command) -> Result<Result<Reply, Refusal>> {
        match self.runtime.block_on(self.admin(node).command(command)) {
            Err(ClientError::Refused(refusal)) => Ok(Err(refusal)),
            answer => Ok(Ok(answer?)),
        }
    }

    fn overview(&self) -> Result<ClusterStatus> {
        Ok(self.runtime.block_on(self.any_admin()?.cluster())?)
    }

    fn locate(&self, actors: &[Address]) -> Result<Vec<Location>> {
        retry(Duration::from_secs(10), || {
            Ok(self.runtime.block_on(self.any_admin()?.locate(actors))?)
        })
    }

    fn control(&self) -> Control<'_> {
        Control::Elsewhere(self)
    }
}

impl Onlooker for RemoteCluster<'_> {
    fn note_drain(&self, node: &str, event: usize) {
        self.board
            .gossip
            .lock()
            .drained_for
            .extend(cluster::number(node).map(|node| (node, event)));
    }

    fn switch_offs(&self, node: &str) -> u64 {
        self.post_of(node).0.switch_offs
    }

    fn kills(&self, node: &str) -> u64 {
        let (post, age) = self.post_of(node);
        post.kills + u64::from(age >= SILENCE)
    }

    fn awaits_a_fault(&self, node: &str) -> bool {
        let Some(start) = self.board.gossip.lock().start else { return false };
        let zero = start + seconds(self.setup.population.workload.warmup_s);
        let mut ahead =
            self.setup.faults.iter().filter(|fault| zero + seconds(fault.at_s) > clock::now());
        ahead.any(|fault| fault.victim.to_string() == node)
    }
}
