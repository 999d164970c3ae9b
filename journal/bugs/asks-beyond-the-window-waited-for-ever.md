# Asks beyond the window waited for ever

**Found by** the tester of the server's side of connections, a model; edge-7.

**How it showed.** A resuming client sent 6,000 asks at once, and confirmed each answer. About 250 were answered, and then nothing.

**The cause.** The actor waited for confirmations, which lay behind the asks in a socket that was left unread until the actor took those.

**A fix that was undone.** Such a connection ends with `limited`, and the reason says why. A resume brings the confirmations and loses nothing. The gateway tells this from a slow actor by the actor's own answer: that has taken no message for 5 s, not even into its mailbox.

**What was rejected.** To read on and keep the asks would let one client take any amount of memory.

**The test.** `known_issue_a_client_beyond_its_window_is_told_if_its_actor_waits_for_its_unread_confirmations`, in `core/src/gateway/tests/grants.rs`.

**Why it is still open.** That close raced `deliveries_that_are_never_confirmed_fill_no_node`, whose hostile player must stay connected until its quota stops it. The test failed in four runs of six.
The fix needs a test that reaches the quota all the same, or a rule that spares such a player.
