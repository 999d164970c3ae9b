# A panic's words reached a player with the fifth ask

**Found by** the tester of access, a model; access-7.

**How it showed.** An actor made five asks in a row for one player's message, and passed the last one's failure on. The player got the words of the panic, with a secret in them.

**The cause.** The words were hidden only while a player answered for the letter, and that fades after eight steps.

**The fix.** No actor of the game gets them. A mark that doesn't fade would not have been enough, since an actor can pass on what it has heard for a backend or a timer.
Backends, their calls, jobs, the node's log and `decant parked` of the actor that panicked still have them.

**The test.** `nor_does_one_that_is_too_many_steps_from_a_player_for_that_to_answer` in `scenes/inputs.rs`.

**The cost.** Why a backend's chain of letters has failed is now only in the node's log.
