# A shard waits if its target dies at its claim while the directory is out

This is still open. Nothing was built, for the reasons below.

**How it shows.** A shard has been transferred, the directory fails, and the target dies before it has renounced the move. The shard's actors wait for the directory,
though their source lives. Nothing is lost. No shard is fenced while the directory is silent, so the outage must begin within milliseconds of the transfer, and the target
must die within the 1.6 s that it waits for its claim.

**The cause.** The source sees only silence. In another run that looks the same to it, the claim won just before the outage, the target is merely cut from the source, and
it is acknowledging turns with its own replicas. Going on would make two owners there.

**What was thought through.**
- *Seal the target's log, and look for the shard in it.* Only the directory knows the target's newest segment, so the source may seal replicas that no longer count. And it
  would stop every actor of a node that may be alive, with nobody to recover them until the outage ends.
- *Have the target wait for the source's leave before it opens.* The source could then go on until it has given that. But the same doubt begins the moment that it has, so
  the window only moves, and every move's pause grows by a round trip. A source that goes on and then dies would also leave the target unable to know that.
- *A lease on the claim.* A target that can't renew it would stop a shard that it rightly owns, which puts the directory on the path of messages.
- *Let a majority of three nodes decide the move, in place of the directory.* That would survive this pair of faults. But the brief has the directory's swap decide, and a swap that is late can land after those three have decided otherwise.
- *Have the target log that it has opened, and let the source veto only that record at the target's replicas.* Outputs wait for a batch anyway, so no move would be slower, and the target's other actors would go on if it lives.
  But a target that lives can move its log to replicas that know of no veto, also through a proxy. The replicas would have to read batches, and a recovery would have to hand back a shard whose claim has won, which older logs can't be told from.
  And a target that dies just after that record leaves the same wait, as it does for all its other actors.

Some one message or write makes the target the owner. A source that doesn't know whether that has taken effect must wait for somebody who does.

**The test.** `known_issue_an_actor_waits_out_an_outage_in_which_the_target_of_its_move_dies`, in `sim/src/scenes/cuts.rs`.
