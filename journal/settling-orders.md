# An order is done, void or unknown

**The problem.** A command that got no answer waited until its order had expired, for 17 to 65 s, and we promised that the order then had no more effect.
The cluster's clock leaves out a pause of all machines. So the case `an-order-outlives-a-pause` deleted an actor after its command had failed.

**Why no wait can work.** The pause may come just before the order is obeyed, or just after. The command hears nothing in both runs. Two phases would only move that moment to the second phase.

**The choice.** The actor decides. A remedy named `Settle` succeeds if the actor has the order's id, and otherwise logs that the order is void. It takes the path of any other remedy, so it is
ordered with the late copy, wakes a sleeper, and is answered only once committed. A void order is stored as an obeyed one with the complement of its id, so no layout changes.

**What the first sketch missed.**

- An actor forgot an id at the order's expiry, and would then have called a done order void. It now keeps the id 10 minutes longer, and says "forgotten" after that.
  A day would suit operators better, but a deleted actor's tombstone, with its address, lasts as long.
- An actor that doesn't exist must remember a void order too, or a late deletion would hit the actor that is created next. So settling makes a tombstone.
- A resume was never logged, and would have been called void. It is logged now.
- An import's line that was refused after an unanswered try must be settled as well, since that try can still arrive.

**What keeps the wait.** We meant to delete it. But orders about nodes and bans have no actor. A node's memory of them wouldn't outlast its restart, and a drain must work without the directory.
An actor that has only an id has lost its image, and can't bear a record. These commands still wait for the expiry, and then say that the outcome is unknown.
