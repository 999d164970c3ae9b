# In C#, a loading screen ended a new session

**How it showed.** A game made a `Client`, queued an ask, and didn't poll for 16 s. Its first `Poll` ended the session with "no door could be reached", though
the socket had long been open. The README promises that a loading screen loses nothing.

**The cause.** `ConnectTimeout` ran on the clock, but the library says `hello` only inside `Poll`. So the time in which it could do nothing was held against
the cluster.

**The fix.** A pause between two polls counts for a quarter of a second at most. The two minutes for which `Close` goes on trying had the same flaw, and are
counted in the same way. The limits are compared with the start of the poll, so a slow listener uses up none of them either.

The Rust and TypeScript libraries don't wait for a game's polls, and are unchanged.

**The test.** `ALoadingScreenDoesNotCountAgainstTheTimeToConnect`, in the C# calls, sleeps for longer than its limit.

**The cost.** A game that polls less than four times a second waits longer than `ConnectTimeout` for a cluster that can't be reached.

**Second reading.** I only read this, and found nothing. A game that polls once a second now waits four times as long before it gives up.
