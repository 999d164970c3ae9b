# Calls ignored the limit on a player's new actors

**Found by** the tester of access, a model; access-11.

**How it showed.** With a limit of 5 on each of three nodes, calls made 60 actors.

**Cause.** The owner charged only joins, and a call comes as a desk's letter.

**Fix.** It charges such a letter to its player, if the actor doesn't exist. One that is over the limit goes back, and its caller gets 429.

**Test.** `a_players_calls_count_against_its_limit_on_new_actors`.

**What is left.** A refused call leaves a tombstone for some minutes, and a join there isn't counted. The desk's own 1,000 actors an hour bound that.

**The fix also charged calls that got 404,** as found by a tester of the fix, a model; mended-store-3. Now only a message that can create its actor counts: `calls_that_cannot_create_their_actor_do_not_count_as_new_actors`.

**The join was mended later.** A tombstone that a call has left remembers that, and its first join counts as for a new actor: `a_join_after_a_refused_call_is_refused_too`.
Counting every join at any tombstone was weighed, but a repeated join could then be refused while its first copy is admitted. The mark is only in memory, so a move or a sleep of the tombstone loses it.

**Two leads of the same tester were mended with it.** A call paid nothing for the deliveries that it caused in a large room, since it is a letter: `a_player_pays_for_its_call_as_for_its_message`.
And lifting the ban of a huge subject now gets 400. A third needs nothing: a bar from a game's own `call` also stops that player's calls by HTTP, but a bar is meant to hold at all actors, and hits only its player.
