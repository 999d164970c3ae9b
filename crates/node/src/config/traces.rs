//! The `[traces]` table.

use serde::Deserialize;
use url::Url;

use super::{ConfigError, check::require};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Traces {
    collector: String,
    #[serde(default = "default_sample")]
    pub(crate) sample: f64,
    pub(crate) service: Option<String>,
}

fn default_sample() -> f64 {
    0.001
}

impl Traces {
    pub(super) fn check(&self) -> Result<(), ConfigError> {
        self.url()?;
        require((0.0..=1.0).contains(&self.sample), "traces.sample", "use a number from 0 to 1")
    }

    /// Where spans are posted. A URL without a path gets OTLP's usual one.
    pub(crate) fn url(&self) -> Result<Url, ConfigError> {
        let url = Url::parse(&self.collector).ok();
        let mut url =
            url.filter(|it| matches!(it.scheme(), "http" | "https")).ok_or_else(|| {
                let advice =
                    "give the URL of a collector's OTLP/HTTP port, such as http://127.0.0.1:4318";
                ConfigError::key("traces.collector", advice)
            })?;
        if url.path() == "/" {
            url.set_path("/v1/traces");
        }
        Ok(url)
    }
}
