# A parked answer held up its sender's letters

**Found by** the tester of what actors do to each other, a model; actors-8.

**How it showed.** After one hang in `handle_answer`, a later letter from the actor that had answered waited behind that answer, for up to an hour.

**The cause.** An answer must not overtake a parked letter, and the same flag made it begin a line.

**The fix.** An answer stays in a line only while it waits behind a letter.

**What stays.** An answer's handler has the name of its ask, so its quarantine also stops that actor's own handler of the name. Another name would change metrics and stored bars.

**The test.** `an_answer_waits_in_a_line_and_holds_up_none` in `parking.rs`.

**The cost.** An answer that a build can't read is overtaken by later letters and answers, as the documents have always said.
