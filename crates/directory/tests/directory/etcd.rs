//! A real etcd of three members, as a fixture.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

use decant_directory::{Backend, EtcdOptions};
use tempfile::TempDir;

use crate::{Fixture, relay::private_address};

pub(crate) const PREFIX: &str = "test/";

pub(crate) struct Etcd {
    pub(crate) members: [Member; 3],
    /// Part of the cluster id.
    pub(crate) token: &'static str,
    folder: TempDir,
    tls_flags: Vec<String>,
}

pub(crate) struct Member {
    pub(crate) client: SocketAddr,
    peer: SocketAddr,
    process: Option<Child>,
}

impl Member {
    pub(crate) fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub(crate) fn signal(&self, signal: &str) {
        let kill = format!("kill -{signal} {}", self.process.as_ref().unwrap().id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    pub(crate) async fn connect(&self) -> etcd_client::Client {
        etcd_client::Client::connect([self.client.to_string()], None).await.unwrap()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.kill();
    }
}

pub(crate) fn options(endpoints: impl IntoIterator<Item = SocketAddr>) -> EtcdOptions {
    let endpoints = endpoints.into_iter().map(|address| address.to_string()).collect();
    EtcdOptions { endpoints, prefix: PREFIX.into(), tls: None }
}

impl Etcd {
    pub(crate) async fn start_with(tls_flags: Vec<String>) -> Self {
        let member =
            |()| Member { client: private_address(), peer: private_address(), process: None };
        let (members, folder) = ([(); 3].map(member), tempfile::tempdir().unwrap());
        let mut etcd = Self { members, token: "first", folder, tls_flags };
        etcd.restart().await;
        etcd
    }

    pub(crate) fn options(&self) -> EtcdOptions {
        options(self.members.iter().map(|member| member.client))
    }

    pub(crate) async fn leader(&self) -> usize {
        for index in (0..3).cycle().take(3000) {
            if let Ok(status) = self.members[index].connect().await.status().await
                && status.header().unwrap().member_id() == status.leader()
            {
                return index;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("etcd elects no leader");
    }

    fn data(&self, index: usize) -> PathBuf {
        self.folder.path().join(index.to_string())
    }

    fn identity(&self, index: usize) -> [String; 5] {
        let peers = self.members.iter().enumerate().map(|(n, m)| format!("m{n}=http://{}", m.peer));
        [
            format!("--name=m{index}"),
            format!("--data-dir={}", self.data(index).display()),
            format!("--initial-advertise-peer-urls=http://{}", self.members[index].peer),
            format!("--initial-cluster={}", peers.collect::<Vec<_>>().join(",")),
            format!("--initial-cluster-token={}", self.token),
        ]
    }

    async fn wipe(&mut self) {
        self.stop().await;
        (0..3).for_each(|index| fs::remove_dir_all(self.data(index)).unwrap());
    }

    /// On another thread, so that the nodes under test keep running.
    async fn snapshot(&self, verb: &str, flags: &[String]) {
        let mut etcdctl = Command::new("etcdctl");
        etcdctl.args(["snapshot", verb]).arg(self.folder.path().join("backup")).args(flags);
        let output = tokio::task::spawn_blocking(move || etcdctl.output()).await.unwrap();
        let output = output.expect("these tests need etcdctl; install etcd-client");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

impl Fixture for Etcd {
    async fn start() -> Self {
        Self::start_with(Vec::new()).await
    }

    fn backend(&self) -> Backend {
        Backend::Etcd(self.options())
    }

    async fn stop(&mut self) {
        self.members.iter_mut().for_each(Member::kill);
    }

    async fn restart(&mut self) {
        let scheme = if self.tls_flags.is_empty() { "http" } else { "https" };
        for index in 0..3 {
            let Member { client, peer, process: None } = self.members[index] else { continue };
            let process = Command::new("etcd")
                .args(self.identity(index))
                .args(&self.tls_flags)
                .arg(format!("--listen-peer-urls=http://{peer}"))
                .arg(format!("--listen-client-urls={scheme}://{client}"))
                .arg(format!("--advertise-client-urls={scheme}://{client}"))
                // Otherwise another test's writes to the same disk would cause outages.
                .arg("--unsafe-no-fsync")
                .env("GOMAXPROCS", "2")
                .stderr(Stdio::null())
                .spawn();
            let process = process.expect("these tests need etcd; install etcd-server");
            self.members[index].process = Some(process);
        }
    }

    async fn lose(&mut self) {
        self.wipe().await;
        self.restart().await;
    }

    async fn back_up(&mut self) {
        let leader = self.members[self.leader().await].client;
        self.snapshot("save", &[format!("--endpoints={leader}")]).await;
    }

    async fn restore(&mut self) {
        self.wipe().await;
        for index in 0..3 {
            self.snapshot("restore", &self.identity(index)).await;
        }
        self.restart().await;
    }
}
