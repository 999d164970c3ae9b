//! How long certificates last.

use std::{
    ops::Range,
    time::{Duration, SystemTime},
};

use x509_parser::{pem::Pem, time::ASN1Time};

/// When each readable certificate in this PEM text is valid.
pub fn validities(pem: &[u8]) -> Vec<Range<SystemTime>> {
    let time = |time: ASN1Time| {
        SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().try_into().unwrap_or(0))
    };
    let validity = |block: Pem| {
        let certificate = block.parse_x509().ok()?;
        Some(time(certificate.validity.not_before)..time(certificate.validity.not_after))
    };
    Pem::iter_from_buffer(pem).map_while(Result::ok).filter_map(validity).collect()
}
