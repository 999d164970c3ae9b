# A letter of a lost turn ran after a recovery, and the next letter was lost

**Found by** a tester, a model; hosts-1.

**How it showed.** A group's node lost its replicas as the group began to move. The move was given up, the source died, and the same target recovered the group. A member then ran a letter whose turn was lost.
The sender's next letter had the same number, counted as a repeat, and never ran.

**The cause.** A letter within a group doesn't wait for its commit, and a move forwards it as ordinary mail. That is safe only if the target goes on from the source's log. A recovery takes mail from its start, and its target needn't have seen the death.
The histories of views are forwarded without a commit too. All other mail that a move forwards comes from clients, or has waited for its commit.

**The fix.** One function names the mail that skips the commit, and lists every sort of mail, so a new sort must say. A shard takes such mail only from its own node, or from the node that has handed it over. A recovered shard has no such node.
Leaving those letters out at the source would do for letters, but not for histories, nor for a source of the release before. Naming the move in the mail would change the wire, and so mend nothing until the upgrade is finished.

**Why the tests missed it.** The model had no move that is given up, and no mail that outlasts one. It now has both, and `TakeAnyForwarded` is the old rule. The seeds need four faults in one order, within milliseconds.

**The tests.** `a_letter_of_a_lost_turn_does_not_reach_the_recovery_of_its_group`, in which the judge saw the actor fork before the fix; the mutant `recovery-takes-a-forwarded-letter`; and a test of histories in `host/shard.rs`.

**The cost.** One more comparison of two addresses for each letter. A history that arrives after its shard was split or merged is dropped, and its clients get whole views.
