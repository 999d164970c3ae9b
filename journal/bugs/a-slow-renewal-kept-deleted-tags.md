# A deleted actor's tags outlasted a short `erase_within_ms`

**Found by** a tester, a model.

**How it showed.** With tags in 28% of the memory and the shortest limit, they stayed in the store for 64 s of 30, and for 153 s of 140. The default of a day was safe.

**The cause.** [A renewal of the index](a-whole-index-doubled-the-tags.md) took one checkpoint interval for each of up to 40 pieces, and a deletion can need two renewals. The shortest limit allows for ten intervals.

**The fix.** During a renewal a checkpoint is due after a 320th of the limit, if that is sooner. So a renewal takes an eighth of the limit, or as long as its uploads do.

**The test.** `an_index_of_many_pieces_loses_a_deleted_sleepers_tags_in_time` in `scenes/sleepers.rs`.

**The cost.** More checkpoints during a renewal, if the limit is under 320 intervals. The defaults are not affected.
