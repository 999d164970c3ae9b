//! Clients for the servers that a node asks over HTTP, which a silent name server doesn't stop.

use std::net::SocketAddr;

use decant_names::Names;
use reqwest::{
    Client, ClientBuilder,
    dns::{Addrs, Name, Resolve, Resolving},
};

/// A request's time includes its lookup, which may need all of it. [`Names`] makes up for that.
pub(crate) fn builder() -> ClientBuilder {
    Client::builder().dns_resolver(Resolver)
}

struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let found = Names::of_process().addresses_of(name.as_str()).await?;
            // The client puts in the URL's port.
            Ok(Box::new(found.into_iter().map(|address| SocketAddr::new(address, 0))) as Addrs)
        })
    }
}
