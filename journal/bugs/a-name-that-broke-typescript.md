# One player's name broke every TypeScript client in the room

**How it showed.** With a player called `__proto__` in the arcade, another player never got her board, her `look` was rejected, and an uncaught
`DecodeError` ended a Node process.

**The cause.** `decode` of `@msgpack/msgpack` throws on that key, and on any key that is no string or number, such as a tuple. A push that can't be
decoded is dropped. So any map whose keys players choose let one player harm the others.

**The fix.** The library reads bodies itself, in `src/body.ts`, and builds objects with `Object.fromEntries`, which defines keys and calls no setter. A key that
is no string is written as JSON.

**What doesn't work.** The package's `mapKeyConverter`: it tests for `__proto__` before it calls that.

**The tests.** "a map may have any key" in `clients/typescript/test/client.test.ts`, for a push and for an answer. `body.test.ts` checks the reader
against the package's writer, with values of every size.

**The cost.** A hundred lines. An extension now arrives as its bytes, as it does at the JSON door, and no longer as an `ExtData` or a `Date`.

**Second reading.** I only read the decoder. Each length is checked against what is left, and no key is assigned to an object. I found nothing.
