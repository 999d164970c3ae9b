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
