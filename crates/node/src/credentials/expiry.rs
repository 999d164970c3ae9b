//! When a certificate's expiry is worth telling an operator.

use std::{ops::Range, time::SystemTime};

use decant_credentials::validities;

use crate::findings::Finding;
use crate::tuning::credentials::NOTICE;

/// A chain ends with the first of its certificates that does.
pub(super) fn of_chain(key: &str, pem: &[u8]) -> Option<Finding> {
    judge(key, validities(pem).into_iter().min_by_key(|validity| validity.end)?)
}

/// A file of authorities is of use until the last of them ends.
pub(super) fn of_authorities(key: &str, pem: &[u8]) -> Option<Finding> {
    judge(key, validities(pem).into_iter().max_by_key(|validity| validity.end)?)
}

fn judge(key: &str, Range { start, end }: Range<SystemTime>) -> Option<Finding> {
    let say = |verb| {
        let date = humantime::format_rfc3339_seconds(end);
        format!("the certificate of {key} {verb} at {date}; replace the file, and it is reloaded")
    };
    let Ok(left) = end.duration_since(SystemTime::now()) else {
        return Some(Finding::Problem(say("expired")));
    };
    let life = end.duration_since(start).unwrap_or_default();
    (left < NOTICE.min(life / 6)).then(|| Finding::Warning(say("expires")))
}
