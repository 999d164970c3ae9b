//! The `[snapshots]` table. `[backups]` has the same keys, but needs no `url`.

use std::path::PathBuf;

use decant_object_store::{AccessKey, Options};
use serde::Deserialize;

use super::ConfigError;

#[derive(Debug, Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Snapshots {
    url: Option<String>,
    endpoint: Option<String>,
    region: Option<String>,
    access_key_id: Option<String>,
    pub(super) secret_access_key_file: Option<PathBuf>,
    checksums: bool,
}

impl Default for Snapshots {
    fn default() -> Self {
        let (url, endpoint, region, access_key_id, secret_access_key_file) = Default::default();
        Self { url, endpoint, region, access_key_id, secret_access_key_file, checksums: true }
    }
}

impl Snapshots {
    pub(crate) fn in_folder(folder: &std::path::Path) -> Self {
        let url = url::Url::from_file_path(folder).ok().map(String::from);
        Self { url, ..Self::default() }
    }

    /// Checks the keys, and reads the secret.
    pub(crate) fn options(&self) -> Result<Options, ConfigError> {
        let required = "this key is required: s3://BUCKET/PREFIX, or file:///PATH for a folder \
                        that all nodes share";
        let url = self.url.as_ref().ok_or_else(|| bad("url", required))?;
        let options = Options::from_url(url).map_err(|why| bad("url", why))?;
        if matches!(options, Options::Folder(_)) {
            self.refuse_keys_of_buckets()?;
        }
        self.complete(options)
    }

    pub(super) fn check_for_backups(&self) -> Result<(), ConfigError> {
        let problem = "leave it out, since each backup's command names its URL";
        super::check::require(self.url.is_none(), "backups.url", problem)
    }

    /// The place at another URL, reached in the same way.
    pub(crate) fn options_at(&self, url: &str) -> Result<Options, String> {
        let options = Options::from_url(url).map_err(|why| why.to_string())?;
        self.complete(options).map_err(|why| why.to_string().replace("snapshots.", ""))
    }

    fn complete(&self, mut options: Options) -> Result<Options, ConfigError> {
        if let Options::Bucket(bucket) = &mut options {
            bucket.endpoint = self.endpoint()?;
            bucket.region = self.region.clone();
            bucket.access_key = self.access_key()?;
            bucket.omits_checksums = !self.checksums;
        }
        Ok(options)
    }

    fn refuse_keys_of_buckets(&self) -> Result<(), ConfigError> {
        let keys = [
            ("endpoint", self.endpoint.is_some()),
            ("region", self.region.is_some()),
            ("access_key_id", self.access_key_id.is_some()),
            ("secret_access_key_file", self.secret_access_key_file.is_some()),
            ("checksums", !self.checksums),
        ];
        match keys.into_iter().find(|&(_, is_set)| is_set) {
            Some((key, _)) => Err(bad(key, "leave it out, since snapshots.url names a folder")),
            None => Ok(()),
        }
    }

    fn endpoint(&self) -> Result<Option<String>, ConfigError> {
        let Some(endpoint) = &self.endpoint else { return Ok(None) };
        let url = url::Url::parse(endpoint).ok();
        // The endpoint is shown in logs and in the status, so it must hold no password.
        url.filter(|url| matches!(url.scheme(), "http" | "https") && url.password().is_none())
            .map(|url| Some(url.as_str().trim_end_matches('/').to_owned()))
            .ok_or_else(|| bad("endpoint", "write it as https://HOST:PORT or http://HOST:PORT"))
    }

    fn access_key(&self) -> Result<Option<AccessKey>, ConfigError> {
        const FILE: &str = "secret_access_key_file";
        match (&self.access_key_id, &self.secret_access_key_file) {
            (None, None) => Ok(None),
            (None, Some(_)) => Err(bad("access_key_id", format!("set it, or leave {FILE} out"))),
            (Some(_), None) => Err(bad(FILE, "set it, or leave access_key_id out")),
            (Some(id), Some(file)) => {
                // The path stays out of the error, in case someone wrote the secret in its place.
                let secret = decant_credentials::read_text(file)
                    .map_err(|why| bad(FILE, format!("can't read that file: {why}")))?;
                Ok(Some(AccessKey { id: id.clone(), secret: secret.trim().to_owned() }))
            }
        }
    }
}

fn bad(key: &str, problem: impl ToString) -> ConfigError {
    ConfigError::key(&format!("snapshots.{key}"), problem)
}
