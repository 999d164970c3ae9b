//! The paths of the API, as `docs/admin-api.md` lists them.

use std::{sync::Arc, time::SystemTime};

use axum::{
    Extension, Json, Router,
    extract::{
        DefaultBodyLimit, FromRequest, FromRequestParts, MatchedPath, Path, Query, Request, State,
    },
    http::{HeaderMap, Method, StatusCode, header, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use decant_core::api::{
    access::{Ban, ConnectionFilter, ConnectionList},
    actors::{ActorDetails, ActorName, ActorPage, ListRequest, ParkedOrder, Remedy},
    backup::BackupOrder,
    directory::QUARANTINE,
    operator::{ClusterStatus, Command, Location, NodeStatus, Refusal, Reply},
    orders::Order,
    tags::{self, Found},
    work::{Caller, Quarantine},
};
use decant_directory::Memory;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tracing::Instrument;

use super::{
    dashboard,
    discretion::without_states,
    node::{Answer, Node, as_status, under, unexpected},
};
use crate::{
    AdminToken, BanOutcome, BanRequest, Banned, Checkup, ClientError, Fleet, Quarantined,
    Settlement, Tail, TurnLine,
    messages::{
        ActorRequest, CloseBackupRequest, CommandRequest, DrainRequest, FindRequest, ImportRequest,
        LiftRequest, MAX_IMPORT_BYTES, MOST_ACTORS, MoveRequest, OwnReport, ParkRequest,
        ParkedRequest, PlainRequest, Reports, ReportsRequest, SettleRequest, SubjectRequest,
        WhereRequest,
    },
    orders,
    token::{Holder, Scope},
    turns::TailRequest,
};

type Here = State<Arc<Node>>;

/// What the token that only reads may get. No actor's state is among it.
const MONITORING: [&str; 6] =
    ["/metrics", "/v1/cluster", "/v1/fleet", "/v1/shapes", "/v1/status", "/v1/nodes/{name}/status"];

/// What else the scope `support` opens.
const SUPPORT: [&str; 11] = [
    "/v1/actors/tail",
    "/v1/actors/turns",
    "/v1/where",
    "/v1/actors/list",
    "/v1/actors/find",
    "/v1/actors/show",
    "/v1/nodes/{name}/connections",
    "/v1/quarantine",
    "/v1/bans",
    "/v1/bans/lift",
    "/v1/bans/show",
];
/// The same for `deploy`.
const DEPLOY: [&str; 2] = ["/v1/nodes/{name}/drain", "/v1/nodes/{name}/uncordon"];

pub(super) fn router(node: Arc<Node>, token: AdminToken) -> Router {
    let guarded = Router::new()
        .route("/metrics", get(metrics))
        .route("/v1/cluster", get(cluster))
        .route("/v1/fleet", get(fleet))
        .route("/v1/status", get(status))
        .route("/v1/report", get(report))
        .route("/v1/reports", post(reports))
        .route("/v1/checkup", get(checkup))
        .route("/v1/clock", get(clock))
        .route("/v1/where", post(locate))
        .route("/v1/move", post(move_actor))
        .route("/v1/actors/list", post(list_actors))
        .route("/v1/actors/find", post(find_actors))
        .route("/v1/actors/show", post(show_actor))
        .route("/v1/actors/tail", post(tail))
        .route("/v1/actors/turns", post(own_turns))
        .route("/v1/actors/resume", post(|here, it, body| treat(here, it, body, Remedy::Resume)))
        .route("/v1/actors/reset", post(|here, it, body| treat(here, it, body, Remedy::Reset)))
        .route("/v1/actors/delete", post(|here, it, body| treat(here, it, body, Remedy::Delete)))
        .route("/v1/actors/delete-for-good", post(delete_for_good))
        .route("/v1/actors/parked", post(treat_parked))
        .route("/v1/actors/import", post(import).layer(DefaultBodyLimit::max(MAX_IMPORT_BYTES)))
        .route("/v1/orders/settle", post(settle))
        .route("/v1/command", post(command).layer(DefaultBodyLimit::max(MAX_IMPORT_BYTES)))
        .route("/v1/nodes/{name}/status", get(node_status))
        .route("/v1/nodes/{name}/connections", post(connections))
        .route("/v1/nodes/{name}/accept-store", post(accept_store))
        .route("/v1/nodes/{name}/drain", post(drain))
        .route("/v1/nodes/{name}/uncordon", post(uncordon))
        .route("/v1/nodes/{name}/set-clock", post(set_clock))
        .route("/v1/nodes/{name}/park", post(park))
        .route("/v1/nodes/{name}/unpark", post(unpark))
        .route("/v1/upgrade/finish", post(finish_upgrade))
        .route("/v1/backup/close", post(close_backup))
        .route("/v1/quarantine", get(quarantined))
        .route("/v1/quarantine/lift", post(lift))
        .route("/v1/shapes", get(shapes))
        .route("/v1/bans", get(bans).post(ban))
        .route("/v1/bans/lift", post(lift_ban))
        .route("/v1/bans/show", post(ban_of))
        .route("/v1/directory/memory", get(memory))
        .layer(middleware::from_fn_with_state(token, guard));
    dashboard::router().merge(guarded).with_state(node.clone()).merge(health_checks(node))
}

pub(super) fn health_checks(node: Arc<Node>) -> Router {
    Router::new().route("/healthz", get(health)).route("/readyz", get(readiness)).with_state(node)
}

async fn guard(State(token): State<AdminToken>, mut request: Request, next: Next) -> Response {
    let path = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
    let only_reads =
        request.method() == Method::GET && path.is_some_and(|it| MONITORING.contains(&it));
    let allows = |scope| match scope {
        Scope::All => true,
        Scope::Support => only_reads || path.is_some_and(|it| SUPPORT.contains(&it)),
        Scope::Deploy => only_reads || path.is_some_and(|it| DEPLOY.contains(&it)),
        Scope::Read => only_reads,
    };
    match token.holder(request.headers()) {
        Some(Holder { name, scope }) if !allows(*scope) => {
            tracing::info!(token = &**name, path, "refused an operator's request");
            ClientError::ReadOnly.into_response()
        }
        Some(Holder { name, scope }) => {
            request.extensions_mut().insert(*scope);
            // So each line that the request logs says who acted.
            let span = tracing::info_span!("operator", token = &**name);
            let response = next.run(request).instrument(span).await;
            match scope {
                Scope::All | Scope::Support => response,
                Scope::Deploy | Scope::Read => without_states(response).await,
            }
        }
        None => {
            let headers = [(header::WWW_AUTHENTICATE, "Bearer"), (header::CONNECTION, "close")];
            (headers, ClientError::Unauthorized).into_response()
        }
    }
}

/// These two need no token, so they give no detail.
async fn health(State(node): Here) -> (StatusCode, &'static str) {
    match node.check_loop() {
        Ok(()) => (StatusCode::OK, "ok\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "stuck\n"),
    }
}

async fn readiness(State(node): Here, headers: HeaderMap) -> (StatusCode, &'static str) {
    // The `decant` command asks too, and is known by its token.
    let is_probe = !headers.contains_key(header::AUTHORIZATION);
    if is_probe {
        node.note_probe();
    }
    // A full node takes no clients, but it does take commands.
    match node.why_not_ready().await.filter(|why| is_probe || *why != super::readiness::FULL) {
        Some(why) => (StatusCode::SERVICE_UNAVAILABLE, why),
        None => (StatusCode::OK, "ready\n"),
    }
}

async fn metrics(State(node): Here) -> impl IntoResponse {
    let state = tokio::try_join!(node.status(), node.cluster()).ok();
    let open_metrics = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(header::CONTENT_TYPE, open_metrics)], node.metrics.render(state))
}

#[derive(Deserialize)]
struct History {
    #[serde(default)]
    seconds: u64,
}

#[derive(Deserialize)]
struct Freshness {
    #[serde(default)]
    current: bool,
}

async fn cluster(
    State(node): Here,
    Query(wanted): Query<Freshness>,
) -> Answer<Json<ClusterStatus>> {
    let known = node.cluster().await?;
    if !wanted.current || !known.directory_reachable {
        return Ok(Json(known));
    }
    let directory_reachable = node.directory()?.catch_up().await;
    Ok(Json(ClusterStatus { directory_reachable, ..node.cluster().await? }))
}

async fn reports(State(node): Here, Body(request): Body<ReportsRequest>) -> Answer<Json<Reports>> {
    node.gather_reports(request).await.map(Json)
}

async fn fleet(State(node): Here, Query(history): Query<History>) -> Answer<Json<Fleet>> {
    node.fleet(history.seconds).await.map(Json)
}

async fn status(
    State(node): Here,
    Extension(rights): Extension<Scope>,
) -> Answer<Json<NodeStatus>> {
    node.status().await.map(|status| shown(status, rights))
}

/// Whoever knows the address key can aim actors at one node.
fn shown(status: NodeStatus, rights: Scope) -> Json<NodeStatus> {
    Json(match rights {
        Scope::All => status,
        _ => NodeStatus { address_key: Default::default(), ..status },
    })
}

async fn report(State(node): Here, Query(history): Query<History>) -> Answer<Json<OwnReport>> {
    node.own_report(history.seconds).await.map(Json)
}

async fn checkup(State(node): Here) -> Json<Checkup> {
    Json(node.checkup().await)
}

async fn clock() -> Json<u64> {
    Json(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64)
}

async fn locate(State(node): Here, Body(body): Body<WhereRequest>) -> Answer<Json<Vec<Location>>> {
    check_count(&body.actors)?;
    node.locate(body.actors).await.map(Json)
}

fn check_count(actors: &[decant_wire::Address]) -> Answer<()> {
    let rule = || ClientError::BadRequest(format!("ask for at most {MOST_ACTORS} actors at once"));
    (actors.len() <= MOST_ACTORS).then_some(()).ok_or_else(rule)
}

async fn move_actor(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<MoveRequest>,
) -> Answer<Json<Location>> {
    tracing::info!(actor = %body.actor, to = body.to, "an operator ordered a move");
    node.move_actor(body, order).await.map(Json)
}

async fn command(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<CommandRequest>,
) -> Answer<Json<Reply>> {
    let is_polled = matches!(
        body.command,
        Command::Status
            | Command::Cluster
            | Command::Backup(BackupOrder::Write { .. } | BackupOrder::Export { .. })
    );
    // One that names its node is passed on by another, which has logged it.
    if body.node.is_none() && !is_polled {
        let command = format!("{:.200}", format!("{:?}", body.command));
        tracing::info!(command, "an operator gave a command");
    }
    if let Some(meant) = body.node.as_ref().filter(|_| body.pass_on) {
        return node.pass_on(meant, under(order, body.command)).await.map(Json);
    }
    if let Command::Salvage { .. } = body.command.bare() {
        node.note_salvage().await?;
    }
    match body.node {
        Some(meant) if meant != node.name().await? => Err(ClientError::UnknownNode(meant)),
        _ => node.ask(under(order, body.command)).await.map(Json),
    }
}

async fn node_status(
    State(node): Here,
    Extension(rights): Extension<Scope>,
    Path(name): Path<String>,
) -> Answer<Json<NodeStatus>> {
    as_status(node.ask_node(&name, Command::Status).await?).map(|status| shown(status, rights))
}

async fn connections(
    State(node): Here,
    Path(name): Path<String>,
    Body(filter): Body<ConnectionFilter>,
) -> Answer<Json<ConnectionList>> {
    match node.ask_node(&name, Command::Connections(filter)).await? {
        Reply::Connections(list) => Ok(Json(list)),
        other => Err(unexpected(&other)),
    }
}

async fn order(State(node): Here, Path(name): Path<String>, command: Command) -> Answer<Json<()>> {
    tracing::info!(node = name, ?command, "an operator gave an order");
    node.ask_node(&name, command).await.map(|_| Json(()))
}

async fn drain(
    here: Here,
    name: Path<String>,
    Given(given): Given,
    Body(body): Body<Option<DrainRequest>>,
) -> Answer<Json<()>> {
    let within = body.and_then(|it| it.within_ms);
    order(here, name, under(given, within.map_or(Command::Drain, |ms| Command::DrainWithin { ms })))
        .await
}

async fn accept_store(
    here: Here,
    name: Path<String>,
    Given(given): Given,
    _: Body<Option<PlainRequest>>,
) -> Answer<Json<()>> {
    order(here, name, under(given, Command::AcceptStore)).await
}

async fn uncordon(
    here: Here,
    name: Path<String>,
    Given(given): Given,
    _: Body<Option<PlainRequest>>,
) -> Answer<Json<()>> {
    order(here, name, under(given, Command::Uncordon)).await
}

async fn set_clock(
    here: Here,
    name: Path<String>,
    Given(given): Given,
    _: Body<Option<PlainRequest>>,
) -> Answer<Json<()>> {
    order(here, name, under(given, Command::SetClock)).await
}

async fn finish_upgrade(
    State(node): Here,
    Given(given): Given,
    _: Body<Option<PlainRequest>>,
) -> Answer<Json<()>> {
    node.ask(under(given, Command::FinishUpgrade)).await.map(|_| Json(()))
}

async fn unpark(here: Here, name: Path<String>, _: Body<Option<PlainRequest>>) -> Answer<Json<()>> {
    order(here, name, Command::Unpark).await
}

async fn park(here: Here, name: Path<String>, Body(body): Body<ParkRequest>) -> Answer<Json<()>> {
    order(here, name, Command::Park(body.phase)).await
}

async fn close_backup(State(node): Here, Body(body): Body<CloseBackupRequest>) -> Answer<Json<()>> {
    node.close_backup(body).await.map(Json)
}

#[derive(Deserialize)]
struct Look {
    #[serde(default)]
    settle: bool,
}

impl Look {
    async fn prepare(self, node: &Node) -> Answer<()> {
        if self.settle { node.settle_writes().await } else { Ok(()) }
    }
}

async fn quarantined(
    State(node): Here,
    Query(look): Query<Look>,
) -> Answer<Json<Vec<Quarantined>>> {
    look.prepare(&node).await?;
    let entries = node.entries(QUARANTINE)?.into_iter();
    let all = entries.flat_map(|(key, value)| {
        let quarantine = serde_json::from_str(&value).unwrap_or(Quarantine::ForAll(value));
        Vec::from_iter(quarantine.parts().iter().map(|it| {
            let (message, player) = (it.task().into(), it.player().map(Into::into));
            let sender = it.caller().and_then(Caller::sender).map(ToString::to_string);
            Quarantined { actor: key[QUARANTINE.len()..].into(), message, player, sender }
        }))
    });
    Ok(Json(all.collect()))
}

async fn lift(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<LiftRequest>,
) -> Answer<Json<()>> {
    tracing::info!(actor = %body.actor, "an operator lifted a quarantine");
    node.lift_quarantine(&body.actor, order).await.map(Json)
}

async fn list_actors(State(node): Here, Body(body): Body<ListRequest>) -> Answer<Json<ActorPage>> {
    node.list_actors(body).await.map(Json)
}

async fn find_actors(State(node): Here, Body(body): Body<FindRequest>) -> Answer<Json<Found>> {
    let FindRequest { kind, tags, limit, from } = body;
    node.find_actors(tags::Query { kind, tags, limit, from }).await.map(Json)
}

async fn show_actor(
    State(node): Here,
    Body(body): Body<ActorRequest>,
) -> Answer<Json<ActorDetails>> {
    tracing::info!(actor = %body.actor, "an operator looked at an actor");
    node.show_actor(body.actor).await.map(Json)
}

async fn tail(State(node): Here, Body(body): Body<TailRequest>) -> Answer<Json<Tail>> {
    if body.after.is_none() {
        tracing::info!(actor = %body.actor, "an operator began to follow an actor");
    }
    node.tail(body).await.map(Json)
}

async fn own_turns(
    State(node): Here,
    Body(body): Body<TailRequest>,
) -> Answer<Json<Vec<TurnLine>>> {
    node.metrics.turns.tails.read(&body).map(Json)
}

async fn treat(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<ActorRequest>,
    remedy: Remedy,
) -> Answer<Json<()>> {
    tracing::info!(actor = %body.actor, ?remedy, "an operator gave an order");
    node.treat_actor(body.actor, remedy, order).await.map(Json)
}

/// An id won't do, since the mark that it leaves must have the address.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DeleteForGood {
    actor: decant_wire::Address,
}

