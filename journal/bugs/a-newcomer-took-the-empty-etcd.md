# A new node took the empty etcd, and `decant directory recover` refused

**How it showed.** A tester of the operator's tools followed the runbook after a loss of etcd, while a node with an empty disk was waiting. In 4 of 6 runs that node found the new etcd first, began a cluster
there, and exited because the object store was another's. The recovery then refused a directory of "another cluster". The new node kept that cluster's mark, and so refused the recovered directory too.

**The fix.** A recovery overwrites another cluster's directory if that has no key at all. A node whose directory has no marker yet, and whose store is another cluster's, erases its memory of that directory.

**The tests.** `a_new_node_that_has_taken_the_empty_etcd_hinders_no_recovery_and_joins_afterwards` on real nodes, and `another_clusters_directory_is_overwritten_only_if_it_has_no_key`.

**What failed.** At first the files were only deleted. On a busy disk the mark was still being written, and came back. Saves now end first.

**What is left.** A new node that ends for another reason before it has looked at the store keeps the mark. Empty its disk.
