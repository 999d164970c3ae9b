# A client that never left was told `left`

**Found by** a tester, a model.

**How it showed.** A door closed a channel as `expired`, because its messages' tokens could not be recalled. The connection broke before that frame arrived. The resume then got `left`, which a game takes for its own doing. `on_leave` heard `left` too.

**The cause.** The gateway's notice to the actor was the same for a client that had gone for good and for a channel that the gateway had closed itself.

**The fix.** The notice says which it is, and the actor ends the session as `expired` in the second case. That also covers a plain client whose channel a rewind has closed, and a resume that was ahead of its actor.

**The test.** `an_actor_is_not_told_that_a_client_has_left_whose_channel_its_gateway_has_closed`.

**The cost.** One byte in that notice, from version 21 on. Until that is active, the reason stays `left`.
