# A player's hung turns were counted for each node

**How it showed.** One hang on each of four nodes barred nobody, though the runbook says that three do. Each hang holds a room for 5 s,
so on 400 nodes one player could hold up to 800 rooms.

**The cause.** The only count was the watchdog's, in `workers/rationing.rs`, which sees its own process.

**The fix.** Each quarantine in the directory already names its player. `node/quarantine.rs` now counts them for each player.
A node on which a player has made a handler hang bars it from that handler as soon as the count reaches three, whether the third
quarantine is its own or arrives from the directory. So turns that hang on several nodes at the same moment count too.
The watchdog's count stays, since it needs no directory and outlasts a lift.

**The test.** `a_player_who_spreads_three_hung_turns_over_the_nodes_is_barred` sends three messages at once to three nodes.
Before the fix it failed with "Nobody is banned".

**What it costs.** Nothing on the message path. Quarantines count until they are lifted, so a player with three old ones is barred again
by its next hang. One that has been widened to all players names nobody, and is no longer counted.

**Second reading.** It was read, and its test was run again. Nothing was found.
