# A node that was suspended answered a query from its old index

**Found by** a tester, a model; record-1.

**How it showed.** A machine was suspended for 5 s with its monotonic clock. As it woke, 12 of 13 pages were complete and lacked acknowledged turns.

**The cause.** The host trusted its lease, and waited only for the commit of the index's last change, which was long past.

**The fix.** Each answer waits for the commit of a batch that is sent after the search, as a refusal does. That needs no clock, so it also covers a stop just after the loop has read the time. The index no longer notes its last change.

**The test.** `a_node_that_was_suspended_shows_nothing_of_the_shards_that_it_has_lost`.

**The cost.** Each round of a query takes a commit more. A node that gets queries and runs no turns commits empty batches.
