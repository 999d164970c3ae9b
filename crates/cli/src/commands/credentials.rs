//! `credentials` and `token`.

use std::path::PathBuf;

use clap::Args;
use decant_credentials::{Claims, Credentials, file};
use serde_json::json;

use crate::{
    cluster::Access,
    failure::{Failure, Kind},
    output::Output,
};

#[derive(Args)]
pub(crate) struct Generate {
    /// The folder to make. No file in it is ever replaced
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// A host name or IP address that clients connect or hand over to; give it once for each
    #[arg(long = "door", value_name = "NAME")]
    doors: Vec<String>,
}

impl Generate {
    pub(crate) fn run(self, output: Output) -> Result<(), Failure> {
        let written = Credentials::generate(&self.doors).and_then(|all| all.write(&self.folder));
        written.map_err(|error| Kind::Usage.because(error))?;
        output.result(&json!({ "folder": self.folder.to_string_lossy() }), || {
            let (folder, key) = (self.folder.display(), file::CA_KEY);
            format!("Wrote {folder}. Give every node its files, but for {key}: lock that one away.")
        });
        Ok(())
    }
}

#[derive(Args)]
pub(crate) struct Token {
    /// Who the client is
    subject: String,
    /// What it may join: addresses such as player/7, or prefixes such as 'room/*'
    #[arg(required = true)]
    actors: Vec<String>,
    /// How long it opens channels
    #[arg(long, default_value = "1h")]
    valid_for: humantime::Duration,
    /// For one of the game's own servers
    #[arg(long)]
    backend: bool,
}

impl Token {
    pub(crate) fn run(self, access: &Access, output: Output) -> Result<(), Failure> {
        let claims = Claims::new(self.subject, self.actors, *self.valid_for);
        let claims = Claims { backend: self.backend, ..claims };
        let token = access.sign(&claims).map_err(|why| {
            let advice = "Name the folder with --credentials, or your login service's private key with --signing-key.";
            Kind::Usage.because(why).and(advice)
        })?;
        output.result(&json!({ "token": token, "claims": claims }), || token.clone());
        Ok(())
    }
}
