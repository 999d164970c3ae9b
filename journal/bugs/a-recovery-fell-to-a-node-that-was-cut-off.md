# A recovery fell to a node that was cut off

**Found by** a run of all tests, after other fixes had changed the simulator's draws.

**How it showed.** A zone was cut from the others, and kept etcd. In 6 seeds of 400, one player waited for over the two seconds that the story allows.

**The cause.** The zone's nodes are declared dead, and restart at once. When many are dead, a node's next run coordinates its recovery (`recovery/spread.rs`), which spreads the work after a stop of all nodes.
That run reached no replica, and others stood in only once it had said so, after 3 s. Most seeds passed because another node had sealed the log in the 20 ms before the next run joined.

**The fix.** While the next run has no log, which would show that it has reached its peers, the first of the dead node's replicas that still runs coordinates too. After a stop of all nodes no such replica is left, so nothing changes there.

**What was given up on paper.** To pass over every run without a log would give all recoveries to the first nodes that are ready after a stop of all. To wait for its missing pong takes longer than the story allows, since pings are 300 ms apart.

**What was wrong at first.** The story was made an expected failure that let one seed in ten be late. A second reader, a model, did not accept that: it passed whether or not the bug showed.

**The tests.** `a_zone_that_is_cut_off_and_keeps_the_directory_gives_up_no_node_of_the_others` is back as it was. It fails with seed 3 without the fix, and passes with the seeds 0 to 499.
`nor_do_its_actors_wait_for_its_nodes_if_those_restart_at_once` forces the race.

**The cost.** When over three nodes restart at once and others stay, two nodes may begin each recovery. The replica stops as soon as the next run has a log, unless it has read the whole log by then.
