//! Why a node could not start, or had to stop.

use crate::config::ConfigError;

/// Why a node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A key is wrong, or what it names can't be used.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The directory's settings or files can't be used. One that is merely down is waited for.
    #[error("directory: {0}")]
    Directory(#[from] decant_directory::Error),
    /// The object store doesn't answer, and this node has never read the cluster's marker there.
    #[error("can't use the object store {0}; check [snapshots], and that the store is up")]
    Snapshots(String),
    /// Development mode can't make its keys.
    #[error(transparent)]
    Credentials(#[from] decant_credentials::CredentialsError),
    /// A cluster's node needs code that this build doesn't have.
    #[error(
        "this program runs only with --dev; for a cluster, build it for Linux with the feature \
         `linux` of decant, which is on by default"
    )]
    DevelopmentOnly,
    /// A forwarder had to go before it was safe to switch off, for this reason.
    #[error("it had to stop before it was done: {0}")]
    StoppedEarly(String),
    /// The system refused a thread, a file or a timer.
    #[error(transparent)]
    System(#[from] std::io::Error),
}
