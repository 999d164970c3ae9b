# A stalled proxy kept a client, or had its join admitted again

**How it showed.** A tester of the client libraries had a proxy hold what a client sent. In two ways that did harm.

- With both directions held, the library joined over another connection, played and left. After 140 s the old `join` came, the actor had forgotten the session, and `on_join` ran again.
- With only the way to the node held, all three libraries stayed for as long as that lasted.

**The cause.** Nothing ended a connection that brings nothing. And each probe has the node write a `pong`, which a library takes for the answer to its ping.

**The fix.** A client that probes has pinged, and either leaves or pings again. So its node asks the kernel a minute later when the last byte came, and closes the connection if that was before the probe.
Input that the node has left unread, or a download, ends the doubt. A client that doesn't probe is still never closed for its silence.

**What was given up on paper.** To withhold the probe's `pong` would have clients leave a load balancer that is slow for seconds. To close every silent connection would close suspended games.

**The tests.** `a_connection_is_closed_only_if_nothing_comes_on_it_for_a_minute_after_a_probe` in the gateway, and `a_check_says_for_how_long_nothing_has_come_unless_input_is_left_unread` at the edge.
On real nodes behind a balancer that was stalled towards them, each library resumed once and heard every line. That takes two minutes, and isn't kept as a test.

**What is left.** A join could still come late on a connection that nobody probed. That was [mended later](a-late-join-was-admitted-again.md).
A client that hears pushes sees no silence, so it stays on a connection that is stalled only towards the node, until its actor closes it as too slow.

**The cost.** Two system calls for each check of a connection. A client is closed whose upload a proxy hides for a minute after a probe, or that is suspended for a minute straight after one.
