# Clients that hung up filled a node

**How it showed.** `thousands_of_tells_in_two_messages_fill_no_node` mostly grew its node by 65 to 97 MB on a busy machine, but in two runs of twelve by 104 and 131, where 100 are allowed.
A second reader saw how close it came, and a developer then saw it fail. A thousand accounts that left 75 KB each in their sockets and hung up took 189 MB.

**The cause.** There were three, found by logging the gateway's queues and the node's memory at each tick.

- A paused connection is read again once its client has hung up, since that is how its end is found. All such connections were read in turn, so each had put the whole of
  its kernel's buffer into its gateway's overflow before the first one ended. The gateway then dropped it all.
- When a route changed, a gateway sent all its unacknowledged messages again in one pass. Here they were 41,000, and the queues of that pass grew by 28 MB, and sometimes twice.
- Only its time bounded a pass of the clients' thread, and small frames take many times their size as events.

**The fix.** While the pool of input is empty, a paused connection whose client has hung up ends at once (`table/mod.rs`). A gateway sends about 4,096 messages again in
a pass, and its other channels wait for the next. A pass of the clients' thread reads no further socket once it has a megabyte.

**The tests.** `tells_that_are_left_in_the_sockets_of_clients_that_hang_up_fill_no_node` took 189 MB, and now 54 to 72. The gateway's `a_long_backlog_is_sent_again_in_full_but_over_several_passes`
and the edge's `a_pass_that_is_cut_short_leaves_the_other_players_for_the_next` have the other two. The first test is unchanged, and now takes 50 to 69 MB.
Its twin with one message, which had been seen at 80 to 87, took 68 to 84 MB in thirteen runs. So that has gained little, though it never failed.

**What failed on the way.** The bound on a pass came first, and didn't mend the test. A test with real nodes for the second cause showed 69 MB against 52, and so passed without its fix.

**A fourth cause, found later.** The twins still took 55 to 104 MB on a crowded machine, and failed in 3 runs of 13. Samples of page faults with their stacks put 20 to 45 MB in one list: the mail that waited for the
busy actor's next visit. The pool counts a tiny message as 68 bytes, and lets 120,000 into that list. Each connection that ends makes room in the gateway for the next one's, so the gateway's pool doesn't bound them.
The list now holds `mailbox_bytes` by its true size, and further senders are called back as for any lack of room. The three tests then took 69 to 96 MB in 24 runs.
The mailbox itself took 61,000 such messages, at 224 bytes each, and is now full with 14,000. That gave 64 to 87 MB in 15 runs, which is less than the arithmetic had promised.

**A fifth cause: lists that double.** With eight partitions on a crowded machine, the test with two messages took 76 to 107 MB in six runs, and failed once. With an allocator that returns each freed page at once, it took 39 to 47.
So half of the growth was freed memory. Small blocks break that up, and the next list of megabytes then needs fresh pages. Page faults named four such lists:

| list | fresh pages | remedy | then |
| --- | --- | --- | --- |
| a partition's events, which gave their room back after each message | 31 MB | It keeps that room for a second. | 8 to 16 MB |
| a partition's mail for the loop | 18 MB | It is held in chunks. | 6 to 11 MB |
| a lent host's inputs | 12 MB | The same. | about 1 MB |
| the mail for an actor's next visit, whose limit lay just beyond a doubling | 13 MB, and 22 to 27 after those three remedies | It ends at 7,000 messages, half a mailbox. | not measured alone |

The first three remedies gave 70 to 89 MB for the three tests, in 19 runs. All four gave 46 to 77 MB in 94 runs of 96, with a median of about 65. The other two took 81 and 97. We couldn't repeat those under the profiler.
By reading, nothing slows the loop down while a lent host's thread gets no core, so its inputs could pile up then. The allocator's settings were left alone, since they [prevent stalls](../stalls.md).

**The cost.** What such a client had sent was never acknowledged, and nearly all of it was dropped before too. After a move, a gateway with over 4,096 messages
waiting takes a pass more for each further 4,096. If over 7,000 messages reach an actor during one visit, the senders of the rest are called back, which costs them a round trip.
