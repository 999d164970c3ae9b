//! How the directory's changes pass from node to node.

use serde::{Deserialize, Serialize};

use crate::api::directory::Update;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    /// The sender has had this many transactions, and wants all later ones. One update answers at once.
    Follow(u64),
    Update(Update),
    /// The sender wants no more of them.
    Leave,
}
