//! What a host tells the rest of its node.

use std::collections::BTreeSet;

use crate::object_layout::{Item, ObjectId};

pub(crate) enum HostReport {
    /// The images that had changed before the last cut, as they were then.
    Captured(Vec<Item>),
    /// The catalog has the places of the last checkpoint.
    Noted,
    /// The catalog no longer uses some bytes of these objects.
    Released(BTreeSet<ObjectId>),
}
