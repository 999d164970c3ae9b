# A drain waited without a word for a target that had lost the directory

**How it showed.** In the simulator, a target lost the directory just after its claim. It ran the shard, and the drain of its source never ended.
The drain had no actors left, and named nothing that blocked it.

**Cause.** The source keeps a shard until the record no longer names it, and only the target made that write. Status knew only of moves that were refused.

**Fix.** A target whose write has had no answer for half a second asks the source to settle the record. It does so only once its `Hold` is committed.
The source sends the very same write, with the condition that the target is alive. Since any write can be delayed, it doesn't matter which node sends it.
If a move still hasn't settled after three seconds, as when the target's log doesn't commit, the drain names the target.

**Tests.** `a_drain_ends_though_a_target_loses_the_directory_after_its_claim`, in `sim/src/scenes/long_moves.rs`. Without the fix the drain is overdue.

**What failed on the way.** Nothing.

**Cost.** One more message in the peer protocol. If the directory is slow for everybody, each move makes one write more. The target moves that shard no further
until it reaches the directory again.

**Second reading.** It held. In 480 runs of a trial story the source, the target or both lost power, at eight moments from the opening to 5 s after it, with the target's or the source's write held back until later.
No acknowledged turn was lost and no shard had two owners. With both dead, and the target kept from the directory after its restart too, the actor waited, as it does for any two lost replicas.
