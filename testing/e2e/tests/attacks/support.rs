//! Clusters, tokens and clients for attacks.

use std::{fs, panic, time::Duration};

use anyhow::{Context, Result, ensure};
use decant_client::{Client, Config};
use decant_credentials::Claims;
use decant_harness::{
    check,
    cluster::{Cluster, DirectoryKind, NetworkKind, Plan},
    raw::RawClient,
    stage::Stage,
};
use decant_wire::{Channel, ClientFrame, Code, DoorFrame, Failure, Message, binary, typed};

/// Four nodes whose clients hand over. With [`NetworkKind::Best`] their sockets move instead.
pub(crate) fn plan(settings: &[&str]) -> Plan {
    let (directory, network) = (DirectoryKind::Embedded, NetworkKind::Loopback);
    Plan { directory, network, ..Plan::new(env!("CARGO_BIN_EXE_scenario-node")) }.with(settings)
}

pub(crate) fn start(settings: &[&str]) -> Result<Stage> {
    Stage::start(plan(settings))
}

/// A player's token that opens channels for about this many seconds more, or stopped so long ago.
pub(crate) fn token_for(cluster: &Cluster, subject: &str, seconds: i64) -> String {
    /// Nodes allow this much for clocks.
    const LEEWAY: i64 = 5;
    let claims = Claims::new(subject, ["*"], Duration::ZERO);
    let expires = claims.expires.saturating_add_signed(seconds - LEEWAY);
    cluster.credentials().mint(&Claims { expires, ..claims })
}

/// No player answers for what this subject sets off.
pub(crate) const BACKEND: &str = "backend";

/// A token for all actors. It is a player's, unless it is for [`BACKEND`].
pub(crate) fn token_of(cluster: &Cluster, subject: &str) -> String {
    cluster.token(subject, &["*"], subject == BACKEND)
}

/// A plain connection that has shown this token.
pub(crate) fn log_in(cluster: &Cluster, node: &str, token: &str) -> Result<RawClient, Failure> {
    let mut client = RawClient::stranger(cluster, node);
    client.hello(token, None).map(|()| client)
}

/// A connection that claims to continue the session with this name.
pub(crate) fn come_back(
    cluster: &Cluster,
    node: &str,
    token: &str,
    session: &str,
) -> Result<RawClient, Failure> {
    let mut client = RawClient::stranger(cluster, node);
    client.greet(token.into(), Some(session.into()), 2).map(|()| client)
}

/// A client of the library that starts at this node.
pub(crate) fn connect(cluster: &Cluster, node: &str, token: &str) -> Result<Client> {
    let config = Config::new([cluster.client_url(node)], token).trust(&cluster.credentials().ca)?;
    Ok(cluster.tasks().block_on(Client::connect(config))?)
}

pub(crate) fn join(client: &mut RawClient, channel: u32, actor: &str) -> Result<(), Failure> {
    let actor = actor.parse().unwrap();
    client.send(&ClientFrame::Join {
        channel: Channel(channel),
        actor,
        subscribe: false,
        repeat: None,
        stamp: None,
    });
    client.wait_for(|frame| matches!(frame, DoorFrame::Joined { .. }).then_some(()))
}

/// Checks that something was refused with this code, and for a reason that has these words.
pub(crate) fn is_refused<T>(outcome: Result<T, Failure>, code: Code, words: &str) -> Result<()> {
    let why = outcome.err().with_context(|| format!("it was not refused for {words:?}"))?;
    check!(why.code == code && why.reason.contains(words), "{why} is not {code:?}: {words}")
}

/// What comes of an attempt whose connection may break, as it does at a node that has drained.
pub(crate) fn attempt<T>(attempt: impl FnOnce() -> Result<T, Failure>) -> Option<T> {
    panic::catch_unwind(panic::AssertUnwindSafe(attempt)).ok()?.ok()
}

/// Replaces one of the cluster's credentials, which nodes notice within two seconds.
pub(crate) fn install(cluster: &Cluster, name: &str, text: &str) -> Result<()> {
    let draft = cluster.credentials_dir().join("draft");
    fs::write(&draft, text)?;
    Ok(fs::rename(draft, cluster.credentials_dir().join(name))?)
}

pub(crate) fn allow_many_files() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// The names of so many counters that a node owns.
pub(crate) fn counters_on(cluster: &Cluster, node: &str, count: usize) -> Result<Vec<String>> {
    actors_on(cluster, node, "counter", count)
}

/// The same for any kind.
pub(crate) fn actors_on(
    cluster: &Cluster,
    node: &str,
    kind: &str,
    count: usize,
) -> Result<Vec<String>> {
    let all: Result<Vec<_>, _> =
        (0..count * 8 + 100).map(|key| format!("{kind}/{key}").parse()).collect();
    let own = cluster.locate(&all?)?.into_iter().filter(|place| place.node == node);
    let own: Vec<_> = own.take(count).map(|place| place.actor.to_string()).collect();
    ensure!(own.len() == count, "{node} has only {} of that kind", own.len());
    Ok(own)
}

/// Sends these frames in one WebSocket message, and says whether the socket took it in time.
pub(crate) fn send_all(
    client: &mut RawClient,
    frames: impl IntoIterator<Item = ClientFrame>,
) -> bool {
    let mut bytes = Vec::new();
    frames.into_iter().for_each(|frame| binary::encode_client(&frame, &mut bytes));
    client.socket.send(bytes.into()).is_ok()
}

pub(crate) fn frame(channel: u32, ask: bool, message: &impl typed::Message) -> ClientFrame {
    let message: Message = typed::pack(message).unwrap();
    ClientFrame::Send { channel: Channel(channel), seq: None, received: 0, ask, message }
}
