# Many deletions at once skipped `on_delete`

**Found by** the tester of the operator's tools, a model; steward-2.

**How it showed.** Of 900 parallel deletions whose `on_delete` took a second, 246 to 484 succeeded with no last turn. Their letters were never sent, and nothing said so.

**The cause.** A node runs only so many overdue turns of one handler, and has further ones wait. A timer waits by being parked. The last turn failed in the same way, but nothing can park it, and a deletion goes on after a failed one.

**The fix.** A last turn that isn't admitted yet doesn't fail. The deletion stays in its slot, and is tried again with all else that is postponed, until it runs or its order expires.

**What was rejected.** To ask for admission before the deletion begins: the answer can change before the turn. To leave the order to the very next visit: hundreds of actors would spin on the workers that are short.

**The test.** The story `a_deletion_waits_until_its_last_turn_is_admitted`.

**The cost.** In such a burst a deletion can be refused as late, and has to be repeated.
