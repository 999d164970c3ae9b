//! Whether a certificate has expired, or soon will.

use std::time::SystemTime;

use super::{Area, Examined, Findings};

const DAY_S: i64 = 24 * 60 * 60;
/// Under the 30 days at which automatic renewals usually happen.
const WARN_WITHIN_DAYS: i64 = 21;

pub(super) fn check(nodes: &[Examined], findings: &mut Findings) {
    for node in nodes {
        for (key, der) in &node.checkup.certificates {
            check_expiry(node.name(), key, der, findings);
        }
    }
}

pub(super) fn check_expiry(at: &str, title: &str, der: &[u8], findings: &mut Findings) {
    let Ok((_, certificate)) = x509_parser::parse_x509_certificate(der) else { return };
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().cast_signed();
    let left = certificate.validity().not_after.timestamp() - now;
    let advice = "Renew it. No new connection works once it has expired.";
    if left < 0 {
        findings.fault(Area::Certificates, at, format!("{title} has expired"), advice);
    } else if left < WARN_WITHIN_DAYS * DAY_S {
        let what = format!("{title} expires within {} days", left / DAY_S + 1);
        findings.warn(Area::Certificates, at, what, advice);
    }
}
