# A library that read a burst on many channels was taken for away

**Found by** the tester of the players' side, a model; players-1 of its last hour.

**How it showed.** Behind a proxy, on a line of 40 KB a second, 48 rooms each broadcast 6 KB. All three libraries read a push every 0.26 s, and their match got `on_away` and `on_back`.
A C# game got the same if it didn't poll while one push of 400 KB came.

**The cause.** A node puts no pings between a library's output, and its one ping for quiet waits in the proxy behind the burst. It relies on the library to send something. But the 8 KiB after which an `ack` goes out
at once are counted for each channel, and a library that hears frames pinged only within one download. In C# only `Poll` sent even that.

**The fix.** A session counts what has come on its connection since its last frame went out. With 8 KiB and a second it sends a `ping`, unless another frame goes out anyway.
The C# socket has the same rule on its own thread, with two seconds, so it speaks only while the game doesn't poll.

**What was rejected.** A ping for any frame that comes a second after the last went out: every listener would pay that, for ever. Counting the acknowledgements' 8 KiB over all channels: that leaves views out, and makes mail for each actor.
Pings from the node between the output [harmed clients before](pings-between-output-harmed-plain-clients.md).

**The tests.** `clients/conformance/reading.script` for all three libraries, and `ASocketShowsThatItReadsThoughNobodyPolls`.

**The cost.** At most one more ping and pong a second, for a client that reads over 8 KiB and sends nothing.

**What is left.** The libraries of 9b4b1d2f lack the rule, and so does a C# game's own `ISocket` while it doesn't poll. On a line of under about 3 KB a second, 8 KiB are themselves an absence: a tester, a model, saw it for 5 of 9 clients at 2,400 bytes a second, 1 of 6 at 3,000, and none of 9 at 4,000.
