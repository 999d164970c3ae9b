# `directory recover` wrote a directory that the nodes had outlived

**How it showed.** etcd stalled once, and much later was lost together with all nodes. The command said that some transactions were
incomplete, and the runbook offered `--accept-incomplete`. That wrote the directory as of the old stall, and all 500 actors stopped.

**The cause.** A node saves all keys when the directory stops answering, and otherwise only its count of transactions. After a restart it
put the two together, so all that it had forgotten looked like transactions that nobody had heard of in full. Those are fairly safe to drop,
since nobody has acted on them. But these had been acted on for a long time.

**The fix.** A node that finds a higher count on its disk than its saved keys knew of notes that count as `forgotten`. A recovery refuses
unless its keys are whole up to every such count, whatever its flags say. That also refuses too old a backup of etcd, which the runbook
only warned of. The directory is left untouched, so a better source can still be used.

**The test.** `a_directory_that_the_nodes_have_outlived_is_not_recovered`, on etcd and on the embedded directory. It failed before, with
the old value recovered.

**What failed on the way.** Dropping outlived keys at a node's start isn't enough. A node that was off since the stall has the same keys,
and nothing on its disk says that they are old.

**What it costs.** If one node dies with etcd, and it alone had seen the last transaction, `--accept-incomplete` no longer goes on; the
node has to be switched off and named in `--without`. If all nodes and etcd die together and no backup of etcd is new enough, there is still
no directory to be had, and the way on is a backup of the actors. The nodes' memory file has one more field.

**Second reading.** Read only: a node that restarts twice, one that goes on after a restart, and a change of the era. Nothing was found.
