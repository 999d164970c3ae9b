//! Who is in the cluster and who owns what: the directory's records, and what a node makes of them.

pub(crate) mod clock;
pub(crate) mod contacts;
pub(crate) mod door_record;
pub(crate) mod drains;
pub(crate) mod electorate;
pub(crate) mod front_record;
pub(crate) mod lookups;
mod members;
pub(crate) mod paths;
pub(crate) mod pools;
pub(crate) mod records;
pub(crate) mod routes;
pub(crate) mod seating;
pub(crate) mod shares;
pub(crate) mod upgrade;
pub(crate) mod view;
pub(crate) mod windows;
pub(crate) mod writes;
