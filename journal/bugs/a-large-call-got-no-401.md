# A large call with a bad token got no 401

**Found by** the tester of the libraries, a model; libraries-9.

**How it showed.** Half of the calls of 900 KB from Python got a broken pipe, which leaves open whether they have run.

**The cause.** A call is refused by its head. The edge then threw away only some 60 KB of a stranger's input, and reset it while it was still writing.

**The fix.** A refused call may send as much as any call, for the 2 s that it is closing.

**The test.** `a_call_that_is_refused_by_its_head_can_send_its_body_and_read_why`, in `edge/tests/edge/connections.rs`.

**The cost.** A stranger can have 1 MiB read and thrown away for each connection, without decryption. An upload that takes over 2 s is still reset.
