# A forwarder that restarted while etcd was lost blocked the directory's recovery

**Found by** the tester of the operator's work, a model; operator-5.

**How it showed.** A spare forwarder found the new, empty etcd before a node did. It took the public address, and `decant directory recover` refused to overwrite "another cluster".

**The cause.** A forwarder keeps no mark of the directory and can't ask the object store, but it founded a directory and wrote to it as a node does.

**The fix.** It founds none, and writes to none that no node has joined. It takes [no address without nodes](a-forwarder-without-nodes-took-the-address.md) either.

**The tests.** `a_forwarder_uses_an_empty_store_only_once_a_node_has`, and `a_forwarder_that_has_no_nodes_takes_no_address`. It costs nothing.
