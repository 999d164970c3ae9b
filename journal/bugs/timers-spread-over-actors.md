# One player's timers filled a node by way of many actors

**How it showed.** A second reader of [tabs](timers-filled-a-node.md) had one account leave a timer of 200 KB at each of 600 actors of one node. The node grew by 154 MB.
Effects did the same.

**The cause.** Every actor may have 256 KiB of timers and effects, however full its node's pool is, and nothing added up one player's tabs. Only the rate of its messages
bounded it, and a timer can wait for hours.

**The fix.** The sweep adds up each player's tabs, as it does its sessions (`host/rates.rs`). One who has 16 MiB may start no timer or effect on that node until it has less.
A tab counts for 1 MiB at most. It has its own limit, and may hold a game's clockwork, which mustn't stop the player who has wound it everywhere else.

**The test.** `timers_that_a_player_has_spread_over_many_actors_fill_no_node`, in `attacks/parking.rs`, fails without it with "it was not refused".

**The cost.** A hash for each tab in each sweep.

**What is left.** The sum is up to two sweeps late, which is ten seconds, or 20 MB more at the default rate. The attack above had a hundred times that rate, and still works with it.
A sleeper's timers don't count, since they take no memory.
