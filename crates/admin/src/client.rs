//! The typed client of the admin API.

use std::time::Duration;

use bytes::Bytes;
use decant_core::api::actors::{ActorDetails, ActorName, ActorPage, ListRequest, ParkedOrder};
use decant_core::api::tags::{Found, Query};
use decant_core::api::{
    access::{Ban, ConnectionFilter, ConnectionList},
    operator::{ClusterStatus, Command, Location, NodeStatus, Reply},
    orders::Order,
    tuning::operator::ACTOR_COMMAND_TIMEOUT,
};
use decant_core::api::{backup::Manifest, dumps::Dump};
use decant_credentials::PEER_NAME;
use decant_directory::Memory;
use decant_wire::Address;
use hyper::{Method, Request, StatusCode, header};
use hyper_rustls::{FixedServerNameResolver, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    AdminToken, BanOutcome, BanRequest, Banned, Checkup, ClientError, Cursor, Error, Fleet,
    GivenOrder, Quarantined, Settlement, Tail, TurnLine,
    exchange::{Http, exchange},
    messages::{
        ActorRequest, CloseBackupRequest, CommandRequest, DrainRequest, ImportRequest, LiftRequest,
        MOST_ACTORS, MoveRequest, OwnReport, ParkedRequest, Reports, ReportsRequest, SettleRequest,
        SubjectRequest, WhereRequest,
    },
    orders,
    server::{ACTOR_TIME, IDLE_TIMEOUT, extra_time, move_time},
    tls,
    turns::TailRequest,
};

type Answer<T> = Result<T, ClientError>;

/// Talks to one node, and through it to the whole cluster. Clones share their connections.
///
/// A method that changes an actor, a node or a ban gives an [`Order`]. If it can't learn what became of that,
/// it fails only once the order has expired. A client [`under`](Self::under) an order gives that one and fails at
/// once, so that its caller can [`settle`](Self::settle) it.
#[derive(Debug, Clone)]
pub struct Client {
    http: Http,
    scheme: &'static str,
    address: String,
    token: AdminToken,
    timeout: Duration,
    order: Option<Order>,
}

