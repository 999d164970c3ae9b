# Layers

**The problem.** Most of core's modules formed one cycle around `Context`, so nobody could tell from a module's place what it
relied on. `Context` had 25 fields, and any part could change nearly all of them.

**What caused the cycle.** Few references pointed upwards, and each was a piece of code in the wrong place.

| Upward reference | Where the code is now |
| --- | --- |
| Joining the cluster used the log and the host. | `node/membership.rs` |
| The failure detector used the context, which held its pongs. | `liveness.rs`, which owns the pongs and is passed to recovery |
| The view held the doors' records, and the gateway asked the doors for URLs. | `cluster/door_record.rs` and `gateway` |
| The rule for resending used the context, which held its state. | The rule is in `mail/resend.rs`, and the context applies it. |

**The check** is `testing/layers`, to which `tests/layers.rs` in core and in the node each give the allowed order. It reads tokens, because a regular expression misses
nested `use` trees and chains of `super`, and trips over comments. A crate for each layer would let the compiler check the order, but
most items would have to become public, and the enum of peers' messages would still tie all layers together. That was not tried.

**Hold points** were checked inside the handoff's steps. Now each side's `advance` asks for them and skips a step, and the steps
can't reach them. Shards and doors each have their own.

**What the context still holds.** The time, the configuration, the view and the measure of load are `Facts`, which every part reads through `Deref` and
only `node` changes. The queues, the deadline, the drain flags and the budget for bulk work are private. Requests to the directory and the object store
are reached by ticket, so a part sees only its own. The routes, the counters and the peers' reported loads can still be changed by any part: several use
each of them, so passing them separately would lengthen most signatures.

**A mistake.** `.gitignore` hid every folder named `target`, so a new file in `handoff/target/` was missing from one commit, which
doesn't build.
