# Back-pressure: calls in place of the clock

**The problem.** Every sender keeps its mail until it is acknowledged, so any queue may drop it. Only an actor's mailbox called its senders back. All other drops were left to probes, of which a node sends 160 in a second.
A pause of 1 s so cost 24 s, and one turn with 150,000 letters took four minutes. Meanwhile each tick looked at everybody who waited. And two queues had no bound at all, since credit returned before the work was done.

**The rules.**

1. Whoever drops mail notes its sender, and calls it back when there is room.
2. A tick or a visit costs a bounded amount, however many wait.
3. What passes mail on returns no credit of its own. The last receiver does.

## Where mail can be turned away

| queue | who remembers | when it calls, and how many |
| --- | --- | --- |
| an actor's mailbox, and the node's pool of mail | `WaitingLine` | after a visit, for half of the room |
| the line of actors that wait for memory | `host/waiting_writers.rs` | in each pass, one for each free place, which is kept for 0.5 s; all at once if their actor comes in another way |
| a link, also the second of a detour | `callbacks.rs` | in each tick, for the room that the driver names |
| the queue behind a move's fence | `host/shard.rs` | all, when the shard runs |
| a lent host's inputs | `hosts/backlog.rs` | in each tick, for the room |

All but the first use one `TurnedAway`, with an entry for each stream or session. It goes round its entries, so a sender that is turned away again comes last.
A writer is called with the `LettersWanted` that mailboxes send. A gateway gets `HasRoom`, and its channel then asks the actor what that lacks. So neither repeats what may still be waiting.
A call confirms nothing. If it is lost, or a line has used up its 64 MiB, the probes remain.

## What was weighed

None of these was built, so the figures are arithmetic.

- **More probes.** They can't tell a drop from a slow receiver, so they repeat most just when a node is behind.
- **Treating a link that has dropped mail as a new link.** That needs no memory. But all unacknowledged mail goes again, in the same order. With 100 MB waiting and 24 MB of room, the first 24 MB would fill the link again until they are acknowledged.
- **Calling a gateway with `Reattach`.** That needs no new message, but its receipt would be made up, and a gateway believes receipts.
- **A heap of the times at which streams are due.** Each acknowledgement would have to change it, which is on the main path. A round of 1,024 looks in a tick costs nothing there, and changes nothing while fewer wait.
- **A third node that names its slow links to the senders.** That needs a new message, and state about who uses it. A mark that the last receiver returns covers both links, and is an `Echo`, which version 20 answers.
- **Withholding links' credit while a lent host is behind.** That would stop the mail of all hosts for one, and not the node's own gateways.

## Still to build

- **Room isn't kept on a link or at a lent host.** New mail competes with those who were called, so under lasting overload a sender can be turned away several times. Room is also offered only once in a tick, which allows about 240 MB a second of clients' mail for a link and 80 for a host.
- **Credit for a link still returns when the loop has handed mail to a host.** The bound behind it drops and calls back, which costs a second copy. Credit for each host would spare that.
- **Only messages and letters are turned away at a lent host.** Joins, attaches and acknowledgements are bounded by their senders' windows and rates.
- **Only deliveries have a window on a detour,** and each sender has its own. Many senders through one third node can each leave 2 MiB there.
- **Probes don't know that their sender is in a line.** They go on at 160 a second. With 100,000 waiting streams, each gets a look every 10 s, so a stale route is also noticed that late while the directory is away.
- **Two drops call nobody.** A full log without a lease takes no new actors, and a link that isn't up keeps only 4 MiB. The second ends with a new link, which has all mail sent again.
- **A mailbox forgets a call after 4 s.** A sender that was only late still sends, and gets a new place. One whose call went by a stale route is left to its probes.
- **A gateway still looks at each waiting channel in each tick.** Its connections bound that.
- The simulator's links drop no letters, and no story fills the 64 MiB behind a fence.
