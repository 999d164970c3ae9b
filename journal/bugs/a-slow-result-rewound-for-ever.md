# A real-time actor was rewound for ever by an effect's result

**How it showed.** A tester of the core had a ticking match start one effect of 3 s, whose result's turn failed and couldn't be undone. Every player was then rewound every 3 s, and the outside
call was made again each time. Nothing was parked, and status named nothing.

**Cause.** After a rewind an actor is saved after each turn for 2 s, so that the input which caused it only fails when it comes again. A client's message comes at once. But an effect is started
anew, and its result came when the actor ran ahead again. A letter did the same once its sender had slowed down to one try in 4 s.

**Fix.** An actor that a turn of its own has rewound catches up before any visit with a letter or a result, for as long as it stays awake on that node. A longer careful time would only have moved the limit.

**Tests.** `a_slow_effect_whose_result_panics_rewinds_its_actor_once_at_most` and `so_does_a_letter_that_panics_and_is_slow_to_come_again`, in `scenes/rewinds.rs`. Both failed before.

**Cost.** At such an actor, a visit with a letter or a result costs one more save, and its deliveries wait for a commit. The effect still runs twice, as it may.
