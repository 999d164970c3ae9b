# A deep body held up other players' letters

**How it showed.** A player sent a body that nested as deeply as a handler could read. The actor passed it on inside a letter, which added a level.
The letter could never be read, so it was parked for another build, and all later letters of that sender waited behind it for an hour.

**The cause.** Letters were read with the limit for clients' bodies, 64 levels, and written with none.

**The fix.** The door still holds a client's body to 64 levels. All typed values are written and read to 2,048, so a game has room to wrap a body
many times. And a letter is [read back](values-that-do-not-come-back.md) in the turn that writes it, so one that can't be read fails that turn,
and is never sent. The threads of effects now have the stack of the workers, since they read the same values.

The same limit kept a Rust client from reading a push with such a body in it. It reads 2,048 levels now.

**Tests.** `the_deepest_body_of_a_client_can_be_passed_on` sends it by letter, timer, ask and effect, and
`a_long_chain_comes_back_and_one_that_is_too_long_fails_its_turn` passes the new limit. Both are in `crates/testing/tests/values.rs`.

**What it costs.** Each letter, timer and effect is read once more, by its sender.

**Second reading.** The door's measure and the reader take items apart by the same code, and I found no body that they count differently, by reading. But 2,048 levels did not fit
in a turn's stack if the levels were large; [that is mended](large-links.md).
