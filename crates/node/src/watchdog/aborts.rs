//! Turns an abort in the game's code into a turn that never ends, which the watchdog can
//! quarantine.
//!
//! A stack that overflows, a failed allocation and a panic in a destructor all end in SIGABRT. If
//! the process just died, the message would go on to kill each node that inherits its actor.

#![allow(unsafe_code, reason = "a signal handler, and a stack for it")]

use std::{
    io, ptr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use super::watched::IN_TURN;

/// After an overflow this handler runs on top of the standard library's, whose stack fits only one.
const STACK_BYTES: usize = 256 << 10;
/// The turn may have stopped inside the allocator, and so stop the watchdog. Then SIGALRM ends it
/// all.
const GIVE_UP_SECONDS: u32 = 30;

static CAUGHT: AtomicBool = AtomicBool::new(false);

/// Must be called on the thread that runs turns.
pub(crate) fn catch_aborts_in_turns() -> io::Result<()> {
    let stack = vec![0u8; STACK_BYTES].leak();
    let stack =
        libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: STACK_BYTES };
    // SAFETY: the stack is never freed, and zeros are a valid `sigaction`.
    let failed = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_abort as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
        libc::sigaltstack(&stack, ptr::null_mut()) != 0
            || libc::sigaction(libc::SIGABRT, &action, ptr::null_mut()) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub(super) fn was_caught() -> bool {
    CAUGHT.load(Relaxed)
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
            CAUGHT.store(true, Relaxed);
            libc::alarm(GIVE_UP_SECONDS);
            loop {
                libc::pause();
            }
        }
        // The handler is reset, so this ends the process as usual.
        libc::raise(signal);
    }
}
