# One stray member of etcd took the directory from all nodes

**Found by** the tester of outside services, a model; outside-4.

**How it showed.** A member came back as an etcd of its own. Nodes stayed with it, recovered nobody, and advised `directory recover`.

**The cause.** Whoever answered first stood for etcd.

**The fix.** A read counts from the etcd of the node's mark, or from one that has most of the addresses. Fewer count only if no other etcd answers and the node can use what they say.
The search for the leader and the watches check the cluster id too. `decant doctor` names the member, and `recover` refuses members that disagree.

**The test.** `a_member_of_another_etcd_is_passed_over_and_named`.

**The cost.** A node without a mark asks every member at its first read.
