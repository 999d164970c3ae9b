# One player's queries took a node to 3 GB, and stalled all others

**Found by** a tester, a model; pressure-3.

**How it showed.** A player asked a lobby 450 times a second for pages of 500. Bystanders waited 6 s, and the player held all 4,096 places.

**The cause.** Besides [the repeats](queries-repeated-themselves-into-a-collapse.md), `cx.find` was an effect like any other. All started at once, and neither their work nor their results counted against anybody.

**The fix.** A query counts against its actor and its player until a turn has taken its result. Those beyond their share wait at the host, on their player's quota, in lines that take turns.

**The test.** `a_players_queries_wait_for_each_other_and_all_end_though_their_actor_moves`, and `a_long_line_holds_up_only_itself_and_is_the_one_to_lose`.

**The cost.** A burst of one player's queries takes longer. One that has had no turn in 10 s ends empty and incomplete.
