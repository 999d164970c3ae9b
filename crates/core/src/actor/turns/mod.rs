//! Running turns: what goes into one, what comes out, and how many run together.

pub(super) mod existence;
pub(super) mod failures;
pub(super) mod group;
pub(super) mod interim;
pub(super) mod last_call;
pub(super) mod loud_timers;
pub(super) mod observed;
pub(super) mod orders;
pub(super) mod prefetch;
pub(super) mod real_time;
pub(super) mod run;
pub(super) mod timer;
pub(super) mod turn;
pub(super) mod visit;
