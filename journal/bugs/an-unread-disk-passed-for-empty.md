# SIGTERM ended a node whose disk had refused to read its replicas

**How it showed.** After a loss of power, a node started before etcd, and its disk refused every read. SIGTERM ended it with 0 and "there is nothing to drain", though its files were replicas
of three unrecovered logs. A tester of the operator's tools found that on real nodes.

**The cause.** The node counted the replicas that it had read, and damage, but not the files that it couldn't read.

**The fix.** Those count too, so the node keeps running, and says why.

**The test.** `a_disk_that_refused_a_read_does_not_pass_for_an_empty_one`.

**The second reader** tried it on real nodes, and it held.
