# A node that was paused while all nodes stopped rewound its real-time actors

**How it showed.** In seed 620003232, at 72af2051, a room went back though its node had stopped in order. Nothing that was acknowledged was lost.

**The cause.** Before its last checkpoint, a node waits up to 3 s for its workers to save the real-time actors. This one was paused for 3.03 s just as it had asked them.
Its next tick found that the time was up, and ended the log before the workers had run.

**The fix.** The wait is counted in ticks, so a pause takes only one of its thirty.

**The test.** `no_match_goes_back_if_its_node_is_paused_while_all_nodes_stop` fails for all ten seeds if the first tick after the pause ends the wait. Its first version passed even so, because it paused the monotonic clock too, and no tick was due.

**The cost.** A node that gets few ticks waits longer for an actor that can't be saved, and has less time left for its checkpoint. A save that takes over thirty ticks is still given up, which is a [limit](../../docs/known-issues.md#bounds-on-time-assume-cores-of-a-nodes-own).
