# Releases

A small game was written on Decant as a new user would, and its author tried to undo a release. Actors moved only to the same version of
the game or a newer one, because a move replayed turns. So each drain pushed them onto the remaining new nodes, and when the last of those
was stopped, every actor stopped with it. `/readyz` said 200 throughout.

A move between versions now sends states, so what matters is whether the target can read them. The cases are in `testing/e2e/tests/cluster/releases.rs`.

*Partly superseded. What follows on dead nodes, new kinds and `/readyz` has been replaced: see [going back](going-back.md).*

## Who may follow whom

| option | why not |
| --- | --- |
| Try the move, and let the target refuse what it can't load. | Sleepers move as pointers, and nobody loads them. They would halt days later. |
| Compare the highest `Actor::VERSION` of each game. | A room that goes from 1 to 2 is missed if the player is at 3 already, and so is every new kind. |
| Compare a hash of all kinds and versions. | It can't say which kind is the reason. |
| **List each kind and its version in the node's identity.** | Chosen. It costs about 20 bytes a kind in each member's record. |

A kind that only the new release has counts as a changed state. The other way was to let an old node carry such actors, halted, until the
release returns. Their clients and letters would wait without end, after a rollback that had seemed to work. A later version may drop a
kind, as it could before.

## Refusing the old node

Placement is safe without any refusal. Its purpose is to stop a hopeless rollback at the first node, and not at the last. But refusing every
node that can't read some member's states also refuses an old node that crashes in a roll forward, whose disk a recovery may need.

The directory can't tell the two apart, since it forgets a node's earlier runs. The data folder can, so it notes the last release that joined
from it. A new folder is let in while some owner of shards is still old, so that autoscaling works in the middle of a roll. That leaves one
hole: on machines that lose their disks, a rollback in the middle of a roll is only stopped at the last new node, whose drain is refused.

A fresh old node must also be able to replay the turns that wait for its version. Nodes could publish what they wait for, but that is a new
record and a race with the recovery. A canary with a share of 0 already means "only what no other node can run", so that is always let in.

## Canaries

A weight would make a canary's part grow whenever other nodes leave, so it is a fixed part of all actors. The even sharing can't fill it: that
overlooks differences of a sixteenth of a fair share, which is 1.6% of all actors on four nodes. So one regular node at a time gives it pieces that are
smaller than what it lacks, and the canary checks each offer itself.

At first it checked against its view of the directory. On a busy machine a canary of 2% then held 2.6% for a moment: it had opened one piece, which
no view showed yet, and took a second. With late views the simulator made that 4.2%. Now it counts the shards that it holds.

## `/readyz`

If a dead node's states can be read by no live node, its actors are stopped. Failing every node's check for that would have a load balancer turn
the loss of a 2% canary into the loss of everything. So the check fails once that holds for more than half of all actors, and any smaller part is a
problem in `decant status`.
