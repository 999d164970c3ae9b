//! How the command reaches a cluster.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    time::Duration,
};

use clap::Args;
use decant_admin::{AdminToken, Client, ClientError, Fleet};
use decant_core::api::operator::{ClusterStatus, MemberStatus, Refusal, Standing};
use decant_credentials::{Claims, Minter, file};
use futures_util::future::join_all;

use crate::failure::{Failure, Kind};

/// Longer than a node takes to give up on its own event loop, or on a silent peer.
const ANSWER_TIME: Duration = Duration::from_secs(8);
/// What to do if no token can be signed.
pub(crate) const TO_SIGN: &str = "Name your login service's private key with --signing-key, or give a client's token with --token.";

#[derive(Args)]
#[command(next_help_heading = "Global options")]
pub(crate) struct Access {
    /// The admin address of any node. Of several, the first that has joined is used
    #[arg(long, global = true, env = "DECANT_ADMIN", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',', default_value = "127.0.0.1:7480")]
    pub(crate) admin: Vec<String>,
    /// The folder with admin.token and ca.pem
    #[arg(long, global = true, env = "DECANT_CREDENTIALS", value_name = "DIR")]
    #[arg(default_value = "/etc/decant/credentials")]
    credentials: PathBuf,
    /// The file with the token for the admin API, if that is not the folder's admin.token
    #[arg(long, global = true, env = "DECANT_ADMIN_TOKEN_FILE", value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// The private key or the secret that signs clients' tokens, if the folder's token.key can't
    #[arg(long, global = true, env = "DECANT_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// For a cluster that runs with tls = false
    #[arg(long, global = true, env = "DECANT_NO_TLS")]
    #[arg(value_parser = clap::builder::FalseyValueParser::new())]
    no_tls: bool,
}

impl Access {
    pub(crate) fn read(&self, name: impl AsRef<Path>) -> Result<String, Failure> {
        let path = self.credentials.join(name);
        decant_credentials::read_text(&path).map_err(|error| {
            let why = Kind::Usage.because(format!("{}: {error}", path.display()));
            why.and("Name the cluster's credentials with --credentials or DECANT_CREDENTIALS.")
        })
    }

    /// A client's token with these claims.
    pub(crate) fn sign(&self, claims: &Claims) -> Result<String, String> {
        let path = self.signing_key.clone().unwrap_or(self.credentials.join(file::TOKEN_KEY));
        let text = decant_credentials::read_text(&path).map_err(|why| why.to_string());
        let minter = text.and_then(|it| Minter::new(it).map_err(|why| why.to_string()));
        let explain = |why| format!("{} can't sign a token: {why}", path.display());
        minter.map(|it| it.mint(claims)).map_err(explain)
    }

    pub(crate) fn client(&self) -> Result<Client, Failure> {
        let given = self.admin_token_file.as_ref().and_then(|it| std::path::absolute(it).ok());
        let token = self.read(given.unwrap_or(file::ADMIN_TOKEN.into()))?;
        let ca = if self.no_tls { None } else { Some(self.read(file::CA)?) };
        AdminToken::new(token)
            .and_then(|token| Client::new(&self.admin[0], token, ca.as_deref().map(str::as_bytes)))
            .map(|client| client.with_timeout(ANSWER_TIME))
            .map_err(|error| Kind::Usage.because(error))
    }

    /// Takes the first node whose view is current, or else the one that knows of most members.
    pub(crate) async fn connect(&self) -> Result<Cluster, Failure> {
        let outdated = RefCell::new(Vec::new());
        let found = first_current(&self.client()?, &self.admin, Client::cluster, &outdated).await;
        let best = outdated.take().into_iter().rev().max_by_key(|it| it.status.members.len());
        found.or_else(|error| best.ok_or(error)).map_err(|error| match error {
            ClientError::Unreachable { .. } => Failure::from(error).and(
                "Check --admin, and that --no-tls is given if and only if the nodes have no TLS.",
            ),
            other => other.into(),
        })
    }

    /// The same for a command that goes by the view. It also tries the members that were not named.
    pub(crate) async fn connect_for_a_view(&self) -> Result<Cluster, Failure> {
        let mut cluster = self.connect().await?;
        // A node that has lost the directory takes some seconds to notice.
        cluster.status.directory_reachable = false;
        match first_current(
            &cluster.entry,
            &cluster.addresses(),
            Client::current_cluster,
            &RefCell::default(),
        )
        .await
        {
            Ok(current) => Ok(current),
            Err(_) if cluster.status.members.is_empty() => {
                Err(ClientError::from(Refusal::NotReady).into())
            }
            Err(_) => Ok(cluster),
        }
    }

    /// Runs a command that lists what the directory has, and fails afterwards if the list may be out of date.
    pub(crate) async fn list(
        &self,
        list: impl AsyncFnOnce(&Cluster) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let cluster = self.connect_for_a_view().await?;
        list(&cluster).await?;
        cluster.status.directory_reachable.then_some(()).ok_or_else(out_of_date)
    }
}

fn out_of_date() -> Failure {
    Kind::Unhealthy
        .because("no node that answers reaches the directory, so this may be out of date")
}

