//! What waits for a turn: the mailbox, other actors' messages, and parked inputs.

pub(super) mod backlog;
pub(super) mod letters;
pub(super) mod lost_counters;
pub(super) mod mailbox;
pub(super) mod parking;
pub(super) mod quotas;
pub(super) mod receipts;
pub(super) mod waiting_line;
