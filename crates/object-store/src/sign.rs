//! A node's sign of life, for when it can't reach the directory. It is the one object that changes.

use bytes::Bytes;
use tokio::time::Instant;

use crate::{Error, Objects, backend::Backend, lanes::promptly, requests::Service};

impl Objects {
    /// Replaces the sign of the node with this name, or removes it.
    pub async fn set_sign(&self, name: &str, sign: Option<String>) -> Result<(), Error> {
        let name = name.to_owned();
        self.run(move |service| async move {
            let (backend, key) = place(&service, &name).await?;
            match sign {
                Some(sign) => {
                    let own = service.clone();
                    let put = async move { own.backend.put(&key, vec![sign.into()]).await };
                    service.lanes.upload(Instant::now(), 0, put).await
                }
                None => backend.delete(&[key]).await,
            }
        })
        .await
    }

    /// Reads it, and fails with [`Error::Missing`] if there is none.
    pub async fn sign(&self, name: &str) -> Result<Bytes, Error> {
        let name = name.to_owned();
        self.run(move |service| async move {
            let (backend, key) = place(&service, &name).await?;
            promptly(backend.open(&key, None).await?.bytes()).await
        })
        .await
    }
}

/// It looks for the marker first, so that nothing is written under a folder that isn't mounted.
async fn place<'a>(service: &'a Service, name: &str) -> Result<(&'a Backend, String), Error> {
    let marker = service.marker.get().ok_or(Error::Unmarked)?;
    marker.find(&service.backend).await?;
    Ok((&service.backend, format!("{}signs/of-{name}", marker.home())))
}
