# A drain spread its clients unevenly

**How it showed.** `a_roll_piles_no_connections_on_any_node` failed now and then. The system was wrong, and not the test: the first drain of the roll
left some tens of clients too many on one node, and later drains mostly, but not always, smoothed that out.

**Cause.** There were two. A draining node sends each client to the node with the fewest, and counts it there. Each shard that it offers is answered
with a report, which replaced that count. A report lacks the clients that are still in their handshakes, so as many again were sent.
And a node whose first report was late was left out altogether, though a small node's clients are all gone in a few milliseconds.

**Fix.** For three seconds after a client was sent to a node, its reports can raise the count but not lower it. While a first report is awaited,
which is for at most a second, clients go only at the pace that the deadline demands.

**Tests.** `a_drain_spreads_its_clients_evenly_though_their_handshakes_take_a_while` and `..._though_one_node_is_late_with_its_report`, in
`sim/src/scenes/pacing.rs`. Both fail without the fix. The test of the roll is unchanged.

**What failed on the way.** Nothing.

**Cost.** A drain's clients may begin to leave up to a second later if a node is slow to report, unless the deadline needs them to go. A node that loses
clients by itself during a drain looks fuller than it is, until it has been sent none for three seconds. No format changes.

**Second reading.** Read only, and nothing found. A node that never reports is asked anew every 3 s, so clients leave at the deadline's pace for one second in three while it is silent.
