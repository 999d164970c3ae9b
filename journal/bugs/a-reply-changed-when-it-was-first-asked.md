# A reply's change wasn't checked when an actor first asked for it

**Found by** the tester of states and releases, a model; state-4.

**How it showed.** One release changed a reply's `added = 10` to 500, and had an actor ask for it. In the roll an old chest answered 10, and a new hero got 500.

**The cause.** Replies are free to change, since clients read them. An answer was compared only with earlier answers of the same asking kind, and there were none.

**The fix.** A reply is compared with its kind's earlier ones if this build has an asker for it, or an earlier build had. An answer belongs to the reply of its name that has its shape, so two kinds may still share a name.

**The test.** `a_reply_is_checked_if_an_actor_of_either_release_asks_for_it`.

**What it costs.** Any admitted build may come back. So if a reply has ever changed freely, an actor can ask for it only under a new name.
