//! A forwarder's configuration file: those keys of a node's that concern it.

use std::{net::SocketAddr, num::NonZeroU64, path::Path};

use serde::Deserialize;

use super::{Certificates, ConfigError, Directory, Endpoint, Log, check, front::Front, secrets};

/// A forwarder's configuration, as `docs/fronts.md` describes it.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwarderConfig {
    pub(crate) name: String,
    /// Off by default, for the reasons at a node's key of this name.
    #[serde(default)]
    pub(crate) hold_version: bool,
    #[serde(default = "super::default_cluster")]
    pub(crate) cluster: String,
    /// How long after SIGTERM it waits for another forwarder to take the address.
    #[serde(default = "super::default_stop_within_ms")]
    pub(crate) stop_within_ms: NonZeroU64,
    #[serde(default = "super::on")]
    tls: bool,
    pub(crate) peers: Endpoint,
    pub(crate) health: Option<Health>,
    pub(crate) front: Front,
    pub(crate) directory: Directory,
    credentials: secrets::Files,
    #[serde(default)]
    pub(crate) log: Log,
}

/// Where health checks and metrics are served.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Health {
    pub(crate) listen: SocketAddr,
}

impl ForwarderConfig {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = super::from_toml(&super::read(path)?)?;
        let Directory { ca, certificate, key, .. } = &mut config.directory;
        for file in
            [ca, certificate, key].into_iter().chain(config.credentials.paths_mut()).flatten()
        {
            *file = path.with_file_name("").join(&file);
        }
        check::check_names(&config.name, &config.cluster)?;
        config.directory.check()?;
        config.front.check(&config.peers)?;
        Ok(config)
    }

    /// It needs no other secret. `None` if TLS is off.
    pub(crate) fn certificates(&self) -> Result<Option<Certificates>, ConfigError> {
        self.tls.then(|| self.credentials.certificates()).transpose()
    }
}
