# `decant actor tail` showed a call as a desk's letter

**Found by** the tester of plain use, a model; field-9.

**How it showed.** A payment by HTTP came "from actor decant.desk/…", with its body as bytes in an envelope. Spans and warnings of slow turns named that sender too.

**The cause.** The observer sees a letter before the game's library opens it.

**The fix.** The envelope's type is in the core now, and the observer opens it for the turns that it shows.

**The test.** `a_tail_shows_a_call_with_its_caller_and_its_body`.
