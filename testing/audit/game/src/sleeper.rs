//! Actors that no client joins, so they sleep between the letters and timers that wake them.

use std::time::Duration;

use decant::{Actor, Context, Handle, Inbox, data, message};

use crate::ledger::{Cause, micros, post};

/// Numbers the letters that it gets, and tells each sender its number.
#[data]
#[derive(Default)]
pub(crate) struct Sleeper {
    count: u64,
}

#[data]
pub(crate) struct Count {
    pub(crate) id: String,
    pub(crate) ledger: String,
    /// If it isn't 0, the letter is counted only when a timer of this length has fired.
    pub(crate) after_ms: u64,
    /// When that timer was set, in microseconds.
    pub(crate) set_at: u64,
}
message!(Count, "count");

impl Actor for Sleeper {
    const KIND: &str = "sleeper";

    fn register(inbox: &mut Inbox<Self>) {
        inbox.internal::<Count>();
    }
}

impl Handle<Count> for Sleeper {
    fn handle(&mut self, count: Count, cx: &mut Context<Self>) {
        if count.after_ms > 0 {
            cx.after(
                Duration::from_millis(count.after_ms),
                Count { after_ms: 0, set_at: micros(cx), ..count },
            );
            return;
        }
        self.count += 1;
        let mut number = Cause::new("number", &count.id, cx.key());
        (number.value, number.to) = (self.count, count.set_at.to_string());
        post(&count.ledger, number, cx);
    }
}
