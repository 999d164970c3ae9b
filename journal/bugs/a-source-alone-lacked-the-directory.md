# A shard stayed fenced while only its source lacked the directory

**How it showed.** In the second reading of [the forgotten renunciation](forgotten-renunciation.md), in the simulator. A source lost the directory and its target just at the fence.
The shard's actors waited for as long as that lasted, though all other nodes had the directory. They did so too if the target died, or was drained and switched off as safe.

**Cause.** After the fence a source needs its own write to win, or its target's word. Only the source sent that write.

**Fix.** A source without the directory also gives the write to a random member, at each tick, as a log's writer does with its draining replica (`log/proxy.rs`).
The write is conditional on the record and on the source's life, and could be delayed anyway, so it doesn't matter who sends it. A member that lacks the directory too ignores it.

**Test.** `a_source_without_the_directory_takes_its_shard_back_through_another_node`, in `sim/src/scenes/long_moves.rs`. Without the fix its player waits for all of the 10 s that it looks.

**A shard that is handed back.** If the target's claim has won, and the target dies before its log has the shard, its coordinator hands the shard back in the directory. The source heard of that only
when it reached the directory again, which the fix's author noted as a known issue. A route from a peer would not do, since it doesn't say whether a salvage has interrupted the shard.
So from a second after the transfer, a source asks a random member at each tick whether its view has that record, and the answer says both. Any view is a state that the directory really had, so the
source acts on it as on its own. It asks also if it believes that it has the directory, since its view may lag. `a_source_without_the_directory_hears_that_its_shard_was_handed_back` was the known issue.
It failed before, as did `so_is_one_whose_source_hears_of_it_through_another_node`, in which a salvage hands the shard back.

**Not explained.** On three real nodes, a tester once saw an actor silent for all of 12 s after its target was switched off at `claimed`. 106 more tries didn't repeat it, nor did 400 runs of
`on_three_nodes_a_shard_runs_again_if_its_source_lacks_the_directory_and_its_target_dies`.

**Cost.** Up to two small messages at each tick for a move that is slow to settle. The peer protocol has two more messages.

**Second reading of the first fix.** Read only, apart from its story. The write keeps its source's guard and its condition whoever sends it, a repeat that finds its own values counts as won, and a late one finds the record changed. I found no fault.
