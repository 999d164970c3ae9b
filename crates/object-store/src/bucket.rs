//! What is special about a bucket.

use std::{sync::Arc, time::Duration};

use object_store::{
    ClientConfigKey, RetryConfig, StaticCredentialProvider,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, Checksum},
};

use crate::{BucketOptions, Error, lanes::CONNECTIONS, listing};

/// Servers close idle connections after 20 s or so, and a request that meets that moment fails.
const IDLE: Duration = Duration::from_secs(10);
/// Longer than any request's own deadline.
const NO_TIMEOUT: &str = "24h";

/// Also returns the bucket's address.
pub(crate) fn open(options: &BucketOptions) -> Result<(String, AmazonS3), Error> {
    let BucketOptions { bucket, prefix, endpoint, region, access_key, omits_checksums } =
        options.clone();
    let mut builder = AmazonS3Builder::from_env()
        .with_bucket_name(&bucket)
        .with_http_connector(listing::bucket::Connector)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(Key::Client(ClientConfigKey::Timeout), NO_TIMEOUT)
        .with_config(Key::Client(ClientConfigKey::PoolIdleTimeout), format!("{IDLE:?}"))
        .with_config(Key::Client(ClientConfigKey::PoolMaxIdlePerHost), CONNECTIONS.to_string());
    let mut address = format!("s3://{bucket}/{prefix}");
    let inherited = [Key::S3Endpoint, Key::Endpoint].map(|key| builder.get_config_value(&key));
    if let Some(endpoint) = endpoint.into_iter().chain(inherited.into_iter().flatten()).next() {
        address = format!("{address} at {endpoint}");
        let is_plain = endpoint.starts_with("http://");
        // The client refuses to start on a system with no root certificates, even if it needs none.
        let needs_no_tls = is_plain && builder.get_config_value(&Key::RoleArn).is_none();
        builder = builder.with_allow_http(is_plain).with_config(
            Key::Client(ClientConfigKey::NoSystemCertificates),
            needs_no_tls.to_string(),
        );
        builder = builder.with_config(Key::S3Endpoint, endpoint);
    }
    // Not every server checks a body against its signature, and the log is trimmed after an upload.
    if !omits_checksums {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    if let Some(region) = region {
        builder = builder.with_region(region);
    }
    if let Some(key) = access_key {
        // As a provider, so that a session token in the environment isn't paired with this key.
        let credential = AwsCredential { key_id: key.id, secret_key: key.secret, token: None };
        builder = builder.with_credentials(Arc::new(StaticCredentialProvider::new(credential)));
    }
    let store = builder.build().map_err(|why| Error::Options(Error::from(why).to_string()))?;
    Ok((address, store))
}
