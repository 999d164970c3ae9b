# A client that kept changing its heartbeat interval took its node's memory

**Found by** a tester, a model. It came from [another fix](shorter-heartbeats-began-late.md), and was in no release.

**How it showed.** Four clients sent pings that asked for two intervals in turn. Their node grew from 4 to 13 MB in 24 s, against 6 MB with one interval.

**The cause.** Each shorter interval planned a look at the connection, and the void ones stayed in the table for up to 24 s.

**The fix.** A look is planned only if the present one is too late, and then early enough for the shortest interval. So a client causes about one a second at most.

**The test.** `a_client_that_keeps_changing_its_interval_causes_one_look`.

**The cost.** One more look for each connection that asks for heartbeats.
