//! What tells the network where an address is.

use std::{io, sync::Arc};

use crate::{Announcing, DoorConfig, Hook, kernel::arp::Arp};

#[derive(Clone)]
pub(crate) enum Announcer {
    Arp(Arc<Arp>),
    Hook(Hook),
    Tunnel,
}

impl Announcer {
    pub(crate) fn start(config: &DoorConfig) -> io::Result<Self> {
        Ok(match &config.announcing {
            Announcing::Arp => Self::Arp(Arp::start(&config.interface)?),
            Announcing::Hook(hook) => Self::Hook(hook.clone()),
            Announcing::Tunnel => Self::Tunnel,
        })
    }
}
