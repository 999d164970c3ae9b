//! The lab: real clusters on one machine, with load, faults and a checker.

pub mod cluster;
