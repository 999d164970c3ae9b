# The model

The design has three places where an argument in prose is not enough: a claim that may land at any later time, two
readings of a dead log that may differ, and a socket that exists twice. `testing/model` checks them in every reachable
state at small size, with stateright. `cargo test -p decant-model -- --nocapture` prints all that follows, in about 20 s.

| model | size | states |
| --- | --- | --- |
| handoff, abort, claim in doubt, recovery | 3 nodes, 1 move, any 2 nodes die, 2 turns | 402,097 |
| the same, with what an earlier move left behind | 3 nodes, 2 moves, 1 death, 1 turn | 433,533 |
| the same, with a split and a merge | 3 nodes, 1 move, 1 death, 1 turn | 250,381 |
| sealing | 2 batches, any number of restarts, 1 old or empty disk | 1,007,021 |
| sockets | 4 attempts, 4 records, either or both nodes die | 31,536 |
| in all | | 2,124,568 |

Each state has one owner, rising generations and all that was acknowledged; or one sender and no repeated nonce.

**Progress.** Stateright's `eventually` skips a path that joins a state already seen, so it can pass a protocol that is
stuck. The crate walks the graph itself instead: from every state, the protocol's own steps must be able to reach a healthy
one. That finds dead ends, but not a protocol that could finish and keeps choosing not to; the simulator covers that.

## What it changed in the design

1. **An heir commits before it claims.** The first design recovered a shard by the ordinary handoff, with the dead node as
   the source. But a dead log is a poor source, since a second reading may lack the uncommitted tail that the first saw:
   the target dies with its hold uncommitted, an executor sees the hold, the heir's claim wins, the source lets go, the
   heir dies, the record goes back to the target, and the next reading has no hold. The shard is gone after 11 steps.
2. **A waiting source may not inherit its own shard.** It would give up its copy for the estate's while another reading
   hands the record back to it. Found by the check of progress; we had not thought of it.
3. **No move while a split or a merge is in doubt.** A renounced move resumes at `g+3`, and the late split says `g`.

## Garbage collection

A fourth model follows one object while its pointer is replaced, moved, recovered and backed up, among three nodes of which one joins late.
The collector's view may be any age, and a node that was given up may still answer it. Nothing that a catalog, a log, a move or a backup needs
is ever deleted, and an unused object can always be. The tests check one move and one death, in 1,416,388 states, which adds about 25 s.
Two moves and two deaths were checked once, in 18,222,107 states, when nothing was yet deleted while a node was dead. Ten weakened rules each give a counterexample.

## Rewinds

A fifth model has a real-time match between a client and a wallet: see [real-time kinds](real-time-kinds.md#how-we-know).

## Teeth

24 flaws each break one rule (the `Flaw` enums), and a test demands a counterexample for each. Two showed that the model
was too weak at first. The flaw of item 1 passed, because *some* reading could still find the shard; now every reading
must. Trusting an old hold passed with two nodes, because there was no heir.

## What it leaves out

There are no clocks, so leases are not modelled: a node that was given up runs until it is sealed. It follows one actor, so
letters between actors are left to the simulator, and so are chains of segments. Nothing ties the model to the code but reading.
