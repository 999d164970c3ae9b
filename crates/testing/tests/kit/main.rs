//! The test kit, and what a game sees of the runtime through it.

mod backlogs;
mod dice;
mod early_clients;
mod groups;
mod handlers;
mod jobs;
mod keys;
mod limits;
mod namesakes;
mod pools;
mod presence;
mod realtime;
mod releases;
mod rewinds;
mod rosters;
mod runtime;
mod state;
mod tags;
mod timers;
mod values;
mod views;
