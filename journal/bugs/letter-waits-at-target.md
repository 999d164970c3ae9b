# A letter ran twice after a long move

**How it showed.** In the simulator, a letter to a real-time actor ran once before a move and once more after it. It took a shard that returned to an earlier
owner, a sender that had missed the first move, and a move that stayed open for longer than `session_timeout`.

**Cause.** The target queued the shard's mail from the moment of the offer, while the source still ran the actors. A letter that came by the stale route waited there.
Its sender found the source, the letter ran, and the stream ended and was forgotten. A real-time actor logs its runtime state, so the target's copy forgot the
stream too. At the opening, the queued letter looked like the first of a new stream.

**Fix.** The target queues mail only once the `Fence` has come, and redirects it before that. From then on no actor runs or ages anywhere, so nothing can be forgotten.
The mail that the source sends on never overtakes the `Fence`. A recovery's target queues from the offer on, as before, since a dead node runs nothing.

**Tests.** `a_letter_that_waits_at_the_target_of_a_long_copy_runs_once` and `a_letter_that_waits_at_the_target_of_a_stalled_move_runs_once`, in
`sim/src/scenes/long_moves.rs`. Without the fix the judge fails both with `OnceInOrder`.

**What failed on the way.** Nothing.

**Cost.** None that is known. Mail that comes by a stale route is redirected at once, where it used to wait. No format changes.

**Second reading.** It held. In a further story the letter was sent at the fence, while the target was mute for a second and its claim was held up. The actor then played on for three session timeouts
and moved again, and the judge found nothing. By reading, mail that a detour brings ahead of the `Fence` is dropped, and its sender sends it again on hearing of the new generation.
