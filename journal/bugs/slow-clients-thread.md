# The libraries left a live node whose thread for clients was slow

**How it showed.** With that one thread kept from running for 8 s, the node stayed a member, and all three libraries reconnected after 5.2 s. The promise is
that no library leaves a node for being slow.

**The cause.** The event loop answered a probe with `alive` when it had handed a pong to the clients' thread, though the protocol says that the node *has written*.
The client gave the pong 3 s, and took its absence for a broken path.

**The fix.** The event loop answers only when the clients' thread has reported on the socket, which it does in the pass that writes the pong. This is the
check that also tells a [long download](long-downloads.md) from a broken path. A slow thread is now late with both, and the client goes on asking.

A socket that is frozen for a door's move gives no report, so a pong that travels with it is no longer taken for written either.

**The test.** `clients_stay_with_a_node_whose_thread_for_them_is_slow` in `e2e/tests/clients/silence.rs` stops the thread with `ptrace`, under all three libraries.

**The cost.** `alive` comes one exchange between two threads later. Clients wait 45 s for a node whose thread for them never runs again.

**Second reading.** I only read this, and found nothing. A socket that is frozen or closing gives no report, and its client asks again.
