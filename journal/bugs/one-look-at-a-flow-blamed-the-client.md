# One look at a flow blamed a client for its starved node

**How it showed.** A second reader had a node run for 0.1 s and stand for 1.1 s in turn, while a room sent its clients 3 MB a second over a fast link. Three or four of four clients, which read everything, were closed as `too_slow`.

**The cause.** The node woke, wrote a little, and then looked at the socket. Any real link has bytes in flight at that moment, which counted as a slow client. So all that had waited for the node counted against it.

**The fix.** A flow names the client only if its socket was busy for at least half of the time since the last check. Linux counts that time, in the same call as the time for which the window was shut.
A client that is too slow for its deliveries keeps its socket busy, so it is named at the second check at the latest.

**The tests.** `a_flow_that_has_only_just_begun_is_no_sign_of_a_slow_client` in the gateway, and `a_check_tells_a_flow_that_has_just_begun_from_one_that_lasts` in the edge. In the tester's case all four clients now get all 1,000 pushes, in two runs of two.

**The cost.** 32 bytes for each connection. A slow client that was idle for long is excused what is undelivered at its first check, as it mostly was before. Other systems than Linux have no such count, and go by the one look.

**What its tester found.** A player who read nothing resumed twice a second on a connection that it had left idle. Each first check excused its whole backlog, so it kept 66 MB and not 4, and its room waited for it.
The first check after a resume now finds no idleness, unless it comes over 8 s later (`a_client_earns_no_excuse_by_resuming_on_a_connection_that_it_has_left_idle`). Four such players of four are closed at 4.5 MB again.
At first no check of those 8 s did. But the second covers no time before the resume, and a starved node's clients are the ones that resume. So now only one check goes by the one look.
A player who repeated its join in place of a resume still kept over 40 MB. A join whose session already has deliveries now counts as a resume (`nor_by_joining_again_on_one`).
