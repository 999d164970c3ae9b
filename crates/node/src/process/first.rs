//! A node as process 1 of a container, for which the kernel drops every signal that has no handler.
//!
//! Those that would end any other process are made to end this one too.

#![allow(unsafe_code, reason = "a signal handler")]

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use nix::sys::signal::{SigHandler, SigSet, Signal, signal};

const STOPS: [Signal; 2] = [Signal::SIGTERM, Signal::SIGINT];

static ARE_STOPS_OBEYED: AtomicBool = AtomicBool::new(false);

/// Later handlers call this one too.
extern "C" fn end(number: c_int) {
    if number == libc::SIGALRM || !ARE_STOPS_OBEYED.load(SeqCst) {
        // SAFETY: it has no preconditions, and may be called in a signal's handler.
        unsafe { libc::_exit(128 + number) }
    }
}

pub(crate) fn end_at_signals() -> nix::Result<()> {
    if std::process::id() != 1 {
        return Ok(());
    }
    for number in STOPS.into_iter().chain([Signal::SIGALRM]) {
        // SAFETY: the handler only reads an atomic, and exits.
        unsafe { signal(number, SigHandler::Handler(end)) }?;
    }
    SigSet::from_iter(STOPS).thread_unblock()
}

/// The node has handlers of its own now, and is about to join.
pub(crate) fn note_that_stops_are_obeyed() {
    ARE_STOPS_OBEYED.store(true, SeqCst);
}

/// Has a stop wait until the program that replaces this one has a handler.
pub(super) fn keep_stops_over_a_restart() {
    if std::process::id() == 1 {
        _ = SigSet::from_iter(STOPS).thread_block();
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use nix::sys::signal::raise;

    use super::*;

    #[test]
    fn process_1_ends_at_a_stop_that_came_while_it_restarted() {
        if std::process::id() == 1 {
            keep_stops_over_a_restart();
            raise(Signal::SIGTERM).unwrap();
            return end_at_signals().unwrap();
        }
        if !Command::new("unshare").args(["-pf", "true"]).status().is_ok_and(|it| it.success()) {
            return println!("skipped: it needs root, for a namespace of processes");
        }
        let mut command = Command::new("unshare");
        command.arg("-pf").arg(std::env::current_exe().unwrap()).arg("process_1_ends_at_a_stop");
        assert_eq!(command.output().unwrap().status.code(), Some(143));
    }
}
