# A closed session could miss the last broadcast of a key

**How it showed.** It was found by reading. A client was behind, its actor closed it, and the actor then broadcast under the same key again. The client was told of
the close without ever getting the last message of that key, such as a final score. The simulator's judge excused this. Without that excuse, 5 of the first 300 seeds fail.

**Cause.** Keyed broadcasts are kept once for all sessions, and a newer one replaces the last. A closed session gets nothing from after its close, so it lost the old one and
was never given the new one.

**Fix.** A broadcast doesn't replace one that a closed session has yet to get. That one stays in the feed, where nothing replaces it any more, until every session is past it.
Copying it to each closed session instead would multiply it in the snapshots of a large room.

**Tests.** `a_closed_session_keeps_the_last_broadcast_of_a_key_from_before_its_close`, in `core/src/actor/sessions.rs`, and the simulator's seeds, whose judge now demands the last keyed
broadcast as it did the last keyed push.

**What failed on the way.** Nothing.

**Cost.** Each keyed broadcast looks at all sessions once more. An open session that is behind may get such a spared message as well as the newer one, in order.
No format changes.

**Second reading.** It held. The unit test does fail without the fix. A trial with 3,000 random runs of several sessions, which joined, read and were closed among keyed and lasting broadcasts and pushes,
found every due message under its number and in order. It also found each session's last delivery kept, which the removal of the final `Replaced` relies on. That trial is not in the project.