async fn delete_for_good(
    here: Here,
    given: Given,
    Body(body): Body<DeleteForGood>,
) -> Answer<Json<()>> {
    let actor = ActorName::Address(body.actor);
    treat(here, given, Body(ActorRequest { actor }), Remedy::DeleteForGood).await
}

async fn import(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<ImportRequest>,
) -> Json<Vec<Option<ClientError>>> {
    let (first, actors) = (body.actors.first().map(|it| it.actor.as_str()), body.actors.len());
    tracing::info!(first, actors, body.replace, "an operator imported actors");
    Json(node.import(body, order).await)
}

async fn settle(
    State(node): Here,
    Body(body): Body<SettleRequest>,
) -> Answer<Json<Vec<Settlement>>> {
    check_count(&body.actors)?;
    let (first, actors) = (body.actors.first().map(|it| it.as_str()), body.actors.len());
    tracing::info!(first, actors, order = body.order.id.0, "an operator settled an order");
    Ok(Json(node.settle(body).await))
}

async fn treat_parked(
    here: Here,
    given: Given,
    Body(body): Body<ParkedRequest>,
) -> Answer<Json<()>> {
    let ParkedRequest { actor, action, only, earlier_lives } = body;
    treat(
        here,
        given,
        Body(ActorRequest { actor }),
        Remedy::Parked(ParkedOrder { action, only, earlier_lives }),
    )
    .await
}

