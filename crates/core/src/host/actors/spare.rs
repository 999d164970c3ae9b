//! Keeps the emptied lists of finished visits for later ones, so that a usual visit allocates none.

use crate::actor::Report;
use crate::api::tuning::turns::{SPARE_LIST_BYTES, SPARE_REPORTS};
use crate::mail::Envelope;

#[derive(Default)]
pub(in crate::host) struct Spare {
    #[allow(clippy::vec_box, reason = "the boxes are used again too")]
    reports: Vec<Box<Report>>,
    mail: Vec<Vec<Envelope>>,
}

impl Spare {
    pub(in crate::host) fn report(&mut self) -> Option<Box<Report>> {
        self.reports.pop()
    }

    pub(super) fn mail(&mut self) -> Vec<Envelope> {
        self.mail.pop().unwrap_or_default()
    }

    /// Nothing but the room of its lists is left of the report.
    pub(in crate::host) fn keep(&mut self, mut report: Box<Report>) {
        let mail = emptied(&mut report.spent_mail);
        if mail.capacity() > 0 && self.mail.len() < SPARE_REPORTS {
            self.mail.push(mail);
        }
        if self.reports.len() < SPARE_REPORTS {
            let Report { entries, outputs, players, .. } = &mut *report;
            let lists = (emptied(entries), emptied(outputs), emptied(players));
            *report = Report::default();
            (report.entries, report.outputs, report.players) = lists;
            self.reports.push(report);
        }
    }
}

fn emptied<T>(list: &mut Vec<T>) -> Vec<T> {
    list.clear();
    let is_small = list.capacity() * size_of::<T>() <= SPARE_LIST_BYTES;
    if is_small { std::mem::take(list) } else { Vec::new() }
}
