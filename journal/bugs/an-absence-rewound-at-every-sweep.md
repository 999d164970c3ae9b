# An absence rewound its actor at every sweep

**How it showed.** A tester of the core read it in the code, and a story then showed it. If `on_away` or `on_leave` left a state that can't be saved, a real-time actor was rewound again and again, and never got
past that turn.

**The cause.** After a rewind an actor saves each turn for two seconds, so that the faulty one fails alone when it comes again. But the rewind also takes back the absence, which only a later sweep
finds again. Letters and results had been mended for the same reason.

**The fix.** An actor that a turn has rewound doesn't run ahead while a client's absence, return or leave waits. If one turns up within a visit, that visit ends, and the next one saves each turn.

**The test** is `so_does_a_client_whose_absence_leaves_a_state_that_cannot_be_saved` in `testing/sim/src/scenes/rewinds.rs`. The judge now takes a real-time actor's failed save for a cause of a rewind, as
the guarantees do. Only stories spoil a state.

**What it costs.** At such an actor, and until it leaves that node, the answers of that visit wait for the log.
