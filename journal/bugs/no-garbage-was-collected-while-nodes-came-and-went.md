# No garbage was collected while nodes came and went

**Found by** a tester of operations, a model; ops-2.

**How it showed.** With two or three drains a second among nine nodes, the store grew to 7,925 objects, where some 300 are usual.

**The causes.** A round waited for each drained node that had been switched off, until that was declared dead. Other nodes had joined by then, so the round was dropped.
A new node also rested for 10 s before its first round, and was often drained before that.

**The fix** (`cold_storage/collector.rs`). A round needs no drained node, and waits for a node that it doesn't need only if that was silent before. It pins the nodes that have joined, and writes to the directory again.
A new node begins at once if the directory's last round is old.

**What failed.** The first fix still needed a drained node whose log had had a checkpoint, for the sake of backups. In the story, rounds then took 3 s and none ended. A node isn't drained while a backup needs its log.
Letting the oldest node collect was turned down on paper, since a rolling replacement drains just that one next.

**The test.** `garbage_is_collected_however_often_nodes_come_and_go`. On real processes, 229 drains in 90 s now leave at most 462 files in the store.

**What is left.** Each new collector starts its own clock for the alarm. If collectors last under 30 s each and the store refuses deletions, status doesn't say that collection has stopped.
