# After `accept-store`, status named none of the lost sleepers

**Found by** a tester, a model; upgrades-2.

**How it showed.** The accepted copy lacked 200 sleepers. A minute later status had no problem, and an export lacked them all.

**The cause.** Nothing compared the catalogs with the store, so a sleeper counted as stopped only once it was fetched.

**The fix.** The collector has both. An object that is in use in one round, and in neither that round's listing nor the next, goes to the nodes with those to be compacted. They store anew what they have in memory, and fetch the sleepers, which stops and names them. A lost object of an index makes the next index whole. This holds for any lost object, and again after a restart. `accept-store` only hurries the two rounds.

**The test.** `after_the_acceptance_status_names_the_sleeper_that_the_copy_lacks` and `a_living_node_replaces_an_index_of_which_an_object_is_lost`.

**The cost.** Each lost sleeper has a slot in memory, and is read again in each sweep. A listing that lags by over a round causes needless uploads.
