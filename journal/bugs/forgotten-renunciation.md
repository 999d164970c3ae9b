# A shard stayed fenced through an outage, though its source reached its target

**How it showed.** In the simulator, the link between source and target broke just at the fence, and the source lost the directory. When the link came back
after 80 s, the shard's actors still did not run. They waited for the directory.

**Cause.** The target had renounced the move when its answer could not arrive, and it forgot that after 60 s. The source's `Abort` then got no answer.
A target can't answer an unknown move with `Renounced`, since that move may have been settled.

**Fix.** A target keeps a renunciation for as long as its source may need it: until the source is dead, or offers that range again, or the view shows a newer
record that doesn't name it. It still keeps each for 60 s at least. That is at most one small entry for each shard of each live source.

**Tests.** `a_fenced_shard_runs_again_once_its_source_reaches_its_target_in_an_outage` and `a_fenced_shard_runs_again_once_a_source_without_the_directory_reaches_its_target`,
in `sim/src/scenes/long_moves.rs`. Both fail without the fix.

**What failed on the way.** Nothing. Keeping renunciations only while the target itself lacks the directory would leave the second story, in which only the source does.

**Cost.** The memory of those entries. No format changes.

**Second reading.** It held through a cut of 400 s in a trial story, and so did a move whose `Opened` was lost. But a renunciation helps only a source that reaches its target again. If that stayed out of reach, died, or
was drained and switched off, a source that alone lacked the directory kept its shard fenced. That is [mended](a-source-alone-lacked-the-directory.md).
