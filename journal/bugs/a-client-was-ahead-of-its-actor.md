# A client that was ahead of its actor was called malformed

**Found by** a review of the known losses, by a model.

**How it showed.** All disks of a log went back by one turn. A client that held that turn's acknowledgement resumed, and its whole connection was ended as `malformed`. Status had no warning.
A client that held only a lost delivery wasn't noticed at all, and would drop the actor's next delivery as a repeat.

**The fix.** The actor's answer to an attach says how many deliveries it has made. If the resume names more of those, or more messages than the actor has, that channel is closed as `expired`,
and the reason says that the actor went back. Status counts such subjects. A client can lie, so no actor is stopped.

**What failed.** At first a closed session gave its count too. One that has expired drops its deliveries, so honest clients were told that their actor had gone back.

**What was turned down.** Signed acknowledgements would show that the client doesn't lie. But they restore nothing, come only after the recovery, and miss plain clients.

**What is left.** An actor that has made new deliveries before the client resumes may hide the lost ones. Only the lost acknowledgements still show then.

**The tests.** `a_client_that_is_ahead_of_its_actor_has_that_channel_closed_and_is_counted`, and the case `a-client-is-ahead-of-its-actor`.
