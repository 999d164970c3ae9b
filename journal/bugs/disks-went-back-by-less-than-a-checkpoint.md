# Disks that went back by less than a checkpoint lost turns without a word

This is mended as far as anything in the cluster shows the loss. The rest can't be.

**Found by** the tester who replayed earlier bugs, a model; returned-1 and known-2.

**How it showed.** All machines came back from snapshots of their disks that were 0.05 s old. 100 counters that had answered 2 answered 1, and status had no problem.

**The cause.** Only [a later checkpoint in the store](../old-disks.md) gave such disks away.

**The fix.** Two more signs stop the actors.

- *Witnesses.* Before a node sends an output of a batch to a node that doesn't keep its log, it says that the batch is committed. The receiver writes that ahead of its own next batch. So whoever has logged a letter also has this on its disk.
  A recovery from restarted replicas asks every member. If one knows of a batch that no replica has, all the others are told too, so the actors stay stopped if that one goes.
- *Bookmarks.* A disk that is behind a bookmark in its machine's memory was only not trusted. It now counts as lost for that run, and a note in its folder keeps that.
  At first only the bookmark's newest run was named, so one start in between hid the loss. The fix's tester, a model, found that (tried-logs-2). The bookmark now has the end of each run.

**What was turned down.**

- Letting the letter itself show it, by its numbers. The actor has answered from its old state by then, and a salvage makes the same gaps.
- Believing a resuming client's `ack`. Any player could then stop a room.
- Calling a disk that is behind a bookmark damaged. The newer disk that an operator brings back is behind the bookmark of the run in between, and would be refused.

**Why the rest can't be mended.** Take two runs. In one, all machines lose power at some moment. In the other they go on for a second, answer clients, upload nothing, and all disks then return to that moment.
Every byte on the disks, in etcd and in the store is the same, so the nodes act alike in both. In the first they must go on by themselves (promises 7 and 8). So they do in the second.
Only a write to something that doesn't go back, before each answer, would part the two. That is a fourth replica, and the argument returns if it is restored too.

**What stays.** That case, also if only the log's three disks go back and the lost turns sent nothing to a fourth node. A gateway that loses power before its next sync, up to 0.4 s later, has forgotten what it saw. A witness that starts over 3 s after the replicas isn't heard, since a machine that is gone must stop no recovery.

**The tests** are in `sim/src/scenes/old_disks.rs`, with a `known_issue_` for what stays, and in the store's `tests/damage.rs`. `disks-go-back-together` shows the same on real nodes.

**The cost.** One small message for each commit and node that gets its outputs, in the same packet as those, and a record on that node's disk. It wasn't measured. After a loss of power a recovery waits up to 3 s for machines that are still down.
Two disks that are set back on running machines now stop their actors, even if the third happens to have every turn. The disk's format and the peer protocol gain variants.
