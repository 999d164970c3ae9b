//! The subcommands, each with its arguments.

pub(crate) mod accept_store;
pub(crate) mod actor;
pub(crate) mod actors;
pub(crate) mod backup;
pub(crate) mod bans;
pub(crate) mod call;
pub(crate) mod clock;
pub(crate) mod connections;
pub(crate) mod credentials;
pub(crate) mod directory;
pub(crate) mod doctor;
pub(crate) mod drain;
pub(crate) mod export;
pub(crate) mod forward;
pub(crate) mod import;
pub(crate) mod job;
pub(crate) mod order;
pub(crate) mod parked;
pub(crate) mod roll;
pub(crate) mod salvage;
pub(crate) mod status;
pub(crate) mod tail;
pub(crate) mod top;
pub(crate) mod upgrade;
