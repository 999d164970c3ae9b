//! The `[balancer]` table.

use std::{net::IpAddr, time::Duration};

use decant_admin::BalancerSettings;
use decant_core::api::config;
use decant_edge::{Forwarding, Proxies};
use ipnet::IpNet;
use serde::Deserialize;

use super::{
    ConfigError,
    check::{check_url, require},
};
use crate::tuning::settings::LONGEST_NOTICE_MS;

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Balancer {
    url: String,
    #[serde(default = "default_notice_ms")]
    pub(super) notice_ms: u64,
    #[serde(default)]
    trusted: Vec<Network>,
    /// Takes a client's real address from the PROXY protocol, so that the limits for each address
    /// don't count all clients as one. It is off by default because a trusted address that sends no
    /// such header is then refused. Turn it on if the balancer sends it. The gain wasn't measured.
    /// See `journal/load-balancers.md`.
    #[serde(default)]
    proxy_protocol: bool,
    /// Gains the same from an HTTP header, which wasn't measured either. It is off by default
    /// because clients could write that header themselves. Name one only if the balancer ends TLS
    /// and adds to it. See `journal/load-balancers.md`.
    header: Option<String>,
}

fn default_notice_ms() -> u64 {
    15_000
}

#[derive(Debug, Clone, Deserialize)]
#[serde(try_from = "String")]
struct Network(IpNet);

impl TryFrom<String> for Network {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let network = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        network.map(Self).map_err(|_| "write an address, or a network such as 10.0.0.0/24")
    }
}

impl Balancer {
    pub(super) fn check(&self) -> Result<(), ConfigError> {
        check_url("balancer.url", &self.url)?;
        require(
            self.notice_ms <= LONGEST_NOTICE_MS,
            "balancer.notice_ms",
            "a drain can allow a minute at most; have the balancer check health more often",
        )?;
        let both = self.proxy_protocol && self.header.is_some();
        require(!both, "balancer.header", "set either this or balancer.proxy_protocol")?;
        let forwards = self.proxy_protocol || self.header.is_some();
        require(
            forwards != self.trusted.is_empty(),
            "balancer.trusted",
            "list the balancer's addresses here if, and only if, balancer.proxy_protocol or \
             balancer.header is set",
        )?;
        let is_name = |name: &String| {
            !name.is_empty() && name.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-')
        };
        require(
            self.header.iter().all(is_name),
            "balancer.header",
            "write the name of a header, such as X-Forwarded-For",
        )
    }

    /// One that doesn't choose among the nodes, because its one target is a held front, needn't notice a drain.
    pub(super) fn settings(&self, chooses_nodes: bool) -> config::Balancer {
        let notice = Duration::from_millis(if chooses_nodes { self.notice_ms } else { 0 });
        config::Balancer { url: self.url.clone(), notice }
    }

    pub(crate) fn describe(&self) -> BalancerSettings {
        let Self { url, notice_ms, header, .. } = self.clone();
        BalancerSettings { url, notice_ms, header }
    }

    pub(crate) fn proxies(&self) -> Proxies {
        Proxies {
            trusted: self.trusted.iter().map(|network| network.0).collect(),
            forwarding: self.header.clone().map_or(Forwarding::ProxyProtocol, Forwarding::Header),
        }
    }
}
