# The simulator's judge took a dropped spare for a connection that had ended

*Superseded by [flow control](../flow-control.md): no ping of a library waits behind a message any more.*

**How it showed.** Seed 40002137 failed with "p0's connection through a door ended". The system had done nothing wrong.

**The cause.** That seed allows a connection 150 bytes of waiting messages. A player's messages waited during an outage of the directory, so its door stopped reading, and its next ping had no answer. The library dialled a spare, heard there that its node
was alive, got its pong on the first connection, and hung the spare up. That is how it is meant to go. The judge counted every hang-up.

**The fix.** It accepts the hang-up of a newer link while an older one of that player is open and isn't read. Any other is a failure as before, and so is the end of that older one.

**The test.** That seed, which passes now.

**What is left** is a known issue. In seed 51009078 the socket was read, but the ping had no answer for 1.5 s, by the code since the gateway kept it behind a message that had found no room. A real node's driver answers pings itself,
and the simulated one doesn't. The library dialled a spare, kept its connection and hung the spare up, which the judge reports.
The test is `known_issue_a_simulated_ping_does_not_wait_behind_a_message_that_found_no_room`, which replays that seed.
