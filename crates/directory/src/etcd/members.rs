//! A connection to each member of etcd, and the choice among them.
//!
//! gRPC's own balancer would send every third request to a paused member. Nor would it notice a *stray*:
//! a member that answers for another etcd, as when its machine was set up anew.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use decant_names::Names;
use hyper_util::client::legacy::connect::{HttpConnector, dns::Name};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use super::{
    client::Client,
    messages::{Header, Range, RangeResponse},
    slowness::Slowness,
};
use crate::{Error, EtcdOptions, EtcdTls, store::within};

/// How long the preferred member has a read to itself, before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(200);
const READ_DEADLINE: Duration = Duration::from_millis(700);
/// A connection that is of no use is replaced this often. After a cut, TCP's back-off outlasts the cut. And one address or
/// name may stand for several members, so the next connection may reach one that serves.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(2);
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Members {
    all: Vec<Arc<Member>>,
    /// The leader if it is known and answers: through a follower a commit takes a hop more.
    preferred: Arc<AtomicUsize>,
    /// The etcd that it belongs to.
    cluster_id: AtomicU64,
    /// The member for the next watch. Nodes start at random, which spreads their watches.
    turn: AtomicUsize,
    search: Arc<Mutex<Search>>,
    pub(super) slowness: Slowness,
}

#[derive(Default)]
struct Search {
    started: Option<Instant>,
    /// The leader that was found, and its term.
    found: Option<(usize, u64)>,
}

struct Member {
    url: String,
    files: Option<EtcdTls>,
    target: Mutex<Target>,
    connection: Mutex<Option<(Client, Instant)>>,
}

/// How a member is dialled, with the certificates as they were at the last look.
struct Target {
    endpoint: Endpoint,
    pems: Option<Pems>,
    looked_at: Instant,
}

/// The authority, the certificate and its key.
type Pems = [Vec<u8>; 3];

impl Member {
    fn connection(&self) -> MutexGuard<'_, Option<(Client, Instant)>> {
        self.connection.lock().expect("nothing panics under this lock")
    }

    fn client(&self) -> Client {
        let target = &mut *self.target.lock().expect("nothing panics under this lock");
        if target.looked_at.elapsed() > RECONNECT_INTERVAL {
            self.follow_files(target);
        }
        let connect = || (dial(&target.endpoint), Instant::now());
        self.connection().get_or_insert_with(connect).0.clone()
    }

    /// Connects anew if the certificates were replaced by a set that can be used.
    fn follow_files(&self, target: &mut Target) {
        target.looked_at = Instant::now();
        if let Some(Ok(pems)) = self.files.as_ref().map(read_pems)
            && target.pems.as_ref() != Some(&pems)
            && let Ok(endpoint) = endpoint(&self.url, Some(tls_config(&pems)))
        {
            (target.endpoint, target.pems) = (endpoint, Some(pems));
            *self.connection() = None;
        }
    }

    async fn call<T>(
        &self,
        request: impl AsyncFnOnce(Client) -> Result<T, Error>,
        deadline: Duration,
    ) -> Result<T, Error> {
        within(deadline, request(self.client())).await.inspect_err(|_| self.reconnect())
    }

    fn reconnect(&self) {
        self.connection().take_if(|(_, made)| made.elapsed() > RECONNECT_INTERVAL);
    }
}

impl Members {
    pub(super) fn new(options: &EtcdOptions) -> Result<Self, Error> {
        if options.endpoints.is_empty() {
            return Err(Error::Options("etcd needs at least one endpoint".into()));
        }
        let pems = options.tls.as_ref().map(read_pems).transpose()?;
        let member = |url: &String| {
            let endpoint = endpoint(url, pems.as_ref().map(tls_config))?;
            let target = Target { endpoint, pems: pems.clone(), looked_at: Instant::now() }.into();
            let (url, files) = (url.clone(), options.tls.clone());
            Ok(Arc::new(Member { url, files, target, connection: None.into() }))
        };
        let all: Vec<_> = options.endpoints.iter().map(member).collect::<Result<_, Error>>()?;
        let turn = fastrand::usize(..all.len()).into();
        let (preferred, cluster_id, search, slowness) = Default::default();
        Ok(Self { all, preferred, cluster_id, turn, search, slowness })
    }

    pub(super) fn cluster_id(&self) -> u64 {
        self.cluster_id.load(Relaxed)
    }

    pub(super) fn preferred(&self) -> Client {
        self.all[self.preferred.load(Relaxed)].client()
    }

    pub(super) fn next(&self) -> Client {
        self.all[self.turn.fetch_add(1, Relaxed) % self.all.len()].client()
    }

    /// The member for the next watch, which keeps its turn.
    pub(super) fn upcoming(&self) -> Client {
        self.all[self.turn.load(Relaxed) % self.all.len()].client()
    }

