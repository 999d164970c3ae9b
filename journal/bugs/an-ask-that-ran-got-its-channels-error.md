# An ask that had run got the error of one that never did

**How it showed.** A tester of the client libraries had an ask wait for a later turn, and the game close its session. It failed just as a later ask did, which never ran. So did asks whose answers a close as `too_slow` had dropped.

**The cause.** A close says that what is unacknowledged never ran. The libraries gave its error to every open ask, and no caller can see whether an ask was acknowledged.

**The fix.** Each library fails an acknowledged ask as a message, with `ended`, which already stood for an ask that has run. A close with `expired` or `halted`, and the end of a session, claim nothing and stay as they were.

**The tests.** `a_close_tells_an_ask_that_has_run_from_one_that_has_not` and its twin in the calls of C# fail without the fix. The calls of TypeScript have one too, and then never end.

**The cost.** Such an ask names the close's code only in its reason.
