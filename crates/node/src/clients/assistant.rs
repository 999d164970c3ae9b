//! The thread that does the gateway's routine work for a busy node, and the line in which the partitions' batches
//! wait for it.
//!
//! A quiet node's batches go straight to the loop, which spares them a thread's wake-up each way. Whichever way
//! they take, they keep their order.

use std::{collections::VecDeque, mem, time::Instant};

use decant_core::{Assistant, Shift, driver::Action};
use parking_lot::{Condvar, Mutex};

use super::{Commands, EdgeCommand, outboxes::Outboxes};
use crate::tuning::clients::SHIFT_TIME;
use crate::{
    clock::Clock,
    inbox::{Gathered, Inbox, Input},
    stalls::Stopwatch,
};

pub(super) struct Line {
    state: Mutex<State>,
    called: Condvar,
    assistant: Assistant,
    inbox: Inbox,
}

#[derive(Default)]
struct State {
    way: Way,
    batches: VecDeque<Gathered>,
    is_called: bool,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
enum Way {
    /// Batches go to the loop.
    #[default]
    Direct,
    /// They wait here, until the loop has handled those that went to it.
    Opening,
    Assisted,
    /// They wait here, until the assistant has sent them all on to the loop.
    Closing,
    Stopped,
}

impl Line {
    pub(super) fn new(assistant: Assistant, inbox: Inbox) -> Self {
        Self { state: Mutex::default(), called: Condvar::new(), assistant, inbox }
    }

    pub(super) fn post(&self, batch: Gathered) {
        let mut state = self.state.lock();
        if state.way == Way::Direct {
            return self.inbox.post(Input::Clients(batch));
        }
        state.batches.push_back(batch);
        self.call(&mut state);
    }

    fn call(&self, state: &mut State) {
        if !mem::replace(&mut state.is_called, true) {
            self.called.notify_one();
        }
    }

    /// The loop is about to take all batches that went to it, and then wants help.
    pub(super) fn prepare(&self) {
        let mut state = self.state.lock();
        if state.way == Way::Direct {
            state.way = Way::Opening;
        }
    }

    /// The loop has handled those, and has either lent its gateway or kept it.
    pub(super) fn settle(&self, is_lent: bool) {
        let has_dispatches = is_lent && self.assistant.has_dispatches();
        let mut state = self.state.lock();
        if matches!(state.way, Way::Opening | Way::Assisted) {
            state.way = if is_lent { Way::Assisted } else { Way::Closing };
        }
        if has_dispatches || state.way == Way::Closing || !state.batches.is_empty() {
            self.call(&mut state);
        }
    }

    pub(super) fn stop(&self) {
        let mut state = self.state.lock();
        state.way = Way::Stopped;
        self.call(&mut state);
    }

    /// The assistant's thread.
    pub(super) fn run(&self, commands: Commands, clock: Clock) {
        let (mut outboxes, mut has_more) = (Outboxes::new(commands), false);
        let mut stopwatch = Stopwatch::new("the gateway's assistant");
        loop {
            let mut state = self.state.lock();
            while !mem::take(&mut state.is_called) && !has_more {
                self.called.wait(&mut state);
            }
            match state.way {
                Way::Stopped => return,
                Way::Closing => {
                    self.inbox.post_all(state.batches.drain(..).map(Input::Clients));
                    state.way = Way::Direct;
                }
                _ => {}
            }
            drop(state);
            let now = stopwatch.wake(Instant::now());
            let shift = self.assistant.begin_shift(clock.instant(now));
            has_more = shift.is_some_and(|shift| self.work(shift, &mut outboxes));
            stopwatch.lap("worked");
        }
    }

    /// Gives input and deliveries a part of one shift each. Returns whether another should follow at once.
    fn work(&self, mut shift: Shift, outboxes: &mut Outboxes) -> bool {
        let act = &mut |action| match action {
            Action::Client(id, action) => outboxes.push(EdgeCommand::Client(id, action)),
            Action::HoldLargeMessages(holds) => {
                outboxes.push(EdgeCommand::HoldLargeMessages(holds))
            }
            other => unreachable!("{other:?} is not for a client"),
        };
        let mut inputs = Vec::new();
        let mut has_more = self.take_batches(&mut shift, &mut inputs, act);
        let until = Instant::now() + SHIFT_TIME;
        while !shift.is_interrupted() && shift.deliver(act) {
            if Instant::now() > until {
                has_more = true;
                break;
            }
        }
        outboxes.leave();
        inputs.extend(shift.end().then_some(Input::Results));
        self.inbox.post_all(inputs);
        outboxes.call();
        has_more
    }

    /// The loop still gets each batch, without the events that are handled. So sockets are left unread while
    /// the loop is behind, as without an assistant. Returns whether more are waiting.
    fn take_batches(
        &self,
        shift: &mut Shift,
        for_the_loop: &mut Vec<Input>,
        act: &mut dyn FnMut(Action),
    ) -> bool {
        let until = Instant::now() + SHIFT_TIME;
        while let Some(mut batch) = self.next_batch() {
            let (mut events, mut others) = (mem::take(&mut batch.events).into_iter(), Vec::new());
            let mut is_routine = true;
            while events.len() > 0 && is_routine && !shift.is_interrupted() {
                is_routine = shift.handle(&mut events, &mut others, act);
            }
            for_the_loop.extend(others.into_iter().map(Input::Event));
            if events.len() > 0 {
                batch.events = events.collect();
                let mut state = self.state.lock();
                state.batches.push_front(batch);
                if !is_routine && state.way == Way::Assisted {
                    state.way = Way::Closing;
                }
                return true;
            }
            for_the_loop.push(Input::Clients(batch));
            if Instant::now() > until {
                return true;
            }
        }
        false
    }

    fn next_batch(&self) -> Option<Gathered> {
        let mut state = self.state.lock();
        if state.way == Way::Assisted { state.batches.pop_front() } else { None }
    }
}
