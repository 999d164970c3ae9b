# An effect that kept panicking stayed behind on each node

**How it showed.** A tester of the core saw it by reading. An actor with an effect that always panics moved, and its old node went on trying that effect beside the new one. Effects run at least once
and keep their keys, so no answer was wrong. But each copy kept its work in memory, and the old node's status named it. A move that was undone, a visit that was given up and a lift each added a copy on the same node.

**The cause.** Nothing told the driver that an effect was no longer its node's.

**The fix.** When a node discards all that it has of a shard, it has the driver drop those actors' effects (`Action::DropEffects`). Whoever runs the shard next starts them anew, also that node itself.
A new start likewise takes the place of an earlier one. A try that is under way goes on, and its result is still delivered. Only further tries end.

**The tests.** `an_effect_that_keeps_failing_is_given_up_by_a_node_that_its_actor_has_left`, on real nodes. In the simulator, half of the effects that are dropped now give no result, so every seed shows that none is lost.
