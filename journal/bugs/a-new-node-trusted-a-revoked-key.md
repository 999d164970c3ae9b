# A new node trusted a revoked key

**How it showed.** A tester, a model, revoked a key, emptied `revoked.keys`, and added a node. The old nodes answered 401, and the new one ran the thief's call.

**The cause.** A node remembered revocations only on its own disk.

**The fix.** Each node lists its revoked keys in the directory, as `revoked/NAME`, and distrusts those of all lists (`credentials/sharing.rs`). It reads them before it joins. The list of a node that has gone passes to the others, in the write that removes it.

**What else was weighed.** One entry for each key is simpler. But while the nodes' files differ, as in any rollout, one node would remove what another keeps writing, and the key would be trusted in between.

**What a tester broke.** A model revoked a key on one node only, and killed that node. The heirs dropped the key at once, since their own files had lacked it for over a minute. An inheritance now begins that minute anew: `a_key_that_one_node_has_revoked_stays_so_when_that_node_dies`.

**The tests.** `a_node_with_a_new_disk_trusts_no_key_that_the_cluster_has_revoked`, and those in `sharing.rs`.

**The cost.** A key in the directory for each node, only while any key is revoked. Older nodes ignore it, and list nothing. A key is trusted again only once every node has let go of it, so a node that has inherited one and has no file needs `none` in it; it says so in a warning.
