# A slow target kept a shard fenced without limit

**How it showed.** In a drain, a target replayed a busy actor's turns far more slowly than they came. The whole shard stopped, and stayed stopped for over
100 s, with nothing named in status. A shard that was fenced for a starved target also stayed so through an outage of the directory, in which its move could
not succeed. And an ordered move whose replay took over 20 s was refused as busy, which now and then failed
`an_actor_that_runs_faster_than_it_is_replayed_can_be_moved`.

**Cause.** A target that falls seconds behind makes a draining source fence, and the wait behind the fence had no deadline. A slow replay called a move off only
once the target had followed all images, which is the very thing that takes long. An outage called off only moves that were not fenced.
An order's time ran out during its first try, so the quick second one was never made.

**Fix.** The source now tells the lag of the target's actors from that of its log. If the actors are seconds behind, it calls the move off before it stops anybody,
and the next try sends states. An order always gets that second try. A fenced shard waits for its target for 5 s, and the slow actors of a closing one for 10 s.
Then the move is called off, which is safe because the target has not been told of the fence. A fixed deadline alone would never let a starved cluster drain.
So each such try doubles the shard's next wait, and has it stop at a quarter of the lag. An outage calls off a move that has been fenced for 800 ms.

**Tests.** In `sim/src/scenes/pauses.rs`, each of which fails without the fix: `a_drain_fences_no_shard_for_a_target_that_replays_very_slowly` (a wait of 80 s),
`a_move_that_keeps_its_shard_fenced_for_long_is_called_off_and_the_drain_still_ends` (19 s), `a_shard_that_is_fenced_for_a_starved_target_goes_on_when_the_directory_fails`
(19 s), and `an_ordered_move_soon_does_without_a_replay_that_takes_long`. The unsteady test is unchanged.

**What failed on the way.** At first the deadline also counted the source's own slowness. In the audit, a source with a twelfth of a core called off 8 of its 10 fenced moves.
The time now runs only while the source has no visit or write left for the shard, and it stretches with the source's pressure, up to four times, as the other deadlines do.

**Cost.** A try that is called off has copied its shard in vain, so a drain to starved targets can take longer. The last of them stops its players for
as long as the target needs. No format changes.

**Second reading.** Two new stories each found a bug. The doubling ended at 40 s, so a shard whose targets needed a minute never moved: it was fenced for 42 s, let go for
0.3 s, and fenced again without end, which was worse than the one long pause before. The doubling has no end now (`a_drain_ends_though_every_target_needs_very_long_to_catch_up`;
with the limit, a slower form of it failed after eight tries). And the deadline still counted the time that a slow source took to *send* a large last turn. It now adds up only the time in which
the source has nothing that it may send (`a_move_is_not_called_off_for_the_slowness_of_its_source`, which failed before). The stretch by pressure has no test of its own.
I read each way to call a move off or lift its fence for two owners, and found none: all come before the target is told of the fence.