    /// A linearizable read from any member of the `known` etcd, or of one that has most of the addresses. That
    /// member is then preferred. Fewer count only if no other etcd answers, and their read `is_usable`.
    pub(super) async fn read_anywhere(
        &self,
        range: Range,
        known: Option<u64>,
        is_usable: impl Fn(&RangeResponse) -> bool,
    ) -> Result<RangeResponse, Error> {
        let began = Instant::now();
        let deadline = began + READ_DEADLINE + self.slowness.get();
        let ask = |index: usize| {
            let (member, range) = (self.all[index].clone(), range.clone());
            let get = async move |client: Client| client.range(range).await;
            async move { (index, member.call(get, deadline - Instant::now()).await) }
        };
        let first = self.preferred.load(Relaxed);
        let (mut reads, connected) = (JoinSet::new(), self.all[first].client());
        reads.spawn(ask(first));
        let mut ended = tokio::select! {
            ended = reads.join_next() => ended,
            () = sleep(HEAD_START) => None,
        };
        let is_known = |read: &RangeResponse| Some(read.header.cluster_id) == known;
        let choose = |index, read: RangeResponse| {
            if index != first {
                self.preferred.store(index, Relaxed);
            }
            self.cluster_id.store(read.header.cluster_id, Relaxed);
            self.seek_leader(index, read.header);
            Ok(read)
        };
        if !matches!(&ended, Some(Ok((_, Ok(read)))) if is_known(read)) {
            reads.extend((0..self.all.len()).filter(|index| *index != first).map(ask));
        }
        let mut failure = Error::Unreachable("no member was asked".into());
        let mut others = BTreeMap::<u64, Vec<(usize, RangeResponse)>>::new();
        loop {
            match ended {
                Some(Ok((index, Ok(read)))) => {
                    if known.is_some() && !is_known(&read) {
                        self.all[index].reconnect();
                    }
                    let alike = others.entry(read.header.cluster_id).or_default();
                    if is_known(&read) || 2 * (alike.len() + 1) > self.all.len() {
                        self.slowness.note_answer(began);
                        return choose(index, read);
                    }
                    alike.push((index, read));
                }
                Some(Ok((_, Err(error)))) => failure = error,
                Some(Err(_)) | None => {}
            }
            ended = reads.join_next().await;
            if ended.is_none() {
                break;
            }
        }
        if Instant::now() >= deadline {
            // Nobody waits for these. They only show whether etcd answers at all, which takes two answers. The
            // connection that has just been given up needs no handshake for that.
            for client in [connected, self.next()] {
                let (range, slowness) = (range.clone(), self.slowness.clone());
                tokio::spawn(async move {
                    slowness.time(client.clone().range(range.clone())).await?;
                    slowness.time(client.range(range)).await
                });
            }
        }
        let mut each = others.into_values().filter_map(|mut alike| alike.pop());
        let url = |index: usize| &self.all[index].url;
        let doubt = match (each.next(), each.next()) {
            (None, _) => return Err(failure),
            (Some((index, read)), None) if is_usable(&read) => return choose(index, read),
            (Some((index, _)), None) => {
                format!(
                    "{} belongs to another etcd, and no member of the known one answers",
                    url(index)
                )
            }
            (Some((one, _)), Some((other, _))) => disagreement(url(one), url(other)),
        };
        Err(Error::Unreachable(doubt))
    }

    /// Asks every member whether it leads, unless the one that just answered is known to.
    fn seek_leader(&self, answered: usize, Header { cluster_id, raft_term: term, .. }: Header) {
        let mut search = self.search.lock().expect("nothing panics under this lock");
        let too_soon = search.started.is_some_and(|at| at.elapsed() < SEARCH_INTERVAL);
        if too_soon || search.found == Some((answered, term)) || self.all.len() == 1 {
            return;
        }
        search.started = Some(Instant::now());
        for (index, member) in self.all.iter().cloned().enumerate() {
            let (preferred, search) = (self.preferred.clone(), self.search.clone());
            tokio::spawn(async move {
                if let Ok(status) = member.call(Client::status, READ_DEADLINE).await
                    && status.header.cluster_id == cluster_id
                    && status.header.member_id == status.leader
                    && status.raft_term >= term
                {
                    preferred.store(index, Relaxed);
                    let mut search = search.lock().expect("nothing panics under this lock");
                    search.found = Some((index, status.raft_term));
                }
            });
        }
    }
}

/// A new connection, with the certificates as they are now.
pub(super) fn connect(url: &str, files: Option<&EtcdTls>) -> Result<Client, Error> {
    let tls = files.map(read_pems).transpose()?.as_ref().map(tls_config);
    Ok(dial(&endpoint(url, tls)?))
}

/// The client connects at its first request, to any of its name's addresses.
fn dial(endpoint: &Endpoint) -> Client {
    let look_up = |name: Name| async move {
        let found = Names::of_process().shuffled_addresses_of(name.as_str()).await;
        found.map(|all| all.into_iter().map(|ip| SocketAddr::new(ip, 0)))
    };
    let mut connector = HttpConnector::new_with_resolver(tower::service_fn(look_up));
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(RECONNECT_INTERVAL));
    Client::new(endpoint.connect_with_connector_lazy(connector))
}

pub(super) fn disagreement(one: &str, other: &str) -> String {
    format!("{one} and {other} belong to different etcds; see \"A stray member\" in the runbook")
}

fn endpoint(url: &str, tls: Option<ClientTlsConfig>) -> Result<Endpoint, Error> {
    let bad = |why: &dyn std::fmt::Display| Error::Options(format!("etcd endpoint {url}: {why}"));
    let scheme = if tls.is_some() { "https" } else { "http" };
    let address = match url.split_once("://") {
        None => url,
        Some((given, address)) if given == scheme => address,
        Some(_) => return Err(bad(&"use https with certificates, and http without")),
    };
    let endpoint = Endpoint::from_shared(format!("{scheme}://{address}")).map_err(|e| bad(&e))?;
    match tls {
        Some(tls) => endpoint
            .tls_config(tls)
            .map_err(|_| bad(&"the certificates or the key are not valid PEM")),
        None => Ok(endpoint),
    }
}

fn read_pems(files: &EtcdTls) -> Result<Pems, Error> {
    let read = |path| decant_credentials::read_file(path).map_err(Error::file(path));
    Ok([read(&files.ca)?, read(&files.certificate)?, read(&files.key)?])
}

fn tls_config([ca, certificate, key]: &Pems) -> ClientTlsConfig {
    ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(ca))
        .identity(Identity::from_pem(certificate, key))
}
