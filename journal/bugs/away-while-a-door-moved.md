# A client was taken for away while its packets waited at the source of its door

**How it showed.** A tester of the [fix for starved nodes](../audit.md#a-repeat-at-94233ae) saw it once, with the recorder's seed 71002. A listener was away for 1.3 s, just after its socket had left a node that was paused again and again.

**The cause.** The edge counts a silence from the last byte that its kernel got, because the kernel hears a client whatever the threads do. That isn't so while a door moves. Until the network follows, every packet passes
through the source's thread for clients, and for a socket that has moved also through its loop and the link. The target pinged the client, and the pong lay at the paused source. The source itself could make the same
mistake, about a pong that it had yet to steer or was holding for a batch. We had suspected the mail that a starved node puts off. That had no part in it.

**The fix.** The edge knows up to when a moving door's packets have reached its kernel (`passages.rs`). The source sees that for itself. The target sends a *tracer* in each tick, which the source's edge sends back behind
the packets that have come. While they are over half a second late, and for two seconds more, no client of that door is silent. Nor is its output taken for slow or stuck meanwhile, since TCP's acknowledgements wait in the same place.
A move that keeps up puts no absence off, however long the network takes to follow.

**The test.** `a_client_is_not_away_while_its_packets_wait_at_the_source_of_its_door`, in `e2e/tests/networks/addresses.rs`, pauses a source that only passes packets on. Without the fix the actor hears "away" and "back".
The test then demands a true absence before the move has ended. The source's own side has no test.

**What was not done.** To excuse every client of a moving door would be simpler. But a provider can take minutes to move an address, and no absence would be reported in all that time.

**The cost.** Two small messages in each tick for each door that moves, and the source's thread wakes every 20 ms meanwhile. A true absence at such a door is reported late if its source is slow. The peer protocol has version 8.
