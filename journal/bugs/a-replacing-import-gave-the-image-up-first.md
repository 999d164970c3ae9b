# An import gave a lost image up before it had the new one

**Found by** a developer, a model, by reading. A tester, a model, then showed the refusal, with a member of a full group; f1-3.

**How it showed.** A sleeper's object was missing, and an operator restored the actor, or imported it with `--replace`. Its node lost power 4 ms later. The object came back, and the actor was empty.

**The cause.** A worker only tried the dump. The host then logged that the actor was gone, and left the import to the first visit of a blank actor. A crash or a refusal could come in between.

**The fix.** The worker imports into the blank actor, and returns the whole image, with the order in it. The host writes that in pieces, and gives the lost image up in the batch that has the last one.
If the object comes back, or a move begins, the write is dropped. Gone with that is the second reading of the dump, which could be refused though the first was not. A living member keeps its place in its group.

**Not chosen.** Writing all pieces at once would hold a commit up for a state of 512 MiB. Keeping the dump in the blank actor would change a format, and leave the refusal.

**The test.** `a_crash_leaves_a_lost_actor_that_is_being_replaced_with_its_old_state_or_its_new_one`, with a small and a large state.

**The cost.** None. The log has only records that the release before reads.
