//! How the directory's changes pass from node to node.

use serde::{Deserialize, Serialize};

use crate::api::directory::{DirectoryUpdate, Update};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    /// The sender has had this many transactions, and wants all later ones. One update answers at once.
    Follow(u64),
    Update(Update),
    /// The sender wants no more of them.
    Leave,
    /// The receiver keeps a replica of the sender's log, and is to remember this in case the directory is lost.
    DirectoryUpdate(DirectoryUpdate),
}
