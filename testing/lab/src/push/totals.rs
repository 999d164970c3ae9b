//! What the senders saw, summed up.

use std::sync::Arc;

use decant_client::Status;
use serde::Serialize;

use super::Schedule;
use crate::clock::Time;

const EXAMPLES: usize = 10;

pub(super) struct Totals {
    schedule: Arc<Schedule>,
    /// By the step in which the message was due.
    delays_ms: Vec<Vec<f32>>,
    /// By the step in which the answer came.
    answers: Vec<u64>,
    moves: u64,
    errors: Vec<String>,
}

/// The result of a load.
#[derive(Debug, Serialize)]
pub struct Outcome {
    /// How many actors gave a wrong answer or none, or ended in a wrong state.
    pub errors: usize,
    /// How many answers were checked.
    pub answers: usize,
    /// How often an answer came from another node than the one before.
    pub moves: u64,
    handovers: u64,
    /// Connections that broke.
    resumes: u64,
    examples: Vec<String>,
    steps: Vec<Step>,
}

#[derive(Debug, Serialize)]
struct Step {
    offered_per_second: f64,
    answered_per_second: u64,
    p50_ms: Option<f32>,
    p99_ms: Option<f32>,
    worst_ms: Option<f32>,
}

impl Totals {
    pub(super) fn new(schedule: Arc<Schedule>) -> Self {
        let steps = schedule.rates.len();
        let (delays_ms, answers) = (vec![Vec::new(); steps], vec![0; steps]);
        Self { schedule, delays_ms, answers, moves: 0, errors: Vec::new() }
    }

    pub(super) fn answer(&mut self, due: Time, now: Time, has_moved: bool) {
        let step = self.schedule.step_at(due).min(self.delays_ms.len() - 1);
        self.delays_ms[step].push(now.since(due).as_micros() as f32 / 1e3);
        if let Some(answers) = self.answers.get_mut(self.schedule.step_at(now)) {
            *answers += 1;
        }
        self.moves += u64::from(has_moved);
    }

    pub(super) fn fail(&mut self, error: String) {
        self.errors.push(error);
    }

    pub(super) fn outcome(&mut self, rates: &[f64], connections: &[Status]) -> Outcome {
        self.delays_ms.iter_mut().for_each(|delays| delays.sort_unstable_by(f32::total_cmp));
        let step = |(index, delays): (usize, &Vec<f32>)| {
            let percentile = |percent: usize| {
                delays.get(delays.len().saturating_sub(1) * percent / 100).copied()
            };
            Step {
                offered_per_second: rates[index],
                answered_per_second: self.answers[index] / self.schedule.step.as_secs(),
                p50_ms: percentile(50),
                p99_ms: percentile(99),
                worst_ms: percentile(100),
            }
        };
        Outcome {
            errors: self.errors.len(),
            answers: self.delays_ms.iter().map(Vec::len).sum(),
            moves: self.moves,
            handovers: connections.iter().map(|status| status.handovers).sum(),
            resumes: connections.iter().map(|status| status.resumes).sum(),
            examples: self.errors.iter().take(EXAMPLES).cloned().collect(),
            steps: self.delays_ms.iter().enumerate().map(step).collect(),
        }
    }
}
