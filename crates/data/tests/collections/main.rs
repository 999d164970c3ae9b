//! The copy-on-write collections do what their kin in the standard library do, and cost a turn only what it changes.

mod costs;
mod like_std;
