# An actor that slept for lack of memory lost its last deliveries

**Found by** a developer, a model, as the rest of [a narrower resume](a-narrower-resume-lost-its-answers.md).

**How it showed.** A room closed a channel behind an answer, while its player was away. The node was short of memory, and the room slept. The player came back with a token for other actors, and got `expired`.

**The cause.** Such a token wakes no sleeper, since anybody can make up a resume.

**The fix.** An actor that owes last deliveries never sleeps. If others wait for its memory, it is paged out, as one is that waits for its letters' receivers. It then keeps a slot, which any resume finds.

**Not chosen.** Keeping it in memory would let players who don't confirm fill a node. A mark in the row would change a format.

**The test.** `actors_that_leave_memory_keep_their_last_deliveries_for_a_token_that_no_longer_covers_them`, whose rooms take twice the budget.

**The cost.** Such an actor leaves memory after `sleep_after` and not at once. It keeps its slot, and is read back once there is room.
