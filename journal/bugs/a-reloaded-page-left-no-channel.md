# A page that was reloaded in mid-play left no channel

**Found by** the tester of the libraries, a model; libraries-1.

**How it showed.** Pages that sent 30 tells a second were reloaded, and `on_leave` ran for none. After eight reloads the player had used up its sessions.

**The cause.** The gateway holds a leave until all is acknowledged. The connection ended first, and its farewell said only that the client was away.

**The fix.** The farewell of a channel that is leaving dismisses it, as a plain client's does. One that waits for its answers, or that a token has withdrawn, can still be resumed.

**The test.** `a_leave_that_waits_for_an_acknowledgement_outlasts_its_connection`, in `core/src/gateway/tests/ends.rs`.

**The cost.** A client that sends `leave` ahead of its acknowledgements can't send those messages again after a break. No library does that, except as its page ends.
