//! The cluster's object store: a folder that all nodes share, or a real S3 server, and its faults.

use std::{
    fs::{self, File},
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use decant_credentials::file;
use futures_util::TryStreamExt;
use nix::sys::signal::Signal;
use object_store::{
    ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
};
use parking_lot::Mutex;
use toml::{Table, toml};

use super::{
    delay::DelayingProxy,
    disk,
    process::{Runs, Usage, log_to, tethered},
    retry,
    site::Site,
};

/// Where nodes reach the server, or the proxy in front of it.
pub const S3_PORT: u16 = 7333;
/// Where the server listens if there is a proxy.
const BACK_PORT: u16 = 7332;
/// The server's parts. Each but S3 has a port for HTTP after the front port, and all have one for gRPC.
const PARTS: [&str; 4] = ["s3", "filer", "volume", "master"];
/// The bucket of the nodes.
pub const S3_BUCKET: &str = "decant";
const PREFIX: &str = "snapshots";
/// The id of their access key.
pub const S3_KEY_ID: &str = "decant-lab";
/// The region that they sign their requests for.
pub const S3_REGION: &str = "us-east-1";

/// Which object store a cluster uses.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum StoreKind {
    /// A folder that all nodes share. It is ready at once, and has no faults.
    Folder,
    /// SeaweedFS, a real S3 server. It takes about three seconds to start.
    S3,
}

/// A running object store.
pub struct Store {
    site: Arc<Site>,
    pub(super) folder: PathBuf,
    server: Option<Server>,
}

struct Server {
    address: SocketAddr,
    first_grpc_port: u16,
    secret: String,
    /// It goes around the proxy.
    client: AmazonS3,
    runs: Mutex<Runs>,
    _proxy: Option<DelayingProxy>,
}

/// The `[snapshots]` table of a node whose S3 server runs at `host`. The node's `credentials` folder
/// has the key's secret, because the harness gives the server the cluster's admin token for one.
pub fn s3_settings(host: IpAddr, credentials: &Path) -> Table {
    toml! {
        snapshots.url = (format!("s3://{S3_BUCKET}/{PREFIX}"))
        snapshots.endpoint = (format!("http://{}", SocketAddr::new(host, S3_PORT)))
        snapshots.region = S3_REGION
        snapshots.access_key_id = S3_KEY_ID
        snapshots.secret_access_key_file = (credentials.join(file::ADMIN_TOKEN).display().to_string())
    }
}

/// Waits until the S3 server at this address, which something else has started, serves the bucket.
pub fn wait_for_s3(address: SocketAddr, secret: &str) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = s3_client(address, secret)?;
    retry(Duration::from_secs(180), || Ok(runtime.block_on(probe(client.clone()))?))
}

fn s3_client(address: SocketAddr, secret: &str) -> Result<AmazonS3> {
    Ok(AmazonS3Builder::new()
        .with_endpoint(format!("http://{address}"))
        .with_allow_http(true)
        .with_bucket_name(S3_BUCKET)
        .with_access_key_id(S3_KEY_ID)
        .with_secret_access_key(secret)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .build()?)
}

/// Writes an object, and reads it.
async fn probe(client: AmazonS3) -> object_store::Result<()> {
    client.put(&"probe".into(), vec![0; 4096].into()).await?;
    client.get(&"probe".into()).await?.bytes().await.map(drop)
}

