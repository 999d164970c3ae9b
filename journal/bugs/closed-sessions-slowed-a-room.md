# One player's closed sessions slowed a whole room

**How it showed.** One account joined and left a lobby at its allowed rate, through four gateways. After a minute, an honest player's
60 messages a second ran at 18.

**Cause.** A player pays for the deliveries that its broadcasts cause. The price was the number of the actor's sessions, and an actor keeps a closed
session for two minutes. Unsubscribed and absent ones counted too, though nothing is sent to them.

**Fix.** `deliveries_of` in `actor/fan_out.rs` counts the sessions that listen. It also counts a turn's pushes, since a loop of those costs
at least as much as a broadcast.

**Test.** `the_sessions_that_one_player_has_closed_slow_nobody_else_in_a_room` leaves 1,000 closed sessions behind, and gives 2,000 lines 12 s.
On the old node they took 18.1 s.

**Cost.** A turn that broadcasts passes over the sessions once more. A player whose message makes over 100 pushes now pays for them.

**Not covered.** Sessions that do listen are real work, and count whoever has them. One account may have 128 through each gateway.

**Second reading.** Read, and its test was run; nothing was found. One player's listening sessions still raise the price of everybody's broadcasts, and are
limited only for each gateway. `known_issue_a_players_sessions_are_limited_for_the_whole_cluster` now shows that limit.
