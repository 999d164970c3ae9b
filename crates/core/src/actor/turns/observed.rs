//! Shows the worker each turn that runs a handler.

use decant_wire::Failure;

use super::run::Run;
use super::turn::{Input, TurnResult};
use crate::actor::image::runtime_state::RuntimeState;
use crate::api::game::{Call, Output};
use crate::api::observed::{Observed, TurnStart};
use crate::api::work::Caller;

impl Run<'_, '_, '_> {
    /// [`end_turn`](Self::end_turn) must follow.
    pub(in crate::actor) fn begin_turn<'a>(
        &mut self,
        runtime: &'a RuntimeState,
        input: &'a Input,
        (call, caller): (Call<'a>, Caller<'a>),
    ) -> TurnStart<'a> {
        let stamp = match input {
            Input::Send { stamp, .. } | Input::EffectDone { stamp, .. } => Some(stamp),
            Input::Letter(letter) => Some(&letter.originator.stamp),
            _ => None,
        };
        let since = match input {
            Input::Timer(id) => runtime.timers.get(id).map(|timer| timer.due.time),
            _ => stamp.and_then(|it| it.came()),
        };
        let start = TurnStart {
            actor: &runtime.address,
            generation: self.generation,
            call,
            caller,
            waited: since.map(|since| (self.time.since(since), self.now)),
            trace: stamp.and_then(|it| it.trace.as_ref()),
        };
        self.runner.worker.begin_turn(&start);
        start
    }

    pub(in crate::actor) fn end_turn(
        &mut self,
        start: &TurnStart,
        mut result: Result<TurnResult, Failure>,
    ) -> Result<TurnResult, Failure> {
        let Observed { waited, trace } =
            self.runner.worker.end_turn(start, result.as_ref().map(bytes_made));
        self.report.longest_wait = self.report.longest_wait.max(waited);
        if let Ok(turn) = &mut result {
            turn.trace = trace;
        }
        result
    }
}

fn bytes_made(turn: &TurnResult) -> usize {
    let answer = turn.answer.as_ref().map_or(0, |it| it.len());
    answer + turn.outputs.iter().map(Output::body_bytes).sum::<usize>()
}
