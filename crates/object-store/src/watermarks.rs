//! Objects whose names say how far the directory has come.
//!
//! They lie outside the cluster's home, since a node that can't trust its directory doesn't know that.

use crate::{Error, Objects};

const WATERMARKS: &str = "_directory/";
const TEXT: &str = "A Decant cluster's directory has come this far. An older one is refused.\n";

impl Objects {
    /// Their names.
    pub async fn watermarks(&self) -> Result<Vec<String>, Error> {
        self.run(|service| async move {
            let listed = service.backend.list(WATERMARKS).await?;
            if let Some(marker) = service.marker.get().filter(|_| listed.is_empty()) {
                marker.find(&service.backend).await?;
            }
            Ok(listed.into_iter().map(|(key, _)| key[WATERMARKS.len()..].into()).collect())
        })
        .await
    }

    /// While this is set, the protocol's requests fail as in an outage.
    pub fn awaits_watermarks(&self) -> &std::sync::atomic::AtomicBool {
        &self.service.awaits_watermarks
    }

    /// Writes a `new` one, and then deletes the `old` ones.
    pub async fn replace_watermarks(&self, old: Vec<String>, new: String) -> Result<(), Error> {
        self.run(|service| async move {
            let (backend, key) = (&service.backend, |name| format!("{WATERMARKS}{name}"));
            service.marker()?.find(backend).await?;
            backend.put_note(&key(new), TEXT).await?;
            backend.delete(&Vec::from_iter(old.into_iter().map(key))).await
        })
        .await
    }
}