async fn shapes(State(node): Here) -> Answer<Json<Vec<serde_json::Value>>> {
    node.shapes().map(Json)
}

async fn bans(State(node): Here, Query(look): Query<Look>) -> Answer<Json<Vec<Banned>>> {
    look.prepare(&node).await?;
    node.bans().await.map(Json)
}

async fn ban_of(State(node): Here, Body(body): Body<SubjectRequest>) -> Answer<Json<Option<Ban>>> {
    node.ban_of(&body.subject).map(Json)
}

async fn ban(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<BanRequest>,
) -> Answer<Json<BanOutcome>> {
    tracing::info!(subject = body.subject, body.seconds, "an operator ordered a ban");
    node.ban(body, order).await.map(Json)
}

async fn lift_ban(
    State(node): Here,
    Given(order): Given,
    Body(body): Body<SubjectRequest>,
) -> Answer<Json<BanOutcome>> {
    tracing::info!(subject = body.subject, "an operator lifted a ban");
    node.lift_ban(&body.subject, order).await.map(Json)
}

async fn memory(State(node): Here) -> Answer<Json<Memory>> {
    Ok(Json(node.directory()?.memory()))
}

/// The order that a request is a copy of, if it names one.
struct Given(Option<Order>);

impl<S: Send + Sync> FromRequestParts<S> for Given {
    type Rejection = ClientError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        let Some(value) = parts.headers.get(orders::HEADER) else { return Ok(Self(None)) };
        let rule = || {
            ClientError::BadRequest("Decant-Order takes an id and a time, as two numbers".into())
        };
        Ok(Self(Some(value.to_str().ok().and_then(orders::from_header).ok_or_else(rule)?)))
    }
}

