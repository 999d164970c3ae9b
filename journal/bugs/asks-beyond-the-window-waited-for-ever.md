# Asks beyond the window waited for ever

**Found by** the tester of the server's side of connections, a model; edge-7.

**How it showed.** A resuming client sent 6,000 asks at once, and confirmed each answer. About 250 were answered, and then nothing.

**The cause.** The actor waited for confirmations, which lay behind the asks in a socket that was left unread until the actor took those.

**A fix that was undone.** Such a connection ends with `limited`, and the reason says why. A resume brings the confirmations and loses nothing. The gateway tells this from a slow actor by the actor's own answer: that has taken no message for 5 s, not even into its mailbox.

**What was rejected.** To read on and keep the asks would let one client take any amount of memory.

**The test.** `a_client_beyond_its_window_is_told_if_its_actor_waits_for_its_unread_confirmations`, in `core/src/gateway/tests/grants.rs`.

**Why it was undone.** That close raced `deliveries_that_are_never_confirmed_fill_no_node`, whose hostile player must stay connected until its quota stops it. The test failed in four runs of six.
The fix needs a test that reaches the quota all the same, or a rule that spares such a player.

**The fix.** A resuming client that is beyond its window and has much to confirm is *read ahead*, by up to 2 MiB while half of the pool of input is free. Its messages wait in the overflow as they came, where a small ask
takes a twentieth of its cost, and its confirmations count at once. So such a batch now gets all its answers. The overflow also counts in its player's share of the pool.

No bound serves every batch, since either the asks or their answers must be kept. So the close is back as the last resort. It now counts from the pause, and not from the first held message, and takes 15 s.
The hostile player reaches its quota before it is paused, and that test is unchanged. `a_client_beyond_its_window_is_read_ahead_for_its_confirmations` is the new test.

**Cost.** Such a connection can hold 2 MiB more.
