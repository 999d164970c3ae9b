# The stricter reader refused what an unchanged game had stored

**Found by** a tester of the fixes, a model; mended-turns-4 and mended-turns-9. [The fix for `None`](an-old-build-read-none-as-a-value.md) caused both.

**How it showed.** After the upgrade, a hero halted whose game's own `migrate` read an `f64` as an `f32`. A stored job with `{"Chest": null}` was parked at each actor.

**The cause.** "No leniency for saved bytes" was applied to all of them. But some were written by operators, or for other types, and games relied on how those were read. Both costs had been seen, and wrongly taken for too rare to matter.

**The fix.** `Saved::decode` is lenient again. A handler's message and the default migration take the nils that they took before, and the rules for shapes refuse the changes that make those ambiguous.
Respelling a job at each run would have missed imported timers, and the letters that were already on their way.

A second look at the other fixes took [a stricter `Opaque`](an-opaque-took-a-variant-for-another.md) out for the same reason.

**The tests.** `a_games_own_migration_may_round_a_float`, and `a_stored_message_without_fields_may_be_null_and_an_answer_may_not`.

**What it costs.** A few more rare changes need a new name.
