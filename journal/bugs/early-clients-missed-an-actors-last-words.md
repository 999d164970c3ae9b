# Early clients got nothing of an actor that ended before their joins

**Found by** a tester of the fixes, a model; mended-turns-7.

**How it showed.** A creating message broadcast a result and ended its table. A client that waited there got only the close.

**The cause.** [The joins of early clients](early-clients-had-no-join-of-their-own.md) brought this. Without a join nobody was admitted, and I had accepted that as a cost.

**The fix.** A turn that ends the actor is followed by `admit` for each early client, of the last state and under that client's name. Those that it admits get the broadcasts.

**The test.** `so_it_is_if_the_actor_ends_in_its_first_turn` in `kit/early_clients.rs`.
