# A second `await` left the game's thread

*Partly superseded: calls now return [an awaitable of their own](../exact-values.md).*

**How it showed.** A tester of the clients suspected it from reading. On .NET Core 3.1, with no synchronization context, two methods awaited `WhenConnected`. The first went on inside `Poll`, and the
second on the thread pool. Mono runs both inside.

**The cause.** Microsoft's runtime goes on at once with only the first who awaits a task. `WhenConnected` gave all its callers the same one.

**The fix.** Each call of the library returns a task of its own.

**What stays.** A game can still await one task in two places. The second then runs where its `await` has noted, which the library can't change: in an engine on the game's thread after `Poll`, and
otherwise on the pool, where a call of the client throws. A subclass of `Task` with an awaiter of its own would help only until the game keeps it as a `Task`. A type that is no task would take `Task.WhenAll` from games, and a synchronization
context of the library's would catch every other `await` of that thread. None was built. It is a known issue, whose test is `KnownIssueBothWhoAwaitOneTaskGoOnInsidePoll`. That fails on .NET Core 3.1, and passes on Mono.

**The test** is `EachWhoWaitsForTheConnectionHasATaskOfItsOwn`. It runs on Mono, so it sees only that the tasks differ. The threads were checked by hand on .NET Core 3.1, before and after.
