# What closed connections had sent filled a link

**How it showed.** `what_closed_connections_leave_in_a_mailbox_fills_no_node` failed once on a busy machine: a gateway grew by 103 MB, where it
usually grows by 5. With the owner paused for two seconds, 150 messages of 1 MB grew a gateway by 398 MB, and by 390 MB before this round's fixes.
The failed run itself left no trace of what the node held, so the link is inferred from these runs.

**Cause.** A gateway bounds what its open connections have on their way. A connection that closes gives its credit back at once, while its messages
still wait for the link to their owner. Only the link's limit of 256 MiB bounded those. They also waited in one buffer that doubled as it grew, and the
allocator keeps freed pages for half a minute. So each byte of mail cost nearly three, and a backlog of 40 MB was enough to fail the test.

**Fix.** A link's slow lane is kept in pieces (`peers/slow_lane.rs`), and counts clients' messages apart. All links share a pool for those, of which
one alone gets 24 MiB. A message that finds no room is dropped, as it would be at its owner, and its gateway sends it again once it has asked what is missing.
Large messages are dropped before small ones, and other mail takes none of that room.

**Tests.** `what_closed_connections_leave_on_a_link_fills_no_node_and_an_open_one_loses_nothing` pauses the owner, and fails without the fix. The gateway now
grows by about 30 MB, and by 43 with three clusters on two cores.
`a_link_that_is_behind_takes_only_so_much_from_clients_and_small_messages_last` checks the bound itself. The old test is unchanged.

**On the way.** The first fix counted only messages. Made-up resumes of 500 accounts, each with 5 KB of claims, still grew a gateway by 181 MB. Now joins and
attaches count too, and that is 44 MB (`resumes_of_five_hundred_accounts_fill_no_node_and_an_honest_join_is_answered`).
The bound alone left 53 MB, and by calculation over 100 if the link moves slowly, since the buffer was compacted only when half of it was spent.

**Cost.** A message that is dropped so waits half a second or more, and longer if many channels ask at once. A plain client that closes its connection
before its message has run may lose that message, as it may at a full mailbox. No format changes.

**Second reading.** Read only, apart from the unit tests of the links, and nothing found. A library's `leave` waits for its acknowledgements, so it can't overtake a message that was dropped. Each link may keep 4 MiB of clients' mail
whatever the pool says, so the bound for a node grows with the number of its links that are behind.
