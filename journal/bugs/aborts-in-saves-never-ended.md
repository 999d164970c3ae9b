# Aborts in saves, loads and replays never came to an end

**How it showed.** By reading, and then in a test. A player left a state whose save aborts at one replayed actor after another. Each cost a restart at its
next snapshot, and nobody was barred. A real-time actor's save, and one that several players' turns share, were nobody's in the same way.

**The cause.** Such a state comes from many turns, so no caller can be named. And the task can't be closed as a handler is, since every actor of the kind would halt.

**The fix.** The series of aborts that closes a handler makes the kind *wary* if they were in `(save)`, `(load)` or `(replay)`. It then neither replays nor runs ahead,
and each turn is saved and read back by itself. So the next bad state aborts in the turn that made it: that turn isn't acknowledged, the actor goes on, and the player is barred.
What earlier turns have left is saved first, so that no later player answers for it. A kind with anything closed shares no saves, since a shared save may be laid to a handler and no player.

**The tests.** `a_player_whose_states_abort_at_their_snapshots_is_barred_after_three`, in `attacks/crashes.rs`, fails without the fix. One account costs four restarts there.
[Since replayed states are checked](a-replay-was-not-checked.md) it costs one, which the test that has taken its place demands.
`aborts_in_loads_and_shared_saves_make_their_kind_wary` covers the rule. `a_player_who_hides_behind_others_in_saves_that_abort_…` covers shared saves, and
fails with "nobody is barred" if they go on being shared.
No test has a real-time kind become wary.

**What is left.** Each actor whose state is bad already costs one restart: those that a player has prepared before the third abort, and those that a new release can't load.
See `known_issue_aborts_on_states_that_are_bad_already_come_to_an_end`. The only way to stop that within the process is to load no actor of the kind, which halts the good ones too.

**What it costs.** Until an operator lifts those quarantines, a wary kind is as slow as a saved one, and a real-time one answers only after its commit.
Each visit looks at a list that is nearly always empty.

**Second reading.** Read, and its tests were run. Nothing was found. The renamed known issue asks what it asked before: whether anything stops the task.
