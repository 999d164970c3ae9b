# TypeScript's `close` succeeded, and tells had not run

**How it showed.** A tester of the clients had a backend begin its `close` while a request was still being served. That joined an actor and sent 3,000 tells. `close` resolved, and 499 to 952 of them never ran, in 3 of 3 runs.

**The cause.** `close` listed its channels once, and a join was refused only when the session had ended. C# refuses it from the start of the close, and Rust leaves such a channel at once.

**The fix.** A join fails with `left` once `close` has been called.

**The test** is `no channel is opened that a close under way would not wait for`. The tester's script was run again on a real node.
