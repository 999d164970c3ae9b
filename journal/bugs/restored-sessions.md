# A move closed clients that had read everything, and reported quiet ones as away

**How it showed.** A room of some megabytes moved, and its players were closed as `too_slow`, though they had read every line. Drains called
`on_away` for clients that had never left. The first `tell` at a new owner could fail as `Backlogged`, though every letter had run. And a room
that moved to a node that had just started heard late that its player's node was dead.

**Cause.** What gateways and receivers confirm is not logged. So a restored actor has all deliveries and letters since its snapshot as unconfirmed.
A guard spared a session until its gateway had spoken, but it also trusted the snapshot's count of silent sweeps, which was long out of date.
A message that the source sent on from its mailbox confirms nothing, and it lifted the guard too. Letters had no guard at all.

**Fix.** The first visit after a restore notes how much came with the image. Those bytes count against no session's own limit until its holder
attaches, and against no receiver until it answers. What is delivered or written afterwards counts at once. Sweeps are counted from the restore, and
each asks the holder to attach, in case it has not heard of the move. A holder gets at least 4 s, or half of the session timeout, however short the sweeps are.
A holder that a view as new as the move doesn't list is dead. Sessions that can't be judged yet no longer fill their actor's limit at the cost of the others.

**The judge.** The simulator excused every `too_slow` under a small limit, and asked no reason for an `Away`. It now works out from the clients' own
messages how much can have been unconfirmed, and allows an `Away` only after something that can cause one. With that, 4 of the first 500 seeds fail
on the old code, two for each check. With the fix, 700 seeds pass.

**Tests.** The nine stories of `sim/src/scenes/restored.rs`. Each was seen to fail without the fix.

**What failed on the way.** Counting sweeps from the restore is not enough. It leaves the forwarded message, and it still closes a client that is away
during the move for what it had read before. Each of the two has its story. And with only the sweep looking for dead holders, a room on real processes still heard of a death
after 9 s, since it left just before one node's sweep and arrived just after the other's. So both ends of a move now look at once.

**Cost.** No format changes. One more message in each sweep for a session whose holder is late. After each move, an absent client or a halted receiver
can be sent one more backlog. Once its holder has missed the attach, an absent client's bytes from the image still count towards its actor's and
its subject's limits, since they do take that memory.

**Second reading.** I read the fix and its judge, and swept 6,000 fresh seeds. None took a client for away or for too slow without a reason. Three broke the limit on a wait, for another cause:
see [the false success of a tell](false-success-of-leave-and-close.md). The judge of absences stays coarse: after one harsh fault it excuses all.
Of 1,500 more seeds, 5300034 found [one more way](away-for-an-old-node.md) to take a client for away.
