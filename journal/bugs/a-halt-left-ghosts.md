# An actor that went on took channels for open that were closed as halted

**How it showed.** A tester of the client libraries read that such a close sends no farewell. A story showed it: once resumed, the actor had a player who had been told that her channel was over. It would have for three minutes.

**The cause.** A halted actor refuses a session's mail, and its gateway closes the channel. But the actor runs no turn and logs nothing, so its session stays open. A farewell for a connection's end was given up at the same refusal.

**The fix.** The gateway sends a [farewell](the-end-of-a-connection-went-unheard.md) for that channel, and goes on with any farewell that is answered with `halted`. The actor calls `on_leave` within 4 s of going on.

**The test.** `an_actor_that_goes_on_hears_of_the_channels_that_were_closed_while_it_was_halted`, in the simulator, fails without the fix.

**What stays.** A farewell lasts for the session timeout. After a longer halt the session expires as before.

**The cost.** Each such channel is refused once more every 4 s, for two minutes.
