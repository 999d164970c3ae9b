# Asks beyond the window waited for ever

**Found by** the tester of the server's side of connections, a model; edge-7.

**How it showed.** A resuming client sent 6,000 asks at once, and confirmed each answer. About 250 were answered, and then nothing.

**The cause.** The actor waited for confirmations, which lay behind the asks in a socket that was left unread until the actor took those.

**The fix.** Such a connection ends with `limited`, and the reason says why. A resume brings the confirmations and loses nothing. The gateway tells this from a slow actor by the actor's own answer: that has taken no message for 5 s, not even into its mailbox.

**What was rejected.** To read on and keep the asks would let one client take any amount of memory.

**The test.** `a_client_beyond_its_window_is_told_if_its_actor_waits_for_its_unread_confirmations`, in `core/src/gateway/tests/grants.rs`.

**The cost.** A reconnect for a client that ignores its window. The libraries keep to theirs.
