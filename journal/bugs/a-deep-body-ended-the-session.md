# One deep body ended a Rust client's whole session

**How it showed.** A tester of the client libraries had a backend pass on a player's JSON of over 64 levels. The door closed the connection with `too_large`, and the asks of all other channels lost their answers.

**The cause.** The Rust library checked a message's size, but not its depth. The other two checked values and not containers, so an empty one passed at the 65th level.

**The fix.** The Rust library uses the door's own check, and returns `Error::TooDeep`. The others count each list and map.

**The tests.** `a_body_that_the_door_would_end_the_session_over_is_refused` in `client/tests/conformance.rs`, and one each in `body.test.ts` and `BodyTests.cs`.

**The cost.** The Rust library reads through the headers of each body of over 64 bytes.

**Not changed.** C# doesn't look into bytes that a game has encoded itself and wrapped in a `Body`.
