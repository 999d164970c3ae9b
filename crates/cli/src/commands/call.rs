//! `decant actor call`.

use clap::Args;
use decant_wire::Address;

use crate::{
    cluster::Access,
    door::{self, Door},
    failure::{Failure, interruptible},
    output::printable_json,
};

#[derive(Args)]
pub(crate) struct Call {
    /// Such as player/7
    actor: Address,
    /// The message's name
    message: String,
    /// Its body
    #[arg(default_value = "{}", value_name = "JSON", allow_negative_numbers = true)]
    body: String,
    /// An idempotency key. For a day, a call with the same key only gets the same answer
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    door: Door,
}

impl Call {
    pub(crate) async fn run(self, access: &Access) -> Result<(), Failure> {
        let Self { actor, message, body, key, door } = self;
        let call = door::Call { actor: &actor, message: &message, json: body, key };
        println!("{}", printable_json(&interruptible(door.call(access, call)).await?));
        Ok(())
    }
}
