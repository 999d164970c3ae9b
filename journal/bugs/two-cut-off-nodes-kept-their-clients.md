# Libraries never left two nodes that were cut off together

**Found by** a tester, a model; suspects-2, earlier K16.

**How it showed.** One zone's two nodes lost the others and etcd, while players still reached them. The cluster gave both up, but they said that they were ready. All 20 listeners stayed, and expired.

**The cause.** A node took itself for cut off only if it heard no peer at all.

**The fix.** It also does so once it has had neither its lease nor the directory for `failure_timeout`, whoever it still hears. It then asks its clients to hand over, and isn't ready.

**The test.** The story `two_nodes_that_are_cut_off_together_send_their_clients_away_and_are_not_ready`.

**The cost.** In an outage of etcd, a node whose log can't commit sends its libraries away, though it could still pass their messages on.
