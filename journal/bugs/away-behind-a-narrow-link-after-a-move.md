# A client behind a narrow link was taken for away after its actor's move

*What this entry leaves open is settled by [doubt](../doubt.md).*

**Found by** the simulator's sweeps, as what [an earlier fix](away-behind-a-narrow-link.md) left; known-10. It is mended in part.

**How it showed.** A node's mail didn't get through for longer than `session_timeout`. An actor that had moved meanwhile took that node's client for away.

**The cause.** A holder's silence proves nothing while it says that its mail is late. But that rule covered only a holder that had attached, and none has after a move.

**The fix.** The rule now covers both (`core/src/actor/sessions.rs`).

**The test.** `nor_is_it_if_its_actor_moves_meanwhile`, in `sim/src/scenes/absences.rs`.

**What is left.** A client whose *new* node gets no mail through for all that time is still reported, and expires. Its actor doesn't know that node. `known_issue_a_session_outlasts_a_resume_that_is_late_for_over_the_session_timeout` shows that.
Two ways were weighed, and neither was built. To let no session expire while any node's mail is late would keep all of a node's sessions for as long as one link is bad. To send attaches outside the mail's queue would let them overtake their own messages and announcements, and take no credit.

**The cost.** A true absence at such a node is reported only once its mail flows.
