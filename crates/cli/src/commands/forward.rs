//! `forward`.

use std::path::PathBuf;

use decant_node::{Error, ForwarderConfig};

use crate::failure::{Failure, Kind};

#[derive(clap::Args)]
pub(crate) struct Forward {
    /// The forwarder's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Forward {
    pub(crate) fn run(self) -> Result<(), Failure> {
        let config = ForwarderConfig::load(&self.config).map_err(|why| Kind::Usage.because(why))?;
        decant_node::forward(&config).map_err(|why| match why {
            Error::Config(_) => Kind::Usage.because(why),
            Error::StoppedEarly(_) => Kind::TimedOut.because(why),
            _ => Kind::Failed.because(why),
        })
    }
}
