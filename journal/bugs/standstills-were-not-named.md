# Status said "problems none" while something stood still

**How it showed.** Each stuck drain, recovery or message that was found got a sentence of its own in the status. Any other cause still had none: a move
that waits at a step, a log that is read slowly, mail for a shard that stays fenced, or a view of the directory that stays behind.

**Cause.** Status reported causes that some part of the node knew of. Nothing looked at the outcome.

**Fix.** Four rules that ask for no cause, each after ten seconds:

- A drain, if the least that it has ever had left of its shards, doors, connections and replicas doesn't fall (`placement/headway.rs`). Copying, and waiting
  for its own pace, count as progress until a move is undone. A wait for a load balancer or for clients that have until the deadline is no standstill.
- A recovery, if the dead node has lost no shard, and its stage has nothing better to say. A long read is named too, since its actors are down.
- Mail, if a channel or a stream of letters has had nothing acknowledged (`mail/standstills.rs`). This is a warning and no problem. It shows at the sender, so
  as a problem one halted actor would make every node look unfit, and hold up the very roll that mends it.
- A view, if it lacks a change that a probe of the directory has found.

**Tests.** The stories in `scenes/standstills.rs`, the tests in `headway.rs`, and `a_view_that_lags_is_named_until_it_has_caught_up`. A seed whose only
faults are orders, backups and slow nodes fails if a status that it reads has such an alarm, and so does the simulated roll of a large cluster.

**What failed on the way.** A recovery's progress was first measured by the dead node's share of all ids. That of a shard with one actor rounds to nothing.

**What it leaves.** A drain that has had a move undone is named if its next copy takes over ten seconds. Mail to an actor that is over ten seconds behind is named
though that actor runs. Mail that waits at a gateway for credit isn't.

**Cost.** A comparison in each tick for each sender that waits. No format changed.
