# A shard stayed fenced while only its source lacked the directory

**How it showed.** In the second reading of [the forgotten renunciation](bug-forgotten-renunciation.md), in the simulator. A source lost the directory and its target just at the fence.
The shard's actors waited for as long as that lasted, though all other nodes had the directory. They did so too if the target died, or was drained and switched off as safe.

**Cause.** After the fence a source needs its own write to win, or its target's word. Only the source sent that write.

**Fix.** A source without the directory also gives the write to a random member, at each tick, as a log's writer does with its draining replica (`log/proxy.rs`).
The write is conditional on the record and on the source's life, and could be delayed anyway, so it doesn't matter who sends it. A member that lacks the directory too ignores it.

**Test.** `a_source_without_the_directory_takes_its_shard_back_through_another_node`, in `sim/src/scenes/long_moves.rs`. Without the fix its player waits for all of the 10 s that it looks.

**What is left.** If the target's claim has won, and the target dies before its log has the shard, the shard is handed back in the directory. The source hears of that only when
it reaches the directory again (`known_issue_a_source_without_the_directory_does_not_hear_that_its_shard_was_handed_back`). No fix for that was tried. A route from a peer
would not do, since it doesn't say whether a salvage has interrupted the shard. The source would have to read both records through another node.

**Cost.** One small message at each tick for such a move. No layout changes.

**Second reading.** Read only, apart from its story. The write keeps its source's guard and its condition whoever sends it, a repeat that finds its own values counts as won, and a late one finds the record changed. I found no fault.
