//! The actor's side of its clients: sessions, and what each is sent.

pub(super) mod arrears;
pub(super) mod fan_out;
pub(super) mod feed;
pub(super) mod introductions;
pub(super) mod late_answers;
pub(super) mod newest;
pub(super) mod presence;
pub(super) mod refusals;
pub(super) mod retention;
pub(super) mod rights;
pub(super) mod roster;
pub(super) mod sending;
pub(super) mod session;
pub(super) mod session_counts;
pub(super) mod sessions;
mod table;
pub(super) mod unread;
pub(super) mod views;
