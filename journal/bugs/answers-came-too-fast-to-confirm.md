# A client was closed for answers that it had no time to confirm

**How it showed.** A tester of the client libraries asked for two answers of 3 MB at once, or a backend for a thousand of 20 KB, with no fault. A client that read at once was closed as `too_slow`
in one run of six, and the backend in most. Asks that had run lost their answers.

**The cause.** A node writes as fast as a socket takes it. So 4 MiB were unconfirmed within milliseconds of the first byte, and the first answer to who is slow closed the session.

**The fix.** While only answers have a session over its limit, it is closed once it has confirmed nothing for 3 s, or its socket is stuck (`Patience` in `actor/blame.rs`). The actor is visited at each tick meanwhile.
Those answers still count for the player's 8 MiB and the actor's 64 MB, so one session can keep no more than two could before.

**On the way.** Postponing a session's own messages while its backlog is large was given up on paper. Confirmations reach an actor only at ticks, so that would hold a backend to some megabytes a tick.
Counting the time in sweeps was simpler, but a client that confirms nothing would have stayed for up to 10 s.

**The tests.** The story `a_client_has_time_to_read_the_answers_that_come_all_at_once`, and the one after it for a client that confirms nothing. The tester's script closed 15 of 64 channels before, and none of 64 since.

**The cost.** A client that asks and confirms nothing is closed 3 s later. A backend that reads more slowly than it asks can make an actor keep 64 MB, and not 4 MiB.

**What is left.** A player was still closed if over 8 MiB of answers waited at once, which is [mended in part](a-player-asked-for-more-than-is-kept.md). It still is beyond 4 MiB if one takes it over 3 s.
