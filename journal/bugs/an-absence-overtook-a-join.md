# An actor took a client for away whose new node had asked to join

**How it showed.** A sweep of fresh seeds found it, in seed 12002191. A client handed over before it had heard that its join had run, so its new node repeated the join. The actor ran no turn for 5 s, and then
called `on_away` and `on_back`.

**The cause.** An attach names its session's new holder as soon as it is taken in, so the old node's farewell is then outdated. A repeated join does so only at its turn in the mailbox. A farewell that came meanwhile
was believed, and queued behind it.

**The fix.** A join from a later connection withdraws the news of an absence that is still behind it. That news came later, from a node that the client had left. The findings of a sweep were
[spared already](away-for-an-old-node.md). Looking for such a join at each farewell was rejected, since that takes quadratic time when many clients go at once.

**The test.** `nor_is_one_whose_join_is_repeated_behind_a_long_turn`, which failed before.

**Another.** Seed 12111059 showed a like fault, [with another cause](a-moved-socket-forgot-its-handover.md).
