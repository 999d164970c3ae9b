//! A node as process 1 of a container, for which the kernel drops every signal that has no handler.
//!
//! Those that would end any other process are made to end this one too, from before `main` until it sets a handler of its own.

#![allow(unsafe_code, reason = "a signal handler, and code that runs before `main`")]

use std::ffi::c_int;

use nix::sys::signal::{SigHandler, SigSet, Signal, signal};

const STOPS: [Signal; 2] = [Signal::SIGTERM, Signal::SIGINT];

/// A game may load its maps for long before it starts its node.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = end_at_signals;

extern "C" fn end_at_signals() {
    if std::process::id() != 1 {
        return;
    }
    for number in STOPS.into_iter().chain([Signal::SIGALRM]) {
        if handler_of(number as c_int) == libc::SIG_DFL {
            // SAFETY: the handler only makes calls that a handler may make.
            _ = unsafe { signal(number, SigHandler::Handler(end)) };
        }
    }
    _ = SigSet::from_iter(STOPS).thread_unblock();
}

/// Tokio's handlers call the one that they have replaced, which must then do nothing.
extern "C" fn end(number: c_int) {
    if handler_of(number) == end as extern "C" fn(c_int) as libc::sighandler_t {
        // SAFETY: it has no preconditions, and may be called in a signal's handler.
        unsafe { libc::_exit(128 + number) }
    }
}

fn handler_of(number: c_int) -> libc::sighandler_t {
    // SAFETY: zeroes are a valid action. The call only writes to that, and may be made in a signal's handler.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(number, std::ptr::null(), &raw mut action);
        action.sa_sigaction
    }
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
    use tokio::signal::unix::SignalKind;

    use super::*;

    /// Runs the test of this name anew, as process 1, where it does `work`.
    fn assert_exit_as_process_1(name: &str, code: i32, work: impl FnOnce()) {
        if std::process::id() == 1 {
            return work();
        }
        if !Command::new("unshare").args(["-pf", "true"]).status().is_ok_and(|it| it.success()) {
            return println!("skipped: it needs root, for a namespace of processes");
        }
        let mut command = Command::new("unshare");
        command.arg("-pf").arg(std::env::current_exe().unwrap()).arg(name);
        assert_eq!(command.output().unwrap().status.code(), Some(code));
    }

    #[test]
    fn process_1_ends_at_a_stop_before_its_node_has_started() {
        assert_exit_as_process_1("process_1_ends_at_a_stop_before", 143, || {
            raise(Signal::SIGTERM).unwrap();
        });
    }

    #[test]
    fn process_1_ends_at_a_stop_that_came_while_it_restarted() {
        assert_exit_as_process_1("process_1_ends_at_a_stop_that_came", 143, || {
            keep_stops_over_a_restart();
            raise(Signal::SIGTERM).unwrap();
            end_at_signals();
        });
    }

    #[test]
    fn process_1_leaves_a_stop_to_a_handler_of_its_own() {
        assert_exit_as_process_1("process_1_leaves_a_stop", 7, || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                let mut stops = tokio::signal::unix::signal(SignalKind::terminate()).unwrap();
                raise(Signal::SIGTERM).unwrap();
                stops.recv().await;
                std::process::exit(7)
            })
        });
    }
}
