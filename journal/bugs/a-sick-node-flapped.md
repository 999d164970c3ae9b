# A sick node that was needed began and stopped emptying several times a second

**How it showed.** In one seed of the simulator a sick node began to empty itself and returned four times in two seconds, with writes to the directory each time.

**The cause.** A node returns from emptying itself as soon as the others can't do without it, and began again as soon as they could. Whether they can depends on
their standings and their room, which can change from one tick to the next, not least by what the sick node gives them.

**The fix.** A node that has returned while it is still sick stays in use for ten checkups, which is 10 s, before it may begin again. It is still named, and is still
given nothing that another node can take. The return itself is not delayed, since the cluster may need the node at once.

**The test.** `a_node_that_was_needed_rests_before_it_empties_itself_again`, in `core/src/health.rs`. It is a test of the rule alone. The seed that showed the flapping
was not played again, since the simulator's draws have changed.

**What is left.** If the need keeps coming and going, the node still begins and returns every 10 s.

**The cost.** A sick node that was needed only for a moment keeps its actors and clients up to 10 s longer.

**Second reading.** I only read this, and found nothing.
