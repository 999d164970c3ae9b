# A line that was cut inside an emoji closed a plain client's connection

**How it showed.** A tester of the clients sent a JSON body with half of a surrogate pair, as a browser writes for `text.slice(0, n)`. The door closed the connection as `malformed`, with all its channels.

**The cause.** JSON's grammar allows `\ud83d` alone, and the parser doesn't. The libraries replace it before they send.

**The fix.** If a frame can't be read and has such halves, the door replaces them by U+FFFD, and reads it again.

**Later** that was [changed](../failing-closed.md), so that only the message fails. The test is `half_of_a_surrogate_pair_in_json_fails_only_its_own_message_or_join`.

**The cost.** Such a frame is read twice. Any other that can be read costs what it did.
