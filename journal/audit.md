# How the audit judges from outside

**The problem.** The lab shares its client's logic and its frames with the runtime, so both could be wrong in the same way.
The [audit](../audit) was written from the documents alone, in another language.

**A full history, not a digest.** A digest at the end says that something went wrong. A ledger that broadcasts every turn
says which message, on which node, at which generation, and shows a turn that two clients were told differently. It costs 3.4
deliveries and about 1 KB of record for each message, which suits thousands of messages a second and not the fleet's rate.

**Episodes, not only storms.** Under random overlapping faults no time bound applies and every broken connection has an
excuse. So most faults are played one episode at a time, each with its bound and its victims, and the nodes that it spares
must keep their ids and connections. That rule found the second bug below; the storms found nothing.

**What it found.**
- A node with a corrupt disk never started again, because it refused a damaged `directory-mark.json`. `kill:corrupt` holds it.
- Of two nodes that are cut from each other, one was given up after 7.5 s and its connections broke, though the guarantees
  said that neither is. Nothing was lost. `cut_pair` had lasted only 4 s; it now lasts 10.

**Wrong guesses.**
- That node was first seen to go 95 ms after its cut healed, and a stale suspicion was blamed. Eight more cuts showed that
  only the time since the cut began matters.
- The first resuming client said `hello` on every raced dial, as the protocol's document then described, and superseded its
  own connection. The document and the libraries had the same fault.
- `sockets:pause_target` let the parked batch go as soon as the target was paused, and counted its 12 broken sockets. But the
  source then rightly released them, which the guarantees don't cover. Now the batch is held until the target is given up.
  No socket of the source may then be reset; only a resuming client may tire of a silence that the test itself imposes.

## Again, once drains shared the cluster

Drains began to wait for each other and to spread their work, and bare acknowledgements to wait for a packet. The audit drained two
nodes at most, and its clients ping, which would hide an acknowledgement that is never sent. So it gained three drains at once, drains
that are held up, a roll, lone messages, and a look at each node's share. These are all its runs on the programs of 69c6d22, on a
virtual machine of 8 cores. None lost, repeated or reordered a message.

| seed | what | acknowledged | faults, drains | verdict |
| --- | --- | --- | --- | --- |
| 3743671278 | standard | 595,823 | 28, 14 | passed |
| 3552357160 | standard | 844,621 | 27, 14 | **failed**: a drain didn't end, and didn't say why |
| 2128346671 | standard | 582,927 | 22, 16 | passed |
| 1612951643 | `crowd:calm` with `drain_spread_ms=45000` | 149,266 | 0, 3 | **failed**: a wait of 2.6 s, and 4 reconnects |
| 4018763970 | `crowd:calm` with late acks and no balancing | 40,819 | 0, 3 | failed, as it must |

- **A drain waits in silence for a node that can't reach the directory.** Only a log's writer replaces its keepers, and that is a write
  to the directory. If the draining node is one of them, it empties and then waits until the cut heals, and `blocked` names only dead
  writers. This breaks promise 10, and is older than these changes: `drain_with_cut:directory` meets it when its two nodes happen to be
  writer and keeper, two times in five. It is not fixed, and the episode is unchanged.
- **A long spread silenced players.** The longest spread, which a large crowd in overload gets, puts seconds between two batches of
  sockets. By the code, the packets of a connection that was never quiet were held for the next batch, and so through that rest.
- **Moves were aborted as "the target doesn't answer" with no fault**, in `roll` and `crowd:cancel` among others. Of two departures, the
  one with the lower id took all that the pace allowed, and the other sent nothing for 2 s. That costs time only, so no check failed.
