# A client that heard pushes stayed on a stalled path

**Found by** the tester of the libraries, a model; libraries-7. [An earlier entry](a-stalled-proxy-kept-a-connection.md) had left it.

**How it showed.** A proxy passed nothing on to the node, while the room ticked. An ask had no outcome after 150 s.

**The cause.** A library takes any frame for a sign of life, so it never probed, and only a probe made the node doubt a connection.

**The fix.** At each refresh the gateway checks the connections that owe a confirmation from the refresh before. One on which no byte has come for 60 s is asked to hand over (`core/src/gateway/unheard.rs`). Old libraries follow that too.

**What was rejected.** A library that waited for a `pong` whatever else it heard would leave a slow link on which that waits behind a backlog. To close such a connection would close suspended games.

**The test.** `a_client_that_confirms_nothing_and_sends_no_byte_is_asked_to_hand_over`, in `core/src/gateway/tests/ends.rs`.

**The cost.** It takes 60 to 100 s. A game that was suspended for that long with unread pushes hands over when it wakes.
