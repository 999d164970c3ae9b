//! What a hostile player tries. Each attack runs within a [`siege::Siege`], which checks that
//! nobody else was harmed.

mod buffers;
mod claims;
#[path = "../operator/command.rs"]
#[allow(dead_code, reason = "the operator's tests use the rest")]
mod command;
mod crashes;
mod credit;
mod delays;
mod expired_tokens;
mod grants;
mod hung_turns;
mod indirect;
mod parking;
mod privileges;
#[path = "../access/provider.rs"]
#[allow(dead_code, reason = "the tests of access use the rest")]
mod provider;
mod resumes;
mod revocation;
mod siege;
mod support;
