# A `migrate` ran again under turns that were acknowledged

**How it showed.** A tester of the operator's tools gave a replayed guild of 100 KB a `migrate` that drops expired offers, and so reads the clock. After the roll each of 60 guilds took
three offers. A plain drain then left 17 of them with no gold, and a backup and its restore 59. Status named no problem.

**The cause.** The migrated state was never logged. Turns were logged for a replay on top of the old version's snapshot, so each restore migrated anew, and replayed them on another state.
Only handlers were ever asked to be deterministic.

**The fix.** An instance says whether its load has changed the state: by a `migrate`, or under one version by a default inside an opaque type. Its next turn is then saved like that of any
other kind. A real-time actor doesn't run ahead until that has happened, since it undoes a panic by a replay too. The [digest](a-replay-was-not-checked.md) alone would only have halted these actors.

**The tests** are `no_turn_is_replayed_on_a_state_that_is_migrated_anew` and `no_turn_is_replayed_on_a_default_that_is_made_anew_under_one_version` in the test kit.

**What it costs.** The first turn of a replayed actor after such a release logs its whole state, or its changes if it has had no turn to replay.
