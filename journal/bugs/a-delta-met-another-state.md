# A delta was applied to another state than it was made from

**How it showed.** A release took `REPLAY` off a kind, as a halt advises, and kept the game's version. An actor moved to the new build
and acknowledged more turns. After the next crash its state was garbage, or "a logged change doesn't fit its state".

**The cause.** A saved turn logs a delta from the actor's last saved state, and took for granted that the log and the image end with
those bytes. That is false after turns that were logged for a replay. A twin replaces the image's state, an undo point replaces the
actor's, and a snapshot replaces both while the log keeps the old one until the next checkpoint.

**The fix.** The runtime state notes whether a turn was logged for a replay since the state was last logged. If so, the next save logs the
whole state, for a real-time kind too. The note follows from the entries alone and is in every snapshot, so a twin, a rebuilt actor and
a move's target all agree on it. And each delta begins with a checksum of the state that it must give, so any such mistake that is left
halts the actor, and never loads as a wrong state. A release also no longer brings such turns along, since it is another build.

**The tests.** The story `a_state_outlives_a_crash_after_replay_was_taken_off_its_kind` failed before, by the path of the actor's own
snapshot. `a_delta_fits_only_the_bytes_that_it_was_made_from` is for the checksum.

**What failed on the way.** Logging the whole state of an actor that `is_ahead` misses that path, because a snapshot ends its being
ahead. The first two versions of the story passed without the fix: they never brought a snapshot about.

**What it costs.** Four bytes for each delta, one byte for each snapshot, and a hash of the state at each save and each applied delta.
The log has a new format.

**Second reading.** Read only: the places that set and clear the note, a real-time kind's save, and a restore by another build. Nothing was found.