impl Store {
    pub(super) fn in_folder(site: Arc<Site>, folder: PathBuf) -> Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { site, folder, server: None })
    }

    /// Starts a server, without waiting for it. `delay` is added to each request of the nodes.
    pub(super) fn on_server(
        site: Arc<Site>,
        folder: PathBuf,
        host: IpAddr,
        secret: &str,
        delay: Duration,
    ) -> Result<Self> {
        let front = SocketAddr::new(host, S3_PORT);
        let address = if delay.is_zero() { front } else { SocketAddr::new(host, BACK_PORT) };
        let proxy = (address != front)
            .then(|| DelayingProxy::start(&site.network.outside, front, address, delay));
        let client = s3_client(address, secret)?;
        let server = Server {
            address,
            first_grpc_port: reserve_grpc_ports(&site)?,
            secret: secret.into(),
            client,
            runs: Mutex::default(),
            _proxy: proxy.transpose()?,
        };
        let store = Self { server: Some(server), ..Self::in_folder(site, folder)? };
        store.launch()?;
        Ok(store)
    }

    /// The `[snapshots]` table of its nodes.
    pub(super) fn settings(&self, credentials: &Path) -> Table {
        match &self.server {
            Some(server) => s3_settings(server.address.ip(), credentials),
            None => toml! { snapshots.url = (format!("file://{}", self.folder.display())) },
        }
    }

    /// Starts the server on the data that it had, unless it runs, and waits until it serves.
    pub fn restart(&self) -> Result<()> {
        self.launch()?;
        self.wait_until_ready()
    }

    /// Sends SIGKILL to the server.
    pub fn kill(&self) -> Result<()> {
        self.server()?.runs.lock().kill();
        Ok(())
    }

    /// Freezes the server.
    pub fn pause(&self) -> Result<()> {
        self.signal(Signal::SIGSTOP)
    }

    /// Wakes it.
    pub fn resume(&self) -> Result<()> {
        self.signal(Signal::SIGCONT)
    }

    pub(super) fn pid(&self) -> Option<u32> {
        self.server.as_ref()?.runs.lock().pid()
    }

    /// What the server has used, over all its runs. A folder uses nothing.
    pub fn usage(&self) -> Usage {
        self.server.as_ref().map(|server| server.runs.lock().usage()).unwrap_or_default()
    }

    /// The size of all the cluster's objects. What the server keeps of deleted ones isn't counted.
    pub fn stored_bytes(&self) -> Result<u64> {
        if self.server.is_none() {
            return Ok(disk::used_bytes(&self.folder));
        }
        self.ask(async |client| {
            let objects = client.list(Some(&PREFIX.into()));
            objects.try_fold(0, async |sum, object| Ok(sum + object.size)).await
        })
    }

    /// Waits until an object can be written and read. The first write also makes the bucket.
    pub(super) fn wait_until_ready(&self) -> Result<()> {
        let Some(server) = &self.server else { return Ok(()) };
        let outcome = retry(Duration::from_secs(60), || {
            let status = server.runs.lock().current.as_mut().and_then(|run| run.exit_status());
            match status {
                Some(status) => Ok(Err(anyhow::anyhow!("it exited ({status})"))),
                None => self.ask(probe).map(Ok),
            }
        });
        outcome.flatten().with_context(|| {
            format!("the S3 server didn't start; its log ends:\n{}", self.site.last_words("s3"))
        })
    }

    fn ask<T: Send + 'static, F>(&self, request: impl FnOnce(AmazonS3) -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let request = request(self.server()?.client.clone());
        let answer =
            self.site.wait(async { tokio::time::timeout(Duration::from_secs(5), request).await });
        Ok(answer.context("the S3 server doesn't answer")??)
    }

    fn server(&self) -> Result<&Server> {
        self.server.as_ref().context("a folder has no faults; start the cluster with an S3 server")
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        self.server()?.runs.lock().current.iter().try_for_each(|process| process.signal(signal))
    }

    fn launch(&self) -> Result<()> {
        let server = self.server()?;
        let mut runs = server.runs.lock();
        if runs.current.is_none() {
            let mut command = server.command(self.site.is_crowded)?;
            log_to(command.current_dir(&self.folder), &self.site.log_path("s3"))?;
            runs.current = Some(self.site.launcher.start(command, &self.site.network.outside)?);
        }
        Ok(())
    }
}

impl Server {
    /// An upload keeps a core for many milliseconds, so the server goes before the nodes only where they would starve it.
    fn command(&self, is_crowded: bool) -> Result<Command> {
        let program = find_server()?;
        let mut command =
            if is_crowded { super::cores::service(program) } else { tethered(program) };
        command
            .args(["-logtostderr", "server", "-s3", "-dir=.", "-master.telemetry=false"])
            .arg(format!("-ip={}", self.address.ip()))
            // Without this it holds an election with itself, which takes 15 s after a restart.
            .arg("-master.peers=none")
            .args(["-master.volumeSizeLimitMB=1024", "-volume.max=1000"])
            .args(["-s3.port.iceberg=0", "-s3.port.lance=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .env_clear()
            .env("AWS_ACCESS_KEY_ID", S3_KEY_ID)
            .env("AWS_SECRET_ACCESS_KEY", &self.secret)
            // With a thread for each core, it spends much of its time waking them.
            .env("GOMAXPROCS", "8")
            .envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        for (part, nth) in PARTS.into_iter().zip(0..) {
            let port = if nth == 0 { self.address.port() } else { S3_PORT + nth };
            command.arg(format!("-{part}.port={port}"));
            command.arg(format!("-{part}.port.grpc={}", self.first_grpc_port + nth));
        }
        Ok(command)
    }
}

/// The server's parts talk through Unix sockets in `/tmp` that are named after their gRPC ports, so
/// two servers with the same ports would mix their data up even in different network namespaces.
/// Whoever makes the first of those files has the ports.
fn reserve_grpc_ports(site: &Site) -> Result<u16> {
    let socket = |part, port| PathBuf::from(format!("/tmp/seaweedfs-{part}-grpc-{port}.sock"));
    // Below the ports of the cluster, and of outgoing connections.
    let candidates = std::iter::repeat_with(|| 4 * fastrand::u16(1000..1800));
    let is_free = |first: &u16| File::create_new(socket(PARTS[0], *first)).is_ok();
    let first = candidates.take(1000).find(is_free).context("no file can be made in /tmp")?;
    for (part, port) in PARTS.into_iter().zip(first..) {
        site.scratch.also_delete(&socket(part, port))?;
    }
    Ok(first)
}

/// `scripts/install-tools` puts it in `target/tools/bin`. It may also lie beside this program.
fn find_server() -> Result<PathBuf> {
    let workspace = PathBuf::from(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let places =
        [std::env::current_exe()?.with_file_name("weed"), workspace.join("target/tools/bin/weed")];
    let found = places.into_iter().find(|path| path.is_file());
    found.context("the S3 server isn't installed; run `scripts/install-tools lab`")
}
