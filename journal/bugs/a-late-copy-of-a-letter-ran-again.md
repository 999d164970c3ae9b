# A late copy of a letter ran again

**Found by** a model that read the project's own bounds; known-8. Three tries on real nodes didn't show it.

**How it showed.** In a story, a copy of a stream's first letter is kept back until both actors have forgotten the stream, as a frozen node that nobody declares dead could keep it. It then ran again.

**The cause.** A receiver forgets a stream a `session_timeout` after its goodbye, and assumed that no copy takes longer.

**The fix.** Each copy says when it was made, by the cluster's clock. One that is older than seven eighths of that time opens no stream. Its writer is asked for a new copy, and has none if the letter has run.
The question carries the receiver's time, and the new copy is dated no earlier. So clocks that differ cost a round trip, and never hold a letter up for good.

**What was given up on paper.** To compare with the time of the last forgetting needs a record that outlasts the actor.

**What is left.** It now takes such a freeze, and also a receiver whose cluster clock is minutes behind its sender's.

**The test.** `a_copy_of_a_letter_that_comes_after_its_stream_is_forgotten_does_not_run` in `scenes/inputs.rs`.

**The cost.** Nine bytes more for each letter between nodes.

**The rest was mended later.** Only pongs carried the cluster's time, so a node that got letters and no such pong could stay behind. Now a node also goes on from the date of each letter, as in Lamport's clocks.
The goodbye is dated no earlier than any copy, so each copy is old by the time that its stream is forgotten.
A handshake before each new stream would need no clock, but would add a commit and a round trip to most first letters. Refusing letters from the future would have stopped them while clocks differ.
The test is `a_copy_of_a_letter_grows_old_though_no_pong_brings_its_writers_time`. It is a unit test, since we found no fault in the simulator that lets letters pass and keeps the time back for minutes.
