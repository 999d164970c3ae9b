# A slow node filled a whole actor, and its clients were closed for that

**How it showed.** With 20 nodes at 86,000 messages a second, 69 channels of reading clients in one room were closed: "its actor had over 67108864 bytes unread". The simulator shows the
same with one listener behind a link that takes a second.

**The cause.** A session's own limit [excuses](closed-for-a-slow-node.md) what waits for its node. But memory is finite, so the actor's limit, and the pool of the actor's node, closed those who were
furthest behind whoever was to blame. The only other way to bound it is to make fewer deliveries.

**The fix.** The actor's limit now counts only what is the clients' own doing. Once half as much again waits for slow nodes, the actor is *held*: it takes mail, and so confirmations, but runs no turn
and fires no timer. Its senders then wait as for any slow actor. While half of its node's pool is used, 1 MiB is enough to hold it. An actor that is half full asks who is slow whenever a backlog has doubled,
so that many small backlogs are judged too. A client that doesn't read, or is away, earns no excuse and holds nobody. If a hold makes no room for 8 s, it ends at the next sweep, and the old rule applies.
Otherwise a node that has died in an outage of the directory would stop the room until that ends.

**The tests.** In the simulator's `scenes/clients.rs`, `a_client_is_not_closed_if_its_slow_node_fills_the_whole_actor` and `…_fills_the_pool_of_its_actors_node` failed before the fix.
`a_client_that_does_not_read_holds_up_no_full_actor` and `a_node_that_delivers_nothing_holds_up_a_full_actor_only_for_seconds` guard the two traps.

The run of 20 nodes was not repeated. Four nodes with one of them starved, and broadcasts of 1,500 bytes, closed nobody in two runs with the fix, nor in two without. That load was far too much for the busy machine:
answers took over 100 s, and one run with the fix, the only one with its logs on a disk, was cut short with answers outstanding.

**What failed on the way.** I first counted the hold in sweeps, which in the simulator are so short that it ended before the slow node's first answer.

**What is left.** An actor learns the size of a turn's deliveries only by running it. So one turn each of very many actors can still use up their node's pool
(`known_issue_one_delivery_each_of_many_actors_to_a_slow_node_closes_nobody`). And clients whose own links are slow can together fill an actor, and then the furthest behind are closed.
To wait for those would let anybody stop a room by reading slowly (`known_issue_players_on_slow_links_who_fetch_much_from_one_actor_are_not_closed`).
We also weighed postponing only the messages whose handler has lately made large deliveries, and didn't build it. With a hold's 8 s it saves no link that needs longer for its download. With more, nine accounts that read slowly
could keep everybody from fetching the room's state, where today they harm only themselves.

**The cost.** A room with 32 MB waiting for one node runs at that node's pace, for all its players, and can stand still for 12 s. An actor can keep 96 MB where it kept 64.
