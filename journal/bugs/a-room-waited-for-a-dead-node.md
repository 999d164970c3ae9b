# In an outage of etcd, one listener on a dead node stopped its whole room

**Found by** a tester, a model; f2-4. It came from [the wait for late nodes](../waiting-for-late-nodes.md), and was in no release.

**How it showed.** etcd was paused, and then a listener's node was frozen or switched off. The room ran no turn until etcd was back.

**The cause.** A client has eight of its node's round trips for each confirmation. The round trip of a silent node grows without end, and only a declared death ended the wait.

**The fix.** That time is 30 s at most. While the room's node lacks etcd it is twice `failure_timeout`, 3 s by default, which is what a frozen node gets before it is declared dead.

**The tests.** `a_room_goes_on_in_an_outage_of_the_directory_without_a_listeners_frozen_node` and `a_room_does_not_wait_for_good_for_a_living_node_that_takes_no_mail`.

**The cost.** Beyond that time, the silent node's reader has three times `retention_bytes` and is then closed, as in the release before.
