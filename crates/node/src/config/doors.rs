//! The `[doors]` table.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    num::NonZeroU16,
};

use decant_core::api::door::{DoorId, DoorPool};
use serde::Deserialize;

use super::ConfigError;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Doors {
    pub(crate) interface: String,
    port: NonZeroU16,
    addresses: BTreeSet<Ipv4Addr>,
    pub(crate) hook: Option<Vec<String>>,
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
        Ok(())
    }

    pub(super) fn pool(&self, tls: bool) -> DoorPool {
        let door = |&address| DoorId(SocketAddrV4::new(address, self.port.get()));
        DoorPool { doors: self.addresses.iter().map(door).collect(), tls }
    }
}
