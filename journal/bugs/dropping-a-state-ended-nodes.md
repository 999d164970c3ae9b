# Dropping a failed turn's state ended node after node

**How it showed.** A tester of the core had one message build a chain of two million links. Its save rightly failed, and dropping the chain then overflowed the stack. The message was sent
again to each new owner: 22 restarts in 45 s on four nodes, with no quarantine and no bar. A `Drop` that panics for a half-changed state did the same.

**The cause.** A drop runs the game's code, but states were dropped wherever they were given up, outside the watchdog's sight. A panic there counted as the runtime's own.

**The fix.** A state that is given up is only set aside (`Unloaded` in `actor/state.rs`), and is dropped as the task `(drop)`. A panic in that is ignored.
After a turn that has failed, couldn't be saved or has ended its actor, that turn's handler and player answer for the drop, as they do for a save.
The other drops are nobody's: at rest, after a replay, of a twin, and of an actor that has left. If one of those aborts or hangs, `(drop)` is quarantined, and such states of that actor are leaked from then on.

**The tests.** Five in `attacks/crashes.rs`, from `a_state_that_panics_when_it_is_dropped_costs_no_restart` on. All failed without the fix.

**What was weighed.** Leaking every state that can't be saved would spare the one restart. But nobody would be barred, and each message would leak megabytes.

**The cost.** Two looks into the quarantines for each visit.

**What is left.** A drop that is nobody's bars nobody, so it costs a restart for each actor. A save drops a copy, so that takes a field which isn't saved, or a real-time or replayed turn that no save has seen yet.

**Second reading.** The tester found that the fix holds for saved kinds. At a real-time actor the save fails after the turn, so the first drop is nobody's and only the second is the player's.
The two quarantines then added up to one of every task. Now that of `(drop)` gives way to the next (`a_drop_that_is_then_traced_to_a_players_turn_stops_nobody_else`).
It still costs two restarts there. Leaking the second state too would save one, but would bar nobody, and leak again with each message.

A tester of that fix found that a second player's drop still added up to a quarantine of every task. It can't just give way too, since only its quarantine has the state leaked.
So a quarantine can now say that besides its task (`Quarantine::Leaking`). The test is `a_second_players_drop_stops_only_the_handler_behind_it`. Until a lift, such an actor leaks each state that no turn answers for.
