# A silent name server still stopped logins, new nodes and backups

**Found by** a tester of the fixes, a model; detours-1 and detours-2.

**How it showed.** The first of two name servers was silent, so a lookup took 5 s. An identity provider got no request in 45 s, and a node that restarted refused all its tokens. A new node exited with "no answer in time" at 10 starts of 10. A backup of 30 actors took 36 s, and failed if a lookup took 20 s.

**The cause.** [The earlier fix](a-silent-name-server-took-the-store.md) lets the last lookup's addresses stand in for a late one, but only for one client of a bucket. A backup opens a client for each object. The provider's client had only its 5 s for lookup and request, as had the exporter of traces. A new node gave up just as its first lookup ended.

**The fix.** The process has one `Names`, which also serves the provider and the collector of traces (`node/src/http.rs`). A new node's 5 s begin anew while a name's first lookup is under way, and a backup's tries don't count meanwhile.

**What was turned down.** Limits of 30 s. A renewal holds up its connection while the keys are fetched, and a new node with a wrong address would say so late.

**The tests.** `only_the_first_lookup_is_awaited_even_if_it_fails`, and the three cases of `cells/slow_lookups.py`. Lookups of 20 s were tried only with the tester's script, and the exporter not at all.

**The cost.** While lookups are slow, each new connection waits a second, and the first ones after a change of addresses go to the old ones. A process's first fetch of keys still fails, and the next one works. The `decant` command looks names up anew at each run.
