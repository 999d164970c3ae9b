//! Real servers in front of nodes whose state a test sets.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
};

use decant_admin::{AdminToken, Client, Metrics, NodeHandle, Options, Server, Tls};
use decant_core::api::actors::{
    ActorContents, ActorDetails, ActorName, ActorPage, ActorSummary, Condition,
};
use decant_core::ids::ActorId;
use decant_core::{
    api::operator::{
        ClusterStatus, Command, DrainStatus, Location, NodeStatus, Refusal, Reply, Standing,
    },
    ids::{Generation, NodeId},
};
use decant_credentials::Credentials;
use decant_directory::Directory;
use decant_wire::Address;
use serde_json::json;
use tokio::{sync::oneshot, task::JoinHandle};

pub(crate) struct Scripted {
    pub(crate) credentials: Credentials,
    pub(crate) client: Client,
    pub(crate) addresses: Vec<String>,
    pub(crate) metrics: Vec<Metrics>,
    pub(crate) servers: Vec<JoinHandle<()>>,
    world: Arc<Mutex<World>>,
}

#[derive(Default)]
pub(crate) struct World {
    pub(crate) cluster: ClusterStatus,
    pub(crate) nodes: Vec<NodeStatus>,
    /// The index of an actor's owner. All but that owner believe that node 0 has it.
    pub(crate) owners: HashMap<Address, usize>,
    pub(crate) stuck: HashMap<usize, String>,
    pub(crate) directory: Option<Directory>,
    /// The first of these two nodes gets this address for the second.
    pub(crate) cut: Option<(usize, usize, String)>,
    pub(crate) drains_ordered: usize,
}

fn halted(actor: Address, node: &str) -> ActorDetails {
    let summary = ActorSummary {
        parked_inputs: 0,
        actor: Some(actor),
        id: ActorId(7),
        node: node.into(),
        condition: Condition::Halted,
        why: Some("its state can't be loaded: missing field `guild`".into()),
        bytes: 230,
    };
    let state = json!({ "coins": u64::MAX, "items": ["sword", "<img src=x onerror=alert(1)>"] });
    let contents = ActorContents { state, sessions: 1, ..ActorContents::default() };
    ActorDetails { summary, quarantined: None, contents: Some(contents) }
}

impl World {
    fn obey(&mut self, me: usize, command: Command) -> Result<Reply, Refusal> {
        let locate = |actor, node: &str| Location {
            actor,
            id: None,
            node: node.into(),
            generation: Generation(1),
            url: None,
            pool: None,
            is_in_pool: false,
        };
        match command {
            Command::Ordered(_, command) => self.obey(me, *command),
            Command::Status => Ok(Reply::Status(Box::new(self.nodes[me].clone()))),
            Command::Cluster => {
                let mut cluster = self.cluster.clone();
                if let Some((_, to, address)) = self.cut.clone().filter(|it| it.0 == me) {
                    cluster.members[to].identity.admin_address = address;
                }
                Ok(Reply::Cluster(cluster))
            }
            // One shard, which the last node has.
            Command::ListActors(_) => {
                let owner = self.nodes.last().unwrap().name.clone();
                Ok(Reply::Actors(match owner == self.nodes[me].name {
                    true => {
                        let actors = vec![halted("room/7".parse().unwrap(), &owner).summary];
                        ActorPage { actors, ..ActorPage::default() }
                    }
                    false => ActorPage { missing: vec![owner], ..ActorPage::default() },
                }))
            }
            Command::Where(actors) => {
                Ok(Reply::Locations(actors.into_iter().map(|it| locate(it, "node-1")).collect()))
            }
            Command::Move { actor, to, .. } => match self.owners[&actor] {
                owner if owner == me => Ok(Reply::Locations(vec![locate(actor, &to)])),
                owner => Err(Refusal::NotOwner(self.nodes[owner].name.clone())),
            },
            Command::ShowActor(ActorName::Address(actor)) => match self.owners.get(&actor) {
                Some(&owner) if owner == me => {
                    Ok(Reply::Actor(halted(actor, &self.nodes[me].name).into()))
                }
                Some(&owner) => Err(Refusal::NotOwner(self.nodes[owner].name.clone())),
                None => Err(Refusal::NoSuchActor),
            },
            Command::Drain if !self.cluster.directory_reachable => {
                Err(Refusal::DirectoryUnreachable)
            }
            Command::Drain => {
                self.drains_ordered += 1;
                Ok(self.set_drained(me, Some(0.0)))
            }
            Command::Uncordon => Ok(self.set_drained(me, None)),
            _ => Err(Refusal::HoldPointsOff),
        }
    }

