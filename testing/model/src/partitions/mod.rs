//! A node whose actors are divided among partitions, under one control loop with one log and one set of
//! links. Each partition has one queue to the control loop and one from it, and any queue may be late.

pub mod checkpoints;
pub mod links;

const PARTITIONS: [usize; 2] = [0, 1];
