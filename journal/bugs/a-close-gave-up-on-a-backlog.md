# A close gave up on a backlog that was running

**Found by** the tester of a connection's life, a model; resumes-8.

**How it showed.** A player closed behind 1,000 slow tells. After two minutes the close failed, and about 210 never ran.

**The cause.** The two minutes counted from the call.

**The fix.** In all three libraries they count from the last acknowledgement.

**The test.** "a close waits for as long as its messages are acknowledged", in the TypeScript library's `client.test.ts`. Rust and C# read the real clock, and have no such test. The fix costs nothing.
