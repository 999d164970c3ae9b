# An actor stayed held after it had closed the client that held it

**How it showed.** A second reader of [the hold](a-slow-node-filled-an-actor.md) showed it in the simulator.

**The cause.** A burst holds an actor until the gateway has said who is slow. If that is a client which doesn't read, the actor closes it. But it didn't then look at its sessions again, so all other players waited for its next visit.

**The fix.** An actor that is still held after a turn looks again at once. Only the close of a session can run in a hold.

**The tests.** `an_actor_goes_on_as_soon_as_it_has_closed_the_client_that_held_it` fails without the fix. `a_held_actor_moves_at_once_and_closes_nobody` was another attempt to break the hold, and passed as it was.
