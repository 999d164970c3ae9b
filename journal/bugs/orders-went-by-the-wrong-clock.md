# `set-clock` and a restore went by the wrong clock

**Found by** the tester of the operator's tools, a model; keeper-1 and keeper-3.

**How it showed.** `decant set-clock` for the only node with a right clock took the cluster a day ahead, with the two wrong ones. And if the founder of a restored cluster was an hour ahead, all actors that had been awake slept for an hour.

**The cause.** Both used the wall time. That is the neighbours' median once they have answered, where the order meant the machine's own clock. Before that it is the machine's own, where the restore needed the cluster's.

**The fix.** `set-clock` is refused at a node whose clock is overruled. Going by that one clock would let a slip of the operator's do what no minority of machines may. A restore waits until the cluster's time is known, and takes its alarms and its generation from that.

**The tests.** `an_operator_who_names_the_only_right_clock_does_not_get_the_time_of_the_wrong_ones` and `a_restored_actor_wakes_though_the_founders_clock_is_ahead`. Each failed without its fix. The second did so only at the third try:
a simulated founder whose own links are slow opens its log late too, so it is one of its neighbours that must be slow.

**The cost.** A restore begins a round trip later.
