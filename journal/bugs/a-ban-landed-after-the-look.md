# A ban took effect after the operator had seen that it hadn't

**How it showed.** A tester, a model, stalled one node's line to etcd just as a ban's write passed. The command said to look after 20 s. `decant bans` then said that nobody was banned, and the write landed afterwards.

**The cause.** A node checks an order's expiry before it writes, and nothing took back a write that had left.

**The fix.** The look settles. `decant bans` and `decant quarantine` first write `last-look`, which every such write expects unchanged, and then read. An order that is still valid just tries again. If that write fails, they show what the node knows and exit with 6.

**What else was weighed.** The command could settle through another node, but the stall may hit all nodes, and the operator's look would then still mislead. Writing `last-lift` would need no new key, but the watchdog's own quarantines expect that one, and a script that polls the list would keep voiding them.

**What is left.** Orders about a node are its own to obey, and it answers for them itself. `upgrade finish` says that it may still take effect.

**The test.** `no_ban_takes_effect_after_the_operator_has_seen_that_it_has_not`.

**The cost.** One write to etcd for each such list, and one new key, which older nodes ignore.
