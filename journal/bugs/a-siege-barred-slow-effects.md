# Four accounts got every player barred whose effect was slow

**How it showed.** In a second reading of [the bars for effects](nobody-answered-for-a-timer.md), and then on real nodes. An honest player's effect blocked for a second, of the
six that it was allowed. Four other accounts then made that effect hang. The honest player's next one was given up, and the player was blamed for it.

**The cause.** Effects had come under the rule for a siege: a call gets a 25th of its limit, or twice as long as any has needed, and one hang bars its player.
But only turns noted how long they had needed. So in a siege each effect that blocked for over 1.2 s, by default, barred its player, and kept the siege going.

**The fix.** A step of an effect that takes over 10 ms is noted too (`workers/effects.rs`).

**The test.** `a_siege_leaves_a_slow_effect_the_time_that_it_is_known_to_need`, in `attacks/hung_turns.rs`, failed with "an honest player is blamed".

**What is left.** An effect that blocks its thread on a service that is down looks like an attack. After four of them have used up their 30 s, each further one bars its player, until
one of them has ended and so shown how long it may take. An effect that awaits its service is never given up.

**What it costs.** Two readings of the clock for each step of an effect.
