//! An acknowledged state never changes in silence, and no actor or player takes a node down.
//!
//! Each test plays a mistake or an extreme that an ordinary game can meet, at default settings.

mod absent_members;
#[path = "../operator/command.rs"]
#[allow(dead_code, reason = "the operator's tests use the rest")]
mod command;
mod effects;
mod large_answers;
mod large_states;
mod ordinary_rust;
mod slow_turns;
mod stopped_receivers;
mod support;
mod versions;
