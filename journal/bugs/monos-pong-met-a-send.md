# A C# client with TLS lost its connection with no fault

**Found by** the tester of the players' side, a model; players-2 of its last hour. [An earlier entry](pings-between-output-harmed-plain-clients.md) had foreseen it.

**How it showed.** On Mono, at an actor with `PRESENCE`, a game sent about once a second. Once in some thousands of tells the connection ended with "Specified argument was out of the range of valid values", and the match got `on_away`.

**The cause.** Mono's WebSocket answers a ping from its reader, and throws now and then if that meets a send. We didn't trace it within Mono.

**The fix.** The library reads and writes the frames itself (`Sockets/Framing.cs`), as it already made the handshake. A pong goes through the one writer.

**What was rejected.** Having the node ask a library with a frame of the protocol: a game that doesn't poll would give no answer.

**The tests.** `AMessageComesWholeThoughAPingIsBetweenItsFragments` and `MessagesOfEachLengthAreSent` hold the framing. The race has no test in the project, since it takes minutes.
In the tester's run of 300 clients, played side by side on a loaded machine, the old library lost 13 connections in 52,382 tells, and the new one none in 56,939.

**The cost.** Some 80 lines of our own. A pong waits behind the messages that are queued, whose bytes show the client's presence as well.
