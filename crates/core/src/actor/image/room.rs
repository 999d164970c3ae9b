//! The limit on an actor's runtime state.
//!
//! The lengths in an image have 32 bits, and nothing else bounds an actor's timers, its effects, or
//! its letters to many receivers. Measuring all of them for each turn would be slow. So they are
//! measured only when turns have added as much as there was room for the last time.

use decant_wire::{Code, Failure};

use super::runtime_state::RuntimeState;
use crate::actor::turns::turn::{Input, TurnResult};
use crate::api::game::Output;
use crate::api::tuning::limits::{KEEPING_BYTES, MAX_RUNTIME_BYTES};
use crate::encoding::encoded_len;

/// How many bytes turns may add before the runtime state is measured again.
#[derive(Default)]
pub(in crate::actor) struct Room(usize);

impl Room {
    /// Fails a turn whose outputs the runtime state has no room for.
    pub(in crate::actor) fn take(
        &mut self,
        runtime: &RuntimeState,
        input: &Input,
        turn: &TurnResult,
    ) -> Result<(), Failure> {
        // What goes to clients has limits of its own, once the turn is logged.
        let kept = turn.outputs.iter().map(|output| match output {
            Output::Tell { .. }
            | Output::TellWithNamesake { .. }
            | Output::Ask { .. }
            | Output::Answer { .. }
            | Output::SetTimer { .. }
            | Output::Effect { .. } => encoded_len(output) + KEEPING_BYTES,
            Output::Defer { .. } => encoded_len(input) + KEEPING_BYTES,
            _ => 0,
        });
        let answer = turn.answer.as_ref().filter(|_| !matches!(input, Input::Send { .. }));
        let bytes = kept.sum::<usize>() + answer.map_or(0, |answer| answer.len());
        if bytes > self.0 {
            self.0 = MAX_RUNTIME_BYTES.saturating_sub(encoded_len(runtime));
        }
        if bytes > self.0 || encoded_len(&turn.outputs) > MAX_RUNTIME_BYTES {
            let reason = format!(
                "its actor would keep over {MAX_RUNTIME_BYTES} bytes of timers, effects and messages; \
                 make fewer or smaller ones, and see whether any are parked"
            );
            return Err(Failure::new(Code::TooLarge, reason));
        }
        self.0 -= bytes;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use decant_wire::Message;

    use super::super::runtime_state::Sink;
    use super::*;
    use crate::actor::turns::turn::TurnRecord;
    use crate::api::tuning::limits::MAX_BODY_BYTES;
    use crate::ids::{AddressKey, TimerId};
    use crate::time::WallTime;

    #[test]
    fn turns_add_timers_up_to_the_limit_and_again_once_some_are_gone() {
        let (mut runtime, mut room) = (RuntimeState::new("a/1".parse().unwrap()), Room::default());
        let mut run = |output| {
            let (input, turn) =
                (Input::Reset, TurnResult { outputs: vec![output], ..<_>::default() });
            room.take(&runtime, &input, &turn).ok()?;
            let turn = TurnRecord { time: WallTime(0), seed: 0, input, result: Ok(turn) };
            runtime.apply(turn, &mut Sink::new(AddressKey(1), &mut Vec::new(), true));
            Some(encoded_len(&runtime))
        };
        let message = Message { name: "n".into(), body: vec![0; MAX_BODY_BYTES].into() };
        let timer = |id| {
            let (id, message) = (TimerId(id), message.clone());
            Output::SetTimer {
                id,
                after: Duration::ZERO,
                repeat: crate::api::game::Repeat::Never,
                message,
            }
        };
        let bytes = (0..2000).map_while(|id| run(timer(id))).last().unwrap();
        assert!((MAX_RUNTIME_BYTES - 3 * MAX_BODY_BYTES..MAX_RUNTIME_BYTES).contains(&bytes));
        assert!(run(Output::CancelTimer(TimerId(0))).is_some() && run(timer(0)).is_some());
    }
}
