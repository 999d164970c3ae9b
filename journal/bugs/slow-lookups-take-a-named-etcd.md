# With lookups of 10 s, nodes can't connect to a named etcd again

**Found by** a tester of the fixes, a model; detours-4.

**How it shows.** The first of two name servers is silent, and etcd's name passes a search domain first, so a lookup takes 10 s. Once etcd has restarted, all nodes stay without the directory, and a dead node's actors don't answer. Nothing is lost, and all answer within 2 s of the name server's return. Lookups of 5 s do no such harm.

**The cause,** by reading only. `directory/src/etcd/members.rs` drops a connection that is over 2 s old at each unanswered call, even while it looks its name up. The next begins the lookup anew.

**The fix.** etcd's client has a connector of its own, for which the last lookup's addresses stand in, [as they do for buckets](a-silent-name-server-took-the-store.md).

**A second way to lose etcd.** Only a silent connection was replaced. A member without a leader answers at once, and so does a member of another etcd. So behind a balancer, or behind a name with
several addresses, a node stayed with such a member for good. Now any connection that is of no use is replaced after 2 s, and a name's addresses are tried in a random order.

**The tests.** The case `slow-lookups-take-a-named-etcd`, and `a_node_behind_a_balancer_leaves_a_member_that_is_a_stray_or_has_no_leader`.
