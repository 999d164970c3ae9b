# Mirrors stayed stale after their quarantine was lifted

**Found by** the tester of players' clients, a model; players-2.

**How it showed.** At an actor without further turns, mirrors stayed stale for up to 40 s after the lift.

**The cause.** A stale view was tried again only after a change, and neither a lift nor a bar's end is one.

**The fix.** A view that a quarantine or a bar has refused is tried each second. None of the game's code runs for such a try. Telling the actors of each lift would have needed a list of those with such clients.

**The test.** `a_mirror_goes_on_after_a_lift_without_a_turn`, a story.
