//! What the watchdog has to make do with in a build without Linux's code.

/// An abort in a turn ends the process, as it would in any program.
pub(super) mod aborts {
    pub(crate) struct SignalStack;

    pub(crate) fn catch_aborts(_: bool) -> std::io::Result<SignalStack> {
        Ok(SignalStack)
    }

    pub(crate) fn was_caught() -> bool {
        false
    }

    pub(crate) fn has_a_stray_aborted() -> bool {
        false
    }

    pub(crate) fn blame(_: super::thread_state::Thread) {}

    pub(crate) fn was_caught_on(_: super::thread_state::Thread) -> bool {
        false
    }

    pub(crate) fn cancel_alarm() {}

    pub(crate) fn claim_thread() {}
}

/// Nothing is known of the thread, so a turn is judged by the clock alone.
pub(super) mod thread_state {
    use std::time::Duration;

    #[derive(Clone, Copy, PartialEq, Eq, Hash)]
    pub(crate) struct Thread(std::thread::ThreadId);

    pub(crate) struct ThreadState {
        pub(crate) waiting: bool,
        pub(crate) cpu: Duration,
        pub(crate) page_faults: u64,
    }

    pub(crate) fn page_faults() -> u64 {
        0
    }

    pub(crate) fn resident_bytes() -> u64 {
        0
    }

    impl Thread {
        pub(crate) fn lower_priority(self, _: i32) {}

        pub(crate) fn confine(self) {}

        pub(crate) fn current() -> Self {
            Self(std::thread::current().id())
        }

        pub(crate) fn state(self) -> Option<ThreadState> {
            Some(ThreadState { waiting: true, cpu: Duration::ZERO, page_faults: 0 })
        }
    }
}
