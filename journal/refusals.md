# What a node refuses at its start

Three kinds of mistake let a cluster look healthy while a promise was broken.

## Times that don't fit together

The start checked two relations among the protocol's times. Going through every place that reads one, and every constant beside it, gave those
in [the reference](../docs/configuration.md#the-protocol). They were found by reading. Three could not be mended by refusing alone:

- **Mail against the session timeout.** A link could hold mail for 60 s and the log for half the timeout, so even the default of 120 s had no
  margin. Refusing anything shorter would have taken the setting away. Now the link's patience follows from the timeout, and only less than 2 s
  is refused.
- **ARP against the failure timeout.** A node answered for its doors for 900 ms after the last moment of its lease. So at the defaults, one that was
  cut from its peers could answer for 2.1 s, and be given up after 1.5 s. Now its answers end with its lease.
- **One node's lease against another's.** A replica waited for its *own* lease before it answered a seal, so a writer with a longer one could
  still start turns. Refusing a node that differs would forbid changing the setting in a roll. Now each node publishes its lease, and a replica waits for the writer's.

A long failure timeout makes recovery slower than promise 8 says. That is the operator's choice, and is not refused. Nodes with different session
timeouts get only a warning, for the sake of rolls; while they differ, every actor goes by the longest. At first each went by its own node's, so a letter
that was delayed for longer than the shorter one could have run twice.

## Two machines with one name

A node that joins ends the last run under its name, which is how a crashed node returns at once. Two machines with one name did that to
each other 193 times in 30 s.

| option | why not |
| --- | --- |
| Refuse if the last run had another disk | A cloned machine has the same disk, and a replaced disk is no mistake. |
| Wait until the peers give the last run up | After a loss of power everywhere, there are no peers. |
| Dial the last run's address | Two machines that can't reach each other would still take turns. |
| **Ask it through the directory** | Chosen. Both must reach the directory to do any harm. |

A node that finds its own last run, at its own address, asks nothing. Any other waits up to a second for an answer. If the answer is late, the
newcomer wins, and the loser asks in turn and exits. So the two stop taking turns as soon as one answer comes in time.

*A clone has the same address too, so a node now [goes by its folder's place](bugs/clone-takes-the-name.md).*

## "Problems none"

`decant status` listed what the members said of themselves. That missed a cluster with no members, a node that was well between its restarts, a disk
that hangs without an error, and an etcd that answers reads at its quota. For the last, a trial write from each node would work with any store, but
each such write wakes every node's watch. So nodes read etcd's alarms every 2 s, and count a full etcd as unreachable; other refusals show once
real writes have failed for 3 s.

A node that has been down for long enough to be recovered is no longer a member. So a loop is reported while that node runs, and not during a supervisor's pause.
