# One player's timers filled a node, and its parked inputs stopped others

**How it showed.** A player had its own actor set timers of 900 KB for an hour later, and 36 MB were taken without a word. At a shared actor, a player whose timers failed
filled the [room for parked inputs](letters-that-came-back-filled-a-node.md), and another player's empty timer was then refused.

**Cause.** Only parked inputs were counted, and only for the actor as a whole. Timers and effects had the limit of an image, 1 GiB.

**Fix.** Timers, effects and parked inputs name the player who set them off, so an actor now keeps a *tab* for each (`actor/tabs.rs`). All tabs share the room and the pool that parked inputs had.
A turn that would overfill that room is undone as `limited`, unless its player's tab stays within 32 KiB. A receiver whose letters come back is backlogged only for those with
more than that parked. What is parked on nobody's tab still stops every turn, since any may be its source.

**Tests,** in `attacks/parking.rs`. `timers_that_a_player_has_set_fill_no_node` and `what_one_player_has_parked_stops_no_timer_of_another` were expected to fail. Three new ones
have effects, a chain of ten timers, and letters that come back.

**On the way.** A player answers for the code that it sets off only for eight steps, so a repeating timer would have left its tab. The name now stays for the tab while the work stays in
that actor. The old check also looked only at what was there before the turn, which let every new actor or account add one message of any size. Counting all that the turn adds broke
`an_actor_may_have_very_many_timers`, so only as much counts at once as the message itself brought.

**Cost.** The runtime state has a new layout, and a small table in each actor that has a player's timer. Once a player has rightly caused over 8 MiB of timers at one actor,
or about 14,000 small ones, its turns that set more now fail. A node whose pool is used up allows 256 KiB. No speed was measured.

**Not covered.** Each awake actor may have 256 KiB, what one turn makes of a small message, and 32 KiB for each of its players. The turn of a timer or a result can't be refused, so one that sets several
timers still multiplies. Timers at the end of a chain of over eight letters are nobody's (`known_issue_timers_at_the_end_of_a_long_chain_of_letters_fill_no_node`).
Charging those too would have all that a matchmaker's tick sends refused for whoever came first.

**Second reading.** One player could take those 256 KiB at any number of actors, [which is mended](timers-spread-over-actors.md). The two tests that were expected to fail check
all that they did, and one also the refusal's code. The [attacks](../attack-on-memory.md) of that reading have the rest.

**A second look at long chains** found no safe fix, on paper. Keeping the payer along letters alone would pass the test, but nine timers and then one letter would still be nobody's. And a tournament that runs on letters would be refused for
whoever had begun it. Keeping the payer only for large letters is passed by sending smaller ones.
