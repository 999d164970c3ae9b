//! The last word on every actor: its state, rebuilt from all that was sent to it, and its timer.

use std::collections::HashMap;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Check, Findings};
use crate::{
    game::{Key, Mark, Payload, Summary},
    workload::Population,
};

/// A client sent the plays numbered up to `count` to an actor.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Plays {
    pub(crate) from: Key,
    pub(crate) to: Key,
    pub(crate) count: u64,
    /// The player that passed them on, if one did.
    pub(crate) via: Option<Key>,
}

/// What one actor was sent.
#[derive(Default)]
struct Mail {
    plays: Vec<Plays>,
    reports: Vec<(Key, u64)>,
}

/// Judges each summary, which is listed under the actor that was asked for it.
pub(crate) fn judge_summaries(
    population: &Population,
    plays: &[Plays],
    summaries: &[(Key, Summary)],
) -> Findings {
    let mut mail = HashMap::<Key, Mail>::new();
    for plays in plays {
        mail.entry(plays.to).or_default().plays.push(*plays);
        if let Some(player) = plays.via {
            mail.entry(player).or_default().plays.push(*plays);
        }
    }
    for (from, summary) in summaries {
        for (to, count) in &summary.reports_sent {
            mail.entry(*to).or_default().reports.push((*from, *count));
        }
    }
    let none = Mail::default();
    let judged = summaries.par_iter().fold(Findings::default, |mut findings, (actor, summary)| {
        let mail = mail.get(actor).unwrap_or(&none);
        let is_wrong = summary.stamp.actor != *actor
            || summary.digest
                != implied_state(population, *actor, mail, summary.firings.count).digest();
        let describe = || format!("{actor:?} differs from what its messages imply: {summary:?}");
        findings.count(Check::StateErrors, is_wrong.into(), describe);
        judge_firings(*actor, summary, &mut findings);
        judge_reports(*actor, summary, mail, &mut findings);
        findings
    });
    judged.reduce(Findings::default, |mut all, more| {
        all.merge(more);
        all
    })
}

fn implied_state(population: &Population, actor: Key, mail: &Mail, firings: u64) -> Payload {
    let plays = mail.plays.iter().flat_map(|&Plays { from, to, count, .. }| {
        (1..=count).map(move |n| Mark::of_play(from, n, &population.message(from, to, n).0))
    });
    let reports = (mail.reports.iter())
        .flat_map(|&(from, count)| (1..=count).map(move |n| Mark::of_report(from, n)));
    let traits = population.traits(actor);
    let mut payload = Payload::new(traits.shape, &population.state(actor));
    for mark in plays.chain(reports).chain((1..=firings).map(Mark::of_firing)) {
        payload.rewrite(traits.dirty, mark);
    }
    payload
}

/// A late firing is no error. It catches up, which a skipped one never does.
fn judge_firings(actor: Key, Summary { firings, .. }: &Summary, findings: &mut Findings) {
    let errors = firings.count.abs_diff(firings.due).max(firings.early.min(1));
    findings.count(Check::TimerErrors, errors, || format!("{actor:?}: {firings:?}"));
}

fn judge_reports(
    actor: Key,
    Summary { reports, .. }: &Summary,
    mail: &Mail,
    findings: &mut Findings,
) {
    let sent = mail.reports.iter().map(|(_, count)| count).sum();
    let describe = || format!("{actor:?} was sent {sent} reports, and got {reports:?}");
    findings.count(Check::Misrouted, reports.misrouted, describe);
    findings.count_runs(reports.count, sent, sent, reports.out_of_turn, describe);
}
