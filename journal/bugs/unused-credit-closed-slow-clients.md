# A slow client was closed because it hardly used its credit

**Found by** a reader of the project's own pages, a model; known-28.

**How it showed.** Runs of `starved.toml` had hundreds of reconnects just after the squeeze. A client whose process was seconds behind read its `credit` together with the error.

**Cause.** Credit reserves room in a pool that others wait for, and a close was the only way to get that back.

**Fix.** The pool takes its room back, and the client isn't told, so older libraries need no change. What it then sends counts as sent without credit, and gets TCP's back-pressure.
Only the pieces of an unfinished message really take memory. They move to a pool of 8 MiB, and a client is closed only if that has no room for them.

**What was turned down.** To pause a connection between two pieces would let half-sent messages fill the pool, each waiting for the others.

**Tests.** `unused_credit_is_taken_back_only_if_others_wait_and_its_node_has_read_all` used to demand the close. It now demands the room, and the connection. `a_message_is_taken_though_its_credit_was_taken_back_while_slow_uploads_have_room` is new.

**Cost.** 8 MiB more at a node. A library whose credit was taken back can be left unread for a while.

**The other reconnects are still untraced.** One small run each of `starved.toml` (3,000 clients, 0.114 cores for 35 s) and `sick-node.toml` (2,000 clients, 5 nodes) had none. Neither was run without the fix, so they don't show that it helps.

## Slow uploads wait

**How it showed.** Sixty players who each sent 500 KB at 16 KB a second filled those 8 MiB, and the next piece closed its sender.

**Fix.** Such a client is left unread, and stands in line for its credit again. Half-sent messages can't wait for each other so, since credit is room for a whole message.
And credit isn't taken back if its pieces find no other room, so those who want some wait.

**What is left.** Such a holder is closed if it sends under 8 KiB a second. Without any floor, forty accounts that stall would hold all large messages of a node for good. Its pieces can't be dropped
instead, since no frame has a library send a message again on the same connection.

**Test.** `slow_uploads_wait_for_room_and_are_not_closed`.

**Cost.** Once the 8 MiB are full, an account can hold credit for 1 MiB for 128 s, where it could for 32.
