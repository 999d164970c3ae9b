# Sound nodes were called sick for their distance, or for their own work

**Found by** the tester of the core, a model, as core-9; and by another, as `a-busy-room-empties-its-node`.

**How it showed.** With zones 30 ms apart, up to five of twelve equal nodes were sick. And a room whose answers filled a link of 100 Mbit/s made each of its nodes empty itself in turn.

**The causes.** A node took its round trip to the quickest node that it watches, and by chance those could all be far away. Work excused a late loop and a slow disk, but not a full link.

**The fixes.** A node also times two nodes of its own zone. One that sends its peers over 4 MB a second, and twice as much as they send, counts as busy if only its round trips stand out. It is still named and given nothing new, but doesn't empty itself.

**What was rejected.** Comparing near and far round trips apart, without more pings. It fails if one zone is further away than the others.

**The tests.** `no_node_is_called_sick_because_the_zones_are_far_apart`, and `heavy_sending_excuses_only_slow_round_trips_and_only_if_the_peers_send_less`.

**The cost.** With zones, up to two more pings in 300 ms. A node that sends that much and also has a bad network no longer empties itself.

**What was left.** A room that filled a link of under about 40 Mbit/s still emptied its node. And a tester of the fixes, a model, found as tried-fronts-5 that the only node of a zone has no mate to time.
So it was for a node whose only mate was slow, which a story showed.

**The second fixes.** Both ask what has changed, since a node's actors are better off elsewhere only if the slowness is neither distance nor their own.

- A node keeps its best round trip to each other zone. If it has no mate as quick as another zone, that best is excused, and so is what its neighbours' far round trips have grown by.
- A node keeps the average of what it sent in rounds without a symptom. Slow round trips that come with twice as much, and over 256 KB a second, count as its own work.

**Rejected.** Comparing commits, which cross zones for all nodes: that fails for a zone that is further away than the others, and with one replica. Only lowering the 4 MB: a node with a steady room whose network turns bad would never empty itself.

**Their tests.** `nor_is_the_only_node_of_a_zone_unless_its_own_network_turns_slow` and the next story, `slow_round_trips_that_come_with_a_rooms_traffic_empty_no_node_however_narrow_its_link`, and the case `a-busy-room-fills-a-narrow-link`.

**Their cost.** A zone's only node whose network is bad from its start isn't named, since that can't be told from distance. A pong has two more figures.

**What is left.** Traffic that grows over minutes to fill a narrow link empties the first node, which can't tell that from a network that has turned bad. The next node gets it all at once, and stays.
