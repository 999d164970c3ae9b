# A resume gave another state than was shown

**How it showed.** A tester of the operator's tools read it in the code. For an actor that is halted as not deterministic, the runbook says to look at `decant actor show`, and to accept that with `resume`.
Each of those replayed anew, so a handler that reads a clock gave another state each time.

**The first fix** had a halted actor's slot keep the state that the first look's replay gave, and a resume logged that. But only that node's memory had it. After a move or a restart, and for a state of over
4 MiB, a resume still replayed anew and took whatever came of it. It also took the kept state if the operator had since put back the file whose change had halted the actor, and so lost turns for nothing.

**The cause** was that a resume didn't say which state it meant. Refusing it until the new node has shown something would not do: the dashboard, `decant parked` or a colleague may have looked in between.

**The fix.** `show` gives a replay that differs an id, which is a hash of its state, whatever its size. `resume --accept ID` logs the kept state of that id, and is refused if the node lacks it. A plain `resume` makes the
same checked replay as any restore, so it gives the state that players were told or leaves the actor halted. The first replay that differs is still the one that is kept, so that a look can't spoil an id.

**The cost.** A script that resumes such actors has to show them first. A halted actor that was shown keeps that state in memory, in place of the instance that it has given up.

**The tests,** on real nodes, are `an_actor_whose_replays_all_differ_is_resumed_in_the_state_that_was_shown` and the two `an_actor_is_not_resumed_in_another_state_than_was_shown_…`. Two tests of
stopped receivers now pass `--accept`, and assert what they did.