/// A JSON body, whatever its content type, whose rejection reads like every other error. An empty one
/// stands for `null`. It is all that a request says, so a query beside it is refused.
struct Body<T>(T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = ClientError;

    async fn from_request(request: Request, state: &S) -> Answer<Self> {
        if let Some(query) = request.uri().query().filter(|it| !it.is_empty()) {
            let why =
                format!("this request takes no query, and has `{query}`; see its body's keys");
            return Err(ClientError::BadRequest(why));
        }
        let bytes = bytes::Bytes::from_request(request, state).await;
        let bytes = bytes.map_err(|error| ClientError::BadRequest(error.body_text()))?;
        let text = if bytes.is_empty() { b"null" } else { &bytes[..] };
        serde_json::from_slice(text).map(Self).map_err(|e| ClientError::BadRequest(e.to_string()))
    }
}

impl IntoResponse for ClientError {
    fn into_response(self) -> Response {
        #[derive(Serialize)]
        struct Explained {
            error: String,
            #[serde(flatten)]
            typed: ClientError,
        }
        let status = match self {
            Self::Refused(Refusal::NoSuchActor) => StatusCode::NOT_FOUND,
            Self::Refused(_) => StatusCode::CONFLICT,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::ReadOnly => StatusCode::FORBIDDEN,
            Self::UnknownNode(_) => StatusCode::NOT_FOUND,
            Self::Stuck(_) => StatusCode::SERVICE_UNAVAILABLE,
            Self::Unreachable { .. } | Self::BadAnswer(_) => StatusCode::BAD_GATEWAY,
            Self::BadRequest(_) => StatusCode::BAD_REQUEST,
        };
        (status, Json(Explained { error: self.to_string(), typed: self })).into_response()
    }
}
