//! Turns an abort in the game's code into a turn that never ends, which the watchdog can
//! quarantine.
//!
//! A stack that overflows, a failed allocation and a panic in a destructor all end in SIGABRT. If
//! the process just died, the message would go on to kill each node that inherits its actor.

#![allow(unsafe_code, reason = "a signal handler, and a stack for it")]

use std::{
    io, ptr,
    sync::atomic::{AtomicI32, Ordering::Relaxed},
};

use super::{thread::IN_TURN, thread_state::Thread};
use crate::tuning::workers::{ABORT_STACK_BYTES, GIVE_UP_SECONDS};

/// The id of the thread that has aborted, or 0.
static CAUGHT: AtomicI32 = AtomicI32::new(0);

/// A thread's stack for signals, for as long as this lives. It takes no memory until it is used.
pub(super) struct SignalStack(Vec<u8>);

impl Drop for SignalStack {
    fn drop(&mut self) {
        let ss_size = self.0.capacity();
        let off = libc::stack_t { ss_sp: ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size };
        // SAFETY: it only makes the kernel forget the stack, which is freed next.
        unsafe { libc::sigaltstack(&off, ptr::null_mut()) };
    }
}

/// Must be called on each thread that runs turns.
pub(super) fn catch_aborts_in_turns() -> io::Result<SignalStack> {
    let mut memory = SignalStack(Vec::with_capacity(ABORT_STACK_BYTES));
    let stack = libc::stack_t {
        ss_sp: memory.0.as_mut_ptr().cast(),
        ss_flags: 0,
        ss_size: ABORT_STACK_BYTES,
    };
    // SAFETY: the stack is freed only once the kernel has forgotten it, and zeros are a valid
    // `sigaction`.
    let failed = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_abort as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaltstack(&stack, ptr::null_mut()) != 0
            || libc::sigaction(libc::SIGABRT, &action, ptr::null_mut()) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(memory) }
}

pub(super) fn was_caught_on(thread: Thread) -> bool {
    CAUGHT.load(Relaxed) == thread.0.as_raw_nonzero().get()
}

/// The alarm would outlive a restart, which keeps the process.
pub(super) fn cancel_alarm() {
    // SAFETY: it has no preconditions.
    unsafe { libc::alarm(0) };
}

extern "C" fn on_abort(signal: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `info`, and all these calls may be made in a handler.
    unsafe {
        // One that comes from outside says nothing about the turn that happens to run.
        if IN_TURN.get() && (*info).si_pid() == libc::getpid() {
            CAUGHT.store(libc::gettid(), Relaxed);
            libc::alarm(GIVE_UP_SECONDS);
            loop {
                libc::pause();
            }
        }
        // This ends the process as usual.
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
