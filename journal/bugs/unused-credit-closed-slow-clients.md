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
