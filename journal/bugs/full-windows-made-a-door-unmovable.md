# Full windows made a door unmovable

**Found by** the tester of the server's side of connections, a model; edge-6.

**How it showed.** 100 backends kept their windows of 4 MiB full. A batch of their sockets had 48 MB and missed its timeouts, or had 258 MB and broke the link. The drain never ended.

**The cause.** The edge bounded a batch by its sockets' bytes. The gateway guessed at its own part from a pool that windows aren't in.

**The fix.** The batch is cut where it is built, by the bytes that the gateway has really exported: 1 MiB, halved with each retry (`core/src/doors/departure.rs`). `Freeze` says how many of the picked connections go, and the others go on
until the next pick. One connection can be larger than that, so a batch's timeout grows with its bytes. The guess is deleted.

**What was rejected.** Dividing a bound by the node's largest connection needs no new action. But one backend would then make batches of one of 5,000 players.

**The test.** `a_batch_is_cut_by_its_clients_unacknowledged_messages_and_shrinks_after_a_failure`, in `core/src/doors/tests.rs`.

**The cost.** Connections that are picked and not frozen are held for one more exchange between two threads.
