# A query mixed two builds' tags, and called itself complete

**Found by** a tester, a model; studio-1 and upgrades-1.

**How it showed.** During a roll or a canary that raised `TAGS_VERSION`, a query lacked up to 95% of the actors, and said that it was complete.

**The cause.** An owner answered by its own build's rules, and noticed only a tag's name that it lacked.

**The fix.** Each node's record names the rules of each tagged kind. An answer from a node with other rules, or with unknown ones, makes the query incomplete. The owner compares them too, for an asker of version 20.
A field in the question would have needed version 21, and so left the roll from version 20 wrong. The other build's hits are kept, since they are true of the build that runs those actors, and a canary's lobbies would otherwise be empty.

**The test.** `a_sleeper_gets_the_tags_of_a_release_and_of_its_rollback_without_waking`. It used to demand a complete answer from a mixed cluster, and now demands the same hit at every node, in an incomplete one. The simulator's judge now goes by the asker's rules in every seed.

**The cost.** Queries for a kind are incomplete during any roll that changes its `TAGS`, `TAGS_VERSION` or `VERSION`. All queries are while nodes of 1c7ef61c and newer ones run together, since the old ones don't name their rules.
