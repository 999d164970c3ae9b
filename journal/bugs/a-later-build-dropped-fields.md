# A later build dropped the fields of letters and timers

**How it showed.** Release 2 gave a gift's message a field for gems. The runbook's own way back, a release 3 with the old handlers, ran
200 waiting timers without their gems, and said nothing. A feature that was tried on a canary, reverted and shipped again lost
gems in a plain roll too.

**The cause.** At its start a build was told all shapes of lower versions, and took each of their fields that it lacked for one
that was dropped on purpose. But a version's number says nothing of purpose: a reverted feature looks the same. It also didn't
matter who had written the message, so release 3 dropped the fields of release 4 if release 2 had had them.

**The fix.** The guess is gone, with `History::brief`. Every build parks an input that has a field which it lacks, as only earlier
builds did. A game that means to drop a field says so with `Game::retired::<Gift>("gems")`, and the failure names that call.
A field is named by its whole path, so retiring `gems` doesn't drop `items[].gems`.

**The tests.** `a_later_version_does_not_run_a_timer_without_a_field_that_it_lacks` plays it on real processes, and fails before the fix.
`a_field_is_dropped_only_where_it_is_retired` in `crates/schema/tests/changes.rs` takes the place of a test that demanded the old guess.
`crates/testing/tests/releases.rs` has a timer that waits, and one whose field is retired.

**What failed on the way.** A marker field in the type was the first idea. It can't be seen inside a tagged or flattened type, whose shape
is unknown, so the name is kept beside the type.

**What it costs.** A release that removes a field and doesn't retire it parks the inputs that still have it, until a build has the
field or retires it. A parked letter goes back to its sender after an hour. No format changed, and nothing is slower.

**Second reading.** The diff and every place that reads a letter, a timer, an answer, a `Then` or an effect were read, and all go through the check.
One way round it was found and mended: retiring a field of a map's key merged the entries (see `a-set-merged-the-elements-of-a-list.md`). The
replaced test demanded the old guess, so its successor is the stricter one.

**Without the fix.** The cluster test had been changed since it was last seen to fail. So the old guess was put back into today's code, with nothing else. The test then fails, since
nothing is ever parked.
