# A move ran a long turn on two nodes at once

**How it showed.** A turn of three seconds was under way when its actor was moved. After one second it began again at the target, while it still ran at
the source. The state counted it once, but whatever else the handler did happened twice, and a real-time match that isn't deterministic was rewound.
`limits.stuck_turn_ms` allows a turn five seconds.

**Cause.** A move gave up every visit that had taken a second, so that one slow actor could not hold up its shard. A thread can't be stopped, so the turn went on.

**Fix.** A move gives up no visit. Only the watchdog does, at the limit for a turn that hangs. A drain names a turn that it has waited 3 s for.
The shard waits for long turns while it is closing, when only their own actors are stopped. A turn that had just begun at the fence can still turn out long.
After 250 ms the fence is then lifted, and the shard closes again with its copy kept. That is safe, since the target has not been told of the fence.
Long turns that keep coming can't hold a move up for ever: the fence waits only for those that begin in the first two seconds of closing, and it is lifted at most twice.

**Tests.** `a_move_waits_for_a_long_turn` and `a_turn_that_grows_long_behind_the_fence_runs_once_and_keeps_no_neighbour_waiting`, in `sim/src/scenes/pauses.rs`.
Both fail without the fix. They replace `a_move_gives_up_a_turn_that_takes_too_long`, which demanded the bug. `a_move_ends_though_a_turn_hangs` holds the other side.
Two mutants broke rules for giving up that no longer exist. `bug-long-turn-is-given-up` takes their place.

**What failed on the way.** Two tests on real processes drained a node with hung turns and the watchdog switched off, and so depended on the bug. The one in `node/stuck_turns.rs` is now two:
without the watchdog the drain waits and says why while a neighbour goes on, and with it the drain ends. The one in `attacks/hung_turns.rs` has a limit of 20 s, and checks
that its honest player is answered before any turn is abandoned.

**Cost.** A move takes as long as its longest turn, where it took a second at most. After two lifts, a whole shard waits for a long turn, up to `limits.stuck_turn_ms`.
A turn that the watchdog has abandoned can still be tried at the target, if that has yet to hear of the quarantine. No format changes.

**Second reading.** I read the fix and ran its stories, and found no way for a turn to run on two nodes, short of the watchdog. The removed story and mutants demanded the bug itself.
The changed tests on real processes are as strict about neighbours. The one with the watchdog must accept two outcomes, and checks the count after each.
