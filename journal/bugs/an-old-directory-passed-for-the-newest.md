# A rebuilt or restored directory could be an old one

**Found by** the reader of the known issues, a model (known-5), and the tester of the operator's tools, a model (operator-6).

**How it showed.** Nodes with empty or old disks took an etcd that was restored under its old token. `--without` lost a write that only the missing node had. And a true backup of etcd was refused if no old disk vouched for it.

**The cause.** Only the nodes remembered how far the directory had come, and only one node knew the outcome of a transaction until a watch had reported it.

**The fix.** The object store has a mark of the directory. It is an object's name, so a late write can't lower it. Each start raises it before the node joins, and so does the loss of etcd. A directory below it is closed, `recover` writes none, and a backup that reaches it needs no disk.
A node also sends each outcome to its log's replicas, ahead of the batches that follow from it, and again after a link has broken.

**What was rejected.** Having replicas acknowledge only once their views have caught up would stop turns in an outage of etcd. A mark for each transaction would put the store into every move's pause.

**The tests.** Both in `e2e/tests/operator/old_directories.rs`, and `nodes_with_empty_disks_take_a_backup_only_if_the_object_store_vouches_for_it`.

**What is left.** A transaction is lost unnoticed if etcd, its writer and the replicas that heard of it all lose it before the next mark. Nothing then has a trace of it.
A node that knows the store starts without reading the mark if the store is away, since an outage must not keep crashed nodes down. Its writes may then take the directory past the mark.

**What a tester of this fix found** (a model; tried-starts-1). Such a node gave the listing only 0.5 s, and then ran old actors. It now waits for up to 5 s, and uses the store for nothing else until it has checked the mark.
The test is `nodes_with_old_disks_recover_no_actor_before_they_have_read_the_stores_mark`.

**The cost.** A start takes one more transaction and a few requests to the store, or up to 5 s more if the store hangs. A changing directory costs the store about one listing, write and delete a second. Each outcome is two more messages.

## Starts without the store wrote the directory past its mark

This is the second clause of what was left. `cells/old_directory.py` shows it.

**The fix** (`admission/watermarks`). A node that starts without having read the mark first writes a note into the directory, with its count. Marks are held against the oldest such note, by all nodes and through restarts.
Only a node that has checked the directory raises the mark, and it removes the note first. So a mark above a note is from a run that the directory has lost.

The nodes then wait, and don't close the directory. The same picture comes of a sound node that loses etcd just as the note is written, and raises the mark by its last view. It removes the note when it is back.

**What was rejected.** Not joining until the store is back would be simpler, but a node's disk is needed in an outage, and starts are promised then. A random word in each mark can't be checked by a node whose view has skipped it.

**The tests.** `admission/watermarks/tests.rs`, with three mutants. Five more mutants hold the earlier fixes of the directory, of proofs and of jobs, whose tests nobody had seen fail.

**The first clause can't be mended.** Suppose that etcd, the writer and those who heard of a write all lose it, and the store has had no mark since. Then every disk, etcd and the store hold the same bytes as in a run in which
the write was never made, and that run must go on. Only a further copy could help, made before the write is acted on. In the store that would end all moves, bans and failovers' first steps in each of its outages. `cells/old_directory.py lost=order` shows it.

**The cost.** One more read of etcd at each start and for each mark, about one a second. One key in etcd. A node raises no mark before it has checked the directory.
