# Actors wait for an operator if one machine is gone and another reboots

This is still open (known-21). Nothing was built, for this reason.

A batch is committed on two of three disks. Say that one of those two is gone, and the other has rebooted. If its disk is whole, the recovery may go on. If it came back as an older one, the batch is only on the machine that is gone,
and that may return. The two that answer hold the same bytes in both cases. To go on would let a node with an old disk vote before it has caught up.

**What was thought through.**
- *[Witnesses](disks-went-back-by-less-than-a-checkpoint.md).* They can prove a loss, but not that there was none. A turn that only answered a client of its own node has none.
- *Going on after some time.* The missing machine may only be cut off, with the one copy of an acknowledged turn.
- *A mark of a clean shutdown on the disk.* An older disk has its own such mark.
- *Committing on all three disks, or on three of five.* That mends it, by another design: each slow disk would stop its logs, or each byte would be written five times.
- *Trusting the rebooted disk if it has all that the third has, and the third was in touch until the end.* An older disk would then have to be from the last moments before the crash. That is unlikely and not impossible, and the loss would be silent.
- *Judging only the newest segment, once it has a batch.* That is sound, since the older ones then have a known end, and reading them finds any gap. It would help only if the reboot came after the lost machine was replaced and before the next checkpoint,
  which is a moment unless the store is out. It doesn't help if both go in one loss of power, and wasn't built.

The operator's word is to start a node of the missing one's name with an empty disk.

**The test.** `known_issue_one_lost_machine_and_a_loss_of_power_of_another_need_an_operator`.
