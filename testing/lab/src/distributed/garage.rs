//! A replicated object store: one member of Garage on each of the store's machines.
//!
//! Each object is kept by three members, and a write is answered once two have synced it. So the
//! store survives the loss of a zone, and a loss of power everywhere.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use aws_lc_rs::{
    digest::{SHA256, digest},
    signature::{Ed25519KeyPair, KeyPair},
};
use socket2::Socket;
use toml::toml;

use super::Setup;
use crate::cluster::{
    Daemon, S3_BUCKET, S3_KEY_ID, S3_PORT, S3_REGION, retry, tethered, wait_for_s3,
};

pub(super) const REPLICAS: usize = 3;
const PEER_PORT: u16 = 7334;
const CONFIG: &str = "garage.toml";
/// A link between members ends once its data has gone unacknowledged for this long.
const DEAD_LINK_AFTER: Duration = Duration::from_millis(1500);

/// One member, whose files are in `folder`.
pub(super) struct Member<'a> {
    pub(super) setup: &'a Setup,
    pub(super) number: usize,
    pub(super) folder: &'a Path,
}

impl Member<'_> {
    /// Starts it on the data that it had, and waits until it serves the nodes' bucket.
    pub(super) fn start(&self, daemon: &Daemon, is_new: bool) -> Result<()> {
        self.configure()?;
        // Garage doesn't sync the file that says who the members are, and serves nothing without it.
        let (layout, kept) = (self.folder.join("meta/cluster_layout"), self.folder.join("layout"));
        if kept.exists() {
            fs::copy(&kept, &layout)?;
        }
        daemon.start(self.command("server")?)?;
        if is_new && self.number == 1 {
            self.form_cluster()?;
        }
        let address = SocketAddr::new(self.setup.layout.store[self.number - 1], S3_PORT);
        wait_for_s3(address, &self.setup.credentials.admin_token)?;
        if is_new {
            // It may be rewriting the file just now.
            retry(self.setup.options.patience, || {
                ensure!(fs::copy(&layout, &kept)? > 0, "Garage has written no layout");
                Ok(())
            })?;
            nix::unistd::syncfs(fs::File::open(&kept)?)?;
        }
        Ok(())
    }

    /// Tells the members their zones, and makes the bucket. One member does this, once.
    fn form_cluster(&self) -> Result<()> {
        let layout = &self.setup.layout;
        for member in 1..=layout.store.len() {
            let zone = member.checked_rem(layout.zones).unwrap_or(member);
            // Capacities only weigh the members against each other.
            self.run(&format!("layout assign -z z{zone} -c 100G {}", hex(&self.id(member)?)))?;
        }
        self.run("layout apply --version 1")?;
        self.run(&format!("bucket create {S3_BUCKET}"))?;
        let secret = &self.setup.credentials.admin_token;
        self.run(&format!("key import --yes -- {S3_KEY_ID} {secret}"))?;
        self.run(&format!("bucket allow --read --write {S3_BUCKET} --key {S3_KEY_ID}"))
    }

    fn configure(&self) -> Result<()> {
        let (store, meta) = (&self.setup.layout.store, self.folder.join("meta"));
        let address = |member: usize, port| SocketAddr::new(store[member - 1], port).to_string();
        let peer =
            |member| Ok(format!("{}@{}", hex(&self.id(member)?), address(member, PEER_PORT)));
        let peers: Vec<_> = (1..=store.len()).map(peer).collect::<Result<_>>()?;
        let settings = toml! {
            metadata_dir = (meta.display().to_string())
            data_dir = (self.folder.join("data").display().to_string())
            replication_factor = (REPLICAS as i64)
            metadata_fsync = true
            data_fsync = true
            // The lab's states can't be compressed.
            compression_level = "none"
            allow_world_readable_secrets = true
            rpc_secret = (hex(&self.secret("peers")))
            rpc_bind_addr = (address(self.number, PEER_PORT))
            rpc_public_addr = (address(self.number, PEER_PORT))
            bootstrap_peers = (peers)
            s3_api.api_bind_addr = (address(self.number, S3_PORT))
            s3_api.s3_region = (S3_REGION)
        };
        fs::create_dir_all(&meta)?;
        fs::write(self.folder.join(CONFIG), settings.to_string())?;
        let id = self.id(self.number)?;
        fs::write(meta.join("node_key"), [self.seed(self.number), id.clone()].concat())?;
        Ok(fs::write(meta.join("node_key.pub"), id)?)
    }

    /// Members know each other by their public keys. Every machine derives them all from the
    /// credentials, so none has to be told.
    fn id(&self, member: usize) -> Result<Vec<u8>> {
        let pair = Ed25519KeyPair::from_seed_unchecked(&self.seed(member));
        Ok(pair.map_err(|why| anyhow!("no key: {why}"))?.public_key().as_ref().into())
    }

    fn seed(&self, member: usize) -> Vec<u8> {
        self.secret(&format!("member {member}"))
    }

    fn secret(&self, purpose: &str) -> Vec<u8> {
        let text = format!("{purpose} {}", self.setup.credentials.admin_token);
        digest(&SHA256, text.as_bytes()).as_ref().into()
    }

    /// Runs one of Garage's commands until it succeeds, since other members may still be starting.
    fn run(&self, arguments: &str) -> Result<()> {
        retry(self.setup.options.patience, || {
            let output = self.command(arguments)?.output()?;
            ensure!(output.status.success(), "Garage: {}", String::from_utf8_lossy(&output.stderr));
            Ok(())
        })
    }

    fn command(&self, arguments: &str) -> Result<Command> {
        let mut command = tethered(find_program()?);
        command.env("RUST_LOG", "warn").arg("--config").arg(self.folder.join(CONFIG));
        command.args(arguments.split(' '));
        Ok(command)
    }
}

/// Makes the kernel end a member's links to machines without power.
///
/// Garage asks such a member for two more minutes, and its reads hang meanwhile. Its only setting for that
/// is a timeout for all requests, which also fails those of members that are merely slow.
pub(super) fn time_out_dead_links(member: &Daemon) -> Result<()> {
    for socket in member.sockets()?.into_iter().map(Socket::from) {
        let peer = socket.peer_addr().ok().and_then(|address| address.as_socket());
        if peer.is_some_and(|address| address.port() == PEER_PORT) {
            socket.set_tcp_user_timeout(Some(DEAD_LINK_AFTER))?;
        }
    }
    Ok(())
}

fn find_program() -> Result<PathBuf> {
    let path = Some(std::env::current_exe()?.with_file_name("garage")).filter(|it| it.is_file());
    path.context("a replicated store needs `garage` beside this program; see testing/lab/README.md")
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
