# Checkpoints restarted large turns' writes for ever, and no shard left

**How it showed.** In [an attack on memory](../attack-on-memory.md), a thousand accounts' timers broadcast 100 KB a second each, and no actor left their node in 90 s. A second reader repeated it twice. Each shard was
fenced within a moment and stayed so, while the log opened a segment every second or two. The status named no obstacle.

**Cause.** A turn of over 64 KB goes to the log in pieces, and such writes take turns. A checkpoint has them all begin again, and waited only for the oldest to end. With a thousand under way, the first pieces alone
filled a segment, which made the next checkpoint due. So the log wrote at full speed and hardly any turn ended. A fenced shard waits for all of its own.

**Fix.** A checkpoint waits for every write that was under way when it fell due. So none begins again more than once.

**Cost.** A checkpoint can come later, by the time that the largest of those writes takes, and the log grows meanwhile.

**Tests.** `a_checkpoint_waits_for_all_writes_that_were_under_way_and_for_no_later_one` has the rule. On four real nodes of a busy machine the drain ended in two runs of two, in about 40 and 65 s. No test demands that. A story of thirty turns of 1 MB
mostly went from 1.2 s to 0.7. It never stood still, and its times overlapped, so it wasn't kept.

**Open.** [Nothing bounds what timers broadcast](timers-outrun-the-log.md), so the log is still outrun.
