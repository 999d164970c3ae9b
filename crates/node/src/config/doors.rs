//! The `[doors]` table.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    num::{NonZeroU16, NonZeroU32},
    time::Duration,
};

use decant_core::api::door::{DoorId, DoorPool};
use decant_edge::{Announcing, DoorConfig, Hook};
use serde::Deserialize;

use super::ConfigError;
use crate::tuning::settings::HOOK_TIMEOUT;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Doors {
    interface: String,
    port: NonZeroU16,
    addresses: BTreeSet<Ipv4Addr>,
    /// `HOST` or `HOST:PORT`, for the addresses that clients know by another.
    #[serde(default)]
    public_names: BTreeMap<Ipv4Addr, String>,
    hook: Option<Vec<String>>,
    hook_timeout_s: Option<NonZeroU32>,
}

/// Whether this is a host's name or IPv4 address, with or without a port.
pub(super) fn is_public_name(name: &str) -> bool {
    let (host, port) = name.split_once(':').unwrap_or((name, "1"));
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
    };
    host.split('.').all(is_label) && port.parse::<NonZeroU16>().is_ok()
}

pub(super) fn with_port(public_name: &str, port: u16) -> String {
    if public_name.contains(':') { public_name.into() } else { format!("{public_name}:{port}") }
}

pub(super) fn announcing(hook: &Option<Vec<String>>, timeout_s: Option<NonZeroU32>) -> Announcing {
    let timeout = timeout_s.map_or(HOOK_TIMEOUT, |it| Duration::from_secs(it.get().into()));
    hook.clone().map_or(Announcing::Arp, |command| Announcing::Hook(Hook { command, timeout }))
}

impl Doors {
    pub(super) fn check(&self, own: SocketAddr) -> Result<(), ConfigError> {
        if self.addresses.is_empty() {
            return Err(ConfigError::key("doors.addresses", "list some, or leave [doors] out"));
        }
        if self.addresses.iter().any(|&address| own.ip() == address) {
            return Err(ConfigError::key(
                "doors.addresses",
                "a door can't be a node's own address",
            ));
        }
        if own.ip().is_unspecified() && own.port() == self.port.get() {
            let problem = "clients.listen takes this port on every address; change one of them";
            return Err(ConfigError::key("doors.port", problem));
        }
        if self.hook.as_ref().is_some_and(Vec::is_empty) {
            return Err(ConfigError::key("doors.hook", "name a program, or leave the key out"));
        }
        for (address, name) in &self.public_names {
            let problem = if !self.addresses.contains(address) {
                format!("{address} is not one of doors.addresses")
            } else if !is_public_name(name) {
                format!("write HOST or HOST:PORT, such as door-1.example.com, and not {name:?}")
            } else {
                continue;
            };
            return Err(ConfigError::key("doors.public_names", problem));
        }
        Ok(())
    }

    pub(crate) fn for_edge(&self) -> DoorConfig {
        DoorConfig {
            interface: self.interface.clone(),
            announcing: announcing(&self.hook, self.hook_timeout_s),
        }
    }

    pub(super) fn pool(&self, tls: bool) -> DoorPool {
        let door = |&address| DoorId(SocketAddrV4::new(address, self.port.get()));
        let named =
            |(address, name): (_, &String)| (door(address), with_port(name, self.port.get()));
        let public_names = self.public_names.iter().map(named).collect();
        DoorPool { doors: self.addresses.iter().map(door).collect(), tls, public_names }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn url_with(public_name: &str) -> Result<String, ConfigError> {
        let table = "interface = 'eth0'\nport = 443\naddresses = ['10.0.8.1']\n[public_names]";
        let doors: Doors = toml::from_str(&format!("{table}\n{public_name}")).unwrap();
        doors.check("10.0.1.1:7442".parse().unwrap())?;
        let pool = doors.pool(true);
        Ok(pool.url(pool.doors[0]))
    }

    #[test]
    fn a_public_name_is_a_host_with_or_without_a_port_and_belongs_to_a_door() {
        assert_eq!(url_with("").unwrap(), "wss://10.0.8.1:443/");
        assert_eq!(url_with("'10.0.8.1' = 'a.example'").unwrap(), "wss://a.example:443/");
        assert_eq!(url_with("'10.0.8.1' = '203.0.113.1:8443'").unwrap(), "wss://203.0.113.1:8443/");
        assert!(url_with("'10.0.8.1' = 'wss://a.example/'").is_err());
        assert!(url_with("'10.0.8.2' = 'a.example'").is_err());
    }
}
