//! A node's configuration file.

use std::path::PathBuf;

use anyhow::{Context, Result};
use toml::{Table, Value, toml};

use super::{
    Cluster, DirectoryKind, name,
    network::{ADMIN_PORT, CLIENT_PORT, DOOR_PORT, PEER_PORT},
};

/// Reads one setting such as `protocol.lease_ms=900` into `settings`. Quotes may be left out.
pub fn set(settings: &mut Table, assignment: &str) -> Result<()> {
    let (key, value) = assignment.split_once('=').context("a setting is written KEY=VALUE")?;
    let table = assignment.parse().or_else(|_| format!("{key} = {value:?}").parse())?;
    merge(settings, table);
    Ok(())
}

/// Adds the keys of `over` to `base`, table by table.
pub fn merge(base: &mut Table, over: Table) {
    for (key, value) in over {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(inner)), Value::Table(over)) => merge(inner, over),
            (_, value) => drop(base.insert(key, value)),
        }
    }
}

/// Here all nodes share one disk and the same cores, and each commit of each node costs syncs and
/// wake-ups. So beyond 12 nodes the commit interval slows down, and the machine has about 4,000 a second in
/// all.
fn commit_interval_us(nodes: usize) -> i64 {
    let default = decant_core::api::config::Config::default().commit_interval.as_micros();
    (default as i64).max(250 * (nodes as i64 - 4))
}

/// For the same reason, only a few nodes may commit more often than that.
fn commit_halvings(nodes: usize) -> u32 {
    let is_crowded = commit_interval_us(nodes) > commit_interval_us(1);
    if is_crowded { 0 } else { decant_core::api::config::Config::default().commit_halvings }
}

impl Cluster {
    /// Adds settings, as [`Plan::with`](super::Plan::with) does, for the nodes that start from now on.
    pub fn change_settings(&mut self, settings: &[&str]) {
        self.plan = self.plan.clone().with(settings);
    }

    pub(super) fn directory_settings(&self) -> Table {
        match self.plan.directory {
            DirectoryKind::Etcd => toml! { directory.etcd = (self.directory.endpoints()) },
            DirectoryKind::Embedded => {
                toml! { directory.embedded = (self.directory.address(0).to_string()) }
            }
        }
    }

    /// Writes the file for this node, and returns its path.
    pub(super) fn configure(&self, number: usize, own: &Table) -> Result<PathBuf> {
        let (name, host) = (name(number), self.site.network.node(number));
        let path = self.site.scratch.path.join(format!("{name}.toml"));
        let mut settings = toml! {
            name = (name.as_str())
            data_dir = (name.as_str())
            tls = (self.plan.tls)
            credentials.dir = "credentials"
            peers.listen = (format!("{host}:{PEER_PORT}"))
            clients.listen = (format!("{host}:{CLIENT_PORT}"))
            admin.listen = (format!("{host}:{ADMIN_PORT}"))
            protocol.replicas = (if self.plan.nodes < 3 { 1 } else { 3 })
            protocol.commit_interval_us = (commit_interval_us(self.plan.nodes))
            protocol.commit_halvings = (commit_halvings(self.plan.nodes))
        };
        merge(&mut settings, self.directory_settings());
        merge(&mut settings, self.store.settings(&self.credentials_dir()));
        if let Some(zone) = number.checked_rem(self.plan.zones) {
            settings.insert("zone".into(), format!("z{zone}").into());
        }
        if !self.plan.keeps_cordons {
            settings.insert("supervised".into(), false.into());
        }
        if let Some(front) = self.front_settings() {
            merge(&mut settings, front);
        } else if self.moves_sockets() {
            let addresses: Vec<_> = self.doors.iter().map(ToString::to_string).collect();
            let doors = toml! {
                doors.interface = "eth0"
                doors.port = DOOR_PORT
                doors.addresses = addresses
            };
            merge(&mut settings, doors);
        }
        if let Some(balancer) = &self.balancer {
            merge(&mut settings, balancer.settings(self.url(balancer.address())));
        }
        merge(&mut settings, self.plan.settings.clone());
        merge(&mut settings, own.clone());
        std::fs::write(&path, settings.to_string())?;
        Ok(path)
    }
}