/// The cluster as the first node with a current view has it. Those before it are noted as `outdated`.
async fn first_current(
    client: &Client,
    addresses: &[String],
    look: impl AsyncFn(&Client) -> Result<ClusterStatus, ClientError>,
    outdated: &RefCell<Vec<Cluster>>,
) -> Result<Cluster, ClientError> {
    let ask = async |node: &Client| {
        let status = look(node).await?;
        let addresses = RefCell::new(addresses_of(node, &status));
        let cluster = Cluster { entry: node.clone(), status, addresses };
        if cluster.is_current() {
            return Ok(cluster);
        }
        outdated.borrow_mut().push(cluster);
        Err(Refusal::NotReady.into())
    };
    Ok(first_answer(client, addresses, ask).await?.1)
}

/// A cluster, as it was when the command started.
pub(crate) struct Cluster {
    pub(crate) entry: Client,
    pub(crate) status: ClusterStatus,
    /// As of the last look, since a node that is rolled may come back at another.
    addresses: RefCell<Vec<String>>,
}

impl Cluster {
    fn is_current(&self) -> bool {
        self.status.directory_reachable && !self.status.is_joining
    }

    pub(crate) fn live(&self) -> impl Iterator<Item = &MemberStatus> {
        self.status.members.iter().filter(|member| member.standing != Standing::Dead)
    }

    pub(crate) fn member(&self, name: &str) -> Result<&MemberStatus, Failure> {
        let found = self.live().find(|member| member.identity.name == name);
        found.ok_or_else(|| match self.status.is_joining {
            true => ClientError::from(Refusal::NotReady).into(),
            false => Kind::Usage.because(format!("the cluster has no live node named {name}")),
        })
    }

    /// A list that no unanswered order can change afterwards. If the directory takes no write, it is what the node
    /// knows, with the failure that says so.
    pub(crate) async fn look<T>(
        &self,
        settled: impl AsyncFn(&Client) -> Result<T, ClientError>,
        known: impl AsyncFn(&Client) -> Result<T, ClientError>,
    ) -> Result<(T, Result<(), Failure>), Failure> {
        if self.status.directory_reachable
            && let Ok(list) = settled(&self.entry).await
        {
            return Ok((list, Ok(())));
        }
        Ok((known(&self.entry).await?, Err(out_of_date())))
    }

    /// The fleet as it is now, from any node that has joined, since the first may have been rolled.
    pub(crate) async fn fleet(&self) -> Result<Fleet, ClientError> {
        let (node, fleet) = self.ask_any(async |node| node.fleet().await).await?;
        self.addresses.replace(addresses_of(&node, &fleet.cluster));
        Ok(fleet)
    }

    /// Any node that has joined, and answers now.
    pub(crate) async fn ready_node(&self) -> Result<Client, ClientError> {
        Ok(self.ask_any(async |_| Ok(())).await?.0)
    }

    /// The node that has seen most of the directory, and of several the first that is ready.
    ///
    /// All are asked, since a node that has lost the directory takes some seconds to notice, and a
    /// drained one may be the only one that still reaches it.
    pub(crate) async fn best_informed_node(&self) -> Result<Client, ClientError> {
        let ask = async |address: String| {
            let node = self.entry.at(&address);
            let is_ready = node.ready().await.ok()?;
            // A lesser token can't compare them, and so takes the first that is ready.
            let freshness = match node.directory_memory().await {
                Err(ClientError::ReadOnly) => None,
                memory => Some(memory.ok()?.freshness()),
            };
            Some(((freshness, is_ready), node))
        };
        let answers = join_all(self.addresses().into_iter().map(ask)).await.into_iter().flatten();
        match answers.rev().max_by(|one, other| one.0.cmp(&other.0)) {
            Some((_, node)) => Ok(node),
            None => Err(self.ready_node().await.err().unwrap_or(Refusal::NotReady.into())),
        }
    }

    /// The entry's is always among them, since it may be the only one in reach.
    fn addresses(&self) -> Vec<String> {
        let (mut addresses, entry) =
            (self.addresses.borrow().clone(), self.entry.address().to_owned());
        if !addresses.contains(&entry) {
            addresses.push(entry);
        }
        addresses
    }

    async fn ask_any<T>(
        &self,
        ask: impl AsyncFn(&Client) -> Result<T, ClientError>,
    ) -> Result<(Client, T), ClientError> {
        let ask = async |node: &Client| match node.ready().await? {
            true => ask(node).await,
            false => Err(Refusal::NotReady.into()),
        };
        first_answer(&self.entry, &self.addresses(), ask).await
    }
}

/// That of the node which has answered, and then those of all live nodes.
fn addresses_of(node: &Client, status: &ClusterStatus) -> Vec<String> {
    let live = status.members.iter().filter(|member| member.standing != Standing::Dead);
    let others = live.map(|member| member.identity.admin_address.clone());
    [node.address().to_owned()].into_iter().chain(others).collect()
}

async fn first_answer<T>(
    client: &Client,
    addresses: &[String],
    ask: impl AsyncFn(&Client) -> Result<T, ClientError>,
) -> Result<(Client, T), ClientError> {
    let mut failure = ClientError::BadRequest("no address was given".into());
    for node in addresses.iter().map(|address| client.at(address)) {
        match ask(&node).await {
            Ok(answer) => return Ok((node, answer)),
            Err(ClientError::Unauthorized) => return Err(ClientError::Unauthorized),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}
