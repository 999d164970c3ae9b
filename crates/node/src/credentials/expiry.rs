//! When a certificate's expiry is worth telling an operator.

use std::{collections::HashMap, ops::Range, time::SystemTime};

use decant_credentials::validities;

use crate::findings::Finding;
use crate::tuning::credentials::NOTICE;

type Validity = Range<SystemTime>;

/// For each key of the configuration, the file as it was last parsed and its certificates' dates.
#[derive(Default)]
pub(super) struct Expiry(HashMap<&'static str, (Vec<u8>, Vec<Validity>)>);

impl Expiry {
    /// A chain ends with the first of its certificates that does.
    pub(super) fn of_chain(&mut self, key: &'static str, pem: &[u8]) -> Option<Finding> {
        judge(key, self.validities(key, pem).min_by_key(|validity| validity.end)?)
    }

    /// A file of authorities is of use until the last of them ends.
    pub(super) fn of_authorities(&mut self, key: &'static str, pem: &[u8]) -> Option<Finding> {
        judge(key, self.validities(key, pem).max_by_key(|validity| validity.end)?)
    }

    fn validities(&mut self, key: &'static str, pem: &[u8]) -> impl Iterator<Item = Validity> {
        let (parsed, dates) = self.0.entry(key).or_default();
        if parsed != pem {
            (*parsed, *dates) = (pem.into(), validities(pem));
        }
        dates.iter().cloned()
    }
}

fn judge(key: &str, Range { start, end }: Validity) -> Option<Finding> {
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
