# A door's target hung up on large downloads, and the drain said "safe"

**Found by** the tester of the clients and calls, a model; callers-5.

**How it showed.** 120 players each read an answer of 3.6 MB at twice the least rate. As a door arrived, its target closed up to five of them without a word, and an HTTP body ended behind its 200.

**The cause.** The edge drops clients once 20 MiB of output wait that the gateway hasn't set aside. One node's pools stay below that, but a move brings the source's output along, so two nodes' pools added up.

**The fix.** Whatever output a connection has when it is restored counts as set aside. The source had admitted it. The gateway still draws it from its own pool, so it admits nothing new meanwhile, and closes a client that hardly reads.

**What was rejected.** Sparing every client that keeps the least rate: the bound is there for output that nobody pays for, which a steady reader can cause too. Pacing a door by the target's room: a drain would wait for the downloads.

**The test.** `the_downloads_that_a_door_brings_cost_no_client_its_connection`.

**The cost.** A target holds its sources' unwritten output beside its own, and its other clients' larger deliveries wait for that. A socket's image has one field less.
