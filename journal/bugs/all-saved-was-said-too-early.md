# A node said that it had saved all while its log still held a shard

**How it showed.** In a fresh seed of the simulator, a node stopped cleanly for a release, and one of its actors then waited for the old build.

**The cause.** The node had claimed a shard, got no answer from the directory, and renounced it. That removes the actors from its memory at
once, so all that were left were saved. But until the renunciation is committed its log holds the shard, with the source's turns to replay,
and the claim had won. The node stopped in between.

**The fix.** The host notes the batch with which it last turned a shard away, and hasn't saved all until that is committed.

**The test.** The story `a_node_has_not_saved_all_until_its_log_has_given_up_a_shard_that_it_claimed` failed before.

**What failed on the way.** The first story parked the claim, which also keeps the target from renouncing, so it passed without the fix. It
now takes the directory from the target, and delays its log.

**What it costs.** A clean stop may take one commit longer. Nothing was ever lost by this.

**Second reading.** Read only. Nothing was found.
