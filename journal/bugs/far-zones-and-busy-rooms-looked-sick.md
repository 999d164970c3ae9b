# Sound nodes were called sick for their distance, or for their own work

**Found by** the tester of the core, a model, as core-9; and by another, as `a-busy-room-empties-its-node`.

**How it showed.** With zones 30 ms apart, up to five of twelve equal nodes were sick. And a room whose answers filled a link of 100 Mbit/s made each of its nodes empty itself in turn.

**The causes.** A node took its round trip to the quickest node that it watches, and by chance those could all be far away. Work excused a late loop and a slow disk, but not a full link.

**The fixes.** A node also times two nodes of its own zone. One that sends its peers over 4 MB a second, and twice as much as they send, counts as busy if only its round trips stand out. It is still named and given nothing new, but doesn't empty itself.

**What was rejected.** Comparing near and far round trips apart, without more pings. It fails if one zone is further away than the others.

**The tests.** `no_node_is_called_sick_because_the_zones_are_far_apart`, and `heavy_sending_excuses_only_slow_round_trips_and_only_if_the_peers_send_less`.

**The cost.** With zones, up to two more pings in 300 ms. A node that sends that much and also has a bad network no longer empties itself.

**What is left.** A room that fills a link of under about 40 Mbit/s still empties its node.
