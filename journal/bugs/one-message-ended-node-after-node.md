# One message ended node after node

**How it showed.** An effect that overflowed its stack, or a handler that segfaulted or called `exit`, ended 12 to 20 processes in 25 s.
The effect or timer was saved, so each new owner ran it again. Status named nobody.

**The cause.** `workers/aborts.rs` caught only SIGABRT, and only in turns. Core had no way to hold an effect back.

**The fix.** All fatal signals are caught, and `exit` through `atexit`. The handler that was there before runs first, so Rust still names a
stack overflow, and a library that deals with its own faults still can. The effects' threads are on the watchdog's roster, and note
each poll (`workers/effects.rs`). An effect is quarantined as `(effect NAME)`; the host drops its start, and has the actor send its effects again
when that is lifted. `reset` and `delete` leave such a quarantine, since the effect outlives them.
Each abort is also recorded under `abort/ADDRESS`. Three within ten minutes close that code for the whole kind (`api/aborts.rs`), or else
a player could go on to the next actor.
A thread that the game has started itself waits 3 s in its signal's handler, while the watchdog looks for the call that has stopped ending.
That first failed for an overflow, since such a thread's stack for signals has no room for the abort that follows. So an overflow is told by its address.

**The tests.** In `attacks/crashes.rs`: `a_message_or_timer_that_segfaults_or_exits_costs_one_restart`,
`an_effect_that_overflows_its_stack_is_held_back_until_its_quarantine_is_lifted` and `an_effect_that_has_ended_three_nodes_is_held_back_at_every_actor`.
All failed before the fix. `a_crash_on_a_thread_of_the_games_own_is_laid_to_the_turn_that_waits_for_it` covers the game's threads.

**What is left.** A thread of the game's own that no turn waits for leaves no trace. Its `exit`, and a kill for memory, were [mended later](killed-for-memory.md).
For a task that an effect has spawned, the effect that ran last is blamed, which may be the wrong one.
Aborts in loads, replays and saves that several callers share close nothing, since that would halt every actor of the kind. They [make it wary](aborts-in-saves-never-ended.md).

**What it costs.** Two locks for each poll of an effect. A closed handler is lost to honest users until an operator acts.
A lift starts the actor's other unfinished effects again too, with their keys. The directory has a new sort of key.
A crash on one of the node's own threads, other than the loop and the workers, ends the process 3 s later than before.

**Second reading.** The tests of crashes were run again. Two aborts in every ten minutes closed nothing, so a patient player could restart nodes for ever
through timers. Eight in a day now close the code too (`a_patient_player_closes_a_task_too_and_a_rare_bug_does_not`). By reading, the alarm that an abort sets
outlived a restart that the loop began, and would have killed the next run. Every restart now cancels it. That has no test, since it takes a race with the
directory and 30 s.
