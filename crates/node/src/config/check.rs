//! Checks the rules of the configuration that the types of its keys can't express.

use url::Url;

use super::{Config, ConfigError, Directory, Oidc};
use crate::tuning::clients::LEAST_RETENTION_BYTES;
use crate::tuning::settings::{LEAST_LOG_LIMIT_BYTES, LEAST_MEMORY_BYTES};

pub(super) fn require(holds: bool, key: &str, problem: &str) -> Result<(), ConfigError> {
    if holds { Ok(()) } else { Err(ConfigError::key(key, problem)) }
}

pub(super) fn check_url(key: &str, url: &str) -> Result<(), ConfigError> {
    let websocket = url.starts_with("wss://") || url.starts_with("ws://");
    require(websocket, key, "it must start with wss:// or ws://")?;
    parse_url(key, url).map(drop)
}

/// Reads a URL that logs, operators or clients get to see.
fn parse_url(key: &str, url: &str) -> Result<Url, ConfigError> {
    let url =
        Url::parse(url).map_err(|why| ConfigError::key(key, format!("it is no URL: {why}")))?;
    let is_bare = url.username().is_empty() && url.password().is_none();
    require(is_bare, key, "a user or a password in a URL would be shown, and not used; remove it")?;
    Ok(url)
}

pub(super) fn check_names(name: &str, cluster: &str) -> Result<(), ConfigError> {
    check_name("name", name)?;
    check_name("cluster", cluster)
}

fn check_name(key: &'static str, name: &str) -> Result<(), ConfigError> {
    let is_plain = decant_core::api::config::is_plain_name(name);
    require(is_plain, key, "use 1 to 63 letters, digits, `-`, `_` and `.`")
}

impl Config {
    pub(super) fn check(&self) -> Result<(), ConfigError> {
        check_names(&self.name, &self.cluster)?;
        let is_plain = self.zone.as_ref().is_none_or(|zone| zone.is_ascii());
        require(is_plain, "zone", "use only ASCII, or two zones could look alike")?;
        self.pool.iter().try_for_each(|pool| check_name("pool", pool))?;
        self.check_addresses()?;
        self.backups.iter().try_for_each(|backups| backups.check_for_backups())?;
        let alone = self.balancer.is_none() || self.doors.is_none();
        require(alone, "balancer", "sockets can't move behind a balancer, so leave [doors] out")?;
        if let Some(front) = &self.front {
            require(self.doors.is_none(), "front", "it makes its own doors, so leave [doors] out")?;
            front.check(&self.peers)?;
            front.check_beside(self.clients.listen, self.balancer.is_some())?;
        }
        self.balancer.iter().try_for_each(|balancer| balancer.check())?;
        Oidc::check_all(&self.oidc)?;
        self.directory.check()?;
        self.traces.iter().try_for_each(|traces| traces.check())?;
        self.check_numbers()
    }

    fn check_addresses(&self) -> Result<(), ConfigError> {
        let wildcard = "set it to an address that others can dial, since `listen` names none";
        for (key, endpoint) in [("peers.advertise", &self.peers), ("admin.advertise", &self.admin)]
        {
            let address = endpoint.advertise.unwrap_or(endpoint.listen);
            require(!address.ip().is_unspecified(), key, wildcard)?;
        }
        match &self.clients.url {
            None if self.balancer.is_some() => Ok(()),
            None => require(!self.clients.listen.ip().is_unspecified(), "clients.url", wildcard),
            Some(url) => check_url("clients.url", url),
        }
    }

    fn check_numbers(&self) -> Result<(), ConfigError> {
        let protocol = self.protocol.settings();
        let positive = [
            ("max_actors", self.max_actors > 0),
            ("limits.connections", self.limits.connections > 0),
            ("limits.strangers", self.limits.strangers > 0),
            ("limits.strangers_per_address", self.limits.strangers_per_address > 0),
            ("limits.hello_ms", self.limits.hello_ms > 0),
            ("limits.silence_ms", self.limits.silence_ms > 0),
            ("limits.stuck_turn_ms", self.limits.stuck_turn_ms > 0),
            ("protocol.bulk_bytes_per_second", protocol.bulk_bytes_per_second > 0),
            ("protocol.log_trim_bytes", protocol.log_trim_bytes > 0),
            ("protocol.commit_interval_us", !protocol.commit_interval.is_zero()),
            ("protocol.letter_backlog_bytes", protocol.letter_backlog_bytes > 0),
            ("protocol.parked_letter_bytes", protocol.parked_letter_bytes > 0),
            ("protocol.parked_letter_timeout_ms", !protocol.parked_letter_timeout.is_zero()),
            ("protocol.sleep_after_ms", !protocol.sleep_after.is_zero()),
            ("protocol.max_idle_bytes", protocol.max_idle_bytes > 0),
            ("protocol.checkpoint_interval_ms", !protocol.checkpoint_interval.is_zero()),
            ("protocol.garbage_interval_ms", !protocol.garbage_interval.is_zero()),
        ];
        for (key, holds) in positive {
            require(holds, key, "it must be above 0; for no limit, give a large number")?;
        }
        let sizes = [
            ("memory_bytes", self.memory_bytes.map(u64::from), LEAST_MEMORY_BYTES),
            ("protocol.log_limit_bytes", Some(protocol.log_limit_bytes), LEAST_LOG_LIMIT_BYTES),
        ];
        for (key, bytes, least) in sizes {
            let problem = format!("it counts bytes, and must be at least {least}");
            require(bytes.is_none_or(|it| it >= least), key, &problem)?;
        }
        let has_room = protocol.retention_bytes >= LEAST_RETENTION_BYTES;
        let problem =
            "give at least 65536, or clients are closed before they are due to acknowledge";
        require(has_room, "protocol.retention_bytes", problem)?;
        let is_share = self.canary_share.is_none_or(|share| (0.0..=1.0).contains(&share));
        require(is_share, "canary_share", "give a part of all actors from 0 to 1, such as 0.05")?;
        let replicas = matches!(protocol.replicas, 1 | 3);
        require(replicas, "protocol.replicas", "use 3, or 1 for development")?;
        self.check_relations()
    }
}

impl Directory {
    pub(super) fn check(&self) -> Result<(), ConfigError> {
        let one = self.etcd.is_empty() == self.embedded.is_some();
        require(one, "directory.etcd", "set either this or directory.embedded")?;

        let files = [
            ("directory.ca", &self.ca),
            ("directory.certificate", &self.certificate),
            ("directory.key", &self.key),
        ];
        let tls = files.iter().any(|(_, file)| file.is_some());
        for (key, file) in files {
            let whole = !tls || file.as_ref().is_some_and(|file| file.is_file());
            require(whole, key, "TLS to etcd needs this to name a file")?;
        }
        let scheme = if tls { "https://" } else { "http://" };
        let urls = self.etcd.iter().all(|url| url.starts_with(scheme));
        require(urls, "directory.etcd", "use https:// URLs with directory.ca, else http:// URLs")?;
        self.etcd.iter().try_for_each(|url| {
            let url = parse_url("directory.etcd", url)?;
            let is_bare = url.path() == "/" && url.query().is_none() && url.fragment().is_none();
            require(is_bare, "directory.etcd", "give each member a URL of its own, with no path")
        })
    }
}
