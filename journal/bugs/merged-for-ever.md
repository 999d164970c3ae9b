# Small objects were merged for ever

**How it showed.** Seed 512000018, at fa785400: every actor was uploaded again every 5 s, minutes after its last turn.

**The cause.** The plan counted objects under 1 MB as small, and let a checkpoint take up 64 KB of a compaction. Its states had 200 KB. So each merge of eight small objects made eight small objects.
The defaults are 1 MB and 64 MB, and never met this. We first suspected parked letters, since the plan had many.

**The fix.** An object counts as small only below both sizes. To narrow the simulator's draws would have done too, but would have left a relation that nothing states.

**The test** is `objects_that_cannot_be_merged_are_left_alone`, in `sim/src/scenes/garbage.rs`.
