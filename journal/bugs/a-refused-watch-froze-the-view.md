# A node's view stood still if etcd answered reads and refused its watches

**How it showed.** A reader of the code asked what happens if a watch stalls while no probe fails. A silent watch was given up, and after three the directory was read afresh. But one that failed at once, as behind a proxy that allows no stream, was
only tried again. After ten seconds the node counted as without the directory, and so could neither drain nor recover another.

**The fix.** If a watch fails while the view has lacked a change for 5 s, the directory is read afresh. The node's log says why. Counting failures was rejected: three take half a second, and all nodes would read everything from an etcd that is overloaded.

**The test.** `a_node_follows_a_store_that_answers_reads_and_refuses_every_watch`, in `directory/src/driver/tests.rs`, which failed before.

**The cost.** Such a node reads the whole directory every 5 s while that changes, and its view is up to that old.
