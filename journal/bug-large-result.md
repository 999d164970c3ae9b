# An effect's result of over 4 MiB was thrown away

**How it showed.** An effect returned 5 MiB. The actor never heard of it. What was parked was an empty body, with "IO error while reading marker", so
no retry and no release could run it.

**The cause.** The node emptied the body, since no message may be that large, and still counted the effect as done.

**The fix.** Such a result is now a panic of the effect, with its size and the limit. So the effect stays unfinished in its actor, through moves and
crashes. It is run again with the same key, status names it once it keeps failing, and a release that returns less finishes it. The test kit runs the
same code, so a game's test fails at once. A result that [wouldn't be read again](bug-values-that-do-not-come-back.md) is treated in the same way.

**What was dropped.** A higher limit for results would only move the edge, and the actor's handler has no way to take a failure in a result's place.

**The test** is `an_effect_whose_result_is_too_large_runs_again` in `testing/e2e/tests/node/stuck_turns.rs`. Its effect returns 5 MiB the first time.

**What it costs.** An effect that always returns too much is run again and again until a release mends it, and its actor hears nothing meanwhile.

**Second reading.** The first case demanded that 5 MiB be delivered. That would only move the limit, since a result travels and is logged as any message is, and a
handler has no type for a failure in a result's place. So I adapted a copy of the case, and ran it on real processes of a development build: status named the effect with its size,
nothing was parked, and after a crash a node that returns less delivered the result once. That the actor hears nothing meanwhile is
`known_issue_an_effect_whose_result_is_always_too_large_is_named_and_never_ends`.
