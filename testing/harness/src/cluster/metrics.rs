//! Reading a node's admin port as Prometheus does.

use std::{
    io::{Read, Write},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};

use super::Cluster;
use crate::raw::{dial, trusting};

impl Cluster {
    /// The admin port's whole answer to a GET, which must come within three seconds.
    pub fn admin_get(&self, node: &str, path: &str, token: &str) -> Result<String> {
        let tls = Arc::new(trusting(self).with_no_client_auth());
        let tls = rustls::ClientConnection::new(tls, "decant".try_into()?)?;
        let socket = dial(&self.admin_address(node).to_string());
        socket.set_read_timeout(Some(Duration::from_secs(3)))?;
        let (mut stream, mut answer) = (rustls::StreamOwned::new(tls, socket), String::new());
        let headers = format!("Host: decant\r\nAuthorization: Bearer {token}\r\nConnection: close");
        stream.write_all(format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut answer)?;
        Ok(answer)
    }

    /// How many refusals for this reason a node's metrics show.
    pub fn refusals(&self, node: &str, reason: &str) -> Result<u64> {
        let metrics = self.admin_get(node, "/metrics", &self.credentials().admin_token)?;
        let name = format!("decant_refusals_total{{reason=\"{reason}\"}} ");
        Ok(metrics.lines().find_map(|line| line.strip_prefix(&name)).context(name)?.parse()?)
    }
}
