# A game that seeded its dice lost timers and results

**How it showed.** A daily challenge called `cx.random().seed(day)`, and then set a timer and started an effect. Of ten acknowledged turns, one timer
fired and one result came back. The effects also shared one idempotency key. Nothing warned.

**The cause.** The ids of timers, effects and asks came from the generator that the game is lent, and an equal id replaces the earlier one.

**The fix.** A `Context` forks a generator for ids from the turn's, before the game's code can touch that. It still depends only on the turn's seed, so
a replay gives the same ids. The runtime's other random numbers, such as the ids of streams, never came from the game's generator.

**The test** is `no_timer_or_effect_replaces_another_because_a_game_seeds_its_dice` in `crates/testing/tests/dice.rs`. Three turns each seed the dice
twice, and set a timer and start an effect each time. All twelve must ring, and the six keys must differ.

**What it costs.** One more random number for each turn. A turn that an earlier commit logged would draw other numbers in a replay, but such logs
can't be read any more, since `LOG_FORMAT` has risen.

**Second reading.** Read only. The ids' generator is forked before the game's code runs, and timers, effects and asks all draw from it. I found no fault.
