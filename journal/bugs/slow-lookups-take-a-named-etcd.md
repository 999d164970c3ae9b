# With lookups of 10 s, nodes can't connect to a named etcd again

**Found by** a tester of the fixes, a model; detours-4. It is open.

**How it shows.** The first of two name servers is silent, and etcd's name passes a search domain first, so a lookup takes 10 s. Once etcd has restarted, all nodes stay without the directory, and a dead node's actors don't answer. Nothing is lost, and all answer within 2 s of the name server's return. Lookups of 5 s do no such harm.

**The cause,** by reading only. `directory/src/etcd/members.rs` drops a connection that is over 2 s old at each unanswered call, even while it looks its name up. The next begins the lookup anew.

**What was tried.** Nothing, for lack of time. The last lookup's addresses could stand in, [as they do for buckets](a-silent-name-server-took-the-store.md). That needs a connector of its own for etcd's client.

**The test.** The case `slow-lookups-take-a-named-etcd`, which is expected to fail.
