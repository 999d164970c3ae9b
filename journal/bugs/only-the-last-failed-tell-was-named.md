# Rust's `flush` named only the last tell that had failed

**How it showed.** A tester of the client libraries sent three tells that panic, and called `flush` until it succeeded. It named the last one, and the other two passed for done.

**The cause.** A channel kept one failure, and the highest number that a call had named. So a late failure with a lower number could get lost with no error at all.

**The fix.** It keeps each failure until a call has named it. TypeScript keeps one too, but logs each with its number, and C# throws each from `Poll`.

**The test.** `each_tell_that_has_failed_is_named_once`, in `e2e/tests/clients/calls.rs`, fails without the fix.

**The cost.** A failure that is unread takes twice the memory.
