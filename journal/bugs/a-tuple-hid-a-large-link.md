# A deep state was acknowledged, and its load ended the node

**Found by** the tester of states and releases, a model; state-8.

**How it showed.** A chain of 1,000 `Box<(Board, History)>` with boards of 16 KB overflowed a stack when its actor woke.

**The cause.** [The limit for large links](large-links.md) measured only the named types of a cycle, and a tuple has no name.

**The fix.** Every type on the cycle is measured, with its keys and what its boxes hold. No shape changes.

A snapshot is no longer held to that limit. Otherwise a stored chain that loads well would have halted its actor under the new measure, as it would after a release that enlarges a link.

**The tests.** `data/tests/chains.rs` loads the longest chain that can be saved, with the bulk in a tuple, a key or a box.

**What it costs.** A turn that makes or changes such a chain beyond the limit now fails. One that was stored too long for the stack still can't be loaded.

**Such a chain no longer ends its node.** The reader sees how much stack it has used, and fails while there is room for four more links. The actor then halts, and says why.
The limit of a save would have been simpler, but it is several times lower, and would halt actors that load well. `a_chain_that_was_stored_too_long_for_the_stack_fails_to_load` lengthens one until that happens.

`known_issue_a_chain_that_an_earlier_version_has_stored_loads_however_long_it_is` shows that it still can't be loaded. Nor could it by the version that stored it. A larger stack for the load alone is no fix, since the copies, comparisons and drops of
each turn recurse too, and 2,048 links of any size have no bound that a thread could be given.
