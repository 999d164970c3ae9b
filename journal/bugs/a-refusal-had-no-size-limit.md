# The reason of a refusal had no limit

**How it showed.** A tester of the core saw by reading that the text which `Actor::admit` returns escaped the limit on what a handler makes. One of 6 MB went out whole.

**The cause.** Only a turn's answer and outputs were measured, and a refused join has neither.

**The fix.** A failure's reason of over 4 MiB is cut to 1,000 characters, as a panic's is (`actor/state.rs`).

**The test.** `a_refusal_that_is_larger_than_a_message_may_be_is_cut_short`, in the test kit's `handlers.rs`.
