# A dead node's shard never opened if its target lost the directory just as it claimed

**How it showed.** In a seed with a lasting fault, found by the second reader of the simulator. A target's claim won, and the answer never came. The shard's actors waited for as long as that one node lacked the directory, and no status named a problem.

**Cause.** The target of a recovery never renounces, since there is no source to go back to. It repeated its claim only by itself.

**Fix.** It also gives the claim to another node at each tick, as [a source does](a-source-alone-lacked-the-directory.md) with the write that takes its shard back. A repeat that finds its own values has won.
Half of those tries now go to a node that pings this one, since an old view may list only dead nodes.

**Test.** `a_recovered_shard_opens_though_its_target_alone_has_lost_the_directory`, in `scenes/neighbours.rs`, which failed before.

**The same in a move.** The next 2,500 seeds found one whose target had renounced a claim that had won unheard, and whose source then died. Only the target could repair the record, and it lacked the directory.
So a repair goes through another node too. `a_target_without_the_directory_repairs_the_record_of_a_source_that_has_died`, in `scenes/long_moves.rs`, failed before.

**Cost.** One small message at each tick for such a claim or repair.
