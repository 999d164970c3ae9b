# The time is chosen once

**The problem.** Each node kept deciding whether the cluster's clock might still take a large step, and any step spread to all nodes. Some fifteen fixes had
narrowed that decision, and a case was still open. After a stop of all nodes, half of the clocks were an hour ahead, and a silent member kept the time from counting as *settled*.
Turns ran by the earlier clocks. When that member was heard, the tie was broken, and 40 of 40 timers of half an hour fired at once.
The time without steps also began anew at each start, so a step could shorten the day in which a keyed call runs only once.

**The decision.** The time is chosen once, before the first turn, and then takes a large step only by `decant set-clock`. Both are a swap of one record in the directory.

- A node may choose once every member of the panel has said that it has no time, or after 10 s. An answer counts only if its sender has seen the present record,
  since the winner of a choice may hear of its win later than the others do. Every other node copies the time from a pong.
- The record has the sum of the ordered steps, and a backup has it too. The *steady time* is the time less that sum, so it outlasts a stop and a restore.
  Receipts of calls, their marks at actors, and the stamps of joins age by it. That replaced three fields of the deduplicator, which counted hours that were swept on time.
- A step can reach a node by a letter, which has no steady time. So a node counts every leap as a step until a pong corrects that.
- A log has only a turn's own time. So a mark gets that, and its next sweep lowers it to the steady time. No format had to change.
- Only `--dev` follows a jump of its clock. A cluster of one node did too, though it may be in production.

**The price.** The choice and `set-clock` need etcd. A start after a stop needs etcd anyway, but if etcd fails while the nodes wait for a silent member, no turn runs until it is back.
A new cluster is founded only once it has the time, so that it never needs etcd for that later. After a step and a salvage, actors keep marks of calls for the whole day, for as long as the step was.

**What failed.**

- *Dropping the electorate's size from pongs.* Three wrong machines of seven started first, and declared the others dead. The first right one to start found few members in the directory,
  took three clocks for most, and chose their time. So pongs still carry that size.
- *Letting every node take a step as it sees the record.* A node that has the right time already, as one that wasn't paused, would step again. Only the writer steps, and pongs spread that.

**What was turned down.** To follow most clocks at all times is simpler, but one bad NTP server would then fire every timer, which can't be undone.
To count a stop of all nodes as a step would keep answers of calls beyond their day, and make old joins look young.

**What no system can do.** Nodes that were down for a second, and whose clocks are an hour ahead, read the same as nodes that were down for an hour. So most clocks must be right at a start.

**The tests** are in `cluster/clock.rs`, the simulator's `scenes/clocks.rs`, and the case `a-tie-of-clocks-is-broken`.
