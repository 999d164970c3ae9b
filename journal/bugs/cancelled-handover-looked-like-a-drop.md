# A handover looked like a drop once its drain was cancelled

**How it showed.** In one of 2,000 seeds, an actor ran `on_away` for a client that had been handed over twice, and had never been without a connection.

**Cause.** A gateway reports no closed connection at once whose client it has asked to hand over. Cancelling the drain made it forget that it had asked, though
the client was already on its way. A library keeps its old connection until the new one delivers, so the actor usually knows the new one by then, and ignores the
report. But it closes the old one after 3 s, or at a further handover. In the seed, a broken link had lost the first new node's attach.

**Fix.** A connection counts as asked for 8 s after the last request, whether or not that is withdrawn.

**Test.** `a_client_that_hands_over_as_its_drain_is_cancelled_is_not_taken_for_away`, in `scenes/restored.rs`, which failed before the fix.

**What it leaves.** An actor that watches presence is still told after 4 s more, unless it has heard from the new node by then.

**Cost.** A client that really drops out in those 8 s is reported as in a drain: 4 s late if its actor watches presence, and else once its gateway's silence is
noticed. No format changed.

**Second reading.** Read only, and nothing found. A client that really drops out in those 8 s is treated as one that does so during a drain.