impl Client {
    /// A client of the node at `host:port`. With the cluster's authority, as PEM, it uses TLS.
    pub fn new(address: &str, token: AdminToken, ca: Option<&[u8]>) -> Result<Self, Error> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let name = PEER_NAME.try_into().expect("a valid DNS name");
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls::client_config(ca)?)
            .https_or_http()
            .with_server_name_resolver(FixedServerNameResolver::new(name))
            .enable_http1()
            .wrap_connector(tcp);
        let http = legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT / 2)
            .build(connector);
        let scheme = if ca.is_some() { "https" } else { "http" };
        let timeout = Duration::from_secs(10);
        Ok(Self { http, scheme, address: address.into(), token, timeout, order: None })
    }

    /// The same client, of the node at another address.
    pub fn at(&self, address: &str) -> Self {
        Self { address: address.into(), ..self.clone() }
    }

    /// The same client, whose requests are copies or steps of this order.
    pub fn under(&self, order: Order) -> Self {
        Self { order: Some(order), ..self.clone() }
    }

    /// Sets how long the node may be silent in a request; 10 s at first. A move gets its own time on top.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// The node's `host:port`.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The cluster, as this node sees it.
    pub async fn cluster(&self) -> Answer<ClusterStatus> {
        self.get("/v1/cluster").await
    }

    /// The same once the node has caught up with the directory. If it can't, that counts as unreachable.
    pub async fn current_cluster(&self) -> Answer<ClusterStatus> {
        self.get("/v1/cluster?current=true").await
    }

    /// The cluster and every node's own status, gathered by this node.
    pub async fn fleet(&self) -> Answer<Fleet> {
        self.get("/v1/fleet").await
    }

    /// The same with the delays of the last `seconds`, and with the actors and handlers that use most.
    pub async fn fleet_with_history(&self, seconds: u64) -> Answer<Fleet> {
        self.get(&format!("/v1/fleet?seconds={seconds}")).await
    }

    /// An actor's turns since the answer whose `next` this is. The first request only begins to follow it.
    pub async fn tail(&self, actor: &Address, after: Option<Cursor>) -> Answer<Tail> {
        self.post("/v1/actors/tail", &TailRequest { actor: actor.clone(), after }).await
    }

    pub(crate) async fn own_turns(&self, request: &TailRequest) -> Answer<Vec<TurnLine>> {
        self.post("/v1/actors/turns", request).await
    }

    /// This node's status.
    pub async fn status(&self) -> Answer<NodeStatus> {
        self.get("/v1/status").await
    }

    /// The id of this node's run, whichever release of Decant it has.
    pub async fn run_id(&self) -> Answer<decant_core::ids::NodeId> {
        #[derive(serde::Deserialize)]
        struct Status {
            id: decant_core::ids::NodeId,
        }
        self.get("/v1/status").await.map(|it: Status| it.id)
    }

    /// The status of the node with this name.
    pub async fn node_status(&self, node: &str) -> Answer<NodeStatus> {
        self.get(&node_path(node, "status")).await
    }

    /// The clients' connections at the node with this name.
    pub async fn connections(
        &self,
        node: &str,
        filter: &ConnectionFilter,
    ) -> Answer<ConnectionList> {
        self.post(&node_path(node, "connections"), filter).await
    }

    /// Whether this node takes clients.
    pub async fn ready(&self) -> Answer<bool> {
        Ok(self.exchange(Method::GET, "/readyz", Bytes::new()).await?.0.is_success())
    }

    /// Has this node try etcd and the object store, which can take seconds.
    pub async fn checkup(&self) -> Answer<Checkup> {
        self.get("/v1/checkup").await
    }

    /// The time since 1970 on this node's clock.
    pub async fn clock(&self) -> Answer<Duration> {
        self.get("/v1/clock").await.map(Duration::from_micros)
    }

    /// Where each actor is, in the same order. There may be any number.
    pub async fn locate(&self, actors: &[Address]) -> Answer<Vec<Location>> {
        let mut locations = Vec::with_capacity(actors.len());
        for page in actors.chunks(MOST_ACTORS) {
            let request = WhereRequest { actors: page.to_vec() };
            locations.extend(self.post::<Vec<Location>>("/v1/where", &request).await?);
        }
        Ok(locations)
    }

    /// Moves an actor to the node named `to`, and keeps it fenced for `hold_ms` on the way.
    pub async fn move_actor(&self, actor: &Address, to: &str, hold_ms: u64) -> Answer<Location> {
        let request = MoveRequest { actor: actor.clone(), to: to.into(), hold_ms };
        self.allowing(move_time(hold_ms)).order("/v1/move", &request).await
    }

    /// One page of the cluster's actors.
    pub async fn list_actors(&self, request: ListRequest) -> Answer<ActorPage> {
        self.allowing(ACTOR_TIME).post("/v1/actors/list", &request).await
    }

    /// One page of the actors that have some tags.
    pub async fn find_actors(&self, query: &Query) -> Answer<Found> {
        self.allowing(ACTOR_TIME).post("/v1/actors/find", query).await
    }

    /// An actor's state. Looking neither creates nor wakes it.
    pub async fn show_actor(&self, actor: &ActorName) -> Answer<ActorDetails> {
        let request = ActorRequest { actor: actor.clone() };
        self.allowing(ACTOR_TIME).post("/v1/actors/show", &request).await
    }

    /// Lets a halted actor go on as its turns left it.
    pub async fn resume_actor(&self, actor: &ActorName) -> Answer<()> {
        self.about_actor("resume", actor).await
    }

    /// Drops an actor's state, so that its next message starts it anew.
    pub async fn reset_actor(&self, actor: &ActorName) -> Answer<()> {
        self.about_actor("reset", actor).await
    }

    /// The same, and also drops what its clients haven't read.
    pub async fn delete_actor(&self, actor: &ActorName) -> Answer<()> {
        self.about_actor("delete", actor).await
    }

    /// The same, and no message creates it again. It must be named by its address.
    pub async fn delete_actor_for_good(&self, actor: &ActorName) -> Answer<()> {
        self.about_actor("delete-for-good", actor).await
    }

    /// Retries, returns or discards an actor's parked inputs.
    pub async fn treat_parked(&self, actor: &ActorName, order: ParkedOrder) -> Answer<()> {
        let request = ParkedRequest {
            actor: actor.clone(),
            action: order.action,
            only: order.only,
            earlier_lives: order.earlier_lives,
        };
        self.allowing(ACTOR_TIME).order("/v1/actors/parked", &request).await
    }

    /// Gives these actors their states, and says for each why that was not done. This very node should own them.
    /// An actor obeys the order once, however often it is sent.
    pub async fn import(
        &self,
        given: &GivenOrder,
        actors: Vec<Dump>,
        replace: bool,
        from_backup: bool,
    ) -> Answer<Vec<Option<ClientError>>> {
        self.allowing(ACTOR_TIME)
            .under(given.order)
            .post("/v1/actors/import", &ImportRequest { actors, replace, from_backup })
            .await
    }

    /// Learns from each actor whether it has obeyed the order. One that hasn't never will.
    pub async fn settle(&self, order: Order, actors: &[Address]) -> Answer<Vec<Settlement>> {
        let (node, mut all) = (self.allowing(ACTOR_TIME), Vec::new());
        for page in actors.chunks(MOST_ACTORS) {
            let request = SettleRequest { order, actors: page.to_vec() };
            all.extend(node.post::<Vec<Settlement>>("/v1/orders/settle", &request).await?);
        }
        Ok(all)
    }

    async fn about_actor(&self, verb: &str, actor: &ActorName) -> Answer<()> {
        let request = ActorRequest { actor: actor.clone() };
        self.allowing(ACTOR_TIME).order(&format!("/v1/actors/{verb}"), &request).await
    }

    /// Starts a drain, of a node that may be killed `within` this time if one is given. Follow it
    /// with [`node_status`](Self::node_status).
    pub async fn drain(&self, node: &str, within: Option<Duration>) -> Answer<()> {
        let within_ms = within.map(|time| time.as_millis() as u64);
        self.order_node(node, "drain", &DrainRequest { within_ms }).await
    }

    /// Has the node use an object store that lacks its last checkpoint.
    pub async fn accept_store(&self, node: &str) -> Answer<()> {
        self.order_node(node, "accept-store", &()).await
    }

    /// Cancels or ends a drain.
    pub async fn uncordon(&self, node: &str) -> Answer<()> {
        self.order_node(node, "uncordon", &()).await
    }

    /// Sets the cluster's clock forward to the time of that node's machine.
    pub async fn set_clock(&self, node: &str) -> Answer<()> {
        self.order_node(node, "set-clock", &()).await
    }

    /// Raises the cluster's version to that of its nodes and forwarders. Older builds are barred from then on.
    pub async fn finish_upgrade(&self) -> Answer<()> {
        self.clone().with_timeout(self.timeout + ACTOR_TIME).order("/v1/upgrade/finish", &()).await
    }

    /// The actors that are kept from running.
    pub async fn quarantined(&self) -> Answer<Vec<Quarantined>> {
        self.get("/v1/quarantine").await
    }

    /// The same, and no lift that has expired without an answer takes effect afterwards.
    pub async fn settled_quarantines(&self) -> Answer<Vec<Quarantined>> {
        self.get("/v1/quarantine?settle=true").await
    }

    /// Ends an actor's quarantine.
    pub async fn lift_quarantine(&self, actor: &Address) -> Answer<()> {
        self.order("/v1/quarantine/lift", &LiftRequest { actor: actor.clone() }).await
    }

    /// The subjects that are kept out.
    pub async fn bans(&self) -> Answer<Vec<Banned>> {
        self.get("/v1/bans").await
    }

    /// The same, and no ban or lift that has expired without an answer takes effect afterwards.
    pub async fn settled_bans(&self) -> Answer<Vec<Banned>> {
        self.get("/v1/bans?settle=true").await
    }

    /// Disconnects a subject from every node, and keeps it out.
    pub async fn ban(&self, request: &BanRequest) -> Answer<BanOutcome> {
        self.order("/v1/bans", request).await
    }

    /// Lets a subject back in.
    pub async fn lift_ban(&self, subject: &str) -> Answer<BanOutcome> {
        self.order("/v1/bans/lift", &SubjectRequest { subject: subject.into() }).await
    }

    /// The subject's ban, as this very node knows it.
    pub(crate) async fn ban_of(&self, subject: &str) -> Answer<Option<Ban>> {
        self.post("/v1/bans/show", &SubjectRequest { subject: subject.into() }).await
    }

    /// Checks that a new backup may go to `url`. With a manifest, also checks that the backup has
    /// every part, and completes it.
    pub async fn close_backup(&self, url: &str, manifest: Option<&Manifest>) -> Answer<()> {
        let request = CloseBackupRequest { url: url.into(), manifest: manifest.cloned() };
        self.allowing(Duration::from_secs(60)).post("/v1/backup/close", &request).await
    }

    /// The shapes of all builds that the cluster has admitted, for a game's `--check-shapes`.
    pub async fn shapes(&self) -> Answer<serde_json::Value> {
        self.get("/v1/shapes").await
    }

    /// What this node remembers of the directory.
    pub async fn directory_memory(&self) -> Answer<Memory> {
        self.get("/v1/directory/memory").await
    }

    /// Gives this very node any command.
    pub async fn command(&self, command: Command) -> Answer<Reply> {
        self.send_command(CommandRequest { node: None, command, pass_on: false }).await
    }

    pub(crate) async fn send_command(&self, request: CommandRequest) -> Answer<Reply> {
        self.allowing(extra_time(&request.command)).post("/v1/command", &request).await
    }

    pub(crate) async fn own_report(&self, seconds: u64) -> Answer<OwnReport> {
        self.get(&format!("/v1/report?seconds={seconds}")).await
    }

    pub(crate) async fn reports(&self, request: ReportsRequest) -> Answer<Reports> {
        self.post("/v1/reports", &request).await
    }

    async fn order<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Answer<T> {
        match self.order {
            Some(_) => self.post(path, body).await,
            None => self.order_as_of(self.status().await?, path, body).await,
        }
    }

    /// The node's own clock counts, since it may be drained because that is off.
    async fn order_node(&self, node: &str, verb: &str, body: &impl Serialize) -> Answer<()> {
        self.order_as_of(self.node_status(node).await?, &node_path(node, verb), body).await
    }

    async fn order_as_of<T: DeserializeOwned>(
        &self,
        status: NodeStatus,
        path: &str,
        body: &impl Serialize,
    ) -> Answer<T> {
        let given = GivenOrder::new(&status, ACTOR_COMMAND_TIMEOUT)?;
        match self.under(given.order).post(path, body).await {
            Err(error) if error.leaves_doubt() => {
                given.expire().await;
                Err(error.with_advice_to_look())
            }
            answer => answer,
        }
    }

    fn allowing(&self, extra: Duration) -> Self {
        self.clone().with_timeout(self.timeout.saturating_add(extra))
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> Answer<T> {
        decode(self.exchange(Method::GET, path, Bytes::new()).await?)
    }

    async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Answer<T> {
        let body = serde_json::to_vec(body).expect("a request is plain data");
        decode(self.exchange(Method::POST, path, body.into()).await?)
    }

    async fn exchange(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Answer<(StatusCode, Bytes)> {
        let mut request = Request::builder()
            .method(method)
            .uri(format!("{}://{}{path}", self.scheme, self.address))
            .header(header::AUTHORIZATION, self.token.header())
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(order) = self.order {
            request = request.header(orders::HEADER, orders::to_header(order));
        }
        let request = request
            .body(body)
            .map_err(|_| ClientError::BadRequest(format!("{} is not host:port", self.address)))?;
        exchange(&self.http, &self.address, request, self.timeout).await
    }
}

fn node_path(node: &str, verb: &str) -> String {
    let escape = |byte: u8| match byte {
        b'-' | b'_' | b'0'..=b'9' | b'a'..=b'z' | b'A'..=b'Z' => char::from(byte).to_string(),
        _ => format!("%{byte:02X}"),
    };
    format!("/v1/nodes/{}/{verb}", node.bytes().map(escape).collect::<String>())
}

fn decode<T: DeserializeOwned>((status, body): (StatusCode, Bytes)) -> Answer<T> {
    if status.is_success() {
        return serde_json::from_slice(&body).map_err(|e| ClientError::BadAnswer(e.to_string()));
    }
    let other = |_| ClientError::BadAnswer(format!("{status} {}", String::from_utf8_lossy(&body)));
    Err(serde_json::from_slice(&body).unwrap_or_else(other))
}
