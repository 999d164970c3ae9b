# A save that hung after two messages was nobody's

**How it showed.** By reading, and then in a test. One player sent two different messages at once to each of 60 actors, and the second left a state whose save hangs.
Actors were quarantined as `(save)`, which stops them for everybody. Such hangs counted against no player and no ration.

**Cause.** Turns that come together share one save. It was laid to a handler and a player only if all the turns were of that one handler.

**Fix.** If they have one caller, the save is that caller's, under the name of the last handler that ran. That may be the wrong handler. But the turns then come again, and the
right one runs without it. Saves that several callers share stay nobody's. So turns stop sharing saves while too many of those are overdue, and for good once 256 have hung on the node.

**Test.** `a_player_who_hangs_saves_with_two_messages_at_once_is_barred`, in `attacks/hung_turns.rs`, failed with "some actors are stopped for everybody". The bound for
several callers has no test.

**What is left.** A shared save that aborts, like a load, barred nobody and closed nothing. That was [mended later](aborts-in-saves-never-ended.md).

**Cost.** Two looks at a flag for each group of turns, and two locks while eight turns are overdue.

**Second reading.** Read only, of the fix as it first was, and nothing found. A turn that ran no handler isn't counted among a save's callers. The bound for several callers still has no test from this reading.
