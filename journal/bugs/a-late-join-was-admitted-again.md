# A late copy of a join ran `on_join` again, after `on_leave`

**How it showed.** A tester of the client libraries had a proxy hold a `join` for 140 s. The library joined over another connection, played and left. Then the old copy came, and was admitted.
[An earlier fix](a-stalled-proxy-kept-a-connection.md) covered only connections that had been probed. Its author saw by reading that a library does the same if it is long away with an unanswered join, and then repeats it.

**The cause.** An actor forgets a closed session, and nothing bounded the age of a client's join.

**The fix.** A door passes on a resuming client's join only if it knows that this was sent in the last quarter of `session_timeout`: behind a recent `welcome`, or behind the answer to a recent `again`.
Otherwise it drops the join and says `again`, which only a client that still uses that connection answers. And `repeat` now says how old the first copy is. Beyond `session_timeout` the channel is closed as `expired`.
An actor remembers a client that is away for half as long again. The libraries count the time that their device has slept, which they see by the date. A door says `joining` while it waits for the actor, so that this wait doesn't count.

**What was given up on paper.** A join that echoes the door's time needs `again` too, for a client that has heard no time lately, and its repeat would compare two nodes' clocks.
To close a connection whose join follows a long silence would close suspended games. To remember sessions for longer only moves the limit.

**The tests.** `a_join_that_a_proxy_holds_until_its_session_is_forgotten_is_not_admitted_again` was an expected failure. The gateway's are in `late_joins.rs`, and the libraries' are three cases in `resuming.script`.
No test puts a device to sleep, and the simulator draws no proxy that holds a join.

**What is left.** The guarantees state what a repeat's age assumes.

**The cost.** Two new frames from the door, and a number in `repeat`: a resuming client that was written for the old protocol has to change. A join on a connection that is over 30 s old, or has moved, takes one more round trip,
unless another has just paid for that. It waits for as long as every round trip takes over 30 s. A join that has had no word for over `session_timeout` is `expired`, though no copy may have arrived.
The libraries read the date once for each batch of frames.

**The second reader** got `on_join` to run again with no proxy: a suspended client read a `joining` that had lain in its socket, after its door had died. A library dates that frame by when it reads it. That was
[mended later](a-waiting-join-stayed-young.md), together with the door's own late copies.
