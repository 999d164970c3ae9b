# A forwarder exited as safe while nobody else carried the address

**Found by** the tester of the fronts, a model; fronts-1.

**How it showed.** The holder got SIGTERM and exited with 0, and all players hung. The other forwarder's BGP session was down, or its tunnel was blocked, or the cloud was slow while no player sent anything.

**The cause.** The source withdrew its route as soon as the other's hook had returned, and took a second of silence for proof. With BGP it made that silence itself. Nothing tried the new holder's tunnel.
In the simulator a withdrawal did nothing, clients always sent, and no tunnel failed alone.

**The fix** (`front/forwarder/trial.rs`). A forwarder that takes over from a living one first connects to a door of each node. It then announces, and reports once a packet for the address has come to it.
Only then does the source withdraw and listen. The source knocks at the address meanwhile, so a front without players moves too. The simulator now has all three faults.

The report proposed to try the tunnel before the claim. But nodes send no replies to a reserve, so it can only be tried after it.

**The tests.** `a_forwarder_does_not_take_its_players_silence_for_the_move_of_the_address` and `the_address_does_not_move_to_a_forwarder_whose_tunnel_is_blocked` failed with a door "out of reach".
So did two older stories, once a withdrawal had an effect.

**What is left.** After a holder's death the next one tries nothing first, since players wait already.

**What it costs.** A move takes up to a second longer. Where a forwarder's own packets can't reach the address, it waits for the first client.