    /// Puts a node this far into a drain, from 0 to 1.
    pub(crate) fn set_drained(&mut self, index: usize, part: Option<f64>) -> Reply {
        let node = &mut self.nodes[index];
        let left = |all: f64| (all * (1.0 - part.unwrap_or(0.0))) as u64;
        (node.actors, node.connections) = (left(12_000.0), left(5_000.0));
        node.drain = part.map(|part| DrainStatus {
            safe: part == 1.0,
            elapsed_ms: (part * 4_000.0) as u64,
            actors_at_start: 12_000,
            actors_left: node.actors,
            connections_at_start: 5_000,
            connections_left: node.connections,
            replicas_left: left(3.0),
            ..DrainStatus::default()
        });
        self.cluster.members[index].standing = match &node.drain {
            None => Standing::Active,
            Some(drain) if drain.safe => Standing::Drained,
            Some(_) => Standing::Draining,
        };
        Reply::Done
    }
}

struct Handle(usize, Arc<Mutex<World>>);

impl NodeHandle for Handle {
    fn submit(&self, command: Command) -> oneshot::Receiver<Result<Reply, Refusal>> {
        let (sender, reply) = oneshot::channel();
        sender.send(self.1.lock().unwrap().obey(self.0, command)).unwrap();
        reply
    }

    fn stuck(&self) -> Option<String> {
        self.1.lock().unwrap().stuck.get(&self.0).cloned()
    }

    fn directory(&self) -> Option<Directory> {
        self.1.lock().unwrap().directory.clone()
    }
}

impl Scripted {
    /// The nodes are named node-1, node-2 and so on. The client talks to the first.
    pub(crate) async fn start(count: usize, tls: bool) -> Self {
        let credentials = Credentials::generate(&[]).unwrap();
        let mut token = AdminToken::new(&credentials.admin_token).unwrap();
        token.accept("read", decant_admin::Scope::Read, &credentials.read_token).unwrap();
        let tls = tls.then(|| Tls {
            ca: credentials.ca.clone().into(),
            certificate: credentials.peer_certificate.clone().into(),
            key: credentials.peer_key.clone().into(),
        });
        let options =
            Options { listen: ([127, 0, 0, 1], 0).into(), token, tls, most_connections: 256 };
        let cluster = ClusterStatus {
            evens_out_clients: false,
            front: None,
            directory_reachable: true,
            replicas: 3,
            settled: true,
            ..Default::default()
        };
        let world = Arc::new(Mutex::new(World { cluster, ..World::default() }));
        let (mut addresses, mut servers) = (Vec::new(), Vec::new());
        let metrics: Vec<_> = (0..count).map(|_| Metrics::default()).collect();
        for (index, metrics) in metrics.iter().enumerate() {
            let handle = Handle(index, world.clone());
            let server = Server::bind(options.clone(), handle, metrics.clone()).await.unwrap();
            addresses.push(server.address().to_string());
            add_node(&mut world.lock().unwrap(), &addresses[index], count);
            servers.push(tokio::spawn(server.run()));
        }
        let ca = options.tls.as_ref().map(|tls| &*tls.ca);
        let client = Client::new(&addresses[0], options.token, ca).unwrap();
        Self { credentials, client, addresses, metrics, servers, world }
    }

    pub(crate) fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }
}

fn add_node(world: &mut World, address: &str, count: usize) {
    let index = world.nodes.len();
    let (id, name) = (NodeId(index as u64 + 1), format!("node-{}", index + 1));
    let member = serde_json::json!({
        "identity": {
            "id": id, "name": name, "disk": id, "zone": null, "peer_address": "", "client_url": "",
            "admin_address": address, "max_actors": 1_000_000, "game_version": 1, "takes_doors": false,
        },
        "standing": "active", "shards": 64, "share": 1.0 / count as f64,
        "replicas": [name], "replicas_short": 0,
    });
    world.cluster.members.push(serde_json::from_value(member).unwrap());
    world.nodes.push(NodeStatus {
        name,
        id,
        ready: true,
        time: Some(Default::default()),
        ..NodeStatus::default()
    });
    world.set_drained(index, None);
}
