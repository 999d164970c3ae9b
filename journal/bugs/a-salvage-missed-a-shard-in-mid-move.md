# A salvage knew nothing of a shard that a dead target would hand back

**How it showed.** All disks were lost while one node had claimed a shard from another. The salvage named that range only under the target, with the time of the target's checkpoint. It went on from the source's
older one, so a write from before the printed time was gone. A tester of the operator's tools found that on real nodes, and read that such a shard could also stay stuck. A story showed that too.

**The cause.** A salvage looked once at the shards that the dead node owned. One that came back later was neither named, nor started empty if nothing was left of it, and repeating the order changed nothing.

**The fix.** It also names the shards that a dead target may hand back. `--start-empty` begins it again, if it is stuck on a shard that it didn't know of.

**The tests.** `a_salvage_names_the_shard_that_a_dead_target_will_hand_back` and `a_salvage_can_start_a_shard_empty_that_was_handed_back_after_it_had_begun`.

**The second reader** ran both cases and eight random salvages on real nodes, and they held.
