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
