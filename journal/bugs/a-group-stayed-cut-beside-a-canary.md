# A group stayed cut while a canary had its first id

**Found by** a tester, a model.

**How it showed.** Version 19 had moved some anchors by themselves. With a canary in the cluster, a quarter of the members stayed on another node than their anchor.

**The cause.** The pieces of a cut group go to the owner of its first id, and no unforced move chose a canary.

**The fix.** A canary takes such a piece, whose share of the ids is next to nothing.

**The test.** `the_pieces_of_a_cut_group_follow_its_first_id_to_a_canary`.

**What is left.** A piece stays apart while the owner of the first id runs a build that can't read it, which ends with the roll.

**The cost.** None.
