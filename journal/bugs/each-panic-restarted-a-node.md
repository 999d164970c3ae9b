# With `panic = "abort"`, each panic restarted a node

**Found by** the tester of a studio's plain use, a model; field-3.

**How it showed.** Three panics restarted nodes three times, and the handler was then turned off for all players.

**The cause.** A turn is undone by catching its panic, and nothing checked that panics unwind.

**The fix.** The node doesn't compile with that setting. Nor does `Game::actor` if only the actor's crate has the flag, which `#[data]` notes.

**The test.** `node/tests/features.rs`, for the profile's setting.

**What it costs.** A flag for a last crate that has none of the actors goes unnoticed.
