# A drain never ended if every target was slow to claim

**How it showed.** In a story of starved targets, one whose loop took 300 ms for each pass missed its claim three times running, each time after a minute's
copy. With 1.1 s for each pass no claim ever won: the shard was fenced, taken back and offered again, eight times in 85 s.

**The cause.** The source gives the target 0.8 s and the directory's usual time, and then races the claim with a write of its own. That time grew with
the source's own load and with the directory's, and never with the target's. A target needs at least one pass of its loop, so the source always won.

**The fix.** The time doubles for a shard each time that a live target of it was late, as the limit on its pause does. A claim that was undone in an
outage of the directory doesn't count. The source no longer waits that time out for a target that has been declared dead.

**The test.** `a_drain_ends_though_every_target_is_slow_to_claim`, in `sim/src/scenes/pauses.rs`. It failed before.

**What failed on the way.** With passes of 500 and 900 ms the story passed without the fix, after up to four tries. It takes a pass that is longer than the whole deadline.

**What it costs.** If the next target of such a shard is cut off just as it should claim, the shard's players wait for the doubled time, and not for 0.8 s. The count
is forgotten when the shard has moved or is split, so each shard of a drain has its own failed tries.
